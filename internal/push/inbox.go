package push

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/push/bundle"
	"courier/internal/storage/vfs"
)

// The directories in a node directory that pushed files pass through.
const (
	InboxDirectoryName    = "inbox"
	stagingDirectoryName  = "inbox.staging"
	replacedDirectoryName = "inbox.replaced"
)

func (s *Service) getPath(elements ...string) string {
	return filepath.Join(s.core.Directory, filepath.Join(elements...))
}

func (s *Service) getStagingPath(index int) string {
	return s.getPath(stagingDirectoryName, strconv.Itoa(index))
}

// installFiles puts the files of a push into the inbox exactly once: it stages and verifies all of
// them, records that, and only then renames them. A file that a newer push has written is skipped.
func (s *Service) installFiles(push content) error {
	if err := s.clearStaging(); err != nil {
		return err
	}
	install := &arrival{origin: push.getOrigin(), NeedsBinary: push.kind == bundle.KindUpgrade}
	var isReplayed bool
	s.core.Node.WithState(func(state *node.State) { isReplayed = state.Ledger.GetSettledPushes().Contains(push.id) })
	install.IsInitial = isReplayed || s.findInitialPush(install.origin) >= 0
	var unpackedBytes int64
	err := push.readFiles(func(entry bundle.Entry, content io.Reader) error {
		if s.state.get().isSuperseded(entry.Path, install.origin) {
			return nil
		}
		if entry.SizeBytes > s.maxPushBytes-unpackedBytes {
			return refusal{reasonTooLarge, fmt.Errorf("its unpacked files exceed %d bytes", s.maxPushBytes)}
		}
		unpackedBytes += entry.SizeBytes
		install.Paths = append(install.Paths, []byte(entry.Path))
		return s.stageFile(s.getStagingPath(len(install.Paths)-1), entry, content)
	})
	if err != nil {
		return errors.Join(fmt.Errorf("unpack push %s: %w", push.id, err), s.clearStaging())
	}
	if len(install.Paths) == 0 {
		return refusal{"newer pushes have replaced all of its files", fmt.Errorf("its timestamp is %d", install.Timestamp)}
	}
	err = s.state.update(func(state *savedState) {
		state.markProcessed(push.id)
		state.Install = install
		for _, path := range install.Paths {
			state.SequenceByPath[encodePath(string(path))] = install.Sequence
			state.TimestampByPath[encodePath(string(path))] = install.Timestamp
		}
	})
	if err != nil {
		return err
	}
	return s.finishInstall()
}

// clearStaging leaves an empty staging directory. After a failed save, the state on disk may still list
// the staged files, so it is written again first.
func (s *Service) clearStaging() error {
	directory := s.getPath(stagingDirectoryName)
	if err := vfs.MkdirAllSynced(s.core.FS, directory, 0o700); err != nil {
		return err
	}
	entries, err := s.core.FS.ReadDir(directory)
	if err == nil && len(entries) > 0 {
		err = s.state.update(func(*savedState) {})
	}
	for i := 0; i < len(entries) && err == nil; i++ {
		err = s.core.FS.Remove(filepath.Join(directory, entries[i].Name()))
	}
	return err
}

func (s *Service) stageFile(path string, entry bundle.Entry, content io.Reader) error {
	// Without this check, every retry would fill the disk that the node's data needs.
	if space, err := s.core.FS.GetSpace(filepath.Dir(path)); err == nil && entry.SizeBytes > space.FreeBytes {
		return fmt.Errorf("a file needs %d bytes, and %d are free: %w", entry.SizeBytes, space.FreeBytes, syscall.ENOSPC)
	}
	return vfs.FillFileAtomic(s.core.FS, path, entry.GetMode(), func(file vfs.File) error {
		if _, err := io.Copy(io.NewOffsetWriter(file, 0), content); err != nil {
			return err
		}
		return s.core.FS.Chtimes(path+vfs.TemporarySuffix, entry.ModTime)
	})
}

// finishInstall renames the recorded files that are still staged, and queues their hooks.
func (s *Service) finishInstall() error {
	install := s.state.get().Install
	if install == nil {
		return nil
	}
	for index, path := range install.Paths {
		err := s.moveToInbox(s.getStagingPath(index), string(path), fmt.Sprintf("%d-%d", install.Sequence, index))
		switch {
		case err == nil:
		case isNameRejected(err):
			return s.abandonInstall(install, refusal{"this node's file system rejects the name of a file", err})
		case errors.Is(err, syscall.EXDEV) || s.isExpired(install.origin):
			return s.abandonInstall(install, refusal{"the node cannot move a file into its inbox", err})
		default:
			return fmt.Errorf("install push %s: %w", install.Push, err)
		}
	}
	s.core.Logger.Info("push arrived", "push", install.Push, "file_count", len(install.Paths))
	return s.state.update(func(state *savedState) {
		state.Install = nil
		state.FilesSequence = max(state.FilesSequence, install.Sequence)
		state.FilesTimestamp = max(state.FilesTimestamp, install.Timestamp)
		if len(s.core.Config.InboxHook) > 0 {
			state.PendingHooks = append(state.PendingHooks, *install)
		} else if install.NeedsBinary || s.state.launcher != nil && slices.ContainsFunc(install.Paths, isOwnBinary) {
			state.markFailed(install.origin, reasonNoBinary)
		}
	})
}

func isOwnBinary(path []byte) bool { return filepath.Base(string(path)) == "courier-"+getPlatform() }

func (s *Service) isExpired(source origin) (isExpired bool) {
	id, _ := manifest.ParseFileID(source.Push)
	s.core.Node.WithState(func(state *node.State) { isExpired = state.Ledger.GetExpiredPushes().Contains(id) })
	return isExpired
}

// isNameRejected reports whether err is a file system's refusal of a name. exfat-fuse uses ENOENT for that.
func isNameRejected(err error) bool {
	return slices.ContainsFunc([]error{syscall.EINVAL, syscall.EILSEQ, syscall.ENAMETOOLONG, syscall.ENOENT}, func(errno error) bool {
		return errors.Is(err, errno)
	})
}

// abandonInstall reports a push as failed, so that later ones can follow. Its hook runs for no file.
func (s *Service) abandonInstall(install *arrival, cause refusal) error {
	s.core.Logger.Error("push refused", "push", install.Push, "error", cause)
	err := s.state.update(func(state *savedState) {
		state.Install = nil
		state.markFailed(install.origin, cause.reason)
	})
	if err != nil {
		return err
	}
	return errors.Join(s.pinFailure(), s.clearStaging())
}

// moveToInbox renames a staged file, unless that was done before a crash. A directory in the place
// of the file, or anything else in the place of one of its directories, is kept as replacedName.
func (s *Service) moveToInbox(stagingPath, path, replacedName string) error {
	fileSystem, destination := s.core.FS, s.getPath(InboxDirectoryName, path)
	_, err := fileSystem.Lstat(stagingPath)
	if errors.Is(err, fs.ErrNotExist) {
		if err := fileSystem.SyncDirectory(filepath.Dir(destination)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	} else if err != nil {
		return err
	}
	if obstacle := s.findObstacle(path); obstacle != "" {
		if err := s.renameSynced(obstacle, s.getPath(replacedDirectoryName, replacedName)); err != nil {
			return err
		}
	}
	return s.renameSynced(stagingPath, destination)
}

// findObstacle returns the entry of the inbox that has the wrong type for path, or "".
func (s *Service) findObstacle(path string) string {
	names := strings.Split(path, "/")
	for count := 1; count <= len(names); count++ {
		entryPath := s.getPath(InboxDirectoryName, filepath.Join(names[:count]...))
		if info, err := s.core.FS.Lstat(entryPath); err == nil && info.IsDir() != (count < len(names)) {
			return entryPath
		}
	}
	return ""
}

func (s *Service) renameSynced(oldPath, newPath string) error {
	if err := vfs.MkdirAllSynced(s.core.FS, filepath.Dir(newPath), 0o755); err != nil {
		return err
	}
	if err := s.core.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	return s.core.FS.SyncDirectory(filepath.Dir(newPath))
}
