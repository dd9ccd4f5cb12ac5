package contact

import (
	"cmp"
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/transport/link"
)

const (
	// profileInterval is how often a node's profile is essential. It changes with every visit and has up to 3 kB.
	profileInterval = 50 * time.Minute
	// roundOverheadBytes is about what one write costs with its idle frames and their acknowledgements.
	roundOverheadBytes = 400
)

// ration selects the records that a limited link carries. Essential ones may use the reserve. The others wait
// in the order of their value, and only in their newest versions, for their share of the budget.
type ration struct {
	essentialCredit, hintCredit credit
	// profileTimes has when each author's profile was last sent as essential.
	profileTimes map[fleet.NodeID]time.Time
	hints        []rankedRecord
	// areFactsCut is set once a fact that must precede later ones has not fit.
	areFactsCut bool
	// hasWithheld is set once the peer has been told that this contact may leave out records, and peerWithholds is the reverse.
	hasWithheld, peerWithholds bool
}

// credit spreads records over a lasting contact, so that a busy hour does not use up the day.
type credit struct {
	deficitBytes float64
	updatedAt    time.Time
}

// burstsPerDay sets how much of a day's share may be spent at once.
const burstsPerDay = 4

// isPositive reports whether more may be sent, at dailyBytes a day.
func (c *credit) isPositive(now time.Time, dailyBytes int64) bool {
	if !c.updatedAt.IsZero() {
		c.deficitBytes = max(c.deficitBytes-now.Sub(c.updatedAt).Hours()/24*float64(dailyBytes), 0)
	}
	c.updatedAt = now
	return c.deficitBytes < float64(dailyBytes)/burstsPerDay
}

// recordValue orders the records of a limited link, the most valuable first.
type recordValue int

const (
	valueEssential recordValue = iota
	// valueOwnState is what the two nodes hold and have visited. It keeps a file from being offered twice.
	valueOwnState
	valueCatalogue
	valueThirdPartyReport
	valueThirdPartyFiles
)

type rankedRecord struct {
	*custody.Record
	value recordValue
}

// hintID names the versions of one hint.
type hintID struct {
	author  fleet.NodeID
	kind    custody.Kind
	subject custody.Chunk
}

// getHintID returns the zero value for a fact.
func getHintID(record *custody.Record) hintID {
	if hint, isHint := record.Body.(custody.Hint); isHint {
		return hintID{record.Author, hint.Kind(), hint.Subject()}
	}
	return hintID{}
}

// isLimited reports whether the contact's link has a budget or a minimum priority.
func (c *Contact) isLimited() bool { return c.options.Link != nil && c.options.Link.IsRestrictive() }

// carriesAllStations reports whether to compare the facts of the stations that the contact does not concern. It is equal on both ends.
func (c *Contact) carriesAllStations() bool {
	return c.peerSummary.CarriesAllStations() && (!c.isLimited() || c.options.Link.CarriesThirdPartyHints())
}

// isRoundDue reports whether to look for records that the peer lacks. A confirmation needs them in any case.
func (c *Contact) isRoundDue() bool {
	if !c.isLimited() || c.ration.essentialCredit.isPositive(time.Now(), c.options.Link.GetPacingBytes()/4) || c.receiver.committedCount > 0 {
		return true
	}
	c.announceWithholding()
	return false
}

// announceWithholding keeps a restored peer from taking this contact for a complete one.
func (c *Contact) announceWithholding() {
	if !c.ration.hasWithheld && c.options.Version != Version2 {
		c.sendMessage(withholdingMessage{})
	}
	c.ration.hasWithheld = true
}

// rankRecord returns the value of a record. isUrgent tells which list of [custody.Ledger.ListMissing] it is from.
func (c *Contact) rankRecord(s *node.State, record *custody.Record, isUrgent bool) recordValue {
	if record.IsFact() && isUrgent {
		return valueEssential
	} else if record.IsFact() {
		return valueThirdPartyReport // It concerns another station.
	}
	kind, isParty := record.Body.Kind(), record.Author == c.node.Identity.ID || record.Author == c.peer.ID
	if record.Class() == custody.ClassCatalogue {
		return valueCatalogue
	}
	profile := s.Ledger.GetProfile(record.Author)
	switch isThirdParty := !isParty && (profile == nil || profile.Role == fleet.RoleRelay || profile.Role == fleet.RoleStation && c.peer.Role == fleet.RoleStation); {
	case kind == custody.KindHoldings && !isParty:
		return valueThirdPartyFiles
	case isThirdParty:
		return valueThirdPartyReport
	case kind == custody.KindProfile && record.Author != c.peer.ID:
		if sentAt, wasSent := c.ration.profileTimes[record.Author]; wasSent && time.Since(sentAt) < profileInterval {
			return valueOwnState
		}
		c.ration.profileTimes[record.Author] = time.Now()
	case record.Class() == custody.ClassRouting && kind != custody.KindClaims: // A profile vouches for the claims before it.
		return valueOwnState
	}
	return valueEssential
}

// rationRecords queues new records, and returns those that the link can afford now.
func (c *Contact) rationRecords(urgent, other []*custody.Record) (essential, hints []*custody.Record) {
	r := &c.ration
	if len(urgent)+len(other) > 0 {
		var added []rankedRecord
		c.node.WithState(func(s *node.State) {
			for index, record := range slices.Concat(urgent, other) {
				added = append(added, rankedRecord{record, c.rankRecord(s, record, index < len(urgent))})
			}
		})
		essential = c.queueHints(added)
	}
	essential = c.selectAffordable(append(essential, c.takeConfirmedHoldings()...))
	hints = c.takeAffordableHints()
	if len(r.hints) > 0 {
		c.announceWithholding()
	}
	return essential, hints
}

// queueHints returns the essential records of added, and queues the others in place of their earlier versions.
func (c *Contact) queueHints(added []rankedRecord) (essential []*custody.Record) {
	r, isReplaced := &c.ration, map[hintID]bool{}
	for _, record := range added {
		isReplaced[getHintID(record.Record)] = !record.IsFact()
	}
	r.hints = slices.DeleteFunc(r.hints, func(queued rankedRecord) bool { return isReplaced[getHintID(queued.Record)] })
	for _, record := range added {
		switch {
		case record.value == valueEssential:
			essential = append(essential, record.Record)
		case record.value >= valueThirdPartyReport && !record.IsFact() && !c.options.Link.CarriesThirdPartyHints():
			c.announceWithholding()
		default:
			r.hints = append(r.hints, record)
		}
	}
	slices.SortStableFunc(r.hints, func(a, b rankedRecord) int { return cmp.Compare(a.value, b.value) })
	// A link that never has room must not keep every hint that the ledger has dropped.
	r.hints = r.hints[:min(len(r.hints), maxQueuedMessages)]
	return essential
}

// takeConfirmedHoldings dequeues the holdings that must precede the next confirmation.
func (c *Contact) takeConfirmedHoldings() (holdings []*custody.Record) {
	for _, offer := range c.receiver.offers[:c.receiver.committedCount] {
		chunk, _ := custody.LocateFile(offer.manifest.ID)
		id := hintID{c.node.Identity.ID, custody.KindHoldings, chunk}
		if index := slices.IndexFunc(c.ration.hints, func(queued rankedRecord) bool { return getHintID(queued.Record) == id }); index >= 0 {
			holdings = append(holdings, c.ration.hints[index].Record)
			c.ration.hints = slices.Delete(c.ration.hints, index, index+1)
		}
	}
	return holdings
}

// selectAffordable returns the essential records that fit in half of what remains, because the peer may be
// sending as much. The facts after one that does not fit are left out too, because their order matters.
func (c *Contact) selectAffordable(records []*custody.Record) (selected []*custody.Record) {
	if len(records) == 0 {
		return nil
	}
	r := &c.ration
	roomBytes, areFactsCut := c.options.Link.GetRemainingBytes()/2, r.areFactsCut
	r.essentialCredit.deficitBytes += roundOverheadBytes
	for _, record := range records {
		sizeBytes := link.AddOverhead(int64(record.SizeBytes()))
		if sizeBytes <= roomBytes && (!areFactsCut || !record.IsFact()) {
			selected, roomBytes = append(selected, record), roomBytes-sizeBytes
			r.essentialCredit.deficitBytes += float64(sizeBytes)
			continue
		}
		c.announceWithholding()
		areFactsCut = areFactsCut || record.IsFact()
		if kind := record.Body.Kind(); kind == custody.KindRevocation || kind == custody.KindArchival {
			r.areFactsCut = true
		}
	}
	return selected
}

// takeAffordableHints dequeues hints while the budget and the pace permit.
func (c *Contact) takeAffordableHints() (hints []*custody.Record) {
	r, session := &c.ration, c.options.Link
	if len(r.hints) == 0 || !r.hintCredit.isPositive(time.Now(), session.GetPacingBytes()/5) {
		return nil
	}
	// The link's count lacks what is still queued or offered.
	roomBytes := min(session.GetHintBytes(c.node.Identity.Role), c.getFileBytes()) - roundOverheadBytes
	totalBytes := int64(0)
	for ; len(r.hints) > 0; r.hints = r.hints[1:] {
		sizeBytes := link.AddOverhead(int64(r.hints[0].SizeBytes()))
		if totalBytes+sizeBytes > roomBytes {
			break
		}
		hints, totalBytes = append(hints, r.hints[0].Record), totalBytes+sizeBytes
	}
	if len(hints) > 0 {
		session.NoteHints(totalBytes + roundOverheadBytes)
		r.hintCredit.deficitBytes += float64(totalBytes + roundOverheadBytes)
	}
	return hints
}
