package custody

import (
	"iter"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// MaxSuccessorCount limits Successors and Displacements together, which keeps a [VersionList] within one record.
const MaxSuccessorCount = 50_000

// VersionList accompanies a [Clearance]. It tells a restored base which files are versions of one path,
// since the base knows the deliveries that its history lacks only by their IDs.
type VersionList struct {
	Takeover TakeoverID
	// Epoch is that of the answering run.
	Epoch fleet.Epoch
	// Known are all files in the station's store.
	Known IDSet
	// Covered are the files of which Successors has every later version among Known.
	Covered IDSet
	// Successors ascend by File.
	Successors []Successor
	// Displacements ascend by File. Each Next follows File, and has a path that is an ancestor or a descendant of its path.
	Displacements []Successor
	// WasRestored reports that the store was restored or replaced, so that Known may lack files.
	WasRestored bool
	// SinceRestore are the known files that were accepted after that last happened.
	SinceRestore IDSet
	// Repeats are the covered files with the content and the modification time of the version before them.
	Repeats IDSet
}

// FollowsUnknownFiles reports whether id was accepted after every file that the store has lost.
func (v *VersionList) FollowsUnknownFiles(id manifest.FileID) bool {
	return v.SinceRestore.Contains(id) || id.Epoch == v.Epoch
}

// KnowsLaterVersions reports whether the store has lost no file that was accepted after id, as far as it can tell.
func (v *VersionList) KnowsLaterVersions(id manifest.FileID) bool {
	return v.FollowsUnknownFiles(id) || !v.WasRestored && v.Known.Contains(id)
}

// Successor states that Next is the version of a path that follows File.
type Successor struct{ File, Next manifest.FileID }

// Kind implements [Body].
func (*VersionList) Kind() Kind { return KindVersionList }

// IsAuthorized implements [Body].
func (*VersionList) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleStation
}

func (v *VersionList) implies(other Body) bool {
	list, ok := other.(*VersionList)
	return ok && v.Takeover.isLaterThan(list.Takeover)
}

func (v *VersionList) appendTo(b []byte) []byte {
	b = wire.AppendUvarint(appendTakeoverID(b, v.Takeover), v.Epoch)
	b = AppendIDSet(AppendIDSet(b, v.Known), v.Covered)
	b = wire.AppendList(b, v.Successors, appendSuccessor)
	b = AppendIDSet(AppendIDSet(wire.AppendBool(b, v.WasRestored), v.SinceRestore), v.Repeats)
	return wire.AppendList(b, v.Displacements, appendSuccessor)
}

func appendSuccessor(b []byte, s Successor) []byte {
	return manifest.AppendFileID(manifest.AppendFileID(b, s.File), s.Next)
}

func readVersionList(d *wire.Decoder) Body {
	readSuccessor := func(d *wire.Decoder) Successor { return Successor{manifest.ReadFileID(d), manifest.ReadFileID(d)} }
	return &VersionList{
		Takeover: readTakeoverID(d), Epoch: readEpoch(d), Known: ReadIDSet(d), Covered: ReadIDSet(d),
		Successors: wire.ReadBoundedList(d, MaxSuccessorCount, readSuccessor), WasRestored: d.ReadBool(), SinceRestore: ReadIDSet(d), Repeats: ReadIDSet(d),
		Displacements: wire.ReadBoundedList(d, MaxSuccessorCount, readSuccessor),
	}
}

func findSuccessor(successors []Successor, id manifest.FileID) (index int, isFound bool) {
	return slices.BinarySearchFunc(successors, id, func(s Successor, id manifest.FileID) int { return s.File.Compare(id) })
}

// IterateLaterVersions iterates over the versions that follow id, oldest first, and the files that displace any of them.
func (v *VersionList) IterateLaterVersions(id manifest.FileID) iter.Seq[manifest.FileID] {
	return func(yield func(manifest.FileID) bool) {
		current := id
		for range len(v.Successors) + 1 { // bounds a cycle in a malformed list
			first, _ := findSuccessor(v.Displacements, current)
			for _, displacement := range v.Displacements[first:] {
				if displacement.File != current {
					break
				}
				if !yield(displacement.Next) {
					return
				}
			}
			index, isFound := findSuccessor(v.Successors, current)
			if !isFound || !yield(v.Successors[index].Next) {
				return
			}
			current = v.Successors[index].Next
		}
	}
}

// SkipRepeats returns the last of the versions after id that repeat it without a change in between, or id.
func (v *VersionList) SkipRepeats(id manifest.FileID) manifest.FileID {
	for range v.Successors { // bounds a cycle in a malformed list
		index, isFound := findSuccessor(v.Successors, id)
		if !isFound || !v.Repeats.Contains(v.Successors[index].Next) {
			break
		}
		id = v.Successors[index].Next
	}
	return id
}

// IterateChanges iterates over the versions between id and endID, from the first that does not repeat id.
func (v *VersionList) IterateChanges(id, endID manifest.FileID) iter.Seq[manifest.FileID] {
	return func(yield func(manifest.FileID) bool) {
		hasChanged := false
		for later := range v.IterateLaterVersions(id) {
			hasChanged = hasChanged || !v.Repeats.Contains(later)
			if later == endID || hasChanged && !yield(later) {
				return
			}
		}
	}
}

// PublishVersionList publishes list and retains it.
func (l *Ledger) PublishVersionList(list *VersionList) { l.Merge(NewFact(l.self.id, list, l.signer)) }

// TakeoverAnswer is all that one station has answered to the latest takeover.
type TakeoverAnswer struct {
	HasClearance bool
	// Cleared is the union of the clearances' Files.
	Cleared IDSet
	// FirstNewIDs has, for each clearance, the ID that follows every offered file of the answering run.
	FirstNewIDs  []manifest.FileID
	VersionLists []*VersionList
}

// GetTakeoverAnswer returns the zero value if there is no takeover or station has not answered it.
func (l *Ledger) GetTakeoverAnswer(station fleet.NodeID) (answer TakeoverAnswer) {
	latest := l.GetTakeover()
	if latest == nil {
		return answer
	}
	for _, record := range l.listFactsAbout(KindClearance, station) {
		if clearance := record.Body.(*Clearance); clearance.Takeover == latest.ID() {
			answer.HasClearance = true
			answer.Cleared = answer.Cleared.Union(clearance.Files)
			for first, last := range clearance.Files.SelectFiles().Ranges() {
				if last.Epoch == clearance.Epoch && last.Sequence == manifest.FirstPartSequence-1 {
					answer.FirstNewIDs = append(answer.FirstNewIDs, first)
				}
			}
		}
	}
	for _, record := range l.listFactsAbout(KindVersionList, station) {
		if list := record.Body.(*VersionList); list.Takeover == latest.ID() {
			answer.VersionLists = append(answer.VersionLists, list)
		}
	}
	return answer
}
