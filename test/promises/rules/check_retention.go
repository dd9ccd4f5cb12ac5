package rules

import (
	"cmp"
	"slices"
)

type pieceID struct {
	id    *idState
	index int
}

// withdrawal is the disappearance of a piece from a node's listing. It is judged at the end, because
// the file of the ID may not be known yet.
type withdrawal struct {
	piece      pieceID
	eventIndex int
	// flippedBytes and emptiedIndex are those of the node at that event.
	flippedBytes, emptiedIndex int
	isOutdatedInquiry          bool
}

// holdSource obliges the station to keep the source of id from now on.
func (c *checker) holdSource(station *nodeState, id *idState) {
	if station.held[id.id] == nil {
		station.held[id.id], id.heldIndex, id.isStoreLost = id, c.index, false
	}
}

// checkSources compares a station's listing with the sources that it must have.
func (c *checker) checkSources(e ListingEvent, station *nodeState, lines map[string]FileLine) {
	for _, id := range station.held {
		switch line := lines[id.id]; {
		case id.heldIndex > e.StartIndex:
		case line.State == StateSourceLost && line.Path == id.file.Path && station.exceedsParity:
		case station.hasLostNames && slices.Contains(e.WarningCodes, "spool_unreadable") && line.Path == "":
			id.isStoreLost = true
			delete(station.held, id.id)
		default:
			c.checkRule(ruleSource, line.isPending() || id.isSettledBefore(c.index), "%s no longer has the source of %s, and lists it as %q", e.Node, id, line.State)
			if !line.isPending() {
				c.checkRule(ruleOutcome, line.State != StateExpired || id.expiryIndex != 0, "%s lists %s as expired, which nobody asked for", e.Node, id)
				delete(station.held, id.id)
			}
		}
	}
	station.hasLostNames = false // only the first listing after that fault
	for _, line := range lines {
		// A full station expires a delta before it stores the replacement, and a restored one may have lost that.
		isUnreplaced := line.ReplacementID == "" && e.QuotaBytes >= LargeQuotaBytes && !station.hadFullDisk
		if line.State == StateReconciling {
			id := c.getID(line.ID)
			id.inquiredFile, id.inquiryIndex = c.findFile(line.GetKey()), cmp.Or(id.inquiryIndex, c.index)
			if isUnreplaced && station.lossIndex < id.inquiryIndex {
				id.unreplacedIndex = e.StartIndex
			}
		}
		if !line.isPending() && (line.State != StateSourceLost || line.SHA256 == "" || !station.exceedsParity) {
			continue
		}
		if id := c.bindID(line); id != nil && line.isPending() {
			c.holdSource(station, id)
			if isUnreplaced && !c.hasStationLostStore(id.file) {
				id.unreplacedIndex = e.StartIndex
			}
			c.checkStatedProtection(id, line)
		}
	}
}

// checkPieces compares the listing of a relay or the base with its previous one.
func (c *checker) checkPieces(e ListingEvent, node *nodeState, lines map[string]FileLine) {
	// A base that runs out of space may drop the pieces of a file that it cannot deliver yet.
	mayEvict := e.Role == RoleBase && (e.QuotaBytes < LargeQuotaBytes || node.hadFullDisk)
	ackedPieceCount, ackedBytes := 0, 0
	for _, previous := range node.lines {
		id := c.getID(previous.ID)
		if c.wasAckedBy(id, node.doneIndex) {
			c.checkRule(ruleDone, len(lines[id.id].PieceIndexes) == 0, "%s still has pieces of %s after a done contact with the base", e.Node, id)
			ackedPieceCount += len(previous.PieceIndexes)
			ackedBytes += previous.SizeBytes / max(previous.RequiredPieces, 1) * len(previous.PieceIndexes)
		}
		if mayEvict && (len(previous.PieceIndexes) < previous.RequiredPieces || previous.ReasonCode != "at_base") {
			continue
		}
		if line := lines[id.id]; e.Role == RoleBase && len(line.PieceIndexes) >= max(line.RequiredPieces, 1) {
			continue // The base frees parity when the data pieces arrive.
		}
		for _, index := range previous.PieceIndexes {
			if slices.Contains(lines[id.id].PieceIndexes, index) || id.isSettledBefore(c.index) {
				c.Counts[formatRuleCount(rulePiece)]++
			} else {
				node.withdrawals = append(node.withdrawals, withdrawal{pieceID{id, index}, c.index, node.flippedBytes, node.emptiedIndex, id.isOutdatedInquiry()})
			}
		}
	}
	// A relay stops listing an acked piece before it deletes it, so only used_bytes shows the deletion.
	// During a contact, that figure also has the pieces that are arriving.
	const minNoticeableBytes = 64 << 10
	if ackedBytes >= minNoticeableBytes && !e.HasContact && e.StatusCounts.PieceCount == node.listing.StatusCounts.PieceCount-ackedPieceCount {
		c.checkRule(ruleDone, e.UsedBytes < node.listing.UsedBytes, "%s still uses %d bytes after acks of %d", e.Node, e.UsedBytes, ackedBytes)
	}
}

// isOutdatedInquiry reports whether id is an inquiry whose source has changed or vanished. The station has not
// accepted that content, and gives it up.
func (id *idState) isOutdatedInquiry() bool {
	file := id.inquiredFile
	return id.file == nil && file != nil && (file.path.newestIndex > max(file.creationIndex, file.revertIndex) || file.path.isRemoved)
}

// isSettledWithoutName reports whether the fleet has settled an ID that no node has listed as an accepted
// file. Either its station and the base both lost its record, or the station gave up reconciling it.
func (c *checker) isSettledWithoutName(id *idState) bool {
	for _, node := range c.nodes {
		if line, isListed := node.lines[id.id]; isListed && line.State != StateExpired {
			return false
		}
	}
	return id.file == nil && len(id.members) == 0 && !id.wasLostBeforeExpiry
}

// canBeReplaced reports whether id can travel as a delta or an inquiry. The station
// frees the pieces of those with a signed record if it has to send the file whole.
func (c *checker) canBeReplaced(id *idState) bool {
	const minDeltaBytes, maxRepeatedBytes = 32 << 10, 1 << 10
	file := cmp.Or(id.file, id.inquiredFile)
	if file == nil || file.RemoveWhen == "" && file.SizeBytes < minDeltaBytes || id.payloadBytes >= max(file.SizeBytes, maxRepeatedBytes) {
		return false
	}
	return file.IsWrittenInPlace || slices.Max(file.ranks).getVersion() > 0 || c.offerCounts[file.SHA256] > 1 ||
		file.RemoveWhen == RemoveNever && c.getNode(file.Station).lossIndex != 0
}

func (c *checker) findWithdrawalExemption(id *idState, eventIndex int) Exemption {
	return cmp.Or(
		exemptionUnnamedID.grantIf(c.isSettledWithoutName(id) || c.mayHaveSettledMember(id, eventIndex)),
		exemptionReplacedDelta.grantIf(c.canBeReplaced(id) && id.unreplacedIndex < eventIndex),
	)
}

// checkWithdrawals reports the pieces that were dropped before their file was settled.
func (c *checker) checkWithdrawals(v *Verdict) {
	for name, node := range c.nodes {
		isExcused, emptiedIndex := map[pieceID]bool{}, 0
		for _, w := range node.withdrawals {
			if w.emptiedIndex != emptiedIndex {
				isExcused, emptiedIndex = map[pieceID]bool{}, w.emptiedIndex
			}
			isSettled := w.piece.id.isSettledBefore(w.eventIndex)
			exemption := cmp.Or(
				exemptionOutdatedInquiry.grantIf(w.isOutdatedInquiry),
				c.findWithdrawalExemption(w.piece.id, w.eventIndex),
				c.findCarrierExemption(w),
			)
			if !isSettled && exemption == "" && (isExcused[w.piece] || len(isExcused) < w.flippedBytes) {
				isExcused[w.piece], exemption = true, exemptionFlippedByte
			}
			v.checkRuleUnless(exemption, rulePiece, isSettled, "event %d: %s dropped piece %d of %s", w.eventIndex, name, w.piece.index, w.piece.id)
		}
	}
}

// A source that is removed on acceptance becomes an accepted file, so its loss violates [ruleDelivery].
func (e RemovalEvent) applyTo(c *checker) {
	file := c.files[e.FileKey]
	c.Counts["sources removed when "+file.RemoveWhen]++
	isAllowed := file.RemoveWhen == RemoveAccepted || file.RemoveWhen == RemoveDelivered && file.appearanceIndex != 0 ||
		file.RemoveWhen == RemoveArchived && slices.Contains(file.path.uploadedHashes, file.SHA256)
	c.checkRule(ruleRemoval, isAllowed && !e.IsOpen, "the station removed the watched source %s (open: %t)", file, e.IsOpen)
	file.isAccepted, file.wasRemoved, file.path.isRemoved = true, true, true
}
