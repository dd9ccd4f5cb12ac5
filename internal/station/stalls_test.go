package station_test

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/contact"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
	"courier/internal/station"
)

// limitedConn is a [contact.Conn] whose input ends with reader.
type limitedConn struct {
	net.Conn
	reader io.Reader
}

func (c limitedConn) Read(buffer []byte) (int, error)    { return c.reader.Read(buffer) }
func (c limitedConn) ReadRaw(buffer []byte) (int, error) { return c.Read(buffer) }
func (c limitedConn) WriteRaw(data []byte) (int, error)  { return c.Write(data) }

// runCutContact runs a contact until one side has received maxBytes.
func runCutContact(t *testing.T, first, second *roletest.Node, maxBytes int64) {
	var group sync.WaitGroup
	runSide := func(self, peer *roletest.Node, conn net.Conn) {
		limited := limitedConn{conn, io.LimitReader(conn, maxBytes)}
		side := contact.New(self.GetCore().Node, &peer.GetCore().Identity.Certificate, limited, contact.Options{Timeout: time.Minute})
		group.Go(func() { _ = side.Run(t.Context()) }) // It always returns the reason for its end.
	}
	firstConn, secondConn := net.Pipe()
	runSide(first, second, firstConn)
	runSide(second, first, secondConn)
	group.Wait()
}

func TestStationEndsADeadlockDespiteRestarts(t *testing.T) {
	// After a blackout the claims have lapsed, so the relays report both files as stranded.
	for name, blackoutDays := range map[string]int{"blocked claim": 0, "stranded pieces": 14} {
		t.Run(name, func(t *testing.T) { requireDeadlockRecovery(t, blackoutDays) })
	}
}

func requireDeadlockRecovery(t *testing.T, blackoutDays int) {
	t.Parallel()
	const fileBytes, quotaBytes = 1_100_000, 1_400_000
	nodes := roletest.NewFleet(t)
	base := nodes.StartNode("base", fleet.RoleBase, 1e9)
	older, newer := nodes.StartNode("older", fleet.RoleStation, quotaBytes), nodes.StartNode("newer", fleet.RoleStation, quotaBytes)
	lostFeeder, feeder := nodes.StartNode("lost", fleet.RoleRelay, quotaBytes), nodes.StartNode("feeder", fleet.RoleRelay, quotaBytes)
	carrier := nodes.StartNode("carrier", fleet.RoleRelay, quotaBytes)
	carrier.Visit(base, lostFeeder, feeder)
	lostFeeder.Visit(older, newer)
	feeder.Visit(older, newer)
	sent := older.Send("first", fileBytes, api.SendOptions{})
	nodes.Clock.Advance(time.Hour)
	newer.Send("second", fileBytes, api.SendOptions{})
	lostFeeder.Visit(older)
	feeder.Visit(newer)

	runCutContact(t, lostFeeder, carrier, fileBytes*6/10)
	if usedBytes := carrier.Monitor.GetStatus().UsedBytes; usedBytes <= quotaBytes-fileBytes || usedBytes >= 2*fileBytes-quotaBytes {
		t.Fatalf("the carrier has %d bytes, expected about half of a file", usedBytes)
	}

	nodes.Clock.Advance(time.Duration(blackoutDays) * 24 * time.Hour)
	dayCount := 0
	for ; dayCount < 60 && older.Monitor.GetStatus().PendingFiles+newer.Monitor.GetStatus().PendingFiles > 0; dayCount += 2 {
		nodes.Clock.Advance(48 * time.Hour)
		older.Restart()
		carrier.Visit(base, feeder)
		feeder.Visit(older, newer, carrier)
		for _, n := range []*roletest.Node{older, newer} {
			n.Service.(*station.Service).ReplaceStalledPayloads(t.Context())
			n.Service.(*station.Service).ReviewDeltas(t.Context())
		}
	}
	if status := base.Monitor.GetStatus(); status.DeliveredFiles != 2 || status.ExpiredFiles != 0 {
		t.Fatalf("%d files are delivered and %d expired after %d days, expected 2 and 0", status.DeliveredFiles, status.ExpiredFiles, dayCount)
	}
	for _, n := range []*roletest.Node{older, base} {
		if file := n.GetFile("first"); file.ID != sent.ID || file.State != fleet.FileDelivered {
			t.Errorf("file %s is %s, expected the delivery of %s", file.ID, file.State, sent.ID)
		}
	}
}
