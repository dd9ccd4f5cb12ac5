package netlab

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// maxDelayedPackets exceeds the packets that are queued or in flight at 1 Gbit/s and 100 ms.
const maxDelayedPackets = 1 << 14

// linkCount selects the subnet of the next link.
var linkCount atomic.Uint32

type packet struct {
	arrivalTime time.Duration
	sizeBytes   int
	data        [maxPacketBytes]byte
}

var packetPool = sync.Pool{New: func() any { return new(packet) }}

// Link is a new interface in each of two namespaces, and the shaper between them. Arrays are indexed
// by end, in the order of the arguments of [OpenLink]. It is safe for concurrent use.
type Link struct {
	Addresses [2]netip.Addr

	devices   [2]*os.File
	shaper    *shaper
	origin    time.Time
	isSilent  atomic.Bool
	sentBytes [2]atomic.Int64
	tasks     sync.WaitGroup
}

// OpenLink connects two namespaces over a /30 subnet of 10.0.0.0/8.
func OpenLink(first, second *Namespace, conditions Conditions) (*Link, error) {
	link := &Link{shaper: newShaper(conditions), origin: time.Now()}
	subnet := linkCount.Add(1) << 2
	for end, namespace := range []*Namespace{first, second} {
		link.Addresses[end] = netip.AddrFrom4([4]byte{10, byte(subnet >> 16), byte(subnet >> 8), byte(subnet) + 1 + byte(end)})
		err := namespace.Do(func() (err error) {
			link.devices[end], err = openDevice(netip.PrefixFrom(link.Addresses[end], 30))
			return err
		})
		if err != nil {
			link.devices[0].Close() // a nil file only returns an error
			return nil, fmt.Errorf("create TUN device: %w", err)
		}
	}
	for end := range link.devices {
		delayed := make(chan *packet, maxDelayedPackets)
		link.tasks.Go(func() { link.readPackets(end, delayed) })
		link.tasks.Go(func() { link.deliverPackets(end, delayed) })
	}
	return link, nil
}

func (l *Link) readPackets(end int, delayed chan<- *packet) {
	defer close(delayed)
	for {
		next := packetPool.Get().(*packet)
		sizeBytes, err := l.devices[end].Read(next.data[:])
		if err != nil {
			return
		}
		if arrivalTime, arrives := l.shaper.schedulePacket(time.Since(l.origin), end, sizeBytes); arrives {
			next.arrivalTime, next.sizeBytes = arrivalTime, sizeBytes
			delayed <- next
		}
	}
}

func (l *Link) deliverPackets(end int, delayed <-chan *packet) {
	for next := range delayed {
		time.Sleep(next.arrivalTime - time.Since(l.origin))
		if !l.isSilent.Load() {
			sizeBytes, _ := l.devices[1-end].Write(next.data[:next.sizeBytes]) // a failed write is a lost packet
			l.sentBytes[end].Add(int64(sizeBytes))
		}
		packetPool.Put(next)
	}
}

// SetSilent drops every packet, including those in flight, until it is called with false.
func (l *Link) SetSilent(isSilent bool) { l.isSilent.Store(isSilent) }

// GetSentBytes returns, for each end, the size of its IP packets that reached the other.
func (l *Link) GetSentBytes() [2]int64 { return [2]int64{l.sentBytes[0].Load(), l.sentBytes[1].Load()} }

// Close removes both interfaces.
func (l *Link) Close() error {
	err := errors.Join(l.devices[0].Close(), l.devices[1].Close())
	l.tasks.Wait()
	return err
}
