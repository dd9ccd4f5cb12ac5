package contact

import (
	"fmt"
	"slices"

	"courier/internal/custody"
	"courier/internal/custody/archive"
	"courier/internal/fleet"
	"courier/internal/node"
)

func (c *Contact) handleHello(hello helloMessage) error {
	if err := c.decodeHello(hello); err != nil {
		return fmt.Errorf("%w: %w", ErrProtocol, err)
	}
	self := c.node.Identity.ID
	c.peerKnewNode = c.peer.Role == fleet.RoleBase || c.peerSummary.HasCatalogueFeed(self)
	c.peerKnewEarlierStore = c.peerSummary.HasCatalogueFeed(self) && !c.node.Lineage.GetState().HasRun(c.peerSummary.GetEpoch(self))
	if c.peerSummary.KnowsAuthor(c.peer.ID) {
		c.resumeCatchUp()
	}
	usage, peer := c.node.Store.GetUsage(), c.describePeer()
	c.node.WithState(func(s *node.State) {
		c.plan = s.Scheduler.AcceptHello(s.Clock, peer, hello.clock, usage)
		c.joinTurns(s)
		c.sendQuestion(s)
	})
	c.node.RequestFlush() // a vehicle may lose its power before the contact ends
	return nil
}

// resumeCatchUp recognizes a peer that replaced the lost store's hints with those of this run in a cut contact.
func (c *Contact) resumeCatchUp() {
	c.peerEpoch = c.peerSummary.GetEpoch(c.peer.ID)
	if c.peerKnewEarlierStore {
		c.lostFeedVersion = c.peerSummary.GetCatalogueVersion(c.node.Identity.ID)
		return
	}
	c.node.WithState(func(s *node.State) {
		epoch, exists := s.InformedPeers[c.peer.ID]
		c.peerKnewEarlierStore = exists && epoch == c.peerEpoch // Another run may have lost its disk.
	})
}

func (c *Contact) addInformedPeer(s *node.State) {
	if s.InformedPeers == nil {
		s.InformedPeers = map[fleet.NodeID]fleet.Epoch{}
	}
	s.InformedPeers[c.peer.ID] = c.peerEpoch
}

// isPeerInformed reports whether the peer can know what this node has lost. A relay that has only the catalogue
// of the present store must bring the base's answer to a query from after the restore.
func (c *Contact) isPeerInformed() (isInformed bool) {
	c.node.WithState(func(s *node.State) {
		isInformed = c.peerKnewEarlierStore || c.peerKnewNode && (c.peer.Role == fleet.RoleBase || s.Ledger.HasBaseAnswered(c.node.Identity.ID))
	})
	return isInformed
}

// handleRecords decodes a few records at a time, because holdings take many times their size until they are merged.
func (c *Contact) handleRecords(encodedRecords recordsMessage) {
	const maxRecordCount = 512
	for group := range slices.Chunk(encodedRecords, maxRecordCount) {
		c.mergeRecords(group)
	}
}

// mergeRecords skips invalid records without ending the contact: an honest peer may be forwarding
// those of a newer version, or of an author whose revocation it has not seen.
func (c *Contact) mergeRecords(encodedRecords recordsMessage) {
	var records []*custody.Record
	for _, encoded := range encodedRecords {
		if record, err := custody.DecodeRecord(encoded); err != nil {
			c.reportInvalidData(err)
		} else {
			records = append(records, record)
		}
	}
	known, records := c.node.SeparateKnownRecords(records)
	records, err := c.node.MergeRecords(records...)
	if err != nil && !archive.IsKeyWithdrawn(err) {
		c.reportInvalidData(err)
	}
	for _, record := range append(known, records...) {
		c.peerSummary.Add(record)
		if !record.IsFact() && record.Author == c.node.Identity.ID && record.Version == c.lostFeedVersion {
			c.node.WithState(c.addInformedPeer)
		}
	}
}

// flushWait has the facts that must be durable before a contact is done: all up to its latest activity. Those that
// other contacts add later would keep it open for as long as the node is busy.
type flushWait struct{ factCount, receivedCount uint64 }

// checkFlushed is called in each update. receivedCount is that of the contact, and isActive reports that the update
// has stored pieces or has records to send.
func (w *flushWait) checkFlushed(s *node.State, receivedCount uint64, isActive bool) bool {
	if isActive || receivedCount != w.receivedCount {
		*w = flushWait{s.CountFacts(), receivedCount}
	}
	return s.HasFlushed(w.factCount)
}
