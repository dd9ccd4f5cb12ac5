package watch

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"time"

	"courier/internal/config"
	"courier/internal/fleet"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/vfs"
)

const (
	// statBatchLength files share one goroutine of the [TimeoutFS].
	statBatchLength = 64
	// maxSamplesPerScan keeps the first scan of a large tree from reading every file.
	maxSamplesPerScan = 1000
	// maxUnseenScans is how long a verification outlasts its file while parts of the tree are unreadable.
	maxUnseenScans = 100_000
	// volatileLifetime is the time between two comparisons of the files on FAT.
	volatileLifetime = 24 * time.Hour
	// memoryBytesPerSecond limits the reading that the comparisons on memory-backed file systems cause.
	memoryBytesPerSecond = 8 << 20
)

// A scan is one pass over the tree.
type scan struct {
	*Watcher
	ctx         context.Context
	restoredAt  time.Time
	due         []*trackedFile
	sampleCount int
	// changeCount is the number of files that are new or have changed since the previous scan.
	changeCount     int
	seenMemoryBytes int64
	seenVolumes     map[uint64]bool // by volumeID
	// overwritten has the last state of each content that was replaced before its acceptance.
	overwritten  []trackedFile
	isIncomplete bool
	// followsGap reports that the previous scan is missing, was incomplete, or began over maxScanTime earlier.
	followsGap bool
	growth     growthMeter
	overflowScan
	settling settlingFiles
}

// scanTree updates the tracked files from the disk, and starts the work that is due.
func (w *Watcher) scanTree(ctx context.Context) {
	s := scan{Watcher: w, ctx: ctx, restoredAt: w.options.GetRestoredAt(), seenVolumes: map[uint64]bool{}}
	w.mutex.Lock()
	w.scanNumber++
	w.warningCount = 0
	w.scanStartedAt, w.scanWallTime = time.Now(), w.options.Clock.Now().Round(0)
	s.followsGap = w.wasIncomplete || w.scanWallTime.Sub(w.scannedUntil) > maxScanTime
	w.activity.isScanning = w.activity.queuedCount > 0
	w.mutex.Unlock()
	defer w.reportActivity()
	defer func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.scanStartedAt = time.Time{}
		s.finishActivity()
	}()
	s.startGrowthMeter()
	s.startOverflow()
	err := s.scanRoot()
	if ctx.Err() != nil {
		return
	}
	s.isIncomplete = s.isIncomplete || err != nil
	s.finishOverflow(time.Since(s.scanStartedAt))
	w.mutex.Lock()
	if err != nil && w.directoryErr == nil {
		w.options.Logger.Error("cannot read the watched directory", "error", err)
	}
	w.directoryErr, w.memoryBytes = err, s.seenMemoryBytes
	w.isStateLost = w.isStateLost && err != nil
	w.mutex.Unlock()
	missed := s.listMissedFiles()
	defer w.syncState()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.scannedUntil, w.wasIncomplete = w.scanWallTime, s.isIncomplete
	s.observeClock()
	s.finishGrowthMeter()
	s.countMissedFiles(missed)
	s.forgetUnseenFiles()
	w.startTasks(ctx, append(s.due, s.listReturnedFiles()...))
}

func (s *scan) scanRoot() error {
	info, err := s.source.Stat(s.options.Directory)
	if err != nil {
		return err
	}
	parent, err := s.source.Stat(s.options.Directory + "/..")
	if err != nil {
		return err
	}
	if err := s.options.ExcludedDirectories.CheckSource(s.source, s.options.Directory); err != nil {
		return err
	}
	return s.scanDirectory(directory{info: info, isMountPoint: !vfs.IsSameDevice(info, parent)})
}

// directory is a directory that a scan has reached.
type directory struct {
	relativePath                        string // empty for the root
	info                                fs.FileInfo
	isMountPoint, isFAT, isMemoryBacked bool
	// volumeID is a hash of the relative path of the nearest mount point below the root, or 0.
	volumeID uint64
	// sidecarOwners is that of [directoryFacts].
	sidecarOwners map[string]bool
	listing       *listing
	batch         *pathBatch
	// usesIndex reports that the file at hand is in the index, or moves there once it is accepted.
	usesIndex bool
}

// scanDirectory scans a subtree. It follows no symbolic link below the root.
func (s *scan) scanDirectory(d directory) error {
	if d.isMountPoint || d.relativePath == "" {
		space, err := s.source.GetSpace(s.getSourcePath(d.relativePath))
		if err != nil {
			return err
		}
		d.isFAT, d.isMemoryBacked = space.IsFAT, space.IsMemoryBacked
	}
	if d.isMountPoint && d.relativePath != "" {
		d.volumeID = shortenDigest(sha256.Sum256([]byte(d.relativePath)))
		s.seenVolumes[d.volumeID] = true
	}
	previousChangeCount := s.changeCount
	reader, isEmpty := s.newDirectoryReader(d.relativePath), true
	parts := s.newPartScanner(d, reader)
	for entry := range reader.iterateEntries() {
		if isEmpty = false; config.IsNodeDirectory(reader.nodeEntries) {
			s.endListing(parts.listing)
			return s.skipNodeDirectory(d.relativePath)
		}
		if err := parts.addEntry(entry); err != nil {
			return err
		}
	}
	if err := cmp.Or(parts.scanPart(len(parts.entries)), reader.err); err != nil {
		return err
	}
	return s.checkMounted(d, isEmpty, s.changeCount > previousChangeCount)
}

func (s *scan) skipNodeDirectory(relativePath string) error {
	if relativePath == "" {
		return fmt.Errorf("%s is a node directory or a copy of one, and has a private key", s.options.Directory)
	}
	s.markSkipped(relativePath, fleet.FileIgnored, "a node directory or a copy of one")
	return nil
}

// scanBatch examines the regular files on one goroutine. Any other entry may be a mount point that hangs by itself.
func (s *scan) scanBatch(d directory, entries []fs.DirEntry) error {
	directoryPath := s.getSourcePath(d.relativePath)
	infos, err := callWithProgress(s.source, directoryPath, func(reportProgress func()) (infos [statBatchLength]fs.FileInfo, _ error) {
		for index, entry := range entries {
			if entry.Type().IsRegular() {
				infos[index], _ = entry.Info() // scanEntry tries again
				reportProgress()
			}
		}
		return infos, nil
	})
	if err != nil {
		return err
	}
	d.batch = &pathBatch{directoryPath: d.relativePath, names: make([]string, len(entries))}
	for index, entry := range entries {
		d.batch.names[index] = entry.Name()
	}
	for index, entry := range entries {
		relativePath, skipPath := path.Join(d.relativePath, entry.Name()), s.skipLeaf
		if entry.IsDir() {
			skipPath = s.markSkipped
		}
		if reason := s.getIgnoreReason(relativePath); reason != "" {
			skipPath(relativePath, fleet.FileIgnored, reason)
		} else if err := s.scanEntry(d, relativePath, infos[index]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.isIncomplete = true
			skipPath(relativePath, fleet.FileFailed, err.Error())
		}
	}
	return nil
}

// getIgnoreReason returns "" unless an ignore pattern applies.
func (w *Watcher) getIgnoreReason(relativePath string) string {
	for index := range w.ignoreRules {
		if r := &w.ignoreRules[index]; r.MatchesExactly(relativePath) && !w.isMarker(relativePath) && !isAsideName(path.Base(relativePath)) {
			return r.ignoreReason
		}
	}
	return ""
}

// scanEntry looks up info if it is nil.
func (s *scan) scanEntry(parent directory, relativePath string, info fs.FileInfo) (err error) {
	if isAsideName(path.Base(relativePath)) {
		return s.recoverAside(relativePath)
	}
	if info == nil {
		info, err = s.source.Lstat(s.getSourcePath(relativePath))
	}
	switch {
	case err != nil:
		return err
	case info.Mode().IsRegular():
		s.countGrowth(relativePath, info)
		if s.isSidecar(relativePath) {
			s.markSkipped(relativePath, fleet.FileIgnored, "an SQLite sidecar, which travels only as a part of its database")
			return nil
		}
		return s.scanRegularFile(relativePath, info, parent)
	case info.Mode()&fs.ModeSymlink != 0:
		return s.scanLink(relativePath)
	case !info.IsDir():
		s.skipLeaf(relativePath, fleet.FileIgnored, "not a regular file")
	case s.options.ExcludedDirectories.Contains(info):
		s.markSkipped(relativePath, fleet.FileIgnored, "the node's own directory")
	default:
		return s.scanDirectory(directory{
			relativePath: relativePath, info: info, isMountPoint: !vfs.IsSameDevice(info, parent.info),
			isFAT: parent.isFAT, isMemoryBacked: parent.isMemoryBacked, volumeID: parent.volumeID,
		})
	}
	return nil
}

// trackPath notes that the current scan saw a path. The caller holds w.mutex.
func (w *Watcher) trackPath(relativePath string) *trackedFile {
	tracked := w.files[relativePath]
	if tracked == nil {
		tracked = &trackedFile{relativePath: relativePath}
		w.files[relativePath] = tracked
	}
	tracked.lastScan = w.scanNumber
	return tracked
}

func (w *Watcher) markSkipped(relativePath string, state fleet.FileState, reason string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	tracked := w.trackPath(relativePath)
	if state == fleet.FileFailed && tracked.state != fleet.FileFailed {
		w.options.Logger.Warn("skipping a watched path", "path", w.getSourcePath(relativePath), "reason", reason)
	}
	tracked.state, tracked.reason = state, reason
}

// hasCopy reports whether a log was copied to another watched file before it was truncated.
func (s *scan) hasCopy(log trackedFile) bool {
	if !log.isGrowing() || log.sample.checksums == [sampleCount]uint32{} { // zeros match any preallocated file
		return false
	}
	var candidates []string
	s.mutex.Lock()
	for relativePath, tracked := range s.files {
		if tracked.changedAt >= log.changedAt && tracked.sizeBytes >= log.sizeBytes && relativePath != log.relativePath {
			candidates = append(candidates, relativePath)
		}
	}
	s.mutex.Unlock()
	// The name of a copy usually extends that of the log, so the search starts there.
	slices.Sort(candidates)
	start, _ := slices.BinarySearch(candidates, log.relativePath)
	candidates = slices.Concat(candidates[start:], candidates[:start])[:min(len(candidates), maxSamplesPerScan)]
	return slices.ContainsFunc(candidates, func(relativePath string) bool { return s.startsWithSample(relativePath, &log) })
}

// listMissedFiles returns the contents that are gone and were never accepted: those that were overwritten, and those
// that were deleted while refused or overdue, unless they only have another name now.
func (s *scan) listMissedFiles() []trackedFile {
	missed := slices.DeleteFunc(s.overwritten, s.hasCopy)
	filesByInode := map[uint64][]File{} // with relative paths
	s.mutex.Lock()
	for _, tracked := range s.files {
		if tracked.lastScan != s.scanNumber && (tracked.isRefused() || tracked.isOverdue()) && !tracked.isBusy && s.getAncestorState(tracked) == "" {
			missed = append(missed, *tracked)
		}
	}
	for _, tracked := range s.files {
		if len(missed) > 0 && tracked.lastScan == s.scanNumber {
			filesByInode[tracked.inode] = append(filesByInode[tracked.inode], File{Path: tracked.relativePath, ModTime: tracked.modTime})
		}
	}
	s.mutex.Unlock()
	return slices.DeleteFunc(missed, func(content trackedFile) bool {
		if content.isOverdue() && s.hasCopy(content) {
			return true
		}
		return content.isRefused() && s.wasAccepted(&content) || slices.ContainsFunc(filesByInode[content.inode], func(other File) bool {
			isComparable := content.sample.isValid || !content.isRefused() || other.ModTime.Equal(content.modTime)
			return other.Path != content.relativePath && isComparable && s.continuesSample(other.Path, &content) // A new file can reuse the inode.
		})
	})
}

// countMissedFiles requires w.mutex.
func (s *scan) countMissedFiles(missed []trackedFile) {
	for _, content := range missed {
		relativePath := content.relativePath
		s.options.Logger.Warn("a watched file was overwritten or deleted before it was accepted", "path", s.getSourcePath(relativePath))
		current := s.files[relativePath]
		// An edit of a database also counts as an overwrite, but its next version has the data.
		mayBeEdited := current != nil && current.lastScan == s.scanNumber && 2*current.sizeBytes >= content.sizeBytes
		if (content.isRefused() || content.isOverdue() && !mayBeEdited) && s.options.ReportMissed != nil {
			s.options.ReportMissed(s.describeFile(&content))
		}
		s.totals.missedCount++
		s.totals.missedAt = s.getTime()
		s.totals.missedPath = s.getDeliveredPath(relativePath)
	}
}

// forgetUnseenFiles keeps what it knows of files that may only be out of reach. The caller holds w.mutex.
func (s *scan) forgetUnseenFiles() {
	s.peakFileCount = max(s.peakFileCount, len(s.files))
	for _, tracked := range s.files {
		if tracked.lastScan != s.scanNumber && !tracked.isBusy && (!tracked.isWaiting() || s.getAncestorState(tracked) != fleet.FileFailed) {
			s.forgetFile(tracked)
		}
	}
	s.closes.Retain(func(sourcePath string) bool {
		relativePath, _ := filepath.Rel(s.options.Directory, sourcePath) // both are absolute
		return s.files[relativePath] != nil
	})
	if len(s.files) < s.peakFileCount/4 { // a map does not shrink
		s.files, s.peakFileCount = maps.Collect(maps.All(s.files)), len(s.files)
	}
	isVolatileExpired := s.getTime()-s.volatileSince >= volatileLifetime
	if isVolatileExpired {
		s.volatileSince = s.getTime()
	}
	isGone := func(lastScan uint32) bool {
		unseenScans := s.scanNumber - lastScan
		return unseenScans > 0 && !s.isIncomplete || unseenScans > maxUnseenScans
	}
	maps.DeleteFunc(s.verified, func(_ fingerprint, v verification) bool {
		return isGone(v.lastScan) || v.isVolatile && isVolatileExpired
	})
	for key, a := range s.annotations {
		isUnmounted := a.volumeID != 0 && !s.seenVolumes[a.volumeID]
		if isGone(a.lastScan) && (!isUnmounted || s.scanNumber-a.lastScan > maxUnseenScans) {
			s.saveAnnotation(key, annotation{}) // The result of computeIdentity returns with its file.
			delete(s.annotations, key)
		}
	}
	maps.DeleteFunc(s.superseded, func(key fingerprint, _ *stationstore.File) bool { return s.verified[key].digest == 0 })
}
