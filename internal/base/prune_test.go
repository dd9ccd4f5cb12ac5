package base_test

import (
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/base"
	"courier/internal/custody"
	"courier/internal/node"
)

func (x restoreFleet) expectPrunable(query api.PruneQuery, expectedCount int) {
	x.Helper()
	count := 0
	x.requireSuccess(x.base.Service.(*base.Service).PruneVersions(x.Context(), query, func(api.PrunedVersion) error { count++; return nil }))
	if count != expectedCount {
		x.Errorf("prune with %+v selects %d versions, expected %d", query, count, expectedCount)
	}
}

func (x restoreFleet) deliverTwoVersions() {
	for _, text := range []string{"1", "2"} {
		x.sendText("table", text)
		x.slow.Visit(x.station, x.base)
	}
}

func TestPruneKeepsAVersionThatAwaitsTheNextHook(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.base.GetCore().Node.WithState(func(state *node.State) { state.Ledger.PublishArchival(custody.Archival{HasHook: true}) })
		x.deliverTwoVersions()
		x.expectPrunable(api.PruneQuery{}, 0)
	})
}

func TestPruneRequiresTheNewestVersion(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.deliverTwoVersions()
		x.expectPrunable(api.PruneQuery{}, 1)
		x.requireSuccess(x.base.Disk.Remove(restoreOutputDirectory + "table"))
		x.expectPrunable(api.PruneQuery{}, 0)
		x.expectPrunable(api.PruneQuery{IgnoresMissing: true}, 1)
	})
}

func TestPruneAcceptsAnArchivedNewestVersion(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.startUplink(false)
		x.deliverTwoVersions()
		time.Sleep(time.Minute)
		x.requireSuccess(x.base.Disk.Remove(restoreOutputDirectory + "table"))
		x.expectPrunable(api.PruneQuery{}, 1)
	})
}
