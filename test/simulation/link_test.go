package simulation

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/api"
	"courier/internal/daemon"
	"courier/internal/fleet"
	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

const (
	countContacts = "contacts"

	contactPollInterval = 250 * time.Millisecond
	// maxContactDuration is far more than any contact of a trial needs.
	maxContactDuration = 5 * time.Minute
)

// A link has a fault once both ends together have written remainingBytes. The zero value has none.
type link struct {
	fault          rules.FaultKind
	remainingBytes atomic.Int64
	hasFailed      atomic.Bool
	// minDuration keeps a relay parked after the contact is done.
	minDuration time.Duration
}

// linkEnd implements contact.Conn.
type linkEnd struct {
	net.Conn
	link    *link
	process *process
}

func (l linkEnd) ReadRaw(buffer []byte) (int, error) { return l.Read(buffer) }
func (l linkEnd) WriteRaw(data []byte) (int, error)  { return l.Write(data) }

func (l linkEnd) Write(data []byte) (int, error) {
	m := l.process.machine
	if addLatency(3 * time.Millisecond); l.process.isKilled.Load() {
		return 0, io.ErrClosedPipe
	}
	m.trial.trace.addWrite("%s sends %d bytes %08x", m.Name, len(data), crc32.ChecksumIEEE(data))
	lostBytes := int(min(-l.link.remainingBytes.Add(-int64(len(data))), int64(len(data))))
	if l.link.fault == "" || lostBytes <= 0 {
		return l.Conn.Write(data)
	}
	if !l.link.hasFailed.Swap(true) {
		m.trial.recordEvent(rules.FaultEvent{Node: m.Name, Role: rules.RoleLink, Kind: l.link.fault})
		if count, err := l.Conn.Write(data[:len(data)-lostBytes]); err != nil {
			return count, err
		}
	}
	if l.link.fault == rules.FaultSilence {
		return len(data), nil
	}
	return len(data) - lostBytes, errors.Join(io.ErrClosedPipe, l.Close())
}

// startContact connects two machines until both are done, or a fault ends the contact. It does nothing
// if they are connected already.
func (t *trial) startContact(first, second *machine, l *link) {
	processes := [2]*process{first.ensureProcess(), second.ensureProcess()}
	name := min(first.Name, second.Name) + " with " + max(first.Name, second.Name)
	if _, isOpen := t.openLinks.LoadOrStore(name, l); isOpen {
		return
	}
	t.trace.addEvent("contact of %s", name)
	t.history.IncrementCount(countContacts)
	startIndex := t.history.GetLastIndex()
	var conns [2]net.Conn
	conns[0], conns[1] = net.Pipe()
	var ends sync.WaitGroup
	for index, p := range processes {
		ends.Go(func() {
			defer conns[index].Close()
			p.contacts.callHandler(func(ctx context.Context, handle contactHandler) {
				defer context.AfterFunc(ctx, func() { conns[index].Close() })()
				handle(ctx, daemon.Link{Conn: linkEnd{conns[index], l, p}, Peer: &processes[1-index].machine.Certificate})
			})
		})
	}
	t.openContacts.Go(func() {
		if t.waitUntilDone(processes, l.minDuration) && second.Role == fleet.RoleBase && first.getRole() == rules.RoleRelay && l.fault == "" {
			t.recordEvent(rules.ContactDoneEvent{StartIndex: startIndex, Relay: first.Name})
		}
		conns[0].Close()
		ends.Wait()
		t.openLinks.Delete(name)
	})
}

// waitUntilDone reports whether the contact of two processes became done before it ended.
func (t *trial) waitUntilDone(processes [2]*process, minDuration time.Duration) bool {
	for deadline := time.Now().Add(minDuration + maxContactDuration); time.Now().Before(deadline); minDuration = 0 {
		time.Sleep(max(contactPollInterval, minDuration))
		first, second := processes[0].findContact(processes[1]), processes[1].findContact(processes[0])
		if first == nil || second == nil {
			return false
		} else if first.Done && second.Done {
			return true
		}
	}
	t.requireSuccess(fmt.Errorf("the contact of %s with %s is not done after %s", processes[0].machine.Name, processes[1].machine.Name, maxContactDuration))
	return false
}

// findContact returns nil if the process is down or not connected to peer.
func (p *process) findContact(peer *process) *api.Contact {
	contacts, err := api.NewInProcessClient(p.machine.Name, p).GetContacts(context.Background())
	index := slices.IndexFunc(contacts, func(c api.Contact) bool { return c.Peer == peer.machine.Name })
	if err != nil || index < 0 {
		return nil
	}
	return &contacts[index]
}

func (t *trial) startRandomContact() {
	visitor := workload.SelectOne(t.random, t.relays)
	station, other := workload.SelectOne(t.random, t.stations), workload.SelectOne(t.random, t.relays)
	peer := workload.SelectOne(t.random, []*machine{station, station, station, t.base, t.base, other})
	if peer == visitor {
		if !t.drawChance(4) {
			return
		}
		visitor, peer = station, t.base
	}
	l := &link{}
	if t.hasFeature(featureLinkFault) && t.drawChance(2) {
		l.fault = workload.SelectOne(t.random, []rules.FaultKind{rules.FaultCut, rules.FaultCut, rules.FaultCut, rules.FaultSilence})
		l.remainingBytes.Store(t.random.Int64N(1 << (10 + t.random.IntN(8))))
	} else if t.drawChance(10) {
		l.minDuration = t.drawDuration(20 * time.Second)
	}
	t.startContact(visitor, peer, l)
}

// runContact makes one contact without a link fault, and waits until all contacts have ended.
func (t *trial) runContact(visitor, peer *machine) {
	t.startContact(visitor, peer, &link{})
	t.openContacts.Wait()
}

func (t *trial) makeRoundTrip() {
	relay, station := workload.SelectOne(t.random, t.relays), workload.SelectOne(t.random, t.stations)
	for _, peer := range []*machine{station, t.base, station}[:2+t.random.IntN(2)] {
		t.runContact(relay, peer)
	}
}
