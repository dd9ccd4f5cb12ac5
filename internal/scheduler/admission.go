package scheduler

import (
	"cmp"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

const (
	// Besides the manifest, a relay adds a signature and headers to each piece, and a checksum to each block.
	pieceOverheadBytes = 256
	blockOverheadBytes = 4
	// TypicalManifestBytes is the size of a manifest with a short path.
	TypicalManifestBytes = 256
)

// Offer is a [Transfer] as its receiver sees it.
type Offer struct {
	Header  manifest.Header
	Indexes piece.IndexSet
	Count   int
	// ManifestBytes is the size of the encoded manifest, which grows with the file's path.
	ManifestBytes int
}

// reservation is the admitted pieces of one file, and the space for each.
type reservation struct {
	header     manifest.Header
	indexes    piece.IndexSet
	pieceBytes int64
}

func (r reservation) countBytes() int64 { return int64(r.indexes.Len()) * r.pieceBytes }

// estimatePieceBytes returns the space for one piece.
func estimatePieceBytes(header manifest.Header, manifestBytes int) int64 {
	return header.PieceBytes() + int64(manifestBytes) + pieceOverheadBytes + blockOverheadBytes*int64(header.StripeCount())
}

// estimateFileBytes returns the space for k pieces of a file whose manifest is not known.
func estimateFileBytes(header manifest.Header) int64 {
	return int64(header.K) * estimatePieceBytes(header, TypicalManifestBytes)
}

func (f *File) estimatePieceBytes() int64 {
	return estimatePieceBytes(f.Header, cmp.Or(int(f.manifestBytes), TypicalManifestBytes))
}

// SetManifestBytes reports the size of a file's encoded manifest, which a sender learns when it
// offers the file. Until then [TypicalManifestBytes] is assumed.
func (s *Scheduler) SetManifestBytes(id manifest.FileID, manifestBytes int) {
	if f := s.inventory.find(id); f != nil && f.manifestBytes == 0 && manifestBytes > TypicalManifestBytes {
		f.manifestBytes = uint16(manifestBytes)
		s.inventory.maxFileBytes = max(s.inventory.maxFileBytes, f.getClaim().SizeBytes)
		s.scan.changeCount++
	}
}

// Admit answers an offer with the indexes that this node takes, first those in resumable, of which the
// store has a prefix. They stay reserved against the offers of every contact until [Contact.Release]
// or [Contact.End], but see [Contact.AgeConflicts].
func (c *Contact) Admit(offer Offer, resumable []piece.Range) piece.IndexSet {
	s, header, count := c.scheduler, offer.Header, offer.Count
	if s.config.Role == fleet.RoleStation || !s.isInService(s.config.Self) || s.ledger.IsSettled(header.ID) || !c.permitsFile(header) {
		return piece.IndexSet{}
	}
	f, own, conflicting := s.inventory.find(header.ID), c.admitted[header.ID].indexes, c.getConflictingIndexes(header.ID)
	covered, requiredCount := s.getCoverage(header, f, c.now)
	covered = covered.Union(own).Union(conflicting)
	missingCount := requiredCount - covered.Len()

	candidates, admittedCount := offer.Indexes.Subtract(covered), min(count, missingCount)
	prefixes := piece.CollectIndexes(resumable).Subtract(covered)
	resumed := candidates.Intersect(prefixes).TakeLowest(admittedCount)
	admitted := extendSelection(resumed, candidates, admittedCount)

	pieceBytes := estimatePieceBytes(header, offer.ManifestBytes)
	completing := extendSelection(admitted, prefixes, missingCount)
	if s.config.Role == fleet.RoleBase {
		missingBytes := int64(missingCount)*pieceBytes - countPrefixBytes(offer, resumable, completing)
		if !admitted.IsEmpty() && !c.hasBaseSpace(header, missingBytes, !covered.IsEmpty(), admitted.Len() == missingCount) {
			admitted = piece.IndexSet{}
		}
	} else if !admitted.IsEmpty() && !c.hasRelaySpace(offer, admitted, own.Union(conflicting), countPrefixBytes(offer, resumable, completing)) {
		admitted = piece.IndexSet{}
	}
	c.hasDeclined = c.hasDeclined || admitted.Len() < count
	c.noteConflict(header.ID, admitted.Len() < count && !conflicting.IsEmpty())
	if !admitted.IsEmpty() {
		c.setReservation(reservation{header, own.Union(admitted), pieceBytes})
	}
	return admitted
}

// countPrefixBytes returns the space that the prefixes of some indexes already take in the store.
func countPrefixBytes(offer Offer, resumable []piece.Range, indexes piece.IndexSet) (prefixBytes int64) {
	for _, r := range resumable {
		if indexes.Contains(r.Index) {
			prefixBytes += offer.Header.SealedOffset(r.FirstStripe) + int64(offer.ManifestBytes+blockOverheadBytes*r.FirstStripe) + pieceOverheadBytes/2
		}
	}
	return prefixBytes
}

// hasRelaySpace is the admission rule of a relay, which keeps every piece until its file is settled.
// The relay takes the admitted indexes only if it has room for the rest of their file, and besides
// for the rest of any one older file. The oldest file therefore fits on every relay of its route.
// journal/admission.md has the argument. incoming are the indexes that contacts have already reserved.
func (c *Contact) hasRelaySpace(offer Offer, admitted, incoming piece.IndexSet, prefixBytes int64) bool {
	s, header := c.scheduler, offer.Header
	pieceBytes, held := estimatePieceBytes(header, offer.ManifestBytes), incoming
	if overdraftBytes := header.ID.GetOverdraftBytes(); overdraftBytes > 0 { // It needs no more than k pieces, and no room beside it.
		return s.usage.UsedBytes+s.incomingBytes+int64(admitted.Len())*pieceBytes-overdraftBytes <= s.usage.QuotaBytes
	}
	var strandedBytes int64
	if f := s.inventory.find(header.ID); f != nil {
		held, strandedBytes = held.Union(f.Indexes), s.countStrandedBytes(s.config.Self, f)
	}
	quotaBytes := s.getUsableQuota(s.config.Self, s.usage.QuotaBytes)
	// The base's pieces are not subtracted, because the base may drop them.
	finalCount := countCarriablePieces(int(header.K), pieceBytes, quotaBytes+strandedBytes)
	switch split := s.getActiveSplit(header.ID, c.now); {
	case split != nil && admitted.Subtract(split.GetAssignedIndexes(s.config.Self)).IsEmpty():
		isTimedOut := s.measureClaimAge(split.Claim, c.now) >= deadlockTimeoutSeconds
		// The first piece needs room for more than the assignment, which grows after a loss, unless no room will come.
		if !held.IsEmpty() || isTimedOut || s.isRecoverySplit(*split, c.now) {
			finalCount = min(finalCount, held.Union(split.GetAssignedIndexes(s.config.Self)).Len())
		}
		if isTimedOut {
			covered, requiredCount := s.getCoverage(header, s.inventory.find(header.ID), c.now)
			finalCount = min(finalCount, held.Len()+requiredCount-covered.Union(held).Len())
		}
	case finalCount < int(header.K) && (s.expectsAssignments(header.ID, c.now) || held.Len()+admitted.Len() > finalCount):
		return false
	}
	// A prefix counts even if it is never resumed, because the store then drops it for another piece.
	requiredBytes := int64(max(finalCount-held.Len(), admitted.Len()))*pieceBytes - prefixBytes
	if s.getFreeBytes()-requiredBytes >= s.maxClaimBytes {
		return true
	}
	isShuttleVisit := c.peer.ID == header.ID.Station && isShuttle(s.profile.Visits, c.peer.ID)
	requiredBytes += s.getClaimedBytes(header, s.config.Self, quotaBytes, isShuttleVisit, c.now, s.countHeldBytes)
	return requiredBytes <= s.getFreeBytes()
}

// countHeldBytes returns the space of the pieces of a file that this node stores or has admitted.
func (s *Scheduler) countHeldBytes(id manifest.FileID) int64 {
	var held reservation
	if f := s.inventory.find(id); f != nil {
		held.indexes, held.pieceBytes = f.Indexes, f.estimatePieceBytes()
	}
	for _, c := range s.reservingContacts[id] {
		held.indexes, held.pieceBytes = held.indexes.Union(c.admitted[id].indexes), c.admitted[id].pieceBytes
	}
	return held.countBytes()
}

// GetReservedIndexes returns the pieces of a file that all contacts have admitted and not released.
func (s *Scheduler) GetReservedIndexes(id manifest.FileID) (indexes piece.IndexSet) {
	for _, c := range s.reservingContacts[id] {
		indexes = indexes.Union(c.admitted[id].indexes)
	}
	return indexes
}

func (c *Contact) setReservation(r reservation) {
	s, id := c.scheduler, r.header.ID
	s.incomingBytes += r.countBytes() - c.admitted[id].countBytes()
	reserving := slices.DeleteFunc(s.reservingContacts[id], func(other *Contact) bool { return other == c })
	if c.admitted[id] = r; r.indexes.IsEmpty() {
		delete(c.admitted, id)
	} else {
		reserving = append(reserving, c)
	}
	if s.reservingContacts[id] = reserving; len(reserving) == 0 {
		delete(s.reservingContacts, id)
	}
}

// getCoverage returns the indexes that this node or the base stores, and how many the base requires.
// f is the file's inventory entry, or nil.
func (s *Scheduler) getCoverage(header manifest.Header, f *File, now fleet.Time) (covered piece.IndexSet, requiredCount int) {
	requiredCount = int(header.K)
	if f != nil {
		covered, requiredCount = f.Indexes, requiredCount+int(s.inventory.extraCounts[f])
	}
	if s.config.Role != fleet.RoleBase {
		base := s.GetBaseHolding(header.ID)
		stranded := covered.Subtract(s.selectUseful(header.ID, s.config.Self, covered, now)).Subtract(base.Indexes)
		requiredCount += int(base.ExtraCount) + stranded.Len()
		covered = covered.Union(base.Indexes)
	}
	return covered, requiredCount
}

func (s *Scheduler) getFreeBytes() int64 { return s.usage.FreeBytes() - s.incomingBytes }

// Release ends the reservation of admitted pieces, after [Scheduler.AddPieces] has reported them or
// after they failed.
func (c *Contact) Release(header manifest.Header, admitted piece.IndexSet) {
	s, r := c.scheduler, c.admitted[header.ID]
	if admitted = admitted.Intersect(r.indexes); admitted.IsEmpty() {
		return
	}
	r.indexes = r.indexes.Subtract(admitted)
	c.setReservation(r)
	if f := s.inventory.find(header.ID); f != nil && admitted.Subtract(f.Indexes).IsEmpty() || s.ledger.IsSettled(header.ID) {
		s.allowRetries(nil)
	} else {
		s.allowRetries(c) // an immediate retry of a failed write would never end
	}
}
