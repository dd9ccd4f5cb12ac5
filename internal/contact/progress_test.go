package contact_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/role/roletest"
)

func countCatalogueBytes(n *roletest.Node) (sizeBytes int) {
	n.GetCore().Node.WithState(func(s *node.State) {
		for record := range s.Ledger.Records() {
			if record.Body.Kind() == custody.KindCatalogue {
				sizeBytes += record.SizeBytes()
			}
		}
	})
	return sizeBytes
}

func TestLargeCatalogueLeavesRoomForPayload(t *testing.T) {
	runWithFleet(t, func(t *testing.T, station, relay, _ *roletest.Node) {
		for index := range 100 {
			var components []string
			for depth := range 14 {
				components = append(components, fmt.Sprintf("%x", sha256.Sum256([]byte{byte(index), byte(depth)})))
			}
			station.Send(strings.Join(components, "/"), 200, api.SendOptions{})
		}
		time.Sleep(time.Minute)
		catalogueBytes := countCatalogueBytes(station)
		pair := connectNodes(t, relay, station, 10_000)
		for start := time.Now(); pair.sides[0].GetStatus().ReceivedPayloadBytes == 0 && time.Since(start) < time.Minute; {
			time.Sleep(100 * time.Millisecond)
		}
		if sizeBytes := countCatalogueBytes(relay); sizeBytes >= catalogueBytes {
			t.Errorf("all %d bytes of the catalogue preceded the first block", sizeBytes)
		}
		pair.requireDoneAfter(t, time.Minute)
		catalogueBytes = countCatalogueBytes(station) // The contact has closed a bundle, which the catalogue names.
		if sizeBytes := countCatalogueBytes(relay); sizeBytes != catalogueBytes {
			t.Errorf("a done contact carried %d bytes of the catalogue, expected %d", sizeBytes, catalogueBytes)
		}
	})
}

func TestContactIsNotDoneBehindTheReservationOfAnother(t *testing.T) {
	runWithFleet(t, func(t *testing.T, station, relay, base *roletest.Node) {
		station.Send("file", megabyte, api.SendOptions{})
		loading := connectNodes(t, relay, station, 10*megabyte)
		loading.requireDoneAfter(t, 2*time.Second)
		loading.cutLink()
		connectNodes(t, station, base, 5000)
		time.Sleep(5 * time.Second)

		pair := connectNodes(t, relay, base, 10*megabyte)
		for start := time.Now(); !pair.sides[0].GetStatus().IsDone && time.Since(start) < time.Minute; {
			time.Sleep(100 * time.Millisecond)
		}
		if file := base.GetFile("file"); file.State != fleet.FileDelivered {
			t.Errorf("the file is %s when the relay is done, expected delivered", file.State)
		}
		pair.requireDoneAfter(t, time.Second+50*time.Millisecond)
	})
}
