package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"courier/internal/base/store/basis"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// A run of the hook that is interrupted after it has deleted its file, or left a stub, proves no upload. An upload copy lets the
// base repeat that run. It is no hard link, because programs such as gzip refuse a file that has two.

// uploadCopySpaceFactor limits a copy to a part of the free space, so that it does not fail a transfer.
const uploadCopySpaceFactor = 4

// The retries during an outage would write without pause, so the base stops copying once the runs since the last
// success have had maxFailedBytes. Each counts as at least minFailedBytes.
const (
	maxFailedBytes = 64 << 20
	minFailedBytes = 1 << 20
)

// A shell whose child is killed exits with the number of the signal plus signalStatusOffset.
const signalStatusOffset = 128

var errNoUploadCopy = errors.New("the file waits for its confirmation, because the hook may overwrite its only copy with a stub")

// uploadCopyState belongs to the notifier.
type uploadCopyState struct {
	// hasKeptFile and hasRemovedFile describe the runs since the start.
	hasKeptFile, hasRemovedFile bool
	// failedBytes counts towards maxFailedBytes.
	failedBytes int64
	// obsolete are removed once the results of their runs are durable.
	obsolete custody.IDSet
}

func (l Layout) uploadingDirectory() string { return l.joinWorkPath("uploading") }

func (l Layout) joinUploadingPath(id manifest.FileID, names ...string) string {
	return filepath.Join(l.uploadingDirectory(), id.String(), filepath.Join(names...))
}

func (n *notifier) loadUploadCopies() error {
	s := n.store
	children, err := s.fs.ReadDir(s.layout.uploadingDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	defer n.recordInterruptedStubs()
	for _, child := range children {
		id, err := manifest.ParseFileID(child.Name())
		if err != nil {
			continue
		}
		isObsolete := n.notified.Contains(id) || s.isUploadCopyAbsent(id)
		s.mutex.Lock()
		if isObsolete || !s.delivered.Contains(id) {
			n.copies.obsolete = n.copies.obsolete.Union(custody.NewIDSet(id))
		} else {
			s.uploadCopies = s.uploadCopies.Union(custody.NewIDSet(id))
		}
		s.mutex.Unlock()
	}
	return err
}

// isUploadCopyAbsent is false if an error prevents the check.
func (s *Store) isUploadCopyAbsent(id manifest.FileID) bool {
	if !s.isAbsent(s.layout.joinUploadingPath(id, "copy")) {
		return false
	}
	entry, err := s.history.GetEntry(id)
	if entry == nil {
		return err == nil
	}
	movedPath, err := s.findMovedCopy(entry)
	return movedPath == "" && err == nil
}

// listRunNames returns the names that the file of a repeated run can have in the directory of its upload copy.
func (l Layout) listRunNames(entry *history.Entry) []string {
	return []string{"run/" + filepath.Base(l.deliveryPath(entry).String()), "run/" + filepath.Base(l.versionPath(entry).String())}
}

// findMovedCopy returns the path to which selectUploadSource has moved the upload copy on a full disk, or "".
func (s *Store) findMovedCopy(entry *history.Entry) (string, error) {
	for _, name := range s.layout.listRunNames(entry) {
		path := s.layout.joinUploadingPath(entry.ID, name)
		if hasContent, err := s.hasContent(path, entry, false); hasContent || err != nil && !s.isAbsent(path) {
			return path, err
		}
	}
	return "", nil
}

// recordInterruptedStubs precedes the first delivery, which may need the path of such a stub.
func (n *notifier) recordInterruptedStubs() {
	s := n.store
	for id := range s.uploadCopies.All() {
		if entry, _ := s.history.GetEntry(id); entry != nil { // After an error, the repeated run records the stub.
			s.recordInterruptedStub(entry, s.LocateFile(entry))
		}
	}
}

func (s *Store) hasUploadCopy(id manifest.FileID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.uploadCopies.Contains(id)
}

// saveUploadCopy durably copies the content of entry from source.
func (s *Store) saveUploadCopy(entry *history.Entry, source io.ReaderAt) error {
	if err := vfs.MkdirAllSynced(s.fs, s.layout.joinUploadingPath(entry.ID), 0o700); err != nil {
		return err
	}
	if err := s.writeCopy(entry, source, s.layout.joinUploadingPath(entry.ID, "copy")); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.uploadCopies = s.uploadCopies.Union(custody.NewIDSet(entry.ID))
	return nil
}

// copyContent durably creates destinationPath with the size, the mode and the modification time of a delivery of entry.
func (s *Store) copyContent(entry *history.Entry, sourcePath, destinationPath string) error {
	return s.readRegularFile(sourcePath, func(source basis.Reader) error { return s.writeCopy(entry, source, destinationPath) })
}

// writeCopy is copyContent for an open source.
func (s *Store) writeCopy(entry *history.Entry, source io.ReaderAt, destinationPath string) error {
	return vfs.FillFileAtomic(s.fs, destinationPath, s.options.FileMode, func(file vfs.File) error {
		temporaryPath := destinationPath + vfs.TemporarySuffix
		return errors.Join(
			manifest.CopyExtent(io.NewOffsetWriter(file, 0), source, manifest.Extent{End: entry.SizeBytes}),
			ignoreUnsupportedMode(s.fs.Chmod(temporaryPath, s.options.FileMode)),
			s.fs.Chtimes(temporaryPath, entry.ModTime))
	})
}

// selectUploadSource is for a location that lacks the content of entry. It returns that, unless entry has an upload copy.
// The hook then gets a second copy with the name of location, which it may delete in turn.
func (s *Store) selectUploadSource(entry *history.Entry, location string) (string, error) {
	if !s.hasUploadCopy(entry.ID) {
		return location, nil
	}
	copyPath, nextPath := s.layout.joinUploadingPath(entry.ID, "copy"), s.layout.joinUploadingPath(entry.ID, "next")
	runPath := s.layout.joinUploadingPath(entry.ID, "run", filepath.Base(location))
	if isIntact, _ := s.hasContent(runPath, entry, true); isIntact { // An unreadable one is replaced.
		return runPath, nil
	} else if s.isAbsent(copyPath) {
		movedPath, err := s.findMovedCopy(entry)
		if movedPath == "" || err != nil {
			return location, err
		} else if movedPath == runPath { // The caller verifies it again.
			return runPath, nil
		}
		return runPath, s.fs.Rename(movedPath, runPath)
	}
	err := cmp.Or(vfs.MkdirAllSynced(s.fs, filepath.Dir(runPath), 0o700), s.copyContent(entry, copyPath, nextPath))
	if vfs.IsNoSpace(err) { // Only the upload frees the space.
		nextPath = copyPath
	} else if err != nil {
		return "", err
	}
	return runPath, s.fs.Rename(nextPath, runPath)
}

// prepareUploadCopy precedes a run that may delete file. The run does not depend on it. If it makes no copy, it
// returns the open file or nil. That keeps the bytes of a deleted file for as long as this process lives.
func (n *notifier) prepareUploadCopy(file Notification) vfs.File {
	s, c := n.store, &n.copies
	c.obsolete = c.obsolete.Subtract(custody.NewIDSet(file.ID))
	if file.IsMissing || s.hasUploadCopy(file.ID) {
		return nil
	}
	original, err := s.fs.OpenFile(file.Destination, os.O_RDONLY, 0)
	if err != nil {
		return nil
	}
	isUseful := n.requiresUploadCopy(file) || c.failedBytes < maxFailedBytes && (!c.hasKeptFile || c.hasRemovedFile)
	if isUseful && n.tryUploadCopy(file.Entry, basis.Reader{Context: s.lifetime, Source: original}, uploadCopySpaceFactor) {
		_ = original.Close()
		return nil
	}
	return original
}

// requiresUploadCopy reports whether a stub could overwrite both links of file.
func (n *notifier) requiresUploadCopy(file Notification) bool {
	return file.Outcome == history.Unconfirmed && len(n.store.stubs.markers) > 0 && (!n.copies.hasKeptFile || n.copies.hasRemovedFile)
}

// tryUploadCopy saves a copy of entry if the free space is spaceFactor times its size, and reports its success.
func (n *notifier) tryUploadCopy(entry *history.Entry, source io.ReaderAt, spaceFactor int64) bool {
	s := n.store
	if space, err := s.fs.GetSpace(s.layout.OutputDirectory); err != nil || entry.SizeBytes > space.FreeBytes/spaceFactor {
		return false
	}
	err := s.saveUploadCopy(entry, source)
	if err != nil {
		n.copies.obsolete = n.copies.obsolete.Union(custody.NewIDSet(entry.ID))
		s.options.Logger.Debug("delivery hook has no copy of its file", "file", entry.ID, "error", err)
	}
	return err == nil
}

// isInterruption reports whether a run has ended without a result of its own.
func isInterruption(ctx context.Context, runErr error) bool {
	if runErr == nil || errors.Is(runErr, ErrChanged) {
		return false
	}
	exit, hasStatus := errors.AsType[*exec.ExitError](runErr)
	return ctx.Err() != nil || errors.Is(runErr, context.DeadlineExceeded) || hasStatus && (!exit.Exited() || exit.ExitCode() > signalStatusOffset)
}

// reviewUploadCopy follows a run with the result runErr, and closes original, the result of prepareUploadCopy.
// It keeps or makes a copy for the retries of an interrupted run, and for the run that follows a confirmation.
func (n *notifier) reviewUploadCopy(ctx context.Context, file Notification, location string, original vfs.File, runErr error) {
	s, c := n.store, &n.copies
	if original != nil {
		defer original.Close()
	}
	if c.failedBytes += max(file.SizeBytes, minFailedBytes); runErr == nil {
		c.failedBytes = 0
	}
	isKept, checkErr := s.hasContent(location, file.Entry, false)
	c.hasKeptFile = c.hasKeptFile || runErr == nil && isKept
	c.hasRemovedFile = c.hasRemovedFile || !isKept && !file.IsMissing
	needsRepeat := isInterruption(ctx, runErr)
	if runErr == nil && file.awaitsConfirmation {
		availableBytes, _ := s.getAvailableSpace() // The confirmation may be a resend, which needs room.
		needsRepeat = file.SizeBytes <= availableBytes/uploadCopySpaceFactor
	}
	if file.Outcome == history.Unconfirmed && !isKept && !s.hasUnconfirmedLink(file.Entry) { // A write changes both links.
		return
	}
	switch {
	case isKept || errors.Is(runErr, ErrChanged) || file.Destination == location && !needsRepeat:
		n.releaseUploadCopy(file.ID)
	case file.Destination == location && !file.IsMissing:
		s.recordInterruptedStub(file.Entry, location)
		if original != nil && !errors.Is(checkErr, context.Canceled) { // A file that has its size must not delay the shutdown.
			n.tryUploadCopy(file.Entry, original, 1)
		}
	}
}

func (n *notifier) releaseUploadCopy(id manifest.FileID) {
	if n.store.hasUploadCopy(id) {
		n.copies.obsolete = n.copies.obsolete.Union(custody.NewIDSet(id))
	}
}

// removeObsoleteCopies leaves any other file that a hook has created. The next start repeats a failed removal.
func (n *notifier) removeObsoleteCopies() {
	s, obsolete := n.store, n.copies.obsolete
	if n.hasUnsavedRemoval || obsolete.IsEmpty() {
		return
	}
	s.mutex.Lock()
	s.uploadCopies, n.copies.obsolete = s.uploadCopies.Subtract(obsolete), custody.IDSet{}
	s.mutex.Unlock()
	for id := range obsolete.All() {
		names := []string{"copy", "copy" + vfs.TemporarySuffix, "next", "next" + vfs.TemporarySuffix}
		if entry, _ := s.history.GetEntry(id); entry != nil {
			names = append(names, s.layout.listRunNames(entry)...)
		}
		for _, name := range append(names, "run", "") {
			_ = s.fs.Remove(s.layout.joinUploadingPath(id, name))
		}
	}
}
