package contact

import (
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// catalogueCreditBytes is how far catalogues may run ahead of the payload. It takes 27 s at 9.6 kbit/s.
const catalogueCreditBytes = 32 << 10

// catalogueCreditInterval renews that credit while a peer that has yet to invite offers sends only heartbeats.
const catalogueCreditInterval = 5 * time.Second

// catalogueQueue paces the [custody.Catalogue] records. A station publishes all of them again after each
// start, and they could otherwise fill every short contact.
type catalogueQueue struct {
	records   []*custody.Record
	sentBytes int64
	hasOpened bool
	// invitationDelay is the latest result of invitationStall.
	invitationDelay time.Duration
	invitationStall stallTimer
}

func getCatalogueSubject(record *custody.Record) custody.Chunk {
	return record.Body.(*custody.Catalogue).Subject()
}

// queueCatalogues moves the catalogues among hints to the queue, and returns the other hints. The peer's
// own catalogue is not delayed, because a station that has lost its store needs it back.
func (c *Contact) queueCatalogues(hints []*custody.Record) (others []*custody.Record) {
	var added []*custody.Record
	isReplaced := map[custody.Chunk]bool{}
	for _, hint := range hints {
		if hint.Body.Kind() == custody.KindCatalogue && hint.Author != c.peer.ID {
			added, isReplaced[getCatalogueSubject(hint)] = append(added, hint), true
		} else {
			others = append(others, hint)
		}
	}
	if q := &c.catalogues; len(added) > 0 {
		q.records = slices.DeleteFunc(q.records, func(hint *custody.Record) bool { return isReplaced[getCatalogueSubject(hint)] })
		q.records = append(q.records, added...)
	}
	return others
}

// takeDueCatalogues dequeues as many bytes as the contact has carried of payload, or all if this node has no payload to send.
func (c *Contact) takeDueCatalogues() []*custody.Record {
	q, s := &c.catalogues, &c.sender
	awaitsInvitation := !s.isInvited && c.peerIdle == nil
	isOpening := !q.hasOpened // The invitation can precede the first update, whose offers follow its records.
	q.hasOpened = !c.updatedAt.IsZero()
	mayHavePayload := s.source != nil && c.peer.Role != fleet.RoleStation && (isOpening || awaitsInvitation || len(s.offers) > 0 || s.next != nil)
	creditBytes := catalogueCreditBytes * int64(1+q.invitationDelay/catalogueCreditInterval)
	maxBytes := creditBytes + c.streamer.sentBytes.Load() + c.payload.byteCount.Load()
	count := 0
	for ; count < len(q.records); count++ {
		totalBytes := q.sentBytes + int64(q.records[count].SizeBytes())
		if mayHavePayload && totalBytes > maxBytes {
			break
		}
		q.sentBytes = totalBytes
	}
	due := slices.Clone(q.records[:count])
	q.records = slices.Delete(q.records, 0, count)
	return due
}
