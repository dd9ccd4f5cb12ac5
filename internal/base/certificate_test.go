package base_test

import (
	"testing"

	"courier/internal/api"
)

func TestStagedFileIsDeliveredAfterEveryLedgerHasLostItsStation(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.sendOnce("event", "1")
		x.backUpNode(x.base)()
		x.fast.Visit(x.station, x.base) // The restored base holds the file back.
		x.deleteGossip(x.base)
		x.confirmBase(api.Confirmation{AcceptsVersions: true})
		x.expectOutput("event", "1")
	})
}
