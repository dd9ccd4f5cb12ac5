package rules

import "slices"

// bindID checks that line describes an offered file, and that its ID names no other. It returns nil if not.
func (c *checker) bindID(line FileLine) *idState {
	file, id := c.findFile(line.GetKey()), c.getID(line.ID)
	if id.file != nil && file != nil && (id.file == file || c.areReconcilable(id.file, file)) {
		return id
	}
	if !c.checkRule(ruleIdentity, file != nil && id.file == nil, "ID %s is %s (offered: %t), and was %v", id, line.GetKey(), file != nil, id.file) {
		return nil
	}
	id.file, id.rank = file, file.ranks[0]
	if file.RemoveWhen != "" && file.lowestOptions == nil {
		id.lossTolerance = file.LossTolerance
	}
	for _, index := range id.requestIndexes {
		file.permitRepeat(index)
	}
	file.ids = append(file.ids, id)
	file.isAccepted = true
	return id
}

func (e SendEvent) applyTo(c *checker) {
	lines, refusedCount, acceptedCount := map[string]FileLine{}, 0, 0
	for _, line := range e.Lines {
		lines[line.Path] = line
	}
	for _, offer := range e.Files {
		file, line := c.files[offer.FileKey], lines[offer.Path]
		if line.State == StateRefused {
			refusedCount++
			continue
		}
		lowest, isRepeat := e.SendOptions, file.lowestOptions != nil
		if earlier := file.lowestOptions; isRepeat {
			c.offerCounts[file.SHA256]++
			lowest = SendOptions{min(earlier.Priority, e.Priority), min(earlier.LossTolerance, e.LossTolerance)}
		}
		file.lowestOptions = &lowest
		file.wasRaised = file.wasRaised || lowest != e.SendOptions
		if line.ID != "" {
			line.Station = offer.Station
			c.checkAcceptance(e, offer, line, isRepeat)
			acceptedCount++
		}
	}
	c.Counts["refusals"] += refusedCount
	isExitCodeWrong := e.ExitCode == 0 && acceptedCount < len(e.Files) || e.ExitCode == ExitQuotaFull && refusedCount == 0
	c.checkRule(ruleRefusal, !isExitCodeWrong, "send exited with %d after accepting %d and refusing %d of %d files", e.ExitCode, acceptedCount, refusedCount, len(e.Files))
}

func (c *checker) checkAcceptance(e SendEvent, offer CreationEvent, line FileLine, isRepeat bool) {
	file, station := c.files[offer.FileKey], c.getNode(offer.Station)
	id := c.bindID(line)
	if id == nil || !c.checkRule(ruleIdentity, id.file == file, "sending %s returned %s, which is %s", file, id, id.file) {
		return
	}
	if offeredRank := newRank(offer.Version, wholeFile); slices.Contains(file.ranks, offeredRank) {
		id.rank = max(id.rank, offeredRank)
	}
	if isRepeat && id.expiryIndex == 0 && !file.wasRaised && file.repeatCount == 0 && !c.hasStationLostStore(file) {
		isOther := func(other *idState) bool { return other != id && other.rank == id.rank && other.expiryIndex == 0 }
		c.checkRule(ruleRepeat, !slices.ContainsFunc(file.ids, isOther), "sending %s again created a second ID, %s", file, id)
	}
	if line.State == StateDelivered {
		id.isAcked = true
	} else {
		id.lossTolerance = max(id.lossTolerance, e.LossTolerance)
	}
	if station.lossIndex <= e.StartIndex {
		c.holdSource(station, id)
	} else if station.held[id.id] == nil {
		id.isStoreLost = true // unless the next listing shows it
	}
}
