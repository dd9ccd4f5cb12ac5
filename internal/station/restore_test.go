package station_test

import (
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

func TestRepeatedSendKeepsItsIDAfterAnAbandonedInquiry(t *testing.T) {
	r := newRoute(t)
	r.writeRandom("purged", 0, 50_000)
	r.requireNoError(vfs.WriteFileAtomic(r.station.Disk, "/event", []byte("1"), 0o600))
	sendEvent := func() string {
		file, err := r.station.AcceptFile(t.Context(), api.Source{SourcePath: "/event", Path: "event"}, api.SendOptions{Priority: "normal"}, func(int64) {})
		r.requireNoError(err)
		return file.ID
	}
	r.clock.Advance(2 * time.Second)
	r.station.ReplaceStationStore()
	firstID := sendEvent()
	r.settleFiles()
	r.station.RemoveTree(watchedDirectory + "purged")
	roletest.WaitUntil(t, "the station abandons the inquiry", func() bool {
		r.getStationService().ReviewDeltas(t.Context())
		r.relays[0].Visit(r.station, r.base)
		return len(r.station.QueryFiles(api.FileQuery{State: fleet.FileReconciling})) == 0
	})
	r.station.Restart()
	r.relays[0].Visit(r.station)
	if id := sendEvent(); id != firstID {
		t.Errorf("the repeated send returned %s, expected %s", id, firstID)
	}
}
