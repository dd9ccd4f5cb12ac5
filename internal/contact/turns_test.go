package contact_test

import (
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
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/role/roletest"
)

// radio serves the packets of its connections in the order of their arrival.
type radio struct {
	bytesPerSecond int
	mutex          sync.Mutex
	busyUntil      time.Time
}

func (r *radio) transmit(byteCount int) {
	r.mutex.Lock()
	r.busyUntil = time.Now().Add(max(time.Until(r.busyUntil), 0) + time.Duration(byteCount)*time.Second/time.Duration(r.bytesPerSecond))
	delay := time.Until(r.busyUntil)
	r.mutex.Unlock()
	time.Sleep(delay)
}

type radioConn struct {
	net.Conn
	radio *radio
}

func (c radioConn) ReadRaw(buffer []byte) (int, error) { return c.Read(buffer) }
func (c radioConn) WriteRaw(data []byte) (int, error)  { return c.Write(data) }

func (c radioConn) Write(data []byte) (writtenBytes int, err error) {
	for packet := range slices.Chunk(data, min(64<<10, c.radio.bytesPerSecond)) {
		c.radio.transmit(len(packet))
		count, err := c.Conn.Write(packet)
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

func connectByRadio(t *testing.T, first, second *roletest.Node, medium *radio) *contactPair {
	firstConn, secondConn := net.Pipe()
	return runContact(t, [2]*roletest.Node{first, second}, [2]contact.Conn{radioConn{firstConn, medium}, radioConn{secondConn, medium}}, nil)
}

func TestFirstCopyLeavesWithAConvoyInAboutTheLeastTime(t *testing.T) {
	const relayCount, totalBytes, bytesPerSecond = 5, 60 * megabyte, 3 * megabyte
	for name, test := range map[string]struct {
		fileCount        int
		isShared, isMesh bool
		maxRatio         float64
	}{
		"one radio":                      {fileCount: 3, isShared: true, maxRatio: 1.2},
		"one radio that the relays use":  {fileCount: 6, isShared: true, isMesh: true, maxRatio: 1.2},
		"separate links":                 {fileCount: 10, maxRatio: 1.2},
		"separate links and a huge file": {fileCount: 1, maxRatio: 1.5}, // Five links share 16 pieces.
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f, medium := roletest.NewFleet(t), &radio{bytesPerSecond: bytesPerSecond}
				station := f.StartNode("station", fleet.RoleStation, 4*totalBytes)
				for index := range test.fileCount {
					station.Send(fmt.Sprint(index), totalBytes/test.fileCount, api.SendOptions{})
				}
				var relays []*roletest.Node
				for index := range relayCount {
					relays = append(relays, f.StartNode(fmt.Sprint("relay", index), fleet.RoleRelay, 4*totalBytes))
				}
				startTime := time.Now()
				for index, relay := range relays {
					if !test.isShared {
						medium = &radio{bytesPerSecond: bytesPerSecond / relayCount}
					}
					connectByRadio(t, station, relay, medium)
					for _, other := range relays[:index] {
						if test.isMesh {
							connectByRadio(t, relay, other, medium)
						}
					}
				}
				leastDuration := totalBytes / bytesPerSecond * time.Second
				time.Sleep(time.Duration(test.maxRatio * float64(leastDuration)))
				if exposedBytes := station.Monitor.GetStatus().ExposedBytes; exposedBytes != 0 {
					t.Errorf("%d bytes are exposed after %s, expected none; the least time is %s", exposedBytes, time.Since(startTime), leastDuration)
				}
			})
		})
	}
}

func TestBaseFinishesOneRelayAfterAnother(t *testing.T) {
	t.Parallel()
	const relayCount, slowCount, fileBytes, bytesPerSecond = 40, 8, 5 * megabyte, 8 * megabyte
	synctest.Test(t, func(t *testing.T) {
		f, medium := roletest.NewFleet(t), &radio{bytesPerSecond: bytesPerSecond}
		base := f.StartNode("base", fleet.RoleBase, 1000*megabyte)
		loadRelay := func(index int, options api.SendOptions) *roletest.Node {
			station, relay := f.StartNode(fmt.Sprint("station", index), fleet.RoleStation, 100*megabyte), f.StartNode(fmt.Sprint("relay", index), fleet.RoleRelay, 100*megabyte)
			station.Send("file", fileBytes, options)
			relay.Visit(station)
			return relay
		}
		var relays []*roletest.Node
		for index := range slowCount + relayCount {
			relays = append(relays, loadRelay(index, api.SendOptions{}))
		}
		urgentRelay := loadRelay(len(relays), api.SendOptions{Priority: "urgent"})
		for _, relay := range relays[:slowCount] { // They take every slot.
			connectByRadio(t, relay, base, &radio{bytesPerSecond: 20_000})
		}
		time.Sleep(3 * time.Second)
		startTime := time.Now()
		var pairs []*contactPair
		for _, relay := range relays[slowCount:] {
			pairs = append(pairs, connectByRadio(t, relay, base, medium))
		}
		time.Sleep(2 * time.Second)
		urgentPair := connectByRadio(t, urgentRelay, base, &radio{bytesPerSecond: 10 * fileBytes})
		time.Sleep(time.Second)
		if receivedBytes := urgentPair.sides[1].GetStatus().ReceivedPayloadBytes; receivedBytes < fileBytes {
			t.Errorf("the base has %d bytes of an urgent file after 1 s, expected %d", receivedBytes, fileBytes)
		}

		var waits []time.Duration
		for len(pairs) > 0 && time.Since(startTime) < time.Minute {
			time.Sleep(100 * time.Millisecond)
			pairs = slices.DeleteFunc(pairs, func(pair *contactPair) bool {
				isUnloaded := pair.sides[1].GetStatus().ReceivedPayloadBytes >= fileBytes
				if isUnloaded {
					waits = append(waits, time.Since(startTime))
				}
				return isUnloaded
			})
		}
		leastDuration := relayCount * fileBytes / bytesPerSecond * time.Second
		if len(pairs) > 0 || waits[relayCount-1] > leastDuration*11/10 || waits[relayCount/2-1] > waits[relayCount-1]*7/10 {
			t.Errorf("the relays waited %v, expected the last within 1.1 times %s and the median within 70%% of that", waits, leastDuration)
		}
	})
}

func TestOverlappingShortContactsCarryALargeFileAsDataPieces(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, medium := roletest.NewFleet(t), &radio{bytesPerSecond: 4 * megabyte}
		station := f.StartNode("station", fleet.RoleStation, 100*megabyte)
		station.Send("large", 32*megabyte, api.SendOptions{})
		var pairs []*contactPair
		for index := 0; station.Monitor.GetStatus().ExposedBytes > 0 && index < 40; index++ {
			pairs = append(pairs, connectByRadio(t, station, f.StartNode(fmt.Sprint("relay", index), fleet.RoleRelay, 100*megabyte), medium))
			if time.Sleep(1500 * time.Millisecond); index >= 2 {
				pairs[index-2].cutLink()
			}
		}
		var held piece.IndexSet
		station.GetCore().Node.WithState(func(s *node.State) {
			for file := range s.Scheduler.Files() {
				for _, holder := range s.Scheduler.ListPublishedHolders(file.ID) {
					held = held.Union(holder.Indexes)
				}
			}
		})
		if dataCount := held.Intersect(piece.NewIndexRange(0, 16)).Len(); dataCount < 12 || len(pairs) > 10 {
			t.Errorf("%d contacts of 4.5 s have left the relays with the pieces %v, expected at most 10 contacts and mostly data pieces", len(pairs), held)
		}
	})
}

func TestRelaysResumeTheirCopiesWhenTheStationFallsSilent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, medium := roletest.NewFleet(t), &radio{bytesPerSecond: 2 * megabyte}
		station := f.StartNode("station", fleet.RoleStation, 100*megabyte)
		first, second := f.StartNode("first", fleet.RoleRelay, 100*megabyte), f.StartNode("second", fleet.RoleRelay, 100*megabyte)
		station.Send("small", megabyte, api.SendOptions{})
		first.Visit(station)
		for _, path := range []string{"a", "b"} {
			station.Send(path, 10*megabyte, api.SendOptions{})
		}
		connectByRadio(t, station, first, medium)
		connectByRadio(t, station, second, medium)
		time.Sleep(1500 * time.Millisecond)
		pair := connectByRadio(t, first, second, &radio{bytesPerSecond: 100 * megabyte})
		time.Sleep(time.Second)
		yieldingBytes := pair.sides[0].GetStatus().SentPayloadBytes
		go medium.transmit(9 * medium.bytesPerSecond) // Nothing else passes for 9 s, which ends no contact.
		time.Sleep(5 * time.Second)
		if resumedBytes := pair.sides[0].GetStatus().SentPayloadBytes; yieldingBytes > 0 || resumedBytes == 0 {
			t.Errorf("a relay copied %d bytes while it had to yield and %d after 5 s of silence, expected none and some", yieldingBytes, resumedBytes)
		}
		time.Sleep(5 * time.Second)
	})
}

func TestRelaysThatResumeTheirCutPiecesCarryDistinctOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, medium := roletest.NewFleet(t), &radio{bytesPerSecond: 4 * megabyte}
		station := f.StartNode("station", fleet.RoleStation, 100*megabyte)
		station.Send("large", 32*megabyte, api.SendOptions{})
		var relays []*roletest.Node
		for index := range 3 {
			relays = append(relays, f.StartNode(fmt.Sprint("relay", index), fleet.RoleRelay, 100*megabyte))
		}
		// Each contact carries 1.6 of the 16 pieces.
		for index := range 9 {
			pair := connectByRadio(t, station, relays[index%len(relays)], medium)
			time.Sleep(800 * time.Millisecond)
			pair.cutLink()
			time.Sleep(time.Minute)
		}
		var held piece.IndexSet
		pieceCount := 0
		for _, relay := range relays {
			relay.GetCore().Node.WithState(func(s *node.State) {
				for file := range s.Scheduler.Files() {
					held, pieceCount = held.Union(file.Indexes), pieceCount+file.Indexes.Len()
				}
			})
		}
		if held.Len() != pieceCount || pieceCount < 12 {
			t.Errorf("the relays store %d pieces with the indexes %v, expected at least 12 and no index twice", pieceCount, held)
		}
	})
}
