package store

import (
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// maxReportedDeltas of each priority keep the request to a station within one record.
const maxReportedDeltas = 5_000

// A dependencyError is a reason for a hold that ends without an operator.
type dependencyError string

func (e dependencyError) Error() string { return string(e) }

var (
	errAwaitsPrevious error = dependencyError("it refers to earlier content that is still on its way")
	errUnusable       error = dependencyError("it refers to content that the base does not have")
	errNoBasisSpace   error = dependencyError("the disk has no room to keep more of the growing files")
	errOtherCopy      error = dependencyError("another copy of this version is being delivered")

	errUnreadableBasis = errors.New("the content that it refers to is unreadable")
)

// deltaProgress is the state of a staged file that has a delta.
type deltaProgress struct {
	abandonedBasis manifest.FileID // constant; zero unless the content comes from that basis instead of pieces

	// Guarded by Store.mutex.
	lacksContent   bool // an assembly has found no copy of the known bytes, and none has arrived since
	needsRetry     bool // one may have arrived during the assembly
	isOvertaken    bool // a newer version of the path, which may have the known bytes, has not been tried
	wasReported    bool
	isReportedHeld bool // the last argument of [Observer.SetHeld]

	// Set by the assembly.
	known             io.ReaderAt // has the referenced bytes; valid only during the assembly
	basisBytes        int64       // by which a guaranteed basis must grow after the expansion
	expansionBytes    int64       // the space that the file needs in all, if its last expansion had no room
	isPayloadConsumed bool        // the expansion has freed the payload
	hasOnlyLiterals   bool        // the staged content omits the referenced bytes
	isDuplicate       bool        // an inquiry that is answered, and has no staged content
}

// getFileID returns the ID under which f is delivered.
func (f *stagedFile) getFileID() manifest.FileID { return f.secret.GetFileID(f.Header) }

func (f *stagedFile) getPathKey() history.PathKey {
	return history.PathKey{Station: f.ID.Station, Path: f.secret.Path}
}

// A fileIndex groups staged files by a key.
type fileIndex[Key comparable] map[Key]fileSet

func (index fileIndex[Key]) setListed(key Key, file *stagedFile, isListed bool) {
	if index[key] == nil {
		index[key] = fileSet{}
	}
	index[key][file.ID] = file
	if !isListed {
		delete(index[key], file.ID)
	}
	if len(index[key]) == 0 {
		delete(index, key)
	}
}

// dependencyIndex decides when a staged delta is assembled, and which ones the stations must replace. No wait has a
// timeout. Its fields are guarded by Store.mutex, which its methods require unless they say otherwise.
type dependencyIndex struct {
	store       *Store
	reportMutex sync.Mutex // orders the calls of Options.ReportUnusable; taken before Store.mutex

	byBasis, byPrevious, byReplaced fileIndex[manifest.FileID]
	byPath                          fileIndex[history.PathKey]
	// woken has the small files that a delivery has released, until they stop.
	woken fileSet
	// unusable has the deltas that may never be usable, so that their pieces could fill the relays.
	unusable        fileSet
	isReportCurrent bool
	ackedIncrements custody.IDSet
	heldBytes       int64 // the staged bytes of the files in stateHeld
}

func newDependencyIndex(s *Store) *dependencyIndex {
	return &dependencyIndex{
		store: s, byBasis: fileIndex[manifest.FileID]{}, byPrevious: fileIndex[manifest.FileID]{}, byReplaced: fileIndex[manifest.FileID]{},
		byPath: fileIndex[history.PathKey]{}, woken: fileSet{}, unusable: fileSet{},
	}
}

// setStaged is called when file is added, and when it is removed.
func (x *dependencyIndex) setStaged(file *stagedFile, isStaged bool) {
	if file.getFileID() != file.ID {
		x.byReplaced.setListed(file.getFileID(), file, isStaged)
	}
	if delta := file.secret.Delta; delta != nil {
		x.byBasis.setListed(file.getBasisID(), file, isStaged)
		x.byPrevious.setListed(delta.Previous, file, isStaged)
		x.byPath.setListed(file.getPathKey(), file, isStaged)
		x.setUnusable(file, false)
	}
}

func (x *dependencyIndex) setUnusable(file *stagedFile, isUnusable bool) {
	if !isUnusable && x.unusable[file.ID] == nil { // A file that stays unusable may have another reason.
		return
	}
	x.isReportCurrent = false
	if isUnusable {
		x.unusable[file.ID] = file
	} else {
		delete(x.unusable, file.ID)
	}
}

// checkHold is the part of Store.checkHold that concerns deltas.
func (x *dependencyIndex) checkHold(file *stagedFile) error {
	delta := file.secret.Delta
	if file.state == stateReceiving && delta.IsSpliced() && x.isPreviousExpected(file) {
		latest, _ := x.store.history.GetLatest(file.getPathKey()) // After an error the file waits.
		file.isOvertaken = latest != nil && x.store.deliveries.IsNewer(latest, new(history.NewEntry(file.Header, file.secret)))
	}
	switch {
	case x.hasOtherCopy(file):
		return errOtherCopy
	case file.lacksContent:
		return errUnusable
	case delta.HasReference() && !file.isOvertaken && x.isPreviousExpected(file):
		return errAwaitsPrevious
	case file.isIncrement() && !x.canKeepIncrement(file):
		x.setUnusable(file, true)
		return errNoBasisSpace
	}
	if file.state == stateHeld {
		x.setUnusable(file, false)
	}
	return nil
}

// hasOtherCopy reports whether the version of file is delivered, or being delivered, from another staged file.
func (x *dependencyIndex) hasOtherCopy(file *stagedFile) bool {
	id := file.getFileID()
	isRunning := func(other *stagedFile) bool { return other != nil && other != file && !other.state.acceptsWrites() }
	return isRunning(x.store.files[id]) || slices.ContainsFunc(x.byReplaced[id].listSorted(), isRunning) || id.IsFile() && x.store.deliveries.ListDelivered().Contains(id)
}

// acknowledgeIfReplaced acks the replacement id, and returns true, if its version fileID has an ack.
func (x *dependencyIndex) acknowledgeIfReplaced(id, fileID manifest.FileID) bool {
	isNeedless := id != fileID && x.isAcked(fileID)
	if isNeedless {
		x.store.options.Observer.MarkDelivered(custody.NewIDSet(id))
	}
	return isNeedless
}

func (x *dependencyIndex) isAcked(id manifest.FileID) bool {
	return x.store.deliveries.ListDelivered().Contains(id) || x.ackedIncrements.Contains(id) || x.store.options.Restore.ListDelivered().Contains(id)
}

// isPreviousExpected reports whether the predecessor of file may still arrive without an operator. A station
// replaces the expired predecessor of a version, except in release 0.2.0.
func (x *dependencyIndex) isPreviousExpected(file *stagedFile) bool {
	s, id := x.store, file.secret.Delta.Previous
	switch {
	case id == (manifest.FileID{}) || x.isAcked(id):
		return false
	case s.isSettled(id) && (!file.secret.Delta.IsChained || file.isIncrement() && !s.isSettled(manifest.MarkUnusable(id))):
		return false
	case x.isBasisIdle(id) || s.chains.hasContent(file.ID): // A restore has lost the acks.
		return false
	default:
		return s.checkRestoreHold(id) == nil
	}
}

// isBasisIdle reports whether a basis has the content of id, and no delivery of id is running or awaits a retry.
func (x *dependencyIndex) isBasisIdle(id manifest.FileID) bool {
	isActive := func(file *stagedFile) bool { return file != nil && file.state > stateHeld }
	return x.store.chains.hasContent(id) && !isActive(x.store.files[id]) && !slices.ContainsFunc(x.byReplaced[id].listSorted(), isActive)
}

// holdUnusable ends an assembly that has returned errUnusable.
func (x *dependencyIndex) holdUnusable(file *stagedFile) {
	file.isOvertaken = file.isOvertaken && file.needsRetry
	file.lacksContent = !x.isPreviousExpected(file)
	x.setUnusable(file, file.lacksContent)
	reason := errAwaitsPrevious
	if file.lacksContent {
		reason = errUnusable
	}
	x.store.stopDelivery(file, stateHeld, reason)
	if file.needsRetry {
		x.wakeFile(file)
	}
}

// wakeDependents retries the deltas to which the content of file, which was delivered or applied, may be known.
func (x *dependencyIndex) wakeDependents(file *stagedFile) {
	dependents := fileSet{}
	maps.Copy(dependents, x.byPrevious[file.getFileID()])
	if delta := file.secret.Delta; delta == nil || delta.Kind != manifest.DeltaIncrement {
		for _, related := range []fileSet{x.byBasis[file.getBasisID()], x.byPath[file.getPathKey()]} {
			maps.Copy(dependents, related)
		}
	}
	for _, dependent := range dependents.listSorted() {
		if !dependent.isIncrement() && x.store.deliveries.IsNewer(new(history.NewEntry(file.Header, file.secret)), new(history.NewEntry(dependent.Header, dependent.secret))) {
			dependent.isOvertaken = true
		}
		x.wakeFile(dependent)
	}
}

func (x *dependencyIndex) wakeFile(file *stagedFile) {
	file.needsRetry = file.state == stateAssembling
	if file.state != stateHeld {
		return
	}
	file.lacksContent = false
	x.store.startAssemblyIfReady(file)
	if x.store.selectPool(file) == x.store.smallPool {
		x.woken[file.ID] = file
	}
}

// findAwaitedFile returns the earliest staged predecessor for which file waits, or else file.
func (x *dependencyIndex) findAwaitedFile(file *stagedFile) *stagedFile {
	for range len(x.store.files) { // The bound ends a cycle.
		if !errors.Is(file.err, errAwaitsPrevious) || x.store.files[file.secret.Delta.Previous] == nil {
			break
		}
		file = x.store.files[file.secret.Delta.Previous]
	}
	return file
}

// waitForWoken lets a contact carry the acks of the small files that its own have released.
func (x *dependencyIndex) waitForWoken() {
	for {
		maps.DeleteFunc(x.woken, func(_ manifest.FileID, file *stagedFile) bool { return !x.store.isDeliveryRunning(file) })
		if len(x.woken) == 0 {
			return
		}
		x.store.stateChanged.Wait()
	}
}

// The remaining methods take Store.mutex themselves.

// acknowledgeIncrement follows applyIncrement. It withdraws the request for a refill before it acks the refill, or
// the station would repeat it.
func (x *dependencyIndex) acknowledgeIncrement(increment *stagedFile) {
	s, ids := x.store, custody.NewIDSet(increment.ID)
	s.mutex.Lock()
	isStaged := increment.state == stateAssembling
	if isStaged {
		increment.err = nil
		s.setState(increment, stateDelivered)
	}
	s.mutex.Unlock()
	if isStaged {
		_ = increment.removePayloads() // Its successor may need the space. removeDelivered reports an error.
	}
	s.mutex.Lock()
	x.ackedIncrements = x.ackedIncrements.Union(ids)
	x.wakeDependents(increment)
	s.mutex.Unlock()
	if increment.secret.Delta.Kind == manifest.DeltaRefill {
		x.reportUnusable()
	}
	if isStaged {
		s.options.Observer.MarkDelivered(ids)
		s.removeDelivered(increment)
	}
}

// retryIncrements starts the increments for which the disk now has room.
func (x *dependencyIndex) retryIncrements() {
	x.store.mutex.Lock()
	defer x.store.mutex.Unlock()
	waiting := maps.Clone(x.unusable)
	maps.DeleteFunc(waiting, func(_ manifest.FileID, file *stagedFile) bool { return !errors.Is(file.err, errNoBasisSpace) })
	for _, file := range waiting.listSorted() {
		x.wakeFile(file)
	}
}

func (x *dependencyIndex) hasStagedDelta(basisID manifest.FileID) bool {
	x.store.mutex.Lock()
	defer x.store.mutex.Unlock()
	return len(x.byBasis[basisID]) > 0
}

func (x *dependencyIndex) hasUnusableDelta(basisID manifest.FileID) bool {
	x.store.mutex.Lock()
	defer x.store.mutex.Unlock()
	return slices.ContainsFunc(x.byBasis[basisID].listSorted(), func(file *stagedFile) bool { return file.lacksContent })
}

// reportUnusable calls [Options.ReportUnusable] if the report has changed.
func (x *dependencyIndex) reportUnusable() {
	x.reportMutex.Lock()
	defer x.reportMutex.Unlock()
	if ids, isChanged := x.collectReport(); isChanged && x.store.options.ReportUnusable != nil {
		x.store.options.ReportUnusable(custody.NewIDSet(ids...))
	}
}

func (x *dependencyIndex) collectReport() (ids []manifest.FileID, isChanged bool) {
	x.store.mutex.Lock()
	defer x.store.mutex.Unlock()
	if x.isReportCurrent {
		return nil, false
	}
	x.isReportCurrent = true
	var countsByPriority [manifest.PriorityBulk + 1]int
	for _, file := range x.unusable.listSorted() {
		countsByPriority[file.Priority]++
		if countsByPriority[file.Priority] > maxReportedDeltas {
			continue
		}
		file.wasReported = true
		ids = append(ids, manifest.MarkUnusable(file.ID))
		if file.lacksContent || errors.Is(file.err, errUnreadableBasis) {
			ids = append(ids, file.getBasisID())
		}
		if file.lacksContent && file.isIncrement() {
			marks := x.listSuccessorMarks(file, maxReportedDeltas-countsByPriority[file.Priority])
			countsByPriority[file.Priority] += len(marks)
			ids = append(ids, marks...)
		}
	}
	return ids, true
}

// listSuccessorMarks returns the marks of up to maxCount increments that wait for an unusable one. A station that has
// lost its store does not know the chain, and would otherwise expire one increment per round trip.
func (x *dependencyIndex) listSuccessorMarks(increment *stagedFile, maxCount int) (marks []manifest.FileID) {
	for len(marks) < maxCount {
		successors := x.byPrevious[increment.ID].listSorted()
		index := slices.IndexFunc(successors, func(file *stagedFile) bool { return file.isIncrement() && errors.Is(file.err, errAwaitsPrevious) })
		if index < 0 {
			break
		}
		increment = successors[index]
		marks = append(marks, manifest.MarkUnusable(increment.ID))
	}
	return marks
}
