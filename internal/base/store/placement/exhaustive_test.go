package placement

import (
	"flag"
	"fmt"
	"iter"
	"slices"
	"testing"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/history/export"
)

// This file checks the rule of a restored base on every small history of one path. The decisions are those of the product.
// The model supplies what the planner reads from the history, and the holds of the store.

const maxVersionCount = 5

var versionCountFlag = flag.Int("versions", 3, "the number of versions in each history of TestRestoreRuleKeepsThePromises, at most 5")

// A bitSet has a bit for the index of each version.
type bitSet uint8

func (s bitSet) has(index int) bool    { return s&(1<<index) != 0 }
func (s bitSet) with(index int) bitSet { return s | 1<<index }

// A setup is what has happened before the restore, and never changes afterwards.
type setup struct {
	versionCount int
	contents     bitSet // set for content B, and otherwise A
	// lostBaseOrder are the versions that the lost base has delivered. The backup has the first backupCount.
	lostBaseOrder []int
	backupCount   int
	// offered had left the station when it heard of the takeover.
	offered bitSet
	// If wasRestored, the station has lost the versions from keptCount up to firstNewIndex.
	wasRestored bool
	keptCount   int
	// firstNewIndex is the first version that was accepted after the station's answer.
	firstNewIndex int
	hasUplink     bool // which moves each file away
}

// A mutant removes one part of the rule.
type mutant string

const (
	noWaitForImport   mutant = "files do not wait for the import"
	noClearance       mutant = "offered files do not wait for their acks"
	noOpenRows        mutant = "rows without an ack are dropped"
	onlyHighestRow    mutant = "only the highest open row is read"
	noCompletion      mutant = "a late ack closes a row without an entry"
	importOwnsNoPath  mutant = "no imported row owns its path"
	everyStoreVouches mutant = "a restored station vouches for its older versions"
	noWaitForCopy     mutant = "a file does not wait for the ack of its copy"
	noWaitForHook     mutant = "the hook of a recorded file does not wait"
)

type modelEntry struct {
	isRecorded, isImported bool
	outcome                history.Outcome
}

// A state is comparable, so that the search visits it once.
type state struct {
	entries                             [maxVersionCount]modelEntry
	latest                              int // the index of the entry that owns the path, or -1
	acked, open, staged, arrived        bitSet
	precedeAcceptance                   bitSet
	isImported, isConfirmed, isAccepted bool

	// occupant is the version that last took the path at either base, or -1. rank is the lowest index that it can stand for.
	occupant, rank int
	// isInverted reports that the operator has let an older content replace a newer one.
	isInverted bool
	// writeCounts and permittedCounts are by content.
	writeCounts, permittedCounts [2]int
}

type model struct {
	setup
	mutant    mutant
	forgotten bitSet
	violation string
	visited   map[state]bool
}

func (m *model) getContent(index int) int { return int(m.contents >> index & 1) }

func (m *model) newRow(index int) *history.Entry {
	row := newEntry(uint32(index), byte('A'+m.getContent(index)))
	if m.wasRestored && index >= m.firstNewIndex {
		row.ID.Epoch = 2
	}
	return row
}

func (m *model) collectIDs(set bitSet) (ids custody.IDSet) {
	for index := range m.versionCount {
		if set.has(index) {
			ids = ids.Union(custody.NewIDSet(m.newRow(index).ID))
		}
	}
	return ids
}

func (m *model) isKnownToStation(index int) bool {
	return !m.wasRestored || index < m.keptCount || index >= m.firstNewIndex
}

// isHeld is the rule of clearances. A restored station clears none of its older versions.
func (m *model) isHeld(s state, index int) bool {
	isCleared := index >= m.firstNewIndex || !m.offered.has(index) && !m.wasRestored
	return s.acked.has(index) || !isCleared && !s.isConfirmed && m.mutant != noClearance
}

func (m *model) buildKnowledge(s state) *Knowledge {
	k := &Knowledge{Order: compareRuns, IsExportRequired: !s.isAccepted && m.mutant != noWaitForImport}
	k.Answer.FirstNewIDs = []manifest.FileID{m.newRow(m.firstNewIndex).ID}
	unexplained := s.acked &^ s.open
	for index, entry := range s.entries {
		if entry.isRecorded || m.mutant == noCompletion && s.isImported && m.isKnownToStation(index) {
			unexplained &^= 1 << index
		}
	}
	if k.Unexplained = m.collectIDs(unexplained); s.isAccepted {
		k.Accepted, k.PrecedeAcceptance = m.collectIDs(0xff), m.collectIDs(s.precedeAcceptance)
	}
	if s.isImported && m.wasRestored && m.mutant != everyStoreVouches {
		k.Exports = []export.Summary{{Vouched: custody.NewEpochSet(7, 2), WasRestored: true}}
	} else if s.isImported {
		k.Exports = []export.Summary{{Vouched: custody.NewEpochSet(7, 1).Union(custody.NewEpochSet(7, 2))}}
	}
	return k
}

// buildInput is the planner's readHistory and inspectPath.
func (m *model) buildInput(s state, index int, k *Knowledge) Input {
	in := Input{Knowledge: k, Candidate: m.newRow(index), WasRestored: len(k.Answer.FirstNewIDs) > 0, IsRunOrderAwaited: isNeverAwaited}
	for other, recorded := range s.entries[:m.versionCount] {
		entry := m.newRow(other)
		entry.Outcome, entry.IsImported = recorded.outcome, recorded.isImported
		if other == s.latest {
			in.Latest = entry
		}
		isCopy := m.getContent(other) == m.getContent(index)
		if s.open.has(other) && other != index && (m.mutant != onlyHighestRow || s.open>>(other+1) == 0) {
			in.OpenRows = append(in.OpenRows, entry)
			in.HasHeldCopy = in.HasHeldCopy || isCopy && m.isHeld(s, other) && m.mutant != noWaitForCopy
		}
		if recorded.isRecorded && other != index && isCopy {
			in.Copies = append(in.Copies, entry)
		}
		if recorded.isRecorded && other != index && s.latest >= 0 && m.getContent(other) == m.getContent(s.latest) {
			in.Competitors = append(in.Competitors, entry)
		}
	}
	in.IsPathRecorded = in.WasRestored && in.KnowsEveryOccupant()
	switch {
	case m.hasUplink || s.occupant < 0:
	case s.latest >= 0 && m.getContent(s.occupant) == m.getContent(s.latest):
		in.Occupant = LatestFile
	case m.getContent(s.occupant) == m.getContent(index):
		in.Occupant = IdenticalFile
	default:
		in.Occupant = UnknownFile
	}
	return in
}

func (m *model) reportViolation(s state, format string, arguments ...any) {
	if m.violation == "" {
		m.violation = fmt.Sprintf("%s in the state %+v after %+v", fmt.Sprintf(format, arguments...), s, m.setup)
	}
}

// takePath checks P5: only the operator may let an older content replace a newer one.
func (m *model) takePath(s *state, index int) {
	rank := s.rank
	for rank < m.versionCount && m.getContent(rank) != m.getContent(index) {
		rank++
	}
	if s.isInverted = s.isInverted || rank == m.versionCount; s.isInverted && !s.isAccepted {
		m.reportViolation(*s, "version %d replaces a newer one", index)
	}
	s.occupant, s.rank = index, min(max(rank, index), m.versionCount-1)
}

func (s *state) record(index int, outcome history.Outcome, isImported bool) {
	s.entries[index] = modelEntry{true, isImported, outcome}
	s.acked, s.open, s.staged = s.acked.with(index), s.open&^(1<<index), s.staged&^(1<<index)
	if outcome == history.Delivered {
		s.latest = index
	}
}

// deliverVersion checks P2, and returns s itself if the version waits.
func (m *model) deliverVersion(s state, index int, k *Knowledge) state {
	in := m.buildInput(s, index, k)
	decision := Decide(in)
	switch decision {
	case Wait:
		if !in.MustWait() {
			m.reportViolation(s, "a review releases version %d, which waits again", index)
		}
		return s
	case KeepAsConflict:
		m.reportViolation(s, "version %d takes a delivery for a user's file", index)
	case TakePath, AdoptOccupant:
		m.takePath(&s, index)
	case DropDuplicate, KeepAsLate:
	}
	if content := m.getContent(index); decision == TakePath || decision == KeepAsLate {
		if s.writeCounts[content]++; s.writeCounts[content] > s.permittedCounts[content] && !s.isAccepted {
			m.reportViolation(s, "version %d is a repeat", index)
		}
	}
	s.record(index, decision.GetOutcome(), false)
	return s
}

// completeRows gives each open row with an ack its entry.
func (m *model) completeRows(s state) state {
	for index := range m.versionCount {
		if !s.open.has(index) || !s.acked.has(index) {
			continue
		}
		outcome := ClassifyImport(m.buildInput(s, index, m.buildKnowledge(s)), true)
		if m.mutant == importOwnsNoPath {
			outcome = history.Late
		}
		s.record(index, outcome, true)
	}
	return s
}

func (m *model) importRows(s state) state {
	for index := range m.firstNewIndex {
		if m.isKnownToStation(index) && (m.offered.has(index) || m.wasRestored) && !s.entries[index].isRecorded && (m.mutant != noOpenRows || s.acked.has(index)) {
			s.open = s.open.with(index)
		}
	}
	s.isImported = true
	return m.completeRows(s)
}

// confirmBase permits one repeat of each forgotten delivery whose ack has not returned.
func (m *model) confirmBase(s state) state {
	for index := range m.versionCount {
		if !s.isConfirmed && m.forgotten.has(index) && !s.acked.has(index) {
			s.permittedCounts[m.getContent(index)]++
		}
	}
	s.isConfirmed = true
	return s
}

// visitState tries every next event. No event has to occur, so a version may also be expired or lost.
func (m *model) visitState(s state) {
	if m.visited[s] || m.violation != "" {
		return
	}
	m.visited[s] = true
	k, isQuiescent := m.buildKnowledge(s), true
	for index := range m.versionCount {
		next := s
		if m.forgotten.has(index) && !s.acked.has(index) {
			if next.acked, next.staged = s.acked.with(index), s.staged&^(1<<index); m.mutant == noCompletion {
				next.open &^= 1 << index
			}
			m.visitState(m.completeRows(next))
		}
		if next = s; !s.arrived.has(index) && !s.acked.has(index) && (m.offered.has(index) || m.isKnownToStation(index)) {
			next.arrived, next.staged = s.arrived.with(index), s.staged.with(index)
			m.visitState(next)
		}
		if s.staged.has(index) && !m.isHeld(s, index) && !k.AwaitsImport(m.newRow(index).ID) {
			next = m.deliverVersion(s, index, k)
			isQuiescent = isQuiescent && next == s
			m.visitState(next)
		}
	}
	if !s.isImported {
		m.visitState(m.importRows(s))
	}
	accepted := m.confirmBase(s)
	m.visitState(accepted)
	for index, entry := range s.entries {
		if entry.isRecorded && !s.isAccepted {
			accepted.precedeAcceptance = accepted.precedeAcceptance.with(index)
		}
	}
	accepted.isAccepted = true
	m.visitState(accepted)
	m.checkHook(s, k)
	if isQuiescent {
		m.checkProgress(s)
	}
}

// checkHook requires that the hook could upload the owner of the path as current whenever it does not wait.
func (m *model) checkHook(s state, k *Knowledge) {
	if s.latest < 0 {
		return
	}
	if !m.buildInput(s, s.latest, k).MustHookWait() || m.mutant == noWaitForHook {
		m.takePath(&s, s.latest)
	}
}

// checkProgress checks P3 and the end of P5 in a state in which no staged version can move.
func (m *model) checkProgress(s state) {
	newest := m.versionCount - 1
	switch hasEveryVersion := int((s.acked|s.staged)+1) == 1<<m.versionCount; {
	case s.isAccepted && s.staged != 0:
		m.reportViolation(s, "a version waits although the operator has accepted it")
	case s.isAccepted && !s.isInverted && s.entries[newest].isRecorded && !m.forgotten.has(newest) && m.getContent(s.occupant) != m.getContent(newest):
		m.reportViolation(s, "the newest version is dropped after the operator has accepted it")
	case !s.isImported || !s.isConfirmed || s.isAccepted:
	case s.staged != 0 && hasEveryVersion && !m.wasRestored:
		m.reportViolation(s, "a version of an intact station waits for the operator")
	case s.acked.has(newest) && (s.occupant < 0 || m.getContent(s.occupant) != m.getContent(newest)):
		m.reportViolation(s, "the newest version has an ack, and another has the path")
	}
}

// runLostBase returns the state of the restored base before its first contact.
func (m *model) runLostBase() state {
	s := state{latest: -1, occupant: -1}
	for index := range m.versionCount {
		// Only a station that has lost a version makes a repeat under a new ID indistinguishable from a revert.
		if index == 0 || m.getContent(index) != m.getContent(index-1) || m.wasRestored {
			s.permittedCounts[m.getContent(index)]++
		}
	}
	backup := s
	for count, index := range m.lostBaseOrder {
		if s = m.deliverVersion(s, index, &Knowledge{Order: compareRuns}); count < m.backupCount {
			backup = s
		} else {
			m.forgotten = m.forgotten.with(index)
		}
	}
	s.entries, s.latest, s.acked = backup.entries, backup.latest, backup.acked
	return s
}

// iterateOrders iterates over every arrangement of every subset of candidates that starts with prefix.
func iterateOrders(prefix []int, candidates bitSet, yield func([]int)) {
	yield(prefix)
	for index := range maxVersionCount {
		if candidates.has(index) {
			iterateOrders(append(slices.Clip(prefix), index), candidates&^(1<<index), yield)
		}
	}
}

func iterateSetups(versionCount int) iter.Seq[setup] {
	var setups []setup
	for contents := bitSet(0); contents < 1<<versionCount; contents += 2 { // The first version is A.
		for firstNewIndex := versionCount - 1; firstNewIndex <= versionCount; firstNewIndex++ {
			for offered := range bitSet(1 << firstNewIndex) {
				iterateOrders(nil, offered, func(order []int) {
					for variant := range 2 * (len(order) + 1) * (firstNewIndex + 1) {
						keptCount := variant / 2 % (firstNewIndex + 1)
						setups = append(setups, setup{
							versionCount: versionCount, contents: contents, lostBaseOrder: order, backupCount: variant / 2 / (firstNewIndex + 1), offered: offered,
							wasRestored: keptCount < firstNewIndex, keptCount: keptCount, firstNewIndex: firstNewIndex, hasUplink: variant%2 == 1,
						})
					}
				})
			}
		}
	}
	return slices.Values(setups)
}

func searchHistories(versionCount int, mutant mutant) (violation string, setupCount, stateCount int) {
	for setup := range iterateSetups(versionCount) {
		m := model{setup: setup, mutant: mutant, visited: map[state]bool{}}
		if m.visitState(m.runLostBase()); m.violation != "" {
			return m.violation, setupCount, stateCount
		}
		setupCount, stateCount = setupCount+1, stateCount+len(m.visited)
	}
	return "", setupCount, stateCount
}

func TestRestoreRuleKeepsThePromises(t *testing.T) {
	t.Parallel()
	violation, setupCount, stateCount := searchHistories(*versionCountFlag, "")
	if t.Logf("%d setups, %d states", setupCount, stateCount); violation != "" {
		t.Error(violation)
	}
}

func TestSearchFindsEachMutantOfTheRestoreRule(t *testing.T) {
	for _, mutant := range []mutant{
		noWaitForImport, noClearance, noOpenRows, onlyHighestRow, noCompletion, importOwnsNoPath, everyStoreVouches, noWaitForCopy, noWaitForHook,
	} {
		t.Run(string(mutant), func(t *testing.T) {
			t.Parallel()
			violation, _, _ := searchHistories(3, mutant)
			if t.Log(violation); violation == "" {
				t.Error("the search found no violation")
			}
		})
	}
}
