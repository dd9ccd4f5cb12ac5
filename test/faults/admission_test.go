package faults

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"courier/internal/cli/clitest"
	"courier/internal/config"
)

// A relay stores the manifest with each piece, which here doubles the size of a piece.
func TestLongPathsDoNotDeadlockAFullRelay(t *testing.T) {
	const fileCount, pieceBytes = 2, kibibyte
	r := newRoute(t, pieceBytes)
	r.relay.Configure(func(c *config.Config) { c.Quota = 40 * kibibyte })
	r.startNodes()
	directory := filepath.Join(r.sourceDirectory, strings.Repeat(strings.Repeat("d", 199)+"/", 4))
	for index := range fileCount {
		r.station.Send("--root", r.sourceDirectory, clitest.WriteRandomFile(t, filepath.Join(directory, fmt.Sprint(index)), 16*pieceBytes))
	}
	mock := r.enrollMockRelay("mock")
	fillWithIncompleteFiles(mock, r.relay, mock.fetchFiles(r.station, fileCount))
	r.requireDelivery(fileCount + 1)
}
