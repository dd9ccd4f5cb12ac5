package contact_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/contact"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
)

const (
	megabyte       = 1_000_000
	contactTimeout = 10 * time.Second
)

// slowLink is one end of an unencrypted [contact.Conn] that writes at a fixed rate.
type slowLink struct {
	net.Conn
	bytesPerSecond int
}

func (l slowLink) ReadRaw(buffer []byte) (int, error) { return l.Read(buffer) }
func (l slowLink) WriteRaw(data []byte) (int, error)  { return l.Write(data) }

func (l slowLink) Write(data []byte) (writtenBytes int, err error) {
	for packet := range slices.Chunk(data, l.bytesPerSecond/10) {
		time.Sleep(time.Duration(len(packet)) * time.Second / time.Duration(l.bytesPerSecond))
		count, err := l.Conn.Write(packet)
		writtenBytes += count
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// contactPair is both sides of one contact.
type contactPair struct {
	sides   [2]*contact.Contact
	cutLink func()
}

// connectNodes starts a contact. pushes is empty, or has an element for each node.
func connectNodes(t *testing.T, first, second *roletest.Node, bytesPerSecond int, pushes ...contact.Pushes) *contactPair {
	firstConn, secondConn := net.Pipe()
	return runContact(t, [2]*roletest.Node{first, second}, [2]contact.Conn{slowLink{firstConn, bytesPerSecond}, slowLink{secondConn, bytesPerSecond}}, pushes)
}

func runContact(t *testing.T, nodes [2]*roletest.Node, conns [2]contact.Conn, pushes []contact.Pushes) *contactPair {
	pair := &contactPair{}
	var group sync.WaitGroup
	for i, conn := range conns {
		peer := &nodes[1-i].GetCore().Identity.Certificate
		options := contact.Options{Timeout: contactTimeout}
		if len(pushes) > 0 {
			options.Pushes = pushes[i]
		}
		pair.sides[i] = contact.New(nodes[i].GetCore().Node, peer, conn, options)
		group.Go(func() { _ = pair.sides[i].Run(context.Background()) }) // It always returns the reason for its end.
	}
	pair.cutLink = func() {
		conns[0].Close()
		group.Wait()
	}
	t.Cleanup(pair.cutLink)
	return pair
}

func (p *contactPair) requireDoneAfter(t *testing.T, duration time.Duration) {
	t.Helper()
	time.Sleep(duration + 500*time.Millisecond) // between two ticks
	for i, side := range p.sides {
		if status := side.GetStatus(); !status.IsDone {
			t.Fatalf("after %s, side %d has the status %+v, expected it to be done", duration, i, status)
		}
	}
}

// runWithFleet runs test in simulated time.
func runWithFleet(t *testing.T, test func(t *testing.T, station, relay, base *roletest.Node)) {
	synctest.Test(t, func(t *testing.T) {
		f := roletest.NewFleet(t)
		base := f.StartNode("base", fleet.RoleBase, 100*megabyte)
		test(t, f.StartNode("station", fleet.RoleStation, 100*megabyte), f.StartNode("relay", fleet.RoleRelay, 100*megabyte), base)
	})
}

func TestContactsThatAreCutDeliverEveryFile(t *testing.T) {
	runWithFleet(t, func(t *testing.T, station, relay, base *roletest.Node) {
		sizes := []int{0, 1, 70_000, 3 * megabyte}
		for _, sizeBytes := range sizes {
			station.Send(fmt.Sprint(sizeBytes), sizeBytes, api.SendOptions{})
		}
		for _, peer := range []*roletest.Node{station, base, station} {
			for duration := time.Millisecond; duration < 2*time.Second; duration *= 3 {
				pair := connectNodes(t, relay, peer, megabyte)
				time.Sleep(duration)
				pair.cutLink()
			}
			pair := connectNodes(t, relay, peer, megabyte)
			pair.requireDoneAfter(t, 10*time.Second)
			pair.cutLink()
		}
		for _, sizeBytes := range sizes {
			if file := station.GetFile(fmt.Sprint(sizeBytes)); file.State != fleet.FileDelivered {
				t.Errorf("the file of %d bytes is %s, expected delivered", sizeBytes, file.State)
			}
		}
	})
}

// The emulator advances its time only when the receiver of a link without budget is drained.
func TestContactIsDrainedWhileItAwaitsTheHello(t *testing.T) {
	runWithFleet(t, func(t *testing.T, _, relay, base *roletest.Node) {
		pair := connectNodes(t, relay, base, 10)
		time.Sleep(550 * time.Millisecond)
		if status := pair.sides[0].GetStatus(); !status.IsDrained || status.IsDone || status.ReceivedBytes == 0 {
			t.Errorf("status = %+v, expected a part of the hello, drained and not done", status)
		}
	})
}

func TestSlowLinkIsNotTakenForAStalledPeer(t *testing.T) {
	for _, bitsPerSecond := range []int{56_000, 9_600} {
		runWithFleet(t, func(t *testing.T, station, relay, _ *roletest.Node) {
			station.Send("file", megabyte, api.SendOptions{})
			pair := connectNodes(t, relay, station, bitsPerSecond/8)
			pair.requireDoneAfter(t, time.Duration(9*megabyte/bitsPerSecond)*time.Second)
			if usedBytes := relay.Monitor.GetStatus().UsedBytes; usedBytes < megabyte {
				t.Errorf("at %d bit/s the relay kept %d bytes, expected the whole file", bitsPerSecond, usedBytes)
			}
		})
	}
}

func TestContactsTooShortForOneBlockRaiseAWarning(t *testing.T) {
	runWithFleet(t, func(t *testing.T, station, relay, _ *roletest.Node) {
		station.Send("file", megabyte, api.SendOptions{})
		for i, step := range []struct {
			duration  time.Duration
			isWarning bool
		}{{5 * time.Second, false}, {5 * time.Second, true}, {2 * time.Minute, false}} {
			pair := connectNodes(t, relay, station, 7000)
			time.Sleep(step.duration)
			pair.cutLink()
			if warning := relay.FindWarning("contacts_too_short"); (warning != "") != step.isWarning {
				t.Errorf("after contact %d the warning is %q, expected one: %t", i, warning, step.isWarning)
			}
		}
	})
}

func TestDoneContactClearsTheShortContactWarningOnlyForTheSamePeer(t *testing.T) {
	runWithFleet(t, func(t *testing.T, station, relay, base *roletest.Node) {
		completeContact := func(first, second *roletest.Node) (receivedPayloadBytes int64) {
			pair := connectNodes(t, first, second, megabyte)
			defer pair.cutLink()
			pair.requireDoneAfter(t, time.Minute)
			return pair.sides[0].GetStatus().ReceivedPayloadBytes
		}
		station.Send("file", megabyte, api.SendOptions{})
		for range 2 {
			pair := connectNodes(t, relay, station, 7000)
			time.Sleep(5 * time.Second)
			pair.cutLink()
		}
		completeContact(station, base)
		completeContact(relay, base)
		if relay.FindWarning("contacts_too_short") == "" {
			t.Error("no warning after a done contact with the base, expected contacts_too_short")
		}
		if byteCount := completeContact(relay, station); byteCount != 0 {
			t.Fatalf("the relay received %d payload bytes, expected 0", byteCount)
		}
		if warning := relay.FindWarning("contacts_too_short"); warning != "" {
			t.Errorf("after a done contact with the station the warning is %q, expected none", warning)
		}
	})
}

func TestUrgentFilePreemptsALongTransfer(t *testing.T) {
	runWithFleet(t, func(t *testing.T, station, _, base *roletest.Node) {
		const largeBytes = 8 * megabyte
		station.Send("large", largeBytes, api.SendOptions{Priority: "bulk"})
		pair := connectNodes(t, station, base, 125_000)
		time.Sleep(3 * time.Second)
		for _, path := range []string{"first alert", "second alert"} {
			station.Send(path, 1000, api.SendOptions{Priority: "urgent"})
			time.Sleep(12 * time.Second)
			if file := station.GetFile(path); file.State != fleet.FileDelivered {
				t.Errorf("after 12 s %q is %s, expected delivered", path, file.State)
			}
		}
		pair.requireDoneAfter(t, 50*time.Second)
		sentBytes := pair.sides[0].GetStatus().SentPayloadBytes
		if file := station.GetFile("large"); file.State != fleet.FileDelivered || sentBytes > largeBytes*105/100 {
			t.Errorf("the large file is %s after %d bytes, expected it to be delivered without a restart", file.State, sentBytes)
		}
	})
}
