package contact_test

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/push"
	"courier/internal/push/bundle"
	"courier/internal/role/roletest"
)

func openPushes(n *roletest.Node) *push.Service {
	return push.Open(n.GetCore(), push.LoadState(n.Disk, n.GetCore().Directory))
}

// announcePush gives relay the record of a push of pushBytes to station, and passes its pieces to addPiece.
func announcePush(t *testing.T, f *roletest.Fleet, relay, station *roletest.Node, pushBytes int64, addPiece func(bundle.Piece) error) {
	announced, err := bundle.Seal(bundle.Draft{
		Sequence: 1, Recipients: []*identity.Certificate{&station.GetCore().Identity.Certificate},
		Payload: io.NewSectionReader(bytes.NewReader(make([]byte, pushBytes)), 0, pushBytes),
	}, f.GetFleetKey(), addPiece)
	if err == nil {
		_, err = relay.GetCore().Node.MergeRecords(custody.NewFact(fleet.Authority, announced, f.GetFleetKey()))
	}
	if err != nil {
		t.Fatal(err)
	}
}

// measureDataTime returns how long a station's 8 MB take to reach a relay that brings it a push of
// pushBytes, and how much of the push crosses meanwhile and in the end.
func measureDataTime(t *testing.T, pushBytes int64) (duration time.Duration, earlyBytes, finalBytes int64) {
	synctest.Test(t, func(t *testing.T) {
		f := roletest.NewFleet(t)
		f.StartNode("base", fleet.RoleBase, megabyte)
		station, relay := f.StartNode("station", fleet.RoleStation, 100*megabyte), f.StartNode("relay", fleet.RoleRelay, 100*megabyte)
		carrier := openPushes(relay)
		announcePush(t, f, relay, station, pushBytes, carrier.AddPiece)
		station.Send("data", 8*megabyte, api.SendOptions{})

		start, pair := time.Now(), connectNodes(t, relay, station, megabyte, carrier, openPushes(station))
		for status := pair.sides[0].GetStatus(); status.ReceivedPayloadBytes < 8*megabyte && duration < time.Minute; status = pair.sides[0].GetStatus() {
			earlyBytes = status.SentPayloadBytes
			time.Sleep(10 * time.Millisecond)
			duration = time.Since(start)
		}
		pair.requireDoneAfter(t, 10*time.Second)
		finalBytes = pair.sides[0].GetStatus().SentPayloadBytes
	})
	return duration, earlyBytes, finalBytes
}

func TestPushWaitsForData(t *testing.T) {
	smallDuration, earlyBytes, _ := measureDataTime(t, 200)
	if earlyBytes < 200 {
		t.Errorf("%d bytes of a push of 200 crossed during the data, expected all", earlyBytes)
	}
	duration, earlyBytes, finalBytes := measureDataTime(t, 4*megabyte)
	t.Logf("the data took %s and %s, and %d bytes of the large push crossed meanwhile", smallDuration, duration, earlyBytes)
	if duration > smallDuration*101/100 || earlyBytes > 200_000 || finalBytes < 4*megabyte {
		t.Errorf("%d bytes of a push of 4 MB crossed in the end, expected all, and nearly all after the data", finalBytes)
	}
}

func TestDeclinedPushIsOfferedAgainWithNewPieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pushBytes = 2 * megabyte
		f := roletest.NewFleet(t)
		f.StartNode("base", fleet.RoleBase, megabyte)
		station, relay := f.StartNode("station", fleet.RoleStation, 100*megabyte), f.StartNode("relay", fleet.RoleRelay, 100*megabyte)
		var pieces []bundle.Piece
		announcePush(t, f, relay, station, pushBytes, func(sealed bundle.Piece) error {
			pieces = append(pieces, sealed)
			return nil
		})
		carrier := openPushes(relay)
		pair := connectNodes(t, relay, station, 10*megabyte, carrier, openPushes(station))
		for _, sealed := range pieces {
			if err := errors.Join(carrier.AddPiece(sealed), carrier.Commit()); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		pair.requireDoneAfter(t, 10*time.Second)
		if sentBytes := pair.sides[0].GetStatus().SentPayloadBytes; sentBytes < pushBytes {
			t.Errorf("the contact is done after %d bytes of %d pieces, expected at least %d", sentBytes, len(pieces), int64(pushBytes))
		}
	})
}
