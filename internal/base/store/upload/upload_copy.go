package upload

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
	"courier/internal/base/store/delivery"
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

// uploadCopyState belongs to the notifier.
type uploadCopyState struct {
	// hasKeptFile and hasRemovedFile describe the runs since the start.
	hasKeptFile, hasRemovedFile bool
	// failedBytes counts towards maxFailedBytes.
	failedBytes int64
	// obsolete are removed once the results of their runs are durable.
	obsolete custody.IDSet
}

// loadUploadCopies precedes the first delivery, which may need the path of the stub of an interrupted run.
func (n *Notifier) loadUploadCopies() error {
	children, err := n.fs.ReadDir(n.layout.GetUploadingDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, child := range children {
		id, err := manifest.ParseFileID(child.Name())
		if err != nil {
			continue
		}
		if !n.notified.Contains(id) && n.archival.archived.Contains(id) { // A crash has separated the two saves of its result.
			n.notified, n.isSaved = n.notified.Union(custody.NewIDSet(id)), false
		}
		if n.notified.Contains(id) || n.isUploadCopyAbsent(id) || !n.deliveries.ListDelivered().Contains(id) {
			n.copies.obsolete = n.copies.obsolete.Union(custody.NewIDSet(id))
			continue
		}
		n.deliveries.ChangeUploadCopies(custody.NewIDSet(id), custody.IDSet{})
		if entry, _ := n.history.GetEntry(id); entry != nil { // After an error, the repeated run records the stub.
			n.deliveries.RecordInterruptedStub(entry, n.deliveries.LocateFile(entry))
		}
	}
	return err
}

// isUploadCopyAbsent is false if an error prevents the check.
func (n *Notifier) isUploadCopyAbsent(id manifest.FileID) bool {
	if !n.tree.IsAbsent(n.layout.JoinUploadingPath(id, "copy")) {
		return false
	}
	entry, err := n.history.GetEntry(id)
	if entry == nil {
		return err == nil
	}
	movedPath, err := n.findMovedCopy(entry)
	return movedPath == "" && err == nil
}

// findMovedCopy returns the path to which selectUploadSource has moved the upload copy on a full disk, or "".
func (n *Notifier) findMovedCopy(entry *history.Entry) (string, error) {
	for _, name := range n.layout.ListRunNames(entry) {
		path := n.layout.JoinUploadingPath(entry.ID, name)
		if hasContent, err := n.tree.HasContent(path, entry, false); hasContent || err != nil && !n.tree.IsAbsent(path) {
			return path, err
		}
	}
	return "", nil
}

// SaveUploadCopy durably copies the content of entry from source.
func (n *Notifier) SaveUploadCopy(entry *history.Entry, source io.ReaderAt) error {
	if err := vfs.MkdirAllSynced(n.fs, n.layout.JoinUploadingPath(entry.ID), 0o700); err != nil {
		return err
	}
	if err := n.tree.WriteCopy(entry, source, n.layout.JoinUploadingPath(entry.ID, "copy")); err != nil {
		return err
	}
	n.deliveries.ChangeUploadCopies(custody.NewIDSet(entry.ID), custody.IDSet{})
	return nil
}

// selectUploadSource is for a location that lacks the content of entry. It returns that, unless entry has an upload copy.
// The hook then gets a second copy with the name of location, which it may delete in turn.
func (n *Notifier) selectUploadSource(entry *history.Entry, location string) (string, error) {
	if !n.deliveries.HasUploadCopy(entry.ID) {
		return location, nil
	}
	copyPath, nextPath := n.layout.JoinUploadingPath(entry.ID, "copy"), n.layout.JoinUploadingPath(entry.ID, "next")
	runPath := n.layout.JoinUploadingPath(entry.ID, "run", filepath.Base(location))
	if isIntact, _ := n.tree.HasContent(runPath, entry, true); isIntact { // An unreadable one is replaced.
		return runPath, nil
	} else if n.tree.IsAbsent(copyPath) {
		movedPath, err := n.findMovedCopy(entry)
		if movedPath == "" || err != nil {
			return location, err
		} else if movedPath == runPath { // The caller verifies it again.
			return runPath, nil
		}
		return runPath, n.fs.Rename(movedPath, runPath)
	}
	err := cmp.Or(vfs.MkdirAllSynced(n.fs, filepath.Dir(runPath), 0o700), n.tree.CopyContent(entry, copyPath, nextPath))
	if vfs.IsNoSpace(err) { // Only the upload frees the space.
		nextPath = copyPath
	} else if err != nil {
		return "", err
	}
	return runPath, n.fs.Rename(nextPath, runPath)
}

// prepareUploadCopy precedes a run that may delete file. The run does not depend on it. If it makes no copy, it
// returns the open file or nil. That keeps the bytes of a deleted file for as long as this process lives.
func (n *Notifier) prepareUploadCopy(file Notification) vfs.File {
	c := &n.copies
	c.obsolete = c.obsolete.Subtract(custody.NewIDSet(file.ID))
	if file.IsMissing || n.deliveries.HasUploadCopy(file.ID) {
		return nil
	}
	original, err := n.fs.OpenFile(file.Destination, os.O_RDONLY, 0)
	if err != nil {
		return nil
	}
	isUseful := c.failedBytes < maxFailedBytes && (!c.hasKeptFile || c.hasRemovedFile)
	if isUseful && n.tryUploadCopy(file.Entry, basis.Reader{Context: n.lifetime, Source: original}, uploadCopySpaceFactor) {
		_ = original.Close()
		return nil
	}
	return original
}

// tryUploadCopy saves a copy of entry if the free space is spaceFactor times its size, and reports its success.
func (n *Notifier) tryUploadCopy(entry *history.Entry, source io.ReaderAt, spaceFactor int64) bool {
	if space, err := n.fs.GetSpace(n.layout.OutputDirectory); err != nil || entry.SizeBytes > space.FreeBytes/spaceFactor {
		return false
	}
	var err error
	n.withoutLock(func() { err = n.SaveUploadCopy(entry, source) })
	if err != nil {
		n.copies.obsolete = n.copies.obsolete.Union(custody.NewIDSet(entry.ID))
		n.logger.Debug("delivery hook has no copy of its file", "file", entry.ID, "error", err)
	}
	return err == nil
}

// isInterruption reports whether a run has ended without a result of its own.
func isInterruption(ctx context.Context, runErr error) bool {
	if runErr == nil || errors.Is(runErr, delivery.ErrChanged) {
		return false
	}
	exit, hasStatus := errors.AsType[*exec.ExitError](runErr)
	return ctx.Err() != nil || errors.Is(runErr, errUnverifiable) || errors.Is(runErr, context.DeadlineExceeded) ||
		hasStatus && (!exit.Exited() || exit.ExitCode() > signalStatusOffset)
}

// reviewUploadCopy follows a run with the result runErr, and closes original, the result of prepareUploadCopy.
// It keeps or makes a copy for the retries of an interrupted run.
func (n *Notifier) reviewUploadCopy(ctx context.Context, file Notification, location string, original vfs.File, runErr error) {
	c := &n.copies
	if original != nil {
		defer original.Close()
	}
	if c.failedBytes += max(file.SizeBytes, minFailedBytes); runErr == nil {
		c.failedBytes = 0
	}
	isKept, checkErr := n.tree.HasContent(location, file.Entry, false)
	c.hasKeptFile = c.hasKeptFile || runErr == nil && isKept
	c.hasRemovedFile = c.hasRemovedFile || !isKept && !file.IsMissing
	switch {
	case isKept || errors.Is(runErr, delivery.ErrChanged) || file.Destination == location && !isInterruption(ctx, runErr):
		n.releaseUploadCopy(file.ID)
	case file.Destination == location && !file.IsMissing:
		n.deliveries.RecordInterruptedStub(file.Entry, location)
		if original != nil && !errors.Is(checkErr, context.Canceled) { // A file that has its size must not delay the shutdown.
			n.tryUploadCopy(file.Entry, original, 1)
		}
	}
}

func (n *Notifier) releaseUploadCopy(id manifest.FileID) {
	if n.deliveries.HasUploadCopy(id) {
		n.copies.obsolete = n.copies.obsolete.Union(custody.NewIDSet(id))
	}
}

// removeObsoleteCopies leaves any other file that a hook has created. The next start repeats a failed removal.
func (n *Notifier) removeObsoleteCopies() {
	obsolete := n.copies.obsolete.Subtract(n.listRunning())
	if n.hasUnsavedRemoval || obsolete.IsEmpty() {
		return
	}
	n.deliveries.ChangeUploadCopies(custody.IDSet{}, obsolete)
	n.copies.obsolete = n.copies.obsolete.Subtract(obsolete)
	for id := range obsolete.All() {
		names := []string{"copy", "copy" + vfs.TemporarySuffix, "next", "next" + vfs.TemporarySuffix}
		if entry, _ := n.history.GetEntry(id); entry != nil {
			names = append(names, n.layout.ListRunNames(entry)...)
		}
		for _, name := range append(names, "run", "") {
			_ = n.fs.Remove(n.layout.JoinUploadingPath(id, name))
		}
	}
}
