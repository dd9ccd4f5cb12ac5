// Package faults runs real daemons through one scripted fault at a time: an enrolled relay that
// misbehaves, a full fleet, and old, empty or damaged disks.
package faults

import (
	"fmt"
	"path/filepath"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

func TestMain(m *testing.M) { clitest.Main(m) }

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// route is a station, an honest relay and the base.
type route struct {
	t                    *testing.T
	fleet                *clitest.Fleet
	station, relay, base *clitest.Node
	sourceDirectory      string
	fileCount            int
}

// newRoute enrolls the nodes of a parallel test, and starts none.
func newRoute(t *testing.T, minPieceBytes config.Size) *route {
	t.Parallel()
	fleet := clitest.NewFleet(t)
	station := fleet.AddNode("station", "station").Configure(func(c *config.Config) { c.MinPieceBytes = minPieceBytes })
	return &route{t: t, fleet: fleet, station: station, relay: fleet.AddNode("relay", "relay"), base: fleet.Base, sourceDirectory: t.TempDir()}
}

func (r *route) startNodes() *route {
	r.station.Start()
	r.relay.Start()
	r.base.Start()
	return r
}

// sendFiles has the station accept one new file of each size.
func (r *route) sendFiles(sizes ...int64) []api.File {
	r.t.Helper()
	var paths []string
	for _, sizeBytes := range sizes {
		r.fileCount++
		paths = append(paths, clitest.WriteRandomFile(r.t, filepath.Join(r.sourceDirectory, fmt.Sprint("file-", r.fileCount)), sizeBytes))
	}
	return r.station.Send(paths...)
}

// shuttleUntilAcked moves the honest relay between station and base until the station has no
// pending file.
func (r *route) shuttleUntilAcked(maxTripCount int) {
	r.t.Helper()
	r.relay.Visit(r.station)
	for range maxTripCount {
		r.relay.Visit(r.base)
		if r.relay.Visit(r.station); r.station.GetStatus().PendingFiles == 0 {
			return
		}
	}
	r.t.Fatalf("%d files are pending after %d round trips, expected 0; the relay has %+v",
		r.station.GetStatus().PendingFiles, maxTripCount, r.relay.ListFiles())
}

// requireDelivery checks that at most maxTripCount round trips deliver every file intact.
func (r *route) requireDelivery(maxTripCount int) {
	r.t.Helper()
	r.shuttleUntilAcked(maxTripCount)
	clitest.CompareTrees(r.t, r.base.GetDeliveredPath("station", ""), r.sourceDirectory)
}

func requirePieceCount(t *testing.T, node *clitest.Node, expectedCount int) {
	t.Helper()
	if count := node.GetStatus().PieceCount; count != expectedCount {
		t.Fatalf("%s has %d pieces, expected %d", node.Name, count, expectedCount)
	}
}
