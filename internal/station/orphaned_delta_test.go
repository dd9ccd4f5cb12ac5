package station_test

import (
	"testing"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
)

// listUnrecoverable makes a round trip with each relay, and returns what `recover` would offer to expire.
func (r *route) listUnrecoverable(relays ...*roletest.Node) (ids []string) {
	for _, relay := range relays {
		relay.Visit(r.station, r.base, r.station)
	}
	r.requireNoError(r.getStationService().ListRecoverability(r.t.Context(), api.Empty{}, func(result api.Recoverability) error {
		if result.IsUnrecoverable {
			ids = append(ids, result.File.ID)
		}
		return nil
	}))
	return ids
}

// loseStoreWithDeltas leaves two deltas on the first relay, which has no room for their predecessor.
func (r *route) loseStoreWithDeltas() (lastID string) {
	r.setQuota(r.relays[0], 100_000)
	r.acceptEdit(0, 100)
	lastID = r.acceptEdit(0, 100)
	r.relays[0].Visit(r.station)
	r.requireNoError(r.station.Disk.Remove(watchedDirectory + "database"))
	r.station.ReplaceStationStore()
	return lastID
}

func TestCompleteDeltaWithoutItsEarlierBytesIsUnrecoverable(t *testing.T) {
	for name, expectedCount := range map[string]int{"lost relay": 3, "lost basis": 2} {
		t.Run(name, func(t *testing.T) {
			r := newProtectedRoute(t)
			r.startChain()
			r.relays[1].Visit(r.station)
			if name == "lost basis" {
				r.deliverAll()
				r.removeBaseCopies()
			}
			r.loseStoreWithDeltas()
			r.station.MarkRelay(r.relays[1], custody.RelayLost)
			var ids []string
			roletest.WaitUntil(t, "every version is unrecoverable", func() bool {
				ids = r.listUnrecoverable(r.relays[0])
				return len(ids) == expectedCount
			})
			_, err := r.station.ExpireFiles(t.Context(), ids)
			r.requireNoError(err)
		})
	}
}

func TestDeltaWhosePredecessorIsOnARelayIsRecoverable(t *testing.T) {
	r := newProtectedRoute(t)
	r.startChain()
	r.relays[1].Visit(r.station)
	id := r.loseStoreWithDeltas()
	for range 5 {
		r.relays[1].Visit(r.station) // It answers each query, and does not reach the base.
		if ids := r.listUnrecoverable(r.relays[0]); len(ids) > 0 {
			t.Fatalf("%v are unrecoverable, expected no file", ids)
		}
	}
	r.waitForDelivery(id, r.relays[1])
}

func TestDeltaWhosePredecessorIsInTheBackupIsRecoverable(t *testing.T) {
	r := newProtectedRoute(t)
	r.startChain()
	r.deliverAll()
	r.removeBaseCopies()
	r.acceptEdit(0, 100)
	r.station.RestartWith(func(*config.Config) { r.copyStationTree("/node/store", "/backup") })
	id := r.acceptEdit(0, 100)
	r.setQuota(r.relays[0], 100_000) // The replacement of the predecessor cannot leave.
	r.relays[0].Visit(r.station)
	r.restoreStation(false)
	r.station.MarkRelay(r.relays[1], custody.RelayLost)
	for range 5 {
		if ids := r.listUnrecoverable(r.relays[0]); len(ids) > 0 {
			t.Fatalf("%v are unrecoverable, expected no file", ids)
		}
	}
	r.setQuota(r.relays[0], 1e9)
	roletest.WaitUntil(t, id+" is delivered", func() bool {
		r.getStationService().ReviewDeltas(t.Context())
		r.relays[0].Visit(r.station, r.base)
		return r.base.GetFile(id).State == fleet.FileDelivered
	})
}

func TestRestartKeepsTheWaitingDeltas(t *testing.T) {
	r := newProtectedRoute(t)
	r.startChain()
	r.relays[1].Visit(r.station)
	r.loseStoreWithDeltas()
	r.station.MarkRelay(r.relays[1], custody.RelayLost)
	roletest.WaitUntil(t, "every version is unrecoverable", func() bool { return len(r.listUnrecoverable(r.relays[0])) == 3 })
	r.station.Restart()
	if ids := r.listUnrecoverable(); len(ids) != 3 {
		t.Errorf("%v are unrecoverable after a restart, expected 3 versions", ids)
	}
}
