package rules

import (
	"cmp"
	"maps"
	"slices"
)

// survivingPieces are the pieces of one ID in the latest listings of the relays and the base.
type survivingPieces struct {
	requiredCount int
	indexes       map[int]bool
	nodeNames     []string
	lacksBasis    bool
}

func (p *survivingPieces) isDeliverable() bool {
	return p != nil && len(p.indexes) >= p.requiredCount && !p.lacksBasis
}

// isUnresolvedReference reports whether a line of the base has k pieces that wait for earlier content.
func (c *checker) isUnresolvedReference(line FileLine) bool {
	if len(line.PieceIndexes) < max(line.RequiredPieces, 1) || line.ReasonCode != "awaits_content" && line.ReasonCode != "source_lost" {
		return false
	}
	file := c.findFile(line.GetKey())
	return file != nil && (c.canBeReference(file) || file.editsUndeliveredVersion() || c.editsVersionOnLostDisk(file))
}

func (c *checker) editsVersionOnLostDisk(file *fileState) bool {
	return slices.ContainsFunc(file.path.appeared, func(other *fileState) bool {
		return other != file && other.ContentSeed == file.ContentSeed && other.appearanceIndex < c.diskLossIndex
	})
}

// canBeReference reports whether file can travel as a reference to content that the base has delivered.
func (c *checker) canBeReference(file *fileState) bool {
	return file.RemoveWhen != "" || c.offerCounts[file.SHA256] > 1
}

// editsUndeliveredVersion also reports an edit that a restored base must rebuild after its basis has moved on.
func (f *fileState) editsUndeliveredVersion() bool {
	return slices.ContainsFunc(f.path.versions[:f.Version], func(earlier *fileState) bool {
		hasLostSecondID := (earlier.wasRaised || len(earlier.ranks) > 1) && slices.ContainsFunc(earlier.ids, func(id *idState) bool { return id.isStoreLost && !id.isAcked })
		return earlier.ContentSeed == f.ContentSeed && earlier.isAccepted && (earlier.appearanceIndex == 0 || hasLostSecondID || f.isForgotten)
	})
}

func (c *checker) collectPieces() map[string]*survivingPieces {
	pieces := map[string]*survivingPieces{}
	for name, node := range c.nodes {
		for id, line := range node.lines {
			if len(line.PieceIndexes) == 0 {
				continue
			}
			if pieces[id] == nil {
				pieces[id] = &survivingPieces{requiredCount: line.RequiredPieces, indexes: map[int]bool{}, lacksBasis: c.getID(id).lacksBasis}
			}
			pieces[id].nodeNames = append(pieces[id].nodeNames, name)
			for _, index := range line.PieceIndexes {
				pieces[id].indexes[index] = true
			}
		}
	}
	return pieces
}

func (c *checker) checkProgress(v *Verdict) {
	pieces := c.collectPieces()
	for _, file := range c.files {
		if file.isAccepted || file.appearanceIndex != 0 || file.isWatchedNow() {
			c.checkOutcome(v, file, pieces)
		}
	}
	c.checkPaths(v)
	c.checkAckedBytes(v)
	c.checkSecondCopies(v)
	c.checkPushArrivals(v)
	c.checkReadbacks(v)
	c.checkRelease(v, pieces)
	c.checkEmptiness(v)
	c.checkStatusCounts(v)
}

func (c *checker) checkOutcome(v *Verdict, file *fileState, pieces map[string]*survivingPieces) {
	outcome, appliedRule := c.classifyFile(file, pieces), ruleDelivery
	if slices.ContainsFunc(file.ids, func(id *idState) bool { return id.lostUndelivered && c.isWithinTolerance(id) }) {
		appliedRule = ruleSurvival
	}
	v.Counts[countAccepted]++
	v.checkRuleUnless(exemptionLostBasis.grantIf(outcome == "" && c.hasLostBasis(file)), appliedRule, outcome != "", "%s was not delivered; its IDs are %v", file, file.ids)
	if outcome != "" {
		v.Counts[outcome]++
	}
	if outcome == countExcused {
		v.checkRuleUnless(file.chooseLossExemption(), ruleDelivery, false, "%s was lost with its station; its IDs are %v", file, file.ids)
	}
	if file.appearanceIndex > c.diskLossIndex && (len(file.deliveries) > 0 || file.countExpiries() == 0) { // See checkSecondCopies.
		exemption := cmp.Or(c.findHookExemption(file), exemptionForgottenOccupant.grantIf(file.wasReplacedUnnoticed()))
		v.checkRuleUnless(exemption, ruleHookRuns, slices.Contains(file.path.announcedHashes, file.SHA256), "the hook never ran for %s", file)
	}
	// A request needs an unchanged source, and either end can lose it with its store.
	request := file.resend
	if request != nil && request.confirmationIndex != 0 && file.isWatchedNow() && file.path.newestIndex < request.index && !file.wasExpiredAfter(request.index) {
		exemption := cmp.Or(
			exemptionLostRequest.grantIf(c.canHaveLostCommand(request.index, request.confirmationIndex, false)),
			// The base may have forgotten the only ID under which the station's new store knows the file.
			exemptionUnknownRequest.grantIf(slices.ContainsFunc(c.getNode(file.Station).losses, func(loss storeLoss) bool {
				return loss.faultIndex > file.creationIndex && loss.faultIndex < c.getNode(RoleBase).restoreIndex
			})),
		)
		v.checkRuleUnless(exemption, ruleResend, len(file.deliveries) > request.earlierDeliveryCount, "%s was requested at event %d and did not arrive again", file, request.index)
	}
}

// chooseLossExemption names the reason why the surviving pieces of an unprotected file cannot deliver it.
func (f *fileState) chooseLossExemption() Exemption {
	lacksBasis := slices.ContainsFunc(f.ids, func(id *idState) bool { return id.lacksBasis })
	return cmp.Or(exemptionLostPredecessor.grantIf(lacksBasis), exemptionLostUnprotected)
}

// hasLostBasis reports whether file is a delta that its station has lost, and whose earlier content can
// have been on a disk that the base has lost.
func (c *checker) hasLostBasis(file *fileState) bool {
	if c.hasBaseWarning("history_lost") { // The base has yet to try the files that it holds back.
		return false
	}
	isGivenUp := func(id *idState) bool { return id.expiryIndex != 0 && !id.wasLostBeforeExpiry }
	isOfferedAgain := file.isWatchedNow() && !slices.ContainsFunc(file.ids, isGivenUp)
	if isOfferedAgain || len(file.ids) == 0 || slices.ContainsFunc(file.ids, func(id *idState) bool {
		return !isGivenUp(id) && (!id.isStoreLost || c.isWithinTolerance(id))
	}) {
		return false
	}
	awaitsOwnIncrement := file.RemoveWhen != "" && slices.ContainsFunc(file.ids, func(id *idState) bool { return id.lacksBasis }) &&
		c.canHaveLostIncrement(file)
	for _, earlier := range c.files {
		if earlier.ContentSeed == file.ContentSeed && (earlier != file || awaitsOwnIncrement) && earlier.creationIndex < c.diskLossIndex {
			return true
		}
	}
	return false
}

// canHaveLostIncrement reports whether all of file existed, or growing/ had a prefix of it, before the base lost its disk.
func (c *checker) canHaveLostIncrement(file *fileState) bool {
	return !file.IsWrittenInPlace && file.creationIndex < c.diskLossIndex ||
		slices.ContainsFunc(file.ids, func(id *idState) bool { return id.heldIndex != 0 && id.heldIndex < c.diskLossIndex }) ||
		slices.ContainsFunc(c.lostPrefixes, func(prefix *growthState) bool { return file.startsWith(prefix.FileKey) })
}

// findHookExemption excuses a delivery that a restored base knows only by its ack, and then warns of, or not at all.
func (c *checker) findHookExemption(file *fileState) Exemption {
	return exemptionForgottenHook.grantIf(c.mayLackRow(file) && file.isUnrecorded && (file.isAckLost || c.hasBaseWarning("history_incomplete")))
}

// mayLackRow reports whether a restored base may have no entry for a delivery of file although its station is asked for the row.
func (c *checker) mayLackRow(file *fileState) bool {
	return c.hasStationLostStore(file) || c.hasAbandonedStation || c.hasRunRelease || c.acceptanceIndex != 0 || file.countExpiries() > 0
}

func (c *checker) hasBaseWarning(code string) bool {
	return slices.Contains(c.getNode(RoleBase).listing.WarningCodes, code)
}

// hasPathByUnrecordedID reports whether the file can have taken its path under an ID of which the base has only the ack.
func (f *fileState) hasPathByUnrecordedID() bool {
	isRecordedAtPath := func(d delivery) bool { return !d.isForgotten && d.wasAtPath() }
	return f.hasUnrecordedID && (len(f.deliveries) == 1 || f.isForgotten && !slices.ContainsFunc(f.deliveries, isRecordedAtPath))
}

// wasReplacedUnnoticed reports whether a delivery that the base forgot has taken the place of the only
// copy of the file. The base runs no hook for a file that has changed since its delivery.
func (f *fileState) wasReplacedUnnoticed() bool {
	return !slices.ContainsFunc(f.deliveries, func(d delivery) bool { return d.InVersions }) &&
		slices.ContainsFunc(f.path.appeared, func(later *fileState) bool {
			return later != f && slices.ContainsFunc(later.deliveries, func(d delivery) bool { return d.isForgotten && d.wasAtPath() && d.index >= f.appearanceIndex })
		})
}

// classifyFile returns CountDelivered, countExpired, countExcused, or "" for a file that is still due.
func (c *checker) classifyFile(file *fileState, pieces map[string]*survivingPieces) (outcome string) {
	if file.appearanceIndex != 0 {
		return CountDelivered
	}
	for _, id := range file.ids {
		switch {
		case id.expiryIndex != 0 && !id.wasLostBeforeExpiry:
			outcome = countExpired
		case !id.isStoreLost || pieces[id.id].isDeliverable() || c.isWithinTolerance(id):
			return ""
		}
	}
	// A station accepts a watched file again after it has lost its store. It may also have accepted
	// and removed a source, and then lost its store before any listing showed the ID.
	if outcome == "" && !file.isWatchedNow() && (len(file.ids) > 0 || file.wasRemoved && c.hasStationLostStore(file)) {
		return countExcused
	}
	return outcome
}

// isWithinTolerance reports whether id was protected or is a delta that spread as far, and faults have
// struck no more of its holders than it tolerates.
func (c *checker) isWithinTolerance(id *idState) bool {
	damagedCount := 0
	for _, relay := range id.protectedBy {
		if c.getNode(relay.Name).damageIndex > id.file.creationIndex {
			damagedCount++
		}
	}
	return id.protectedBy != nil && damagedCount <= id.lossTolerance || c.isChainWithinTolerance(id)
}

// checkPaths compares the last occupant of each path with its newest acked version and with the hook's last run.
func (c *checker) checkPaths(v *Verdict) {
	expectedRanks := map[*pathState]rank{}
	for _, id := range c.ids {
		if id.isAcked && id.file != nil {
			expectedRanks[id.file.path] = max(expectedRanks[id.file.path], id.rank)
		}
	}
	for _, path := range c.paths {
		if newest := path.getNewest(); newest.appearanceIndex != 0 && (newest.isWatchedNow() && !newest.wasExpiredAfter(path.newestIndex) || len(newest.ranks) == 1) {
			expectedRanks[path] = slices.Max(newest.ranks)
		}
		if path.occupant != nil {
			exemption := cmp.Or(
				c.findHookExemption(path.occupant), exemptionForgottenID.grantIf(c.mayLackRow(path.occupant) && path.occupant.hasPathByUnrecordedID()),
				c.findAcceptanceExemption(path.occupant),
			)
			v.checkRuleUnless(exemption, ruleHookRuns, path.hookSHA256 == path.occupant.SHA256,
				"the path has %s, but the hook last ran for the hash %.8q", path.occupant, path.hookSHA256)
		}
	}
	for path, expectedRank := range expectedRanks {
		occupant := path.occupant
		isMet := occupant != nil && (slices.Max(occupant.ranks) >= expectedRank || c.areReconcilable(occupant, path.versions[expectedRank.getVersion()]))
		if path.hasSeveralStates() || !isMet {
			exemption := c.findAcceptanceExemption(path.versions[expectedRank.getVersion()])
			if occupant != nil {
				exemption = cmp.Or(c.findOrderExemption(occupant), exemption, c.findRevertExemption(path.versions[expectedRank.getVersion()], occupant))
			}
			v.checkRuleUnless(exemption, ruleNewest, isMet, "%s ends with %v, expected version %d", path.getNewest().Path, occupant, expectedRank.getVersion())
		}
	}
}

// findRevertExemption applies if reverted is a watched file that predates its station's new store, and a restored base has
// an earlier delivery of it but no row of occupant. The base then takes reverted for a duplicate.
func (c *checker) findRevertExemption(reverted, occupant *fileState) Exemption {
	predatesStore := reverted.isWatchedNow() && reverted.revertIndex != 0 && c.getNode(reverted.Station).lossIndex > reverted.revertIndex
	isRemembered := slices.ContainsFunc(reverted.deliveries, func(d delivery) bool { return !d.isForgotten }) || reverted.rowReturnIndex != 0
	return ExemptionForgottenVersion.grantIf(predatesStore && isRemembered && occupant.isUnrecorded)
}

// checkRelease requires that nothing deliverable or settled takes space on a node or in a watched directory.
func (c *checker) checkRelease(v *Verdict, pieces map[string]*survivingPieces) {
	for text, id := range c.ids {
		var stationLine FileLine
		for _, node := range c.nodes {
			if line, isListed := node.lines[text]; isListed && node.listing.Role == RoleStation {
				stationLine = line
			}
		}
		surviving := pieces[text]
		isAckLost := id.file != nil && (id.file.isAckLost || id.file.isForgotten && c.getNode(RoleBase).lines[text].isPending())
		hasObsoletePieces := surviving != nil && (id.isAcked && !isAckLost || stationLine.State == StateExpired || c.isAckedCarrier(id) || c.isObsoleteBundle(id))
		lacksBasis := surviving.isDeliverable() && !stationLine.isPending() && !hasObsoletePieces && id.file != nil && c.hasLostBasis(id.file)
		v.checkRuleUnless(exemptionLostBasis.grantIf(lacksBasis), ruleRelease, !stationLine.isPending() && !surviving.isDeliverable() && !hasObsoletePieces,
			"%s is %q at its station (acked: %t), and its pieces are %+v", id, stationLine.State, id.isAcked, surviving)
	}
	for _, path := range c.paths {
		file := path.getNewest()
		// A file that an uplink took before its hook is not archived, so its source must stay.
		awaitsArchival := file.RemoveWhen == RemoveArchived
		if file.appearanceIndex != 0 && file.isRemovable() && !c.isListedAsExpired(file) && (!awaitsArchival || !slices.Contains(path.missingHashes, file.SHA256)) {
			awaitsRecovery := awaitsArchival && file.isForgotten && !c.isCleanedUp
			v.checkRule(ruleRelease, path.isRemoved || awaitsRecovery, "the source of %s was not removed", file)
		}
	}
}

func (c *checker) isListedAsExpired(file *fileState) bool {
	return slices.ContainsFunc(file.ids, func(id *idState) bool { return c.getNode(file.Station).lines[id.id].State == StateExpired })
}

// checkEmptiness requires that no part outlasts the files. Only a station can give up its own.
func (c *checker) checkEmptiness(v *Verdict) {
	if !c.isCleanedUp {
		return
	}
	for name, node := range c.nodes {
		if stated := node.listing.StatusCounts; node.lines != nil {
			exemption := exemptionAbandonedParts.grantIf(c.hasAbandonedStation && node.listing.Role != RoleStation)
			v.checkRuleUnless(exemption, ruleRelease, stated.PieceCount+stated.PendingFiles == 0, "every file is settled, but the status of %s has %+v", name, stated)
		}
		for text, line := range node.lines {
			v.checkRule(ruleRelease, line.State != StateSourceLost || node.listing.Role != RoleStation, "%s still lists %s as source-lost", name, text)
		}
	}
}

// computeVerdict judges a history that has ended.
func (c *checker) computeVerdict() Verdict {
	v := Verdict{maps.Clone(c.Counts), slices.Clone(c.Violations), c.deniedExemptions}
	c.checkWithdrawals(&v)
	c.checkProgress(&v)
	c.checkExposures(&v)
	for _, file := range c.files {
		c.checkDeliveryCount(&v, file)
		c.checkRowCount(&v, file)
		if file.RemoveWhen == "" && file.lowestOptions == nil {
			v.checkRule(ruleRefusal, !file.isAccepted && file.appearanceIndex == 0, "%s was stored although every send refused it", file)
		}
	}
	v.Counts["violations"] = len(v.Violations)
	return v
}
