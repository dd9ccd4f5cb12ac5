package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os/exec"
	"path/filepath"

	"courier/internal/base/store/basis"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// A run of the hook that is interrupted after it has deleted its file proves no upload. An upload copy lets the
// base repeat that run. It is no hard link, because programs such as gzip refuse a file that has two.

// uploadCopySpaceFactor limits a copy to a part of the free space, so that it does not fail a transfer.
const uploadCopySpaceFactor = 4

// A shell whose child is killed exits with the number of the signal plus signalStatusOffset.
const signalStatusOffset = 128

// uploadCopyState belongs to the notifier.
type uploadCopyState struct {
	// hasKeptFile and hasRemovedFile describe the runs since the start.
	hasKeptFile, hasRemovedFile bool
	// hasFailed describes the last run. The retries during an outage would otherwise write without pause.
	hasFailed bool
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, child := range children {
		switch id, err := manifest.ParseFileID(child.Name()); {
		case err != nil:
		case n.notified.Contains(id) || !s.delivered.Contains(id) || s.isAbsent(s.layout.joinUploadingPath(id, "copy")):
			n.copies.obsolete = n.copies.obsolete.Union(custody.NewIDSet(id))
		default:
			s.uploadCopies = s.uploadCopies.Union(custody.NewIDSet(id))
		}
	}
	return err
}

func (s *Store) hasUploadCopy(id manifest.FileID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.uploadCopies.Contains(id)
}

// saveUploadCopy durably copies the content of entry from sourcePath.
func (s *Store) saveUploadCopy(entry *history.Entry, sourcePath string) error {
	if err := vfs.MkdirAllSynced(s.fs, s.layout.joinUploadingPath(entry.ID), 0o700); err != nil {
		return err
	}
	if err := s.copyContent(entry, sourcePath, s.layout.joinUploadingPath(entry.ID, "copy")); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.uploadCopies = s.uploadCopies.Union(custody.NewIDSet(entry.ID))
	return nil
}

// copyContent durably creates destinationPath with the size, the mode and the modification time of a delivery of entry.
func (s *Store) copyContent(entry *history.Entry, sourcePath, destinationPath string) error {
	return s.readRegularFile(sourcePath, func(source basis.Reader) error {
		return vfs.FillFileAtomic(s.fs, destinationPath, s.options.FileMode, func(file vfs.File) error {
			temporaryPath := destinationPath + vfs.TemporarySuffix
			return errors.Join(
				manifest.CopyExtent(io.NewOffsetWriter(file, 0), source, manifest.Extent{End: entry.SizeBytes}),
				ignoreUnsupportedMode(s.fs.Chmod(temporaryPath, s.options.FileMode)),
				s.fs.Chtimes(temporaryPath, entry.ModTime))
		})
	})
}

// selectUploadSource returns location, unless that is absent and entry has an upload copy. The hook then gets a
// second copy with the name of location, which it may delete in turn.
func (s *Store) selectUploadSource(entry *history.Entry, location string) (string, error) {
	if !s.hasUploadCopy(entry.ID) || !s.isAbsent(location) {
		return location, nil
	}
	copyPath, nextPath := s.layout.joinUploadingPath(entry.ID, "copy"), s.layout.joinUploadingPath(entry.ID, "next")
	runPath := s.layout.joinUploadingPath(entry.ID, "run", filepath.Base(location))
	if isIntact, _ := s.hasContent(runPath, entry, true); isIntact { // An unreadable one is replaced.
		return runPath, nil
	} else if s.isAbsent(copyPath) {
		return location, nil
	}
	err := cmp.Or(vfs.MkdirAllSynced(s.fs, filepath.Dir(runPath), 0o700), s.copyContent(entry, copyPath, nextPath))
	if vfs.IsNoSpace(err) { // Only the upload frees the space.
		nextPath = copyPath
	} else if err != nil {
		return "", err
	}
	return runPath, s.fs.Rename(nextPath, runPath)
}

// prepareUploadCopy precedes a run that may delete file. The run does not depend on it.
func (n *notifier) prepareUploadCopy(file Notification) {
	s, c := n.store, &n.copies
	c.obsolete = c.obsolete.Subtract(custody.NewIDSet(file.ID))
	if file.IsMissing || c.hasFailed || c.hasKeptFile && !c.hasRemovedFile || s.hasUploadCopy(file.ID) {
		return
	}
	if space, err := s.fs.GetSpace(s.layout.OutputDirectory); err != nil || file.SizeBytes > space.FreeBytes/uploadCopySpaceFactor {
		return
	}
	if err := s.saveUploadCopy(file.Entry, file.Destination); err != nil {
		c.obsolete = c.obsolete.Union(custody.NewIDSet(file.ID))
		s.options.Logger.Debug("delivery hook runs without a copy of its file", "file", file.ID, "error", err)
	}
}

// reviewUploadCopy follows a run with the result runErr. It keeps the copy for the retries of an interrupted run.
func (n *notifier) reviewUploadCopy(ctx context.Context, file Notification, location string, runErr error) {
	c, isAbsent := &n.copies, n.store.isAbsent(location)
	c.hasFailed = runErr != nil
	c.hasKeptFile = c.hasKeptFile || runErr == nil && !isAbsent
	c.hasRemovedFile = c.hasRemovedFile || isAbsent && !file.IsMissing
	exit, hasStatus := errors.AsType[*exec.ExitError](runErr)
	isInterrupted := ctx.Err() != nil || errors.Is(runErr, context.DeadlineExceeded) || hasStatus && (!exit.Exited() || exit.ExitCode() > signalStatusOffset)
	if !isAbsent || errors.Is(runErr, ErrChanged) || !isInterrupted && file.Destination == location {
		n.releaseUploadCopy(file.ID)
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
			names = append(names, "run/"+filepath.Base(s.layout.deliveryPath(entry).String()), "run/"+filepath.Base(s.layout.versionPath(entry).String()))
		}
		for _, name := range append(names, "run", "") {
			_ = s.fs.Remove(s.layout.joinUploadingPath(id, name))
		}
	}
}
