package store

import (
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

const (
	// dependencyTimeout is the age from which a delta stops waiting for its predecessor, which may be lost.
	dependencyTimeout = 7 * 24 * time.Hour
	// maxRequestedBases keeps the request to a station within one record.
	maxRequestedBases = 10_000
)

var (
	errAwaitsPrevious = errors.New("it refers to earlier content that is still on its way")
	errLacksBasis     = errors.New("it refers to content that the base does not have; the station has been asked for that")
)

// deltaProgress is the state of a staged file that has a delta.
type deltaProgress struct {
	// Guarded by Store.mutex.
	waitingSince fleet.Time
	lacksBasis   bool
	needsRefill  bool // lacksBasis has been set at some time

	// Set by the assembly.
	known       io.ReaderAt // has the referenced bytes; valid only during the assembly
	isInPlace   bool        // known reads the staged content
	isDuplicate bool        // an inquiry that is answered, and has no staged content
}

// checkDependency is the part of checkHold that concerns deltas. It requires mutex.
func (s *Store) checkDependency(file *stagedFile) error {
	delta := file.secret.Delta
	switch {
	case !delta.HasReference():
		return nil
	case file.lacksBasis:
		return errLacksBasis
	case !s.isExpected(delta.Previous):
		return nil
	case file.waitingSince == 0:
		file.waitingSince = s.options.Now()
	case s.isOverdue(file):
		return nil
	}
	if s.deltas.waiting[delta.Previous] == nil {
		s.deltas.waiting[delta.Previous] = fileSet{}
	}
	s.deltas.waiting[delta.Previous][file.ID] = file
	return errAwaitsPrevious
}

// isOverdue reports whether a file has waited long enough for a predecessor that is not complete. The age
// of the file bounds the wait across restarts. It requires mutex.
func (s *Store) isOverdue(file *stagedFile) bool {
	now, previous := s.options.Now().UTC(), s.files[file.secret.Delta.Previous]
	return (previous == nil || previous.state < stateHeld) &&
		now.Sub(file.waitingSince.UTC()).Abs() >= time.Hour && now.Sub(file.AcceptedAt.UTC()).Abs() >= dependencyTimeout
}

// isExpected reports whether id may still be delivered without an operator. It requires mutex.
func (s *Store) isExpected(id manifest.FileID) bool {
	if id == (manifest.FileID{}) || s.isSettled(id) || s.delivered.Contains(id) || s.deltas.appliedParts.Contains(id) {
		return false
	}
	return !s.options.Guard.ListDelivered().Contains(id) && (!id.IsFile() || !s.options.Guard.IsHeld(id))
}

// wakeDependents starts the files that have waited for the delivery of id. It requires mutex.
func (s *Store) wakeDependents(id manifest.FileID) {
	dependents := s.deltas.waiting[id]
	delete(s.deltas.waiting, id)
	for _, file := range dependents {
		s.wakeFile(file)
	}
}

// wakeInquiries starts the held inquiries that one of delivered may answer. The store that sent them may be
// lost, and then no refill comes. It requires mutex.
func (s *Store) wakeInquiries(delivered []*stagedFile) {
	isPathDelivered := map[string]bool{}
	for _, file := range delivered {
		isPathDelivered[file.secret.Path] = true
	}
	for _, file := range s.filesByState[stateHeld] {
		if file.lacksBasis && file.secret.Delta.Kind == manifest.DeltaInquiry && isPathDelivered[file.secret.Path] {
			s.deltas.isRequestCurrent = false
			s.wakeFile(file)
		}
	}
}

func (s *Store) wakeFile(file *stagedFile) {
	if file.state != stateHeld {
		return
	}
	file.lacksBasis = false
	s.startAssemblyIfReady(file)
	if s.selectPool(file) == s.smallPool {
		s.deltas.woken[file.ID] = file
	}
}

// waitForWoken lets a contact carry the acks of the small files that its own have released. It requires mutex.
func (s *Store) waitForWoken() {
	for {
		maps.DeleteFunc(s.deltas.woken, func(_ manifest.FileID, file *stagedFile) bool { return !s.isDeliveryRunning(file) })
		if len(s.deltas.woken) == 0 {
			return
		}
		s.stateChanged.Wait()
	}
}

// runAssembly assembles a file or applies a part, and leaves it in its next state.
func (s *Store) runAssembly(file *stagedFile) {
	if file.secret.Delta == nil {
		s.finishAssembly(file, s.assembleFile(file))
		return
	}
	switch err := s.assembleDelta(file); {
	case errors.Is(err, errLacksBasis) && s.lifetime.Err() == nil:
		s.holdForRefill(file)
	case err == nil && !file.ID.IsFile():
		s.acknowledgePart(file)
	default:
		s.finishAssembly(file, err)
	}
}

// holdForRefill leaves the request to the next Commit or Maintain.
func (s *Store) holdForRefill(file *stagedFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if b := s.deltas.bases[file.getBasisID()]; b != nil && b.expiresAt == 0 && file.secret.Delta.Kind == manifest.DeltaInquiry {
		delete(s.deltas.bases, b.id) // a whole archive may be waiting
	}
	if file.state == stateAssembling {
		file.lacksBasis, file.needsRefill = true, true
		s.deltas.isRequestCurrent = false
		s.stopDelivery(file, stateHeld, errLacksBasis)
	}
}

// acknowledgePart withdraws the request for a refill before it acks the refill, or the station would repeat it.
func (s *Store) acknowledgePart(part *stagedFile) {
	s.mutex.Lock()
	s.deltas.appliedParts = s.deltas.appliedParts.Union(custody.NewIDSet(part.ID))
	s.wakeDependents(part.ID)
	isRefill := part.secret.Delta.Kind == manifest.DeltaRefill
	if isRefill {
		s.deltas.isRequestCurrent = false
		for _, file := range s.filesByState[stateHeld] {
			if file.lacksBasis && file.getBasisID() == part.getBasisID() {
				s.wakeFile(file)
			}
		}
	}
	isStaged := part.state == stateAssembling
	if isStaged {
		part.err = nil
		s.setState(part, stateDelivered)
	}
	s.mutex.Unlock()
	if isRefill {
		s.requestRefills()
	}
	if isStaged {
		s.options.Observer.MarkDelivered(custody.NewIDSet(part.ID))
		s.removeDelivered(part)
	}
}

// requestRefills passes the missing bases to [Options.RequestRefills] if they may have changed.
func (s *Store) requestRefills() {
	s.deltas.requestMutex.Lock()
	defer s.deltas.requestMutex.Unlock()
	var idsByPriority [manifest.PriorityBulk + 1][]manifest.FileID
	s.mutex.Lock()
	isCurrent := s.deltas.isRequestCurrent
	s.deltas.isRequestCurrent = true
	for _, file := range s.filesByState[stateHeld] {
		if isCurrent {
			break
		}
		if file.lacksBasis {
			idsByPriority[file.Priority] = append(idsByPriority[file.Priority], file.getBasisID())
		}
	}
	s.mutex.Unlock()
	if isCurrent || s.options.RequestRefills == nil {
		return
	}
	var requested []manifest.FileID
	for _, ids := range idsByPriority {
		slices.SortFunc(ids, manifest.FileID.Compare)
		requested = append(requested, ids[:min(len(ids), maxRequestedBases)]...)
	}
	s.options.RequestRefills(custody.NewIDSet(requested...))
}

// countGuardedFiles returns the number of files that the [Guard] holds back. It requires mutex.
func (s *Store) countGuardedFiles() (count int) {
	for _, file := range s.filesByState[stateHeld] {
		if errors.Is(file.err, errHeld) {
			count++
		}
	}
	return count
}

// maintainDeltas ends overdue waits, and removes the copies that are no longer needed.
func (s *Store) maintainDeltas() error {
	s.mutex.Lock()
	for previous, files := range s.deltas.waiting {
		for id, file := range files {
			if file.state != stateHeld || s.isOverdue(file) {
				delete(files, id)
				s.wakeFile(file)
			}
		}
		if len(files) == 0 {
			delete(s.deltas.waiting, previous)
		}
	}
	s.mutex.Unlock()
	s.requestRefills()
	s.removeRedundantVersions()
	space, err := s.fs.GetSpace(s.layout.stagingDirectory())
	if err != nil {
		return nil // GetSummary reports it
	}
	return s.evictBases(space.FreeBytes)
}
