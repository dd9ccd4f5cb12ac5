package scheduler_test

import (
	"testing"

	"courier/internal/knownbug"
)

func TestStrandedPiecesBlockNoOtherFile(t *testing.T) {
	knownbug.Expect(t, "E8", "files are stuck")
	requireProgress(t, fleetShape{1, 2, true}, 22117, scatterPolicyName)
}
