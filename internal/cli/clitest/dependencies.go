package clitest

// The test cache does not see the sources that the "go build" subprocess reads.
// This import invalidates cached results when the binary's code changes.
import _ "courier/internal/cli"
