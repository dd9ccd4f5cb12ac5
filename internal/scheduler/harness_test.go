package scheduler_test

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
	"courier/internal/scheduler/policy"
)

const (
	megabyte  = 1 << 20
	unlimited = 1 << 30
	hour      = 3600
)

// testFleet connects schedulers directly. Its clock advances only when a test says so.
type testFleet struct {
	t             testing.TB
	newPolicy     scheduler.PolicyFactory
	now           fleet.Time
	nodeCount     fleet.NodeID
	fileCount     uint32
	station, base *testNode
}

type testNode struct {
	*scheduler.Scheduler
	quotaBytes int64
}

const scatterPolicyName = "scatter"

// rankScatter is the worst policy for admission: it sends a few pieces at a time, of the file of which
// the peer has the fewest, newest first.
func rankScatter(c *scheduler.Contact, f *scheduler.File, _ scheduler.Demand) (scheduler.Proposal, bool) {
	return scheduler.Proposal{File: f, Count: 3, Rank: float64(f.ID.Sequence)/1000 - float64(c.GetPeerIndexes(f).Len())}, true
}

func newTestFleet(t testing.TB, policyName string) *testFleet {
	t.Helper()
	newPolicy, err := policy.Find(policyName)
	if policyName == scatterPolicyName {
		newPolicy = func(*scheduler.Scheduler) scheduler.Policy { return scheduler.RankFunc(rankScatter) }
	} else if err != nil {
		t.Fatal(err)
	}
	f := &testFleet{t: t, newPolicy: newPolicy, now: 1_800_000_000}
	f.station, f.base = f.addNode(fleet.RoleStation), f.addNode(fleet.RoleBase)
	return f
}

// runWithEachPolicy runs test with every policy that must keep the promises.
func runWithEachPolicy(t *testing.T, test func(t *testing.T, f *testFleet)) {
	for _, name := range []string{"first", "utility"} {
		t.Run(name, func(t *testing.T) { test(t, newTestFleet(t, name)) })
	}
}

func (f *testFleet) addNode(role fleet.Role) *testNode {
	f.nodeCount++
	config := scheduler.Config{Self: f.nodeCount, Role: role, NewPolicy: f.newPolicy}
	return &testNode{scheduler.New(config, custody.NewLedger(config.Self, 1, nil)), 1 << 50}
}

func (f *testFleet) addRelay() *testNode { return f.addNode(fleet.RoleRelay) }

// addKnownRelay returns a relay that has met the base.
func (f *testFleet) addKnownRelay() *testNode {
	relay := f.addRelay()
	f.runContact(relay, f.base, unlimited)
	return relay
}

// acceptFile adds a file of k pieces of one megabyte to the station.
func (f *testFleet) acceptFile(k uint8, priority manifest.Priority) manifest.Header {
	header := manifest.Header{
		ID:            manifest.FileID{Station: f.station.getID(), Epoch: 1, Sequence: f.fileCount},
		SizeBytes:     int64(k) * megabyte,
		AcceptedAt:    f.now,
		BlockBytes:    manifest.DefaultBlockBytes,
		K:             k,
		Priority:      priority,
		LossTolerance: manifest.DefaultLossTolerance,
	}
	f.fileCount++
	f.station.AddSource(header)
	return header
}

func (f *testFleet) isDelivered(header manifest.Header) bool {
	return f.base.Ledger().Delivered().Contains(header.ID)
}

func (n *testNode) getID() fleet.NodeID { return n.Config().Self }

func (n *testNode) getIndexes(header manifest.Header) piece.IndexSet {
	if file := n.FindFile(header.ID); file != nil {
		return file.Indexes
	}
	return piece.IndexSet{}
}

func (n *testNode) reportUsage() piece.Usage {
	usage := piece.Usage{QuotaBytes: n.quotaBytes}
	for file := range n.Files() {
		usage.UsedBytes += int64(file.Indexes.Len()) * file.PieceBytes()
	}
	n.SetUsage(usage)
	return usage
}

// testLink is one direction of an open contact.
type testLink struct {
	*testFleet
	sender, receiver   *testNode
	sending, receiving *scheduler.Contact
	observeTransfer    func(transfer scheduler.Transfer, storedCount int)
}

func (f *testFleet) openLink(sender, receiver *testNode) *testLink {
	beginContact := func(n, peer *testNode) *scheduler.Contact {
		n.reportUsage()
		return n.BeginContact(f.now, scheduler.Peer{ID: peer.getID(), Role: peer.Config().Role})
	}
	l := &testLink{f, sender, receiver, beginContact(sender, receiver), beginContact(receiver, sender), func(scheduler.Transfer, int) {}}
	l.exchangeGossip()
	l.sending.UpdatePeer(scheduler.PeerState{Usage: receiver.reportUsage()})
	return l
}

func (l *testLink) exchangeGossip() {
	for _, pair := range [][2]*testNode{{l.sender, l.receiver}, {l.receiver, l.sender}} {
		pair[0].Publish(l.now)
		urgent, other := pair[0].Ledger().ListMissing(pair[1].Ledger().Summarize())
		for _, record := range append(urgent, other...) {
			pair[1].Ledger().Merge(record)
		}
	}
}

// transferPieces runs until the sender is idle, or cuts a transfer after maxPieceCount pieces. It
// returns the files of which it stored pieces, in order.
func (l *testLink) transferPieces(maxPieceCount int) (sent []manifest.Header) {
	for range 10_000 {
		transfer, ok := l.sending.PlanTransfer(l.now)
		if !ok {
			return sent
		}
		header := transfer.Header
		admitted := l.receiving.Admit(scheduler.Offer{Header: header, Indexes: transfer.Indexes, Count: transfer.Count}, nil)
		if eviction := l.receiving.TakeEviction(); eviction != nil {
			for _, id := range eviction.Files {
				l.receiver.EvictFile(id)
			}
			l.receiver.reportUsage()
		}
		stored := admitted.TakeLowest(maxPieceCount)
		if maxPieceCount -= stored.Len(); !stored.IsEmpty() {
			sent = append(sent, header)
			l.observeTransfer(transfer, stored.Len())
			l.storePieces(header, stored)
		}
		l.exchangeGossip()
		if stored != admitted {
			return sent
		}
		l.receiving.Release(header, admitted)
		l.sending.FinishTransfer(transfer, admitted)
		if l.receiving.TakeRetry() {
			l.sending.UpdatePeer(scheduler.PeerState{Usage: l.receiver.reportUsage()})
		}
	}
	l.t.Fatal("the sender never became idle")
	return nil
}

func (l *testLink) storePieces(header manifest.Header, indexes piece.IndexSet) {
	l.receiver.AddPieces(header, indexes)
	if usage := l.receiver.reportUsage(); usage.UsedBytes > usage.QuotaBytes {
		l.t.Fatalf("the receiver admitted %+v", usage)
	}
	if l.receiver == l.base && l.base.getIndexes(header).Len() >= int(header.K) {
		l.base.Ledger().Acknowledge(custody.NewIDSet(header.ID))
		l.base.reportUsage()
	}
}

func (l *testLink) endContact() {
	l.sending.End(l.now, megabyte)
	l.receiving.End(l.now, megabyte)
}

func (f *testFleet) runContact(sender, receiver *testNode, maxPieceCount int) []manifest.Header {
	l := f.openLink(sender, receiver)
	defer l.endContact()
	return l.transferPieces(maxPieceCount)
}

// runTrip takes a relay from the station to the base.
func (f *testFleet) runTrip(relay *testNode) {
	f.runContact(f.station, relay, unlimited)
	f.runContact(relay, f.base, unlimited)
}
