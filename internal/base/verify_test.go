package base_test

import (
	"slices"
	"sync"
	"testing"

	"courier/internal/api"
	"courier/internal/base"
)

func (x restoreFleet) expectMissing(expectedIDs ...string) {
	x.Helper()
	var mutex sync.Mutex
	var ids []string
	x.requireSuccess(x.base.Service.(*base.Service).VerifyDelivered(x.Context(), func(file api.Verification) error {
		mutex.Lock()
		defer mutex.Unlock()
		if file.Result != api.VerifyIntact {
			ids = append(ids, file.ID)
		}
		return nil
	}))
	if !slices.Equal(ids, expectedIDs) {
		x.Errorf("verify reports %q, expected %q", ids, expectedIDs)
	}
}

func TestVerifyReportsAMissingVersionUntilItIsPruned(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		var ids []string
		for _, text := range []string{"A", "B", "A"} {
			ids = append(ids, x.sendText("table", text))
			x.slow.Visit(x.station, x.base)
		}
		x.base.RemoveTree("/node/versions/station")
		x.expectMissing(ids[1]) // The path has the content of the first version.
		x.expectPrunable(api.PruneQuery{Delete: true}, 0)
		x.expectMissing()
	})
}

func TestChecksumsFailWhileTheHistoryLacksDeliveries(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		restore := x.backUpNode(x.base)
		x.sendText("forgotten", "1")
		x.fast.Visit(x.station, x.base)
		restore()
		x.fast.Visit(x.base)
		if x.base.Service.(*base.Service).ExportChecksums(x.Context()) == nil {
			t.Error("an incomplete list was exported without an error")
		}
		x.confirmBase(api.Confirmation{AcceptsHistory: true})
		x.requireSuccess(x.base.Service.(*base.Service).ExportChecksums(x.Context()))
	})
}
