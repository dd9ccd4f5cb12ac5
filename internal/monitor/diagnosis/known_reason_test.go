package diagnosis

import (
	"slices"
	"testing"

	"courier/internal/api"
	"courier/internal/format/manifest"
	"courier/internal/knownbug"
)

func TestRelayIsFullForOneLargeFileAmongSmallOnes(t *testing.T) {
	knownbug.Expect(t, "L5", "expected relay_full")
	const largeBytes, smallBytes = 9 << 20, 1 << 10
	ids := []manifest.FileID{{Station: 1, Sequence: 0}, {Station: 1, Sequence: 1}, {Station: 1, Sequence: 2}}
	direction := Direction{
		sender: 1, receiver: 2, base: 3, isBaseKnown: true, freeBytes: largeBytes / 2,
		stationFiles: slices.Values(ids), stationBytes: largeBytes + 2*smallBytes,
	}
	if reason := direction.FindRemainingWork().ReasonCode; reason != api.ReasonRelayFull {
		t.Errorf("reason = %s, expected relay_full", reason)
	}
}
