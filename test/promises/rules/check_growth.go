package rules

import (
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// firstPartSequence is the lowest sequence number of an ID that names no version.
const (
	firstPartSequence        = 1 << 30
	firstImprovementSequence = firstPartSequence + 1<<27
	firstBundleSequence      = firstPartSequence + 1<<28
)

// isPartID reports whether text starts with the ID of a part or a bundle.
func isPartID(text string) bool { return hasSequenceFrom(text, firstPartSequence) }

func hasSequenceFrom(text string, firstSequence uint64) bool {
	fields := strings.Split(text, "-")
	if len(fields) < 3 {
		return false
	}
	sequence, err := strconv.ParseUint(fields[2], 10, 32)
	return err == nil && sequence >= firstSequence
}

// growthState is content that the base had of a file that was still growing.
type growthState struct {
	FileKey
	wholes []*fileState // the versions that start with the content
	index  int          // of the event that showed it
}

// findGrowthState returns nil unless a version of the path starts with the content of key.
func (c *checker) findGrowthState(key FileKey) *growthState {
	path := c.paths[newPathKey(key.Station, key.Path)]
	if path == nil {
		return nil
	}
	wholes := slices.DeleteFunc(slices.Clone(path.versions), func(whole *fileState) bool { return !whole.startsWith(key) })
	if len(wholes) == 0 {
		return nil
	}
	return &growthState{key, wholes, c.index}
}

// isKeptBy reports whether the first sizeBytes of file contain the state, or resulted from it by appends and edits.
// A revert to file counts only if it precedes arrivalIndex, the latest event that showed the arrival of those bytes.
func (s *growthState) isKeptBy(file *fileState, sizeBytes, arrivalIndex int) bool {
	creationIndex := file.creationIndex
	if file.revertIndex < arrivalIndex {
		creationIndex = max(creationIndex, file.revertIndex)
	}
	return sizeBytes >= s.SizeBytes && slices.ContainsFunc(s.wholes, func(whole *fileState) bool {
		return file.Station == whole.Station && file.ContentSeed == whole.ContentSeed &&
			(creationIndex >= whole.creationIndex || file.startsWith(s.FileKey))
	})
}

func (e PrefixEvent) applyTo(c *checker) {
	state := c.findGrowthState(e.FileKey)
	if c.checkRule(rulePrefix, state != nil, "growing/ has %s, with which no version starts", e.FileKey) && e.SizeBytes > 0 {
		c.prefixes = append(c.prefixes, state)
	}
}

// isAbandoned reports whether the base has filed away a growing file for which no version came.
func (e AppearanceEvent) isAbandoned() bool { return e.InVersions && isPartID(filepath.Base(e.Path)) }

func (c *checker) addAbandonedFile(key FileKey) {
	state := c.findGrowthState(key)
	if c.checkRule(ruleIntact, state != nil, "versions/ has %s, with which no version starts", key) {
		c.abandoned = append(c.abandoned, state)
	}
}

// checkAckedBytes requires that whatever was in growing/ ends in a version or an abandoned file.
func (c *checker) checkAckedBytes(v *Verdict) {
	base := c.getNode(RoleBase)
	isForgotten := func(state *growthState) bool {
		return base.restoreIndex > state.index && base.countLosses(state.index, state.index) > 0
	}
	for _, state := range c.prefixes {
		// Later versions may start with the content too, for example after a truncation behind it.
		isKept := c.isKept(state) || c.isKept(c.findGrowthState(state.FileKey))
		v.checkRuleUnless(exemptionUnackedVersion.grantIf(!isKept && isForgotten(state) && c.isUnackedVersion(state)), ruleAckedBytes, isKept,
			"growing/ had %s at event %d, and no file in the output or versions/ has those bytes", state.FileKey, state.index)
	}
	for _, state := range c.abandoned {
		v.checkRuleUnless(exemptionForgottenHook.grantIf(isForgotten(state)), ruleAckedBytes, slices.Contains(state.wholes[0].path.announcedHashes, state.SHA256),
			"the hook never ran for the abandoned file %s", state.FileKey)
	}
}

// isUnackedVersion reports whether growing/ showed a version that the base was still assembling.
func (c *checker) isUnackedVersion(state *growthState) bool {
	for _, id := range c.ids {
		if !id.isAcked && id.file != nil && id.file.path == state.wholes[0].path && id.file.SHA256 == state.SHA256 {
			return true
		}
	}
	return false
}

func (c *checker) isKept(state *growthState) bool {
	for _, file := range c.files {
		if file.appearanceIndex != 0 && state.isKeptBy(file, file.SizeBytes, file.arrivalIndex) {
			return true
		}
	}
	return slices.ContainsFunc(c.abandoned, func(other *growthState) bool {
		return slices.ContainsFunc(other.wholes, func(whole *fileState) bool { return state.isKeptBy(whole, other.SizeBytes, other.index) })
	})
}

// A relay that arrives must be able to take each file up to its last hour, so some parts are necessary.
func (e ParkingEvent) applyTo(c *checker) {
	const initialCount, countPerHour = 24, 2
	listing := c.getNode(e.Relay).listing
	partCount := listing.StatusCounts.PieceCount - listing.ListedCounts.PieceCount
	limit := e.GrowingFileCount * (initialCount + int(countPerHour*e.Duration.Hours()))
	c.checkRule(rulePartCount, partCount >= e.GrowingFileCount && partCount <= limit,
		"%d growing files made %d parts in %s, expected one each and at most %d", e.GrowingFileCount, partCount, e.Duration, limit)
}

// checkRows requires a listing to have each ID once and no part, and counts the rows of each pending version.
func (c *checker) checkRows(e ListingEvent) {
	type version struct {
		file         *fileState
		isUnfinished bool
	}
	isListed, rowCounts := map[string]bool{}, map[version]int{}
	for _, line := range e.Lines {
		if line.ID == "" {
			continue
		}
		isAbandoned := e.Role == RoleBase && line.State == StateDelivered && line.Unfinished
		// A station that has lost its store cannot name the members.
		isLostBundle := line.State == StateSourceLost && hasSequenceFrom(line.ID, firstBundleSequence)
		// A relay knows an improved version or a bundle only by the ID of its payload.
		isCarried := (e.Role == RoleRelay || e.Role == RoleDisk) && hasSequenceFrom(line.ID, firstImprovementSequence)
		c.checkRule(ruleRows, !isListed[line.ID] && (!isPartID(line.ID) || isAbandoned || isLostBundle || isCarried), "%s lists a part, or an ID twice: %+v", e.Node, line)
		isListed[line.ID] = true
		if file := c.files[line.GetKey()]; file != nil && line.isPending() {
			rowCounts[version{file, line.Unfinished}]++
			file.maxRowCount = max(file.maxRowCount, rowCounts[version{file, line.Unfinished}])
		}
	}
}

// checkRowCount runs at the end, because a listing can show the ID of a send that has not returned yet.
func (c *checker) checkRowCount(v *Verdict, file *fileState) {
	if file.maxRowCount > 0 && !file.wasRaised && !c.hasStationLostStore(file) {
		v.checkRule(ruleRows, file.maxRowCount <= len(file.ranks)+file.repeatCount+file.countExpiries(), "%s was listed as pending %d times", file, file.maxRowCount)
	}
}

// AwaitOnlyAbandonment reports whether all that is outstanding is for the base to file growing files away.
func AwaitOnlyAbandonment(outstanding []Violation) bool {
	return !slices.ContainsFunc(outstanding, func(v Violation) bool { return v.Rule != ruleAckedBytes })
}
