package rules

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// delivery is one copy of a file that the base wrote. The base links a superseded version into
// versions/ before it replaces it, so the uplink can see one delivery in both directories.
type delivery struct {
	AppearanceEvent
	index        int
	isSeenInBoth bool
	isForgotten  bool // by a restore of the base
	// permittedCount is how many deliveries the file could have by then, unless this one has an exemption.
	permittedCount int
	exemption      Exemption
}

func (d delivery) wasAtPath() bool { return !d.InVersions || d.isSeenInBoth }

// resendRequest is the latest "request resend" of a file.
type resendRequest struct {
	index, earlierDeliveryCount int
	confirmationIndex           int
}

func (e AppearanceEvent) applyTo(c *checker) {
	if e.isAbandoned() {
		c.addAbandonedFile(e.FileKey)
		return
	}
	key := e.FileKey
	if path := c.paths[newPathKey(e.Station, e.Path)]; path != nil && e.InVersions {
		key.Path = path.getNewest().Path
	}
	file := c.findFile(key)
	if !c.checkRule(ruleIntact, file != nil, "%s is not a file that was offered", e.FileKey) {
		return
	}
	if file.appearanceIndex == 0 {
		file.appearanceIndex = c.index
		file.path.appeared = append(file.path.appeared, file)
	}
	c.addDelivery(file, e)
	if !e.InVersions {
		c.checkOrder(file)
	}
}

func (c *checker) addDelivery(file *fileState, e AppearanceEvent) {
	for index, earlier := range file.deliveries {
		// A finished version can supersede an unfinished one of any watched file.
		canMove := file.path.hasSeveralStates() || file.RemoveWhen != "" || file.repeatCount > 0 || c.getNode(RoleBase).restoreIndex != 0
		if canMove && earlier.Inode == e.Inode && earlier.InVersions != e.InVersions && !earlier.isSeenInBoth {
			file.deliveries[index].isSeenInBoth = true
			return
		}
	}
	file.arrivalIndex = c.index
	file.deliveries = append(file.deliveries, delivery{
		AppearanceEvent: e, index: c.index, permittedCount: len(file.ranks) + file.repeatCount, exemption: c.findRepeatExemption(file),
	})
}

// findRepeatExemption returns the reason why the base cannot recognize file under a new ID, if there is one.
func (c *checker) findRepeatExemption(file *fileState) Exemption {
	// An ack names only an ID, so a base that has lost the file's hash cannot compare a second ID with it.
	isForgotten := len(file.deliveries) > 0 && file.deliveries[len(file.deliveries)-1].isForgotten
	if isForgotten && (file.wasRaised && c.mayLackRow(file) || file.countExpiries() > 0 || c.hasStationLostStore(file)) {
		return exemptionForgottenRepeat
	}
	// The base has the hash, but no node can say that no other version came in between.
	return exemptionAmbiguousRevert.grantIf(c.haveBothLostHistory(file))
}

// haveBothLostHistory reports whether the base was restored, and the station cannot say what followed file.
func (c *checker) haveBothLostHistory(file *fileState) bool {
	return c.getNode(RoleBase).restoreIndex > file.creationIndex && c.hasStationLostStore(file)
}

// checkDeliveryCount runs at the end, because only a later listing may show that a delivery was unfinished.
func (c *checker) checkDeliveryCount(v *Verdict, file *fileState) {
	ambiguousCount, excusedCount := 0, 0
	isRequested := file.resend != nil || slices.ContainsFunc(file.ids, func(id *idState) bool { return len(id.requestIndexes) > 0 })
	for earlierCount, d := range file.deliveries {
		d.permittedCount += excusedCount
		repeatsUnfinished := earlierCount == d.permittedCount && file.wasUnfinished
		isPermitted := earlierCount < d.permittedCount || repeatsUnfinished
		if repeatsUnfinished {
			v.checkRuleUnless(exemptionUnfinishedRepeat, ruleOnce, false, "event %d: %s appeared unfinished and finished", d.index, file)
		}
		if !isPermitted && d.exemption == exemptionAmbiguousRevert { // Each loss of the station's store excuses one.
			ambiguousCount++
			d.exemption = d.exemption.grantIf(ambiguousCount <= c.getNode(file.Station).countLosses(file.creationIndex, d.index))
		}
		if !isPermitted && d.exemption != "" || d.exemption == exemptionForgottenRepeat && isRequested { // which leaves a request open
			excusedCount++
		}
		v.checkRuleUnless(d.exemption, ruleOnce, isPermitted,
			"event %d: %s appeared at event %d, and now %d times; its IDs are %v", d.index, file, file.appearanceIndex, earlierCount+1, file.ids)
	}
}

// checkOrder makes file the occupant of its path.
func (c *checker) checkOrder(file *fileState) {
	path := file.path
	index := slices.IndexFunc(file.ranks, func(r rank) bool { return r >= path.occupantRank })
	if path.occupant != nil {
		c.checkRuleUnless(cmp.Or(c.findOrderExemption(file), c.findAcceptanceExemption(path.occupant)), ruleOrder, index >= 0, "%s took the path after the newer %s", file, path.occupant)
		if c.findAcceptanceExemption(path.occupant) != "" { // The appearance may be that of any version with these bytes.
			index = 0
		}
	}
	path.occupant, path.occupantRank = file, file.ranks[max(index, 0)]
}

// findOrderExemption applies if the loss of two of the station's stores, together with its clock, may have
// erased the evidence that later versions are newer than file.
func (c *checker) findOrderExemption(file *fileState) Exemption {
	station := c.getNode(file.Station)
	return exemptionUnorderedStores.grantIf(c.hasStationLostStore(file) && len(station.losses) > 1 && station.clockSetBackIndex > file.path.versions[0].creationIndex)
}

// forgetDeliveries marks the files that appeared after the event at snapshotIndex.
func (c *checker) forgetDeliveries(snapshotIndex int) {
	for _, file := range c.files {
		if last := len(file.deliveries) - 1; last >= 0 && file.deliveries[last].index > snapshotIndex {
			for ; last >= 0 && file.deliveries[last].index > snapshotIndex; last-- {
				file.deliveries[last].isForgotten = true
			}
			file.isForgotten, file.isUnrecorded, file.isAckLost = true, true, true
			c.Counts["deliveries that a restored base forgot"]++
		}
		file.isAckLost = file.isAckLost || file.ackReturnIndex > snapshotIndex
		file.isUnrecorded = file.isUnrecorded || file.rowReturnIndex > snapshotIndex
	}
}

// A confirmation permits one more delivery of each forgotten file whose ack has not returned.
func (e ConfirmationEvent) applyTo(c *checker) {
	c.Counts["confirmations"]++
	if e.AcceptsVersions {
		c.checkAcceptanceOfVersions()
	}
	permittedCounts := map[*fileState]int{}
	for text := range c.getNode(RoleBase).lines {
		if file := c.getID(text).file; file != nil && file.isForgotten && permittedCounts[file] < min(file.countVersions(), max(len(file.ranks), len(file.deliveries))) {
			permittedCounts[file]++
			file.repeatCount++
			c.Counts["repeats permitted by a confirmation"]++
		}
	}
}

// checkAcceptanceOfVersions requires that no file waits for the operator unless its station cannot vouch for it. A hook that
// waits is not listed, so any such file excuses the warning.
func (c *checker) checkAcceptanceOfVersions() {
	c.acceptanceIndex = c.index
	var exemption Exemption
	for _, file := range c.files {
		exemption = cmp.Or(exemption, c.findDoubtExemption(file))
	}
	c.checkRuleUnless(exemption, ruleRecovery, false, "the base needs --accept-versions")
	lines := c.getNode(RoleBase).lines
	for _, text := range slices.Sorted(maps.Keys(lines)) {
		file, reason := c.getID(text).file, lines[text].Reason
		if awaitsImport := strings.Contains(reason, "forgotten"); file != nil && (awaitsImport || strings.Contains(reason, "--accept-versions")) {
			exemption := c.findDoubtExemption(file).grantIf(!awaitsImport || c.hasAbandonedStation)
			c.checkRuleUnless(exemption, ruleRecovery, false, "%s needs --accept-versions: %s", file, reason)
		}
	}
}

// findDoubtExemption applies if the station cannot confirm that file is the newest version: it has lost its record, or has
// expired or lost a later version.
func (c *checker) findDoubtExemption(file *fileState) Exemption {
	hasExpiredSuccessor := slices.ContainsFunc(file.path.versions[file.Version+1:], func(later *fileState) bool { return later.countExpiries() > 0 })
	isOffered := file.isWatchedNow() && file.countExpiries() == 0
	return cmp.Or(exemptionUnconfirmed.grantIf(c.hasStationLostStore(file) && !isOffered), exemptionExpiredSuccessor.grantIf(hasExpiredSuccessor))
}

// findAcceptanceExemption applies if the operator has let older versions replace file, of which no node has a trace or an ack.
func (c *checker) findAcceptanceExemption(file *fileState) Exemption {
	if c.acceptanceIndex == 0 || !file.isForgotten || !file.isUnrecorded && !file.hasUnrecordedID {
		return ""
	}
	return cmp.Or(exemptionUnconfirmed.grantIf(c.hasStationLostStore(file)), exemptionExpiredSuccessor.grantIf(file.countExpiries() > 0))
}

// countVersions returns how many deliveries the file has without any repeat.
func (f *fileState) countVersions() int {
	if f.wasUnfinished {
		return len(f.ranks) + 1
	}
	return len(f.ranks)
}

// areReconcilable reports whether two files differ only in their modification times, which a station
// that has lost its store ignores when it compares its watched files with the base's.
func (c *checker) areReconcilable(a, b *fileState) bool {
	return a.path == b.path && a.SHA256 == b.SHA256 && a.RemoveWhen == RemoveNever && c.getNode(a.Station).lossIndex != 0
}

// creditEquivalentDelivery counts an acked file as delivered if its bytes have appeared as another
// version. The base deletes a version that the next one extends or repeats, so the uplink can miss it.
func (c *checker) creditEquivalentDelivery(file *fileState) {
	for _, other := range file.path.appeared {
		if file.appearanceIndex != 0 {
			return
		}
		isExtension := slices.Max(other.ranks) >= file.ranks[0] && c.canBeReference(other) && other.startsWith(file.FileKey)
		if isExtension || c.areReconcilable(file, other) {
			file.appearanceIndex = other.appearanceIndex
			c.Counts["files delivered within another version"]++
		}
	}
}

// checkAck judges a line in the state delivered.
func (c *checker) checkAck(e ListingEvent, line FileLine) {
	if isPartID(line.ID) {
		return // an abandoned file, which checkAckedBytes judges
	}
	id := c.getID(line.ID)
	// A node that has lost its history knows only the ID.
	if line.SHA256 != "" && c.bindID(line) == nil {
		return
	}
	if id.file != nil && !id.isAcked {
		id.file.arrivalIndex = c.index
	}
	id.isAcked = true
	// An ack that has returned from a peer is durable only after a flush.
	if e.Role == RoleBase && (line.SHA256 != "" || !e.HasContact && !slices.Contains(e.WarningCodes, "store_error")) {
		id.baseAckIndex = c.index
	}
	if listed := c.findFile(line.GetKey()); listed != nil {
		c.creditEquivalentDelivery(listed)
		if listed.isUnrecorded && e.Role == RoleBase && (len(listed.ids) <= 1 || !strings.Contains(line.Destination, line.ID)) { // not another ID in versions/
			listed.isUnrecorded, listed.rowReturnIndex = false, c.index
		}
	}
	if id.file != nil {
		id.file.hasUnrecordedID = id.file.hasUnrecordedID || e.Role == RoleBase && line.SHA256 == ""
		if id.file.isAckLost && e.Role == RoleBase {
			id.file.isAckLost, id.file.ackReturnIndex = false, c.index
		}
		c.creditEquivalentDelivery(id.file)
		c.checkRule(ruleAck, id.file.appearanceIndex != 0, "%s lists %s as delivered, but %s has not appeared", e.Node, id, id.file)
	}
}

func (e HookEvent) applyTo(c *checker) {
	path := c.paths[newPathKey(e.Station, e.Path)]
	if path == nil || e.ActualSHA256 != "" {
		c.checkRule(ruleHookHash, path != nil && e.ActualSHA256 == e.StatedSHA256, "the hook ran with %+v", e)
	}
	if path == nil {
		return
	}
	if isPartID(e.ID) {
		c.checkRule(ruleAckedBytes, !e.IsCurrent && !e.IsFinished, "the hook ran for an abandoned file with %+v", e)
	}
	path.announcedHashes = append(path.announcedHashes, e.StatedSHA256)
	path.uploadedHashes = append(path.uploadedHashes, e.ActualSHA256)
	if e.ActualSHA256 == "" {
		path.missingHashes = append(path.missingHashes, e.StatedSHA256)
	}
	if e.Path == path.getNewest().Path { // a file in versions/ has another COURIER_PATH
		path.hookSHA256 = e.StatedSHA256
		path.remoteSHA256 = cmp.Or(e.ActualSHA256, path.remoteSHA256)
	}
}

func (e ResendEvent) applyTo(c *checker) {
	file := c.files[e.FileKey]
	if e.IsConfirmed {
		file.resend.confirmationIndex = c.index
		return
	}
	file.repeatCount++
	file.resend = &resendRequest{index: c.index, earlierDeliveryCount: len(file.deliveries)}
}

func (e EarlierResendEvent) applyTo(c *checker) {
	requested := c.files[e.FileKey]
	for _, file := range requested.path.appeared {
		if file == requested {
			continue
		}
		file.repeatCount++
		for index := range file.deliveries { // The repeat can appear between the ResendEvent and this event.
			if d := &file.deliveries[index]; requested.resend != nil && d.index > requested.resend.index {
				d.permittedCount++
			}
		}
	}
}
