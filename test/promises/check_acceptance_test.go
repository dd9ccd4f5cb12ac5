package promises

import "slices"

// defaultLossTolerance applies to watched files.
const defaultLossTolerance = 2

// bindID checks that line describes an offered file, and that its ID names no other. It returns nil if not.
func (c *checker) bindID(line fileLine) *idState {
	file, id := c.findFile(line.getKey()), c.getID(line.ID)
	if id.file != nil && file != nil && (id.file == file || c.areReconcilable(id.file, file)) {
		return id
	}
	if !c.checkRule(ruleIdentity, file != nil && id.file == nil, "ID %s is %s (offered: %t), and was %v", id, line.getKey(), file != nil, id.file) {
		return nil
	}
	id.file, id.rank = file, file.ranks[0]
	if file.RemoveWhen != "" && file.lowestOptions == nil {
		id.lossTolerance = defaultLossTolerance
	}
	file.ids = append(file.ids, id)
	file.isAccepted = true
	return id
}

func (e sendEvent) applyTo(c *checker) {
	lines, refusedCount, acceptedCount := map[string]fileLine{}, 0, 0
	for _, line := range e.Lines {
		lines[line.Path] = line
	}
	for _, offer := range e.Files {
		file, line := c.files[offer.fileKey], lines[offer.Path]
		if line.State == stateRefused {
			refusedCount++
			continue
		}
		lowest, isRepeat := e.sendOptions, file.lowestOptions != nil
		if earlier := file.lowestOptions; isRepeat {
			c.offerCounts[file.SHA256]++
			lowest = sendOptions{min(earlier.Priority, e.Priority), min(earlier.LossTolerance, e.LossTolerance)}
		}
		file.lowestOptions = &lowest
		file.wasRaised = file.wasRaised || lowest != e.sendOptions
		if line.ID != "" {
			line.Station = offer.Station
			c.checkAcceptance(e, offer, line, isRepeat)
			acceptedCount++
		}
	}
	c.counts["refusals"] += refusedCount
	isExitCodeWrong := e.ExitCode == 0 && acceptedCount < len(e.Files) || e.ExitCode == exitQuotaFull && refusedCount == 0
	c.checkRule(ruleRefusal, !isExitCodeWrong, "send exited with %d after accepting %d and refusing %d of %d files", e.ExitCode, acceptedCount, refusedCount, len(e.Files))
}

func (c *checker) checkAcceptance(e sendEvent, offer creationEvent, line fileLine, isRepeat bool) {
	file, station := c.files[offer.fileKey], c.getNode(offer.Station)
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
	if line.State == stateDelivered {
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
