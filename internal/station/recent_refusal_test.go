package station_test

import (
	"testing"

	"courier/internal/api"
)

func TestContactTakesAFileThatWasRefusedJustBeforeIt(t *testing.T) {
	r := newRoute(t)
	relay := r.relays[0]
	r.setQuota(r.station, 300_000)
	r.station.Send("backlog", 200_000, api.SendOptions{})
	relay.Visit(r.station, r.base)
	r.writeRandom("day", 0, 200_000)
	r.settleFiles()
	relay.Visit(r.station)
	if count := relay.Monitor.GetStatus().PendingFiles; count != 1 {
		t.Errorf("the relay left with %d files, expected the one for which its ack made room", count)
	}
}
