package cli

import (
	"testing"
	"time"

	"courier/internal/api"
)

func TestFleetExpiryWithoutPathsRefusesAPossiblePredecessor(t *testing.T) {
	first := api.File{ID: "first", Station: "ridge", RequiredPieces: 2, DistinctPieces: 2, AcceptedAt: time.Unix(100, 0)}
	later := api.File{ID: "later", Station: "ridge", RequiredPieces: 1, DistinctPieces: 1, AcceptedAt: time.Unix(200, 0)}
	overdue, otherStation := later, later
	overdue.DistinctPieces, overdue.Holders = 0, []api.Holder{{State: api.MemberOverdue, PieceCount: 1}}
	otherStation.Station = "valley"
	for name, test := range map[string]struct {
		pending   api.File
		isRefused bool
	}{"later file": {later, true}, "overdue holder": {overdue, true}, "other station": {otherStation, false}} {
		if err := checkLaterVersions([]api.File{first}, []api.File{first, test.pending}); (err != nil) != test.isRefused {
			t.Errorf("%s: error = %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}
