package base_test

import (
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"time"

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

// A base that is killed on a full disk can have removed such a version without a record.
func TestVerifyDoesNotMissAVersionThatItsSuccessorExtends(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.base.SetDeliveryHook(failUpload)
		content := make([]byte, 100_010)
		rand.Read(content)
		for _, sizeBytes := range []int{100_000, 100_005, 100_010} {
			x.sendText("log", string(content[:sizeBytes]))
		}
		x.slow.Visit(x.station, x.base)
		x.sendText("log", string(content)+"end")
		x.slow.Visit(x.station, x.base)
		time.Sleep(time.Second)
		x.expectMissing()
		x.base.RemoveTree("/node/versions/station")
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
