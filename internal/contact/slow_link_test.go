package contact_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/clock"
	"courier/internal/contact"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
	"courier/internal/scheduler"
	"courier/internal/storage/vfs"
	"courier/internal/transport/link"
)

// bufferedLink is one end of a slow link behind an unlimited buffer, as in a modem or a TCP proxy.
type bufferedLink struct {
	slowLink
	packets chan []byte
	session *link.Session
}

func (l bufferedLink) WriteRaw(data []byte) (int, error) { return l.Write(data) }

func (l bufferedLink) Write(data []byte) (int, error) {
	l.packets <- append([]byte(nil), data...)
	if l.session != nil {
		l.session.Spend(int64(len(data)))
	}
	return len(data), nil
}

// connectBuffered is connectNodes over a [bufferedLink], with the options of each side.
func connectBuffered(t *testing.T, nodes [2]*roletest.Node, bytesPerSecond int, options [2]contact.Options) *contactPair {
	var conns [2]net.Conn
	conns[0], conns[1] = net.Pipe()
	var group sync.WaitGroup
	pair := &contactPair{}
	for i, conn := range conns {
		end := bufferedLink{slowLink{conn, bytesPerSecond}, make(chan []byte, 1<<16), options[i].Link}
		options[i].Timeout = max(options[i].Timeout, contactTimeout)
		pair.sides[i] = contact.New(nodes[i].GetCore().Node, &nodes[1-i].GetCore().Identity.Certificate, end, options[i])
		group.Go(func() {
			for packet := range end.packets {
				if _, err := end.slowLink.Write(packet); err != nil {
					return
				}
			}
		})
		group.Go(func() {
			defer close(end.packets)
			_ = pair.sides[i].Run(context.Background()) // It always returns the reason for its end.
		})
	}
	pair.cutLink = func() {
		conns[0].Close()
		group.Wait()
	}
	t.Cleanup(pair.cutLink)
	return pair
}

func TestUrgentFilesOvertakeBehindALargeBufferAndWasteNothing(t *testing.T) {
	runWithFleet(t, func(t *testing.T, station, _, base *roletest.Node) {
		const largeBytes = megabyte
		station.Send("large", largeBytes, api.SendOptions{})
		pair := connectBuffered(t, [2]*roletest.Node{station, base}, 8000, [2]contact.Options{})
		for index := range 10 {
			time.Sleep(7 * time.Second)
			station.Send(fmt.Sprint(index), 1000, api.SendOptions{Priority: "urgent"})
			time.Sleep(3 * time.Second)
			if file := base.GetFile(fmt.Sprint(index)); file.State != fleet.FileDelivered {
				t.Errorf("after 3 s urgent file %d is %s, expected delivered", index, file.State)
			}
		}
		pair.requireDoneAfter(t, 45*time.Second)
		if sentBytes := pair.sides[0].GetStatus().SentPayloadBytes; base.GetFile("large").State != fleet.FileDelivered || sentBytes > largeBytes*103/100 {
			t.Errorf("the large file is %s after %d bytes, expected it to be delivered without repeats", base.GetFile("large").State, sentBytes)
		}
	})
}

func TestContactsShorterThanABlockStillMoveAFile(t *testing.T) {
	runWithFleet(t, func(t *testing.T, station, relay, base *roletest.Node) {
		const sizeBytes = 600_000
		station.Send("file", sizeBytes, api.SendOptions{})
		for _, nodes := range [][2]*roletest.Node{{station, relay}, {relay, base}} {
			receiver := contact.Options{PartialBlocks: contact.NewPartialBlocks(megabyte)}
			var receivedBytes int64
			for range 12 { // A block takes 34 s.
				pair := connectBuffered(t, nodes, 8000, [2]contact.Options{{}, receiver})
				time.Sleep(10 * time.Second)
				pair.cutLink()
				receivedBytes += pair.sides[1].GetStatus().ReceivedPayloadBytes
			}
			if warning := nodes[1].FindWarning("contacts_too_short"); receivedBytes > sizeBytes*102/100 || warning != "" {
				t.Errorf("%d bytes arrived with the warning %q, expected no repeats and no warning", receivedBytes, warning)
			}
		}
		if file := base.GetFile("file"); file.State != fleet.FileDelivered {
			t.Errorf("the file is %s, expected delivered", file.State)
		}
	})
}

func TestLongerTimeoutOfEitherNodeSpacesTheHeartbeats(t *testing.T) {
	for version, expectedCount := range map[int]int64{contact.Version2: 2 * 3600, contact.Version3: 2 * 60} {
		runWithFleet(t, func(t *testing.T, station, _, base *roletest.Node) {
			pair := connectBuffered(t, [2]*roletest.Node{station, base}, 8000, [2]contact.Options{{Version: version, Timeout: 10 * time.Minute}, {Version: version}})
			pair.requireDoneAfter(t, time.Minute)
			before := pair.sides[0].GetStatus()
			pair.requireDoneAfter(t, 50*time.Minute)
			after := pair.sides[0].GetStatus()
			const heartbeatBytes = 5
			count := (after.SentBytes + after.ReceivedBytes - before.SentBytes - before.ReceivedBytes) / heartbeatBytes * 60 / 50
			if count < expectedCount*9/10 || count > expectedCount*11/10 {
				t.Errorf("version %d: %d heartbeats an hour, expected %d", version, count, expectedCount)
			}
		})
	}
}

// beginSessions returns the options of a station that owns a link, and of its peer.
func beginSessions(t *testing.T, limits link.Limits) (options [2]contact.Options) {
	peer := link.Peer{ID: 1, Address: netip.MustParseAddrPort("192.0.2.1:7420")}
	var sets [2]*link.Set
	for i, configured := range [][]link.Options{{{Address: peer.Address.String(), Limits: limits}}, nil} {
		var err error
		if sets[i], err = link.Open(vfs.NewMemory(), "/links", clock.System, configured); err != nil {
			t.Fatal(err)
		}
	}
	own := sets[0].ListLinks()[0]
	options[1].Link = sets[1].Begin(nil, peer, own.GetTerms())
	options[0].Link = sets[0].Begin(own, peer, options[1].Link.GetTerms())
	return options
}

func TestAcksCrossALinkWhoseShareTheCatalogueExceeds(t *testing.T) {
	runWithFleet(t, func(t *testing.T, station, relay, base *roletest.Node) {
		const budgetBytes, fileCount = 50_000, 600
		station.Send("first", 1000, api.SendOptions{})
		for _, peer := range []*roletest.Node{station, base} {
			pair := connectNodes(t, relay, peer, megabyte)
			pair.requireDoneAfter(t, 5*time.Second)
			pair.cutLink()
		}
		for index := range fileCount {
			station.Send(fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, index))), 10, api.SendOptions{})
		}
		time.Sleep(time.Minute)
		pair := connectBuffered(t, [2]*roletest.Node{station, base}, 8000, beginSessions(t, link.Limits{MinPriority: scheduler.MinPriorityNone, MaxBytesPerDay: budgetBytes}))
		pair.requireDoneAfter(t, time.Minute)
		listedCount, status := len(base.QueryFiles(api.FileQuery{})), pair.sides[0].GetStatus()
		if state := station.GetFile("first").State; state != fleet.FileDelivered || listedCount < 64 || listedCount >= fileCount || status.SentBytes > budgetBytes/4 {
			t.Errorf("the first file is %s, and the base lists %d after %+v; expected delivered, and a part within a quarter of the budget", state, listedCount, status)
		}
	})
}
