package rules

import (
	"cmp"
	"slices"
)

// RecoveryEvent follows a "courier recover" at the running base, and precedes the next contact.
type RecoveryEvent struct {
	// RequestedIDs have an open request for a resend.
	RequestedIDs []string
	// IsFinished reports that the command waits for no file.
	IsFinished bool
	// RequestIndex is the last event before the command's first request for a resend, or 0 if it made none.
	// A staged file can answer that request before the command ends.
	RequestIndex int `json:",omitempty"`
}

// CopyDropEvent is a station's report that it has dropped its copy of an unarchived file.
type CopyDropEvent struct{ ID string }

// HookAbsenceEvent follows a listing of every node, after each has heard that the base has no delivery hook.
type HookAbsenceEvent struct {
	// AwaitsArchive reports that every station has a watch with remove_when = "archived".
	AwaitsArchive bool
}

// Each request permits one more delivery.
func (e RecoveryEvent) applyTo(c *checker) {
	requestIndex := cmp.Or(e.RequestIndex, c.index)
	for _, text := range e.RequestedIDs {
		if id := c.getID(text); len(id.requestIndexes) == 0 || slices.Max(id.requestIndexes) < c.getNode(RoleBase).lossIndex {
			id.requestIndexes = append(id.requestIndexes, requestIndex)
			if id.file != nil { // Otherwise bindID counts it.
				id.file.permitRepeat(requestIndex)
			}
		}
	}
	c.isRecovered = e.IsFinished
}

// permitRepeat allows one more delivery after the event at index.
func (f *fileState) permitRepeat(index int) {
	f.repeatCount++
	for number, d := range f.deliveries {
		if d.index > index {
			f.deliveries[number].permittedCount++
		}
	}
}

func (e CopyDropEvent) applyTo(c *checker) {
	c.Counts["kept copies dropped"]++
	c.getID(e.ID).isCopyDropped = true
}

func (e HookAbsenceEvent) applyTo(c *checker) {
	for name, node := range c.nodes {
		needsWarning := node.listing.Role == RoleStation && e.AwaitsArchive && node.listing.StatusCounts.DeliveredFiles > 0
		for _, id := range c.ids {
			_, isUndelivered := node.lines[id.id]
			isKnown := id.baseAckIndex > c.getNode(RoleBase).lossIndex && !isUndelivered && id.file != nil && (name == RoleBase || name == id.file.Station)
			needsWarning = needsWarning || isKnown && !c.isUploaded(id.file)
		}
		if needsWarning && node.lines != nil {
			c.checkRule(ruleHookWarning, slices.Contains(node.listing.WarningCodes, "not_archived"), "%s has only the warnings %v", name, node.listing.WarningCodes)
		}
	}
}

// loseOutput takes the bytes that only the base's disk had, which are those of files that were still growing.
func (c *checker) loseOutput() {
	c.diskLossIndex, c.isRecovered = c.index, false
	c.lostPrefixes = append(c.lostPrefixes, c.prefixes...)
	c.prefixes, c.abandoned = nil, nil
	for _, file := range c.files {
		if file.appearanceIndex != 0 && !c.isUploaded(file) {
			c.Counts["files in the upload backlog of a lost disk"]++
		}
	}
}

// isUploaded reports whether the hook has read file, or a later version that extends it.
func (c *checker) isUploaded(file *fileState) bool {
	uploaded := file.path.uploadedHashes
	return slices.Contains(uploaded, file.SHA256) || slices.ContainsFunc(file.path.appeared, func(later *fileState) bool {
		return slices.Max(later.ranks) >= file.ranks[0] && slices.Contains(uploaded, later.SHA256) && later.startsWith(file.FileKey)
	})
}

// isAtStation reports whether the station of a delivered file must have its source or its kept copy.
func (c *checker) isAtStation(file *fileState) bool {
	isDropped := slices.ContainsFunc(file.ids, func(id *idState) bool { return id.isCopyDropped })
	hasCopy := !isDropped && !c.hasStationLostStore(file) && !c.getNode(file.Station).exceedsParity
	return file.countExpiries() == 0 && (hasCopy || file.isWatchedNow())
}

// checkSecondCopies judges the hook's remote after the loss of the base's disk.
func (c *checker) checkSecondCopies(v *Verdict) {
	for _, id := range c.ids {
		if id.isCopyDropped && id.file != nil {
			station := c.getNode(id.file.Station)
			v.checkRule(ruleSource, station.listing.QuotaBytes < LargeQuotaBytes || station.hadFullDisk, "the kept copy of %s was dropped at a station with space", id)
		}
	}
	if c.diskLossIndex == 0 {
		return
	}
	if !c.hasAbandonedStation { // which answers no request
		v.checkRule(ruleRecovery, c.isRecovered, "recover still waits at the base")
	}
	for _, file := range c.files {
		switch {
		case file.appearanceIndex == 0 || file.appearanceIndex > c.diskLossIndex:
		case c.isAtStation(file):
			v.checkRule(ruleSecondCopy, c.isUploaded(file), "the hook never read %s; its IDs are %v", file, file.ids)
			if file == file.path.getNewest() && file == file.path.occupant {
				v.checkRuleUnless(c.findAcceptanceExemption(file), ruleRemoteNewest, file.path.remoteSHA256 == file.SHA256,
					"the remote has the hash %.8q, expected %s with the IDs %v", file.path.remoteSHA256, file, file.ids)
			}
		case !c.isUploaded(file):
			v.Counts["files lost with the base's disk and the station's copy"]++
		}
	}
}
