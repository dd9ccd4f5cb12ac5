package scheduler

import (
	"cmp"
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// The base admits a piece only if the rest of its file fits. It makes room by evicting held and incomplete
// files, whose pieces the relays still have. It cannot tell a lost file from a slow one, so it counts rounds:
// contacts in which it refused a file for lack of space. journal/admission.md has the argument.
const (
	// stallRounds pass before the base evicts for an offer that does not complete its file.
	stallRounds = 4
	// maxDoublings keeps a shift from overflowing.
	maxDoublings = 20
	// agingsPerRound calls of [Contact.AgeConflicts] end the round of a contact that lasts.
	agingsPerRound = 30
	// One in skippedWaitOdds runs starts as if stallRounds had passed. The counts are not stored, and a
	// base that restarts after every contact would otherwise never reach them.
	skippedWaitOdds = 8
)

// baseSpace is what the base knows about the files that have competed for its space in this run.
type baseSpace struct {
	round       int
	competitors map[manifest.FileID]*competitor
	isHeld      map[manifest.FileID]bool // see [Scheduler.SetHeld]
}

type competitor struct {
	pieceCount    int // at the start of the latest round
	progressRound int // the latest round that found pieceCount changed
	refusalRound  int // the round since which the file is refused, or 0
	// doublingCount is the number of evictions that the file suffered although peers had brought k
	// pieces. Each doubles its next timeout, so two files cannot evict each other for ever.
	doublingCount int
	brought       piece.IndexSet // what the peers that offered the file had, since the last doubling
}

// baseRound is a contact's part of a round.
type baseRound struct {
	agingCount int
	// reservedBytes stay free for reservedFile, for which the base has evicted, until it is offered again.
	reservedFile  manifest.FileID
	reservedBytes int64
	// isEvicted has the files that the contact may bring again only in full.
	isEvicted map[manifest.FileID]bool
	// unavailableBytes is the least that evictions could not free, by whether the offer completed its file.
	unavailableBytes map[bool]int64
}

// TakeEviction returns, once, what the base must evict before it can admit an offer that it has just
// declined, or nil. The caller passes it to the store and reports the new usage, which invites the
// offer again.
func (c *Contact) TakeEviction() *piece.Eviction {
	eviction := c.eviction
	c.eviction = nil
	return eviction
}

// EvictFile reports that the base has evicted a file.
func (s *Scheduler) EvictFile(id manifest.FileID) { s.RemovePieces(id, allIndexes) }

// SetHeld reports whether a file waits at the base for something other than pieces. The base takes pieces
// of such a file only while that leaves half of its quota free, and evicts them for any other file.
func (s *Scheduler) SetHeld(id manifest.FileID, isHeld bool) {
	if s.baseSpace.isHeld == nil {
		s.baseSpace.isHeld = map[manifest.FileID]bool{}
	}
	if isHeld {
		s.baseSpace.isHeld[id] = true
	} else {
		delete(s.baseSpace.isHeld, id)
	}
	s.allowRetries(nil)
}

// listHeldFiles returns the held files that take space.
func (s *Scheduler) listHeldFiles() (files []*File) {
	for id := range s.baseSpace.isHeld {
		if f := s.inventory.find(id); f != nil && f.SizeBytes > 0 {
			files = append(files, f)
		}
	}
	return files
}

// isWithinStartShare reports whether the base may start another file that lacks missingBytes.
func (s *Scheduler) isWithinStartShare(missingBytes int64) bool {
	claimedBytes, shareBytes := s.inventory.completeBytes+s.incomingBytes, s.usage.QuotaBytes/2
	if claimedBytes+missingBytes > shareBytes {
		for _, f := range s.listHeldFiles() {
			claimedBytes -= estimateFileBytes(f.Header)
		}
	}
	return claimedBytes == 0 || claimedBytes+missingBytes <= shareBytes
}

// hasBaseSpace is the admission rule of the base. The files that an offer starts without completing them
// may together claim half of the quota, so that evictions are rare.
func (c *Contact) hasBaseSpace(header manifest.Header, missingBytes int64, isStarted, isCompleting bool) bool {
	s := c.scheduler
	c.noteBrought(header.ID)
	if s.baseSpace.isHeld[header.ID] {
		return c.baseRound == nil && missingBytes <= s.getFreeBytes()-s.takeReservation(header.ID)-s.usage.QuotaBytes/2
	}
	if c.baseRound != nil && c.baseRound.isEvicted[header.ID] && !isCompleting {
		return false
	}
	reservedBytes := s.takeReservation(header.ID)
	isFitting := missingBytes <= s.getFreeBytes()-reservedBytes
	if isFitting && (isStarted || isCompleting || s.isWithinStartShare(missingBytes)) {
		return true
	}
	if missingBytes > s.usage.QuotaBytes {
		return false
	}
	c.startRound()
	refused := s.baseSpace.getOrAddCompetitor(header.ID)
	c.noteBrought(header.ID)
	if refused.refusalRound == 0 {
		refused.refusalRound = s.baseSpace.round
	}
	if s.baseSpace.round == 1 && s.config.Seed%skippedWaitOdds == skippedWaitOdds-1 {
		s.baseSpace.round += stallRounds
	}
	isStalled := s.baseSpace.round-refused.refusalRound >= stallRounds
	if isStalled && isFitting {
		refused.refusalRound = 0
		return true
	}
	// What is arriving will soon be delivered, or become evictable.
	shortfallBytes := missingBytes - s.usage.FreeBytes() - s.incomingBytes
	if shortfallBytes > 0 && reservedBytes == 0 {
		c.eviction = s.selectHeldFiles(header.ID, shortfallBytes)
		if c.eviction == nil && (isCompleting || isStalled) {
			c.planEviction(header.ID, shortfallBytes, isCompleting, isStalled)
		}
	}
	if c.eviction != nil && len(c.eviction.Files) > 0 {
		c.baseRound.reservedFile = header.ID
		c.baseRound.reservedBytes = missingBytes
	}
	return false
}

// takeReservation ends the reservation of an offered file, and returns the bytes that other files have reserved.
func (s *Scheduler) takeReservation(id manifest.FileID) (otherBytes int64) {
	for _, c := range s.contacts {
		switch round := c.baseRound; {
		case round == nil:
		case round.reservedFile == id || s.ledger.IsSettled(round.reservedFile):
			round.reservedBytes = 0
		default:
			otherBytes += round.reservedBytes
		}
	}
	return otherBytes
}

func (b *baseSpace) getOrAddCompetitor(id manifest.FileID) *competitor {
	if b.competitors == nil {
		b.competitors = map[manifest.FileID]*competitor{}
	}
	if b.competitors[id] == nil {
		b.competitors[id] = &competitor{progressRound: b.round}
	}
	return b.competitors[id]
}

func (c *Contact) noteBrought(id manifest.FileID) {
	state := c.scheduler.baseSpace.competitors[id]
	switch chunk, offset := custody.LocateFile(id); {
	case state == nil:
	case c.peer.Role == fleet.RoleStation:
		state.brought = allIndexes
	default:
		state.brought = state.brought.Union(c.scheduler.ledger.GetHoldings(c.peer.ID, chunk).FindIndexes(offset))
	}
}

// startRound counts the first refusal of a contact.
func (c *Contact) startRound() {
	if c.baseRound != nil {
		return
	}
	c.baseRound = &baseRound{isEvicted: map[manifest.FileID]bool{}, unavailableBytes: map[bool]int64{}}
	s, b := c.scheduler, &c.scheduler.baseSpace
	b.round++
	maps.DeleteFunc(b.competitors, func(id manifest.FileID, _ *competitor) bool { return s.ledger.IsSettled(id) })
	for f := range s.inventory.all {
		b.observeProgress(f)
	}
}

func (b *baseSpace) observeProgress(f *File) *competitor {
	state := b.getOrAddCompetitor(f.ID)
	if state.pieceCount != f.Indexes.Len() {
		state.pieceCount = f.Indexes.Len()
		state.progressRound = b.round
	}
	return state
}

// ageBaseRound makes a contact that never ends count as a series of contacts.
func (c *Contact) ageBaseRound() {
	if c.baseRound == nil {
		return
	}
	c.baseRound.agingCount++
	if c.baseRound.agingCount == agingsPerRound {
		c.baseRound = nil
		c.AllowRetry()
	}
}

// selectHeldFiles returns the eviction of the newest held files that free shortfallBytes, or else of all.
// It returns nil if there is none.
func (s *Scheduler) selectHeldFiles(forFile manifest.FileID, shortfallBytes int64) *piece.Eviction {
	held := s.listHeldFiles()
	if len(held) == 0 {
		return nil
	}
	slices.SortFunc(held, func(a, b *File) int { return cmp.Or(cmp.Compare(b.AcceptedAt, a.AcceptedAt), b.ID.Compare(a.ID)) })
	eviction := &piece.Eviction{ForFile: forFile}
	for index := 0; index < len(held) && shortfallBytes > 0; index++ {
		eviction.Files = append(eviction.Files, held[index].ID)
		shortfallBytes -= held[index].countStoredBytes()
	}
	return eviction
}

// planEviction selects the incomplete files with the fewest stored bytes that together free shortfallBytes, or
// none if all evictable files would not.
func (c *Contact) planEviction(forFile manifest.FileID, shortfallBytes int64, isCompleting, isStalled bool) {
	if unavailableBytes, isKnown := c.baseRound.unavailableBytes[isCompleting]; isKnown && shortfallBytes >= unavailableBytes {
		return
	}
	s := c.scheduler
	var evictable []*File
	freedBytes := s.usage.UsedBytes // what is not in whole pieces, which every eviction frees
	for f := range s.inventory.all {
		freedBytes -= f.countStoredBytes()
		if f.ID != forFile && s.isEvictable(f, isCompleting) {
			evictable = append(evictable, f)
		}
	}
	slices.SortStableFunc(evictable, func(a, b *File) int { return cmp.Compare(a.countStoredBytes(), b.countStoredBytes()) })
	selectedCount := 0
	for freedBytes = max(freedBytes, 0); selectedCount < len(evictable) && (selectedCount == 0 || freedBytes < shortfallBytes); selectedCount++ {
		freedBytes += evictable[selectedCount].countStoredBytes()
	}
	if selectedCount == 0 || freedBytes < shortfallBytes {
		c.baseRound.unavailableBytes[isCompleting] = shortfallBytes
	}
	if freedBytes < shortfallBytes || selectedCount == 0 && !isStalled {
		return
	}
	c.eviction = &piece.Eviction{ForFile: forFile}
	for _, f := range evictable[:selectedCount] {
		c.eviction.Files = append(c.eviction.Files, f.ID)
		c.baseRound.isEvicted[f.ID] = true
		s.baseSpace.competitors[f.ID].countEviction(f)
	}
}

func (f *File) countStoredBytes() int64 { return int64(f.Indexes.Len()) * f.PieceBytes() }

func (s *Scheduler) isEvictable(f *File, isForCompletion bool) bool {
	isArriving := len(s.reservingContacts[f.ID]) > 0
	if isArriving || f.Indexes.Len() >= int(f.K)+int(s.inventory.extraCounts[f]) {
		return false
	}
	state := s.baseSpace.observeProgress(f)
	timeoutRounds := stallRounds << state.doublingCount
	if isForCompletion {
		timeoutRounds -= stallRounds
	}
	return s.baseSpace.round-state.progressRound >= timeoutRounds
}

func (c *competitor) countEviction(f *File) {
	c.pieceCount = 0
	c.refusalRound = 0
	if c.brought.Len() >= int(f.K) {
		c.doublingCount = min(c.doublingCount+1, maxDoublings)
		c.brought = piece.IndexSet{}
	}
}
