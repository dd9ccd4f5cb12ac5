package scheduler

import (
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
	// reserveDivisor sets the share of a relay's quota that stays available to files which are
	// certain to complete.
	reserveDivisor = 8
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

// Admit answers an offer with the indexes that this node takes, first those in resumable, of which the
// store has a prefix. They stay reserved against the offers of every contact until [Contact.Release]
// or [Contact.End], but see [Contact.AgeConflicts].
func (c *Contact) Admit(offer Offer, resumable []piece.Range) piece.IndexSet {
	s, header, count := c.scheduler, offer.Header, offer.Count
	if s.config.Role == fleet.RoleStation || !s.isInService(s.config.Self) || s.settled.Contains(header.ID) {
		return piece.IndexSet{}
	}
	f, own, conflicting := s.inventory.find(header.ID), c.admitted[header.ID].indexes, c.getConflictingIndexes(header.ID)
	covered, requiredCount := s.getCoverage(header, f)
	covered = covered.Union(own).Union(conflicting)
	missingCount := requiredCount - covered.Len()

	candidates, admittedCount := offer.Indexes.Subtract(covered), min(count, missingCount)
	prefixes := piece.CollectIndexes(resumable).Subtract(covered)
	resumed := candidates.Intersect(prefixes).TakeLowest(admittedCount)
	admitted := extendSelection(resumed, candidates, admittedCount)

	// The prefixes that will complete the file already count in the store's usage.
	pieceBytes := estimatePieceBytes(header, offer.ManifestBytes)
	missingBytes := int64(missingCount) * pieceBytes
	completing := extendSelection(admitted, prefixes, missingCount)
	for _, r := range resumable {
		if completing.Contains(r.Index) {
			missingBytes -= header.SealedOffset(r.FirstStripe) + int64(offer.ManifestBytes+blockOverheadBytes*r.FirstStripe) + pieceOverheadBytes/2
		}
	}
	var grantedBytes int64
	if s.config.Role == fleet.RoleBase {
		grantedBytes = s.grantSpaceAtBase(missingBytes, !covered.IsEmpty() || admitted.Len() == missingCount)
	} else {
		grantedBytes = s.grantSpaceAtRelay(missingBytes, pieceBytes, header, f)
	}
	if grantedBytes < missingBytes {
		grantedCount := int(grantedBytes / pieceBytes)
		admitted = extendSelection(resumed.TakeLowest(grantedCount), admitted, grantedCount)
	}
	c.hasDeclined = c.hasDeclined || admitted.Len() < count
	c.noteConflict(header.ID, admitted.Len() < count && !conflicting.IsEmpty())
	if !admitted.IsEmpty() {
		c.setReservation(reservation{header, own.Union(admitted), pieceBytes})
	}
	return admitted
}

func (c *Contact) setReservation(r reservation) {
	c.scheduler.incomingBytes += r.countBytes() - c.admitted[r.header.ID].countBytes()
	if c.admitted[r.header.ID] = r; r.indexes.IsEmpty() {
		delete(c.admitted, r.header.ID)
	}
}

// getCoverage returns the indexes that this node or the base stores, and how many the base requires.
// f is the file's inventory entry, or nil.
func (s *Scheduler) getCoverage(header manifest.Header, f *File) (covered piece.IndexSet, requiredCount int) {
	requiredCount = int(header.K)
	if f != nil {
		covered, requiredCount = f.Indexes, requiredCount+int(f.extraCount)
	}
	if s.config.Role != fleet.RoleBase {
		base := s.GetBaseHolding(header.ID)
		covered, requiredCount = covered.Union(base.Indexes), requiredCount+int(base.ExtraCount)
	}
	return covered, requiredCount
}

func (s *Scheduler) getFreeBytes() int64 { return s.usage.FreeBytes() - s.incomingBytes }

// grantSpaceAtRelay grants space only if missingBytes, all that the file still needs, fit. That excludes
// deadlock, as in the banker's algorithm: the incomplete file that was extended last can be completed
// on this relay alone, its ack then restores the space that the one before it had, and so on.
//
// Two kinds of file are outside that argument, and are kept out of a reserve: a file larger than the
// quota, which needs several relays, and a file that a nearly full base may refuse to start.
func (s *Scheduler) grantSpaceAtRelay(missingBytes, pieceBytes int64, header manifest.Header, f *File) int64 {
	freeBytes, storedBytes := s.getFreeBytes(), int64(0)
	unreservedBytes := freeBytes - s.usage.QuotaBytes/reserveDivisor
	if missingBytes <= unreservedBytes {
		return missingBytes
	}
	if f != nil {
		storedBytes = int64(f.Indexes.Len()) * pieceBytes
	}
	if storedBytes+missingBytes > s.usage.QuotaBytes {
		return max(unreservedBytes, 0)
	}
	if missingBytes > freeBytes || s.mayBaseRefuse(header, f) {
		return 0
	}
	return missingBytes
}

// mayBaseRefuse reports whether the base has not started the file and, when last heard of, lacked the
// space for it. A file that is new to this relay queues behind the others that it holds.
func (s *Scheduler) mayBaseRefuse(header manifest.Header, f *File) bool {
	requiredBytes := estimateFileBytes(header)
	if f == nil {
		requiredBytes += s.inventory.completeBytes + s.incomingBytes
	}
	base := s.ledger.GetProfile(s.baseID)
	return base != nil && base.Usage.UsedBytes > 0 && base.Usage.FreeBytes() < requiredBytes &&
		s.GetBaseHolding(header.ID).Indexes.IsEmpty()
}

// grantSpaceAtBase grants space only if missingBytes fit. isCompleting is false for an offer that starts
// a file without completing it. Such files may together claim half of the quota, so that they do not
// block the files that a relay holds in full.
func (s *Scheduler) grantSpaceAtBase(missingBytes int64, isCompleting bool) int64 {
	claimedBytes := s.inventory.completeBytes + s.incomingBytes
	isWithinShare := claimedBytes == 0 || claimedBytes+missingBytes <= s.usage.QuotaBytes/2
	if missingBytes > s.getFreeBytes() || !isCompleting && !isWithinShare {
		return 0
	}
	return missingBytes
}

// Release ends the reservation of admitted pieces, after [Scheduler.AddPieces] has reported them or
// after they failed.
func (c *Contact) Release(header manifest.Header, admitted piece.IndexSet) {
	s, r := c.scheduler, c.admitted[header.ID]
	if admitted = admitted.Intersect(r.indexes); admitted.IsEmpty() {
		return
	}
	r.indexes = r.indexes.Subtract(admitted)
	c.setReservation(r)
	if f := s.inventory.find(header.ID); f != nil && admitted.Subtract(f.Indexes).IsEmpty() || s.settled.Contains(header.ID) {
		s.allowRetries(nil)
	} else {
		s.allowRetries(c) // an immediate retry of a failed write would never end
	}
}
