package station_test

import (
	"testing"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/monitor/diagnosis"
	"courier/internal/node"
)

// requireRelayedDelta requires that the delta id, and every payload that it needs, can arrive without the station
// and as many holders as the loss tolerance.
func (r *route) requireRelayedDelta(id string) {
	r.t.Helper()
	r.requireState(id, fleet.FileAccepted)
	if count := r.station.Monitor.GetStatus().ExposedFiles; count > 0 {
		r.t.Fatalf("%d files are exposed, expected none", count)
	}
	var headers []manifest.Header
	r.getStationService().ScanPendingFiles(func(file diagnosis.File, _ diagnosis.Result) {
		if file.ID.String() != id {
			return
		}
		for payload := &file; payload != nil; payload = payload.Previous {
			headers = append(headers, payload.Header)
		}
	})
	if len(headers) == 0 {
		r.t.Fatalf("%s has no pending payload", id)
	}
	r.station.GetCore().Node.WithState(func(state *node.State) {
		for _, header := range headers {
			if !state.Scheduler.IsProtected(header) {
				r.t.Errorf("payload %s of %s has fewer than k = %d pieces after the loss of %d holders", header.ID, id, header.K, header.LossTolerance)
			}
		}
	})
}

func TestOnlyAVersionThatSurvivesBothEndsIsProtected(t *testing.T) {
	for name, test := range map[string]struct {
		acceptVersion func(*route) string
		isProtected   bool
	}{
		"whole file": {func(r *route) string { return r.acceptEdit(0, 200_000) }, true},
		"delta on acked bytes": {func(r *route) string {
			r.startChain()
			r.deliverAll()
			return r.acceptEdit(0, 100)
		}, false},
		// An ack or an expiry of the predecessor can free its pieces at any time.
		"delta on pending bytes": {func(r *route) string {
			r.startChain()
			return r.acceptEdit(0, 100)
		}, false},
		"replacement": {func(r *route) string {
			first, id := r.acceptEdit(0, 200_000), r.acceptEdit(0, 100)
			r.expireFile(api.File{ID: first})
			r.getStationService().ReviewDeltas(r.t.Context())
			return id
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newProtectedRoute(t)
			id := test.acceptVersion(r)
			r.relays[0].Visit(r.station)
			if !test.isProtected {
				r.requireRelayedDelta(id)
				if count := r.station.Monitor.GetStatus().UnprotectedFiles; count != 1 {
					t.Errorf("%d files are unprotected, expected 1", count)
				}
				return
			}
			r.requireState(id, fleet.FileProtected)
			r.removeBaseCopies()
			r.waitForDelivery(id, r.relays[0])
		})
	}
}
