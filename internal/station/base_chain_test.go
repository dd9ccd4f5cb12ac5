package station_test

import (
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
)

func TestReplacedVersionIsListedOnceAndAsPending(t *testing.T) {
	r := newRoute(t)
	r.growFile("day", 400_000)
	r.deliverAll()
	r.removeBaseCopies()
	r.setQuota(r.relays[1], 100_000) // It carries the delta, and only the news of the replacement.
	r.settleFiles()
	id := r.station.GetFile("day").ID
	roletest.WaitUntil(t, "the station has stored the replacement", func() bool {
		r.relays[1].Visit(r.station, r.base, r.station)
		r.getStationService().ReviewDeltas(t.Context())
		return r.station.Monitor.GetStatus().UsedBytes >= 400_000
	})
	r.relays[1].Visit(r.station, r.base)
	for _, n := range []*roletest.Node{r.station, r.base} {
		files, status := n.QueryFiles(api.FileQuery{}), n.Monitor.GetStatus()
		if len(files) != 1 || files[0].ID != id || files[0].State != fleet.FileAccepted || status.PendingFiles != 1 || status.ExpiredFiles != 0 {
			t.Errorf("%s lists %+v and counts %d pending and %d expired files, expected only %s as accepted",
				status.Name, files, status.PendingFiles, status.ExpiredFiles, id)
		}
	}
	rowCount := 0
	err := r.base.ListFiles(t.Context(), api.FileQuery{IsNewestFirst: true}, func(api.File) error {
		rowCount++
		r.deliverAll()
		return nil
	})
	if err != nil || rowCount != 1 {
		t.Errorf("a listing during the delivery has %d rows and the error %v, expected one row", rowCount, err)
	}
	r.expectDeliveredRows(1)
}

func TestVersionArrivesAfterAStormThatDestroyedItsStation(t *testing.T) {
	r := newRoute(t)
	r.growFile("day", 200_000)
	r.deliverAll()
	r.growFile("day", 1000)
	r.settleFiles()
	r.relays[1].Visit(r.station)
	r.clock.Advance(30 * 24 * time.Hour)
	roletest.WaitUntil(t, "the growing file is abandoned", func() bool { return r.base.Monitor.GetStatus().DeliveredFiles == 1 })
	r.base.RemoveTree("/node/versions/station") // as an uplink does
	r.relays[0].Visit(r.base, r.base)
	r.base.Restart()
	r.relays[1].Visit(r.base)
	r.expectFinished("day")
}
