package cli

import (
	"testing"
	"time"

	"courier/internal/api"
)

func TestFleetExpiryRefusesTheVersionBeforeADeliverableOne(t *testing.T) {
	first := api.File{ID: "first", Path: "database", RequiredPieces: 2, DistinctPieces: 2}
	second := api.File{ID: "second", Path: "database", RequiredPieces: 1, DistinctPieces: 1, AcceptedAt: first.AcceptedAt.Add(time.Hour)}
	incomplete := first
	incomplete.DistinctPieces = 1
	for name, test := range map[string]struct {
		expired   []api.File
		isRefused bool
	}{
		"earlier version":            {[]api.File{first}, true},
		"later version":              {[]api.File{second}, false},
		"both versions":              {[]api.File{first, second}, false},
		"incomplete earlier version": {[]api.File{incomplete}, false},
	} {
		if err := checkLaterVersions(test.expired, []api.File{first, second}); (err != nil) != test.isRefused {
			t.Errorf("%s: error = %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}
