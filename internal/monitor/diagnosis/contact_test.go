package diagnosis

import (
	"slices"
	"testing"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/format/manifest"
)

func TestRelayIsFullForAClaimedFileAmongSmallOnes(t *testing.T) {
	const largeBytes, smallBytes = 9 << 20, 1 << 10
	ids := []manifest.FileID{{Station: 1, Sequence: 0}, {Station: 1, Sequence: 1}, {Station: 1, Sequence: 2}}
	direction := Direction{
		sender: 1, receiver: 2, base: 3, isBaseKnown: true, freeBytes: largeBytes / 2,
		stationFiles: slices.Values(ids), stationBytes: largeBytes + 2*smallBytes,
		claims: []custody.Claim{{ID: ids[0], SizeBytes: smallBytes}, {ID: ids[1], SizeBytes: largeBytes}},
	}
	if reason := direction.FindRemainingWork().ReasonCode; reason != api.ReasonRelayFull {
		t.Errorf("reason = %s, expected relay_full", reason)
	}
}
