package watch

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"time"

	"courier/internal/config"
	"courier/internal/fleet"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/vfs"
)

const (
	// asidePrefix starts the name that a file has during its removal.
	asidePrefix  = ".courier-removing."
	maxNameBytes = 255
	// openGracePeriod lets an open call that has resolved the old name reach the lease.
	openGracePeriod = 50 * time.Millisecond
)

func (w *Watcher) removesFiles() bool {
	return w.options.RemoveWhen == config.RemoveWhenAccepted || w.options.RemoveWhen == config.RemoveWhenDelivered
}

func (w *Watcher) isRemovable(version *stationstore.File) bool {
	if version.State == fleet.FileAccepted {
		return w.options.RemoveWhen == config.RemoveWhenAccepted && !version.IsInquiry
	}
	return w.removesFiles() && version.State == fleet.FileDelivered
}

// removeSource deletes a file whose content was accepted when it had the stamp of verified.
//
// No system call unlinks a name only if it has a given inode. So the file is renamed to a name that no
// other program uses, and is checked there. A lease excludes writers from the first check to the unlink.
func (w *Watcher) removeSource(relativePath string, verified fs.FileInfo) error {
	sourcePath := w.getSourcePath(relativePath)
	held, err := w.acquireLease(sourcePath)
	if err != nil {
		return fmt.Errorf("cannot prove that no process is writing it: %w", err)
	}
	defer held.Close()
	leased, err := held.Stat()
	if err != nil {
		return err
	}
	if vfs.GetStamp(leased) != vfs.GetStamp(verified) {
		return stationstore.ErrChanged
	}

	directory, name := path.Split(relativePath)
	aside := directory + truncateName(asidePrefix+name, maxNameBytes)
	if _, isTaken := w.removals.LoadOrStore(aside, true); isTaken { // by a long name with the same start
		return stationstore.ErrChanged
	}
	defer w.removals.Delete(aside)
	if err := w.source.RenameNoReplace(sourcePath, w.getSourcePath(aside)); err != nil {
		return err
	}
	time.Sleep(openGracePeriod)
	renamed, err := w.source.Lstat(w.getSourcePath(aside))
	if err != nil || !os.SameFile(renamed, leased) || !held.isIntact() {
		return errors.Join(stationstore.ErrChanged, w.restoreSource(aside))
	}
	return w.source.Remove(w.getSourcePath(aside))
}

// restoreSource reverses the rename of a removal that was cancelled or interrupted. If another file has
// taken the name, it chooses a new one, under which the file is then sent.
func (w *Watcher) restoreSource(aside string) error {
	directory, name := path.Split(aside)
	name = strings.TrimPrefix(name, asidePrefix)
	err := w.source.RenameNoReplace(w.getSourcePath(aside), w.getSourcePath(directory+name))
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	suffix := ".recovered-" + rand.Text()[:8]
	recoveredPath := w.getSourcePath(directory + truncateName(name, maxNameBytes-len(suffix)) + suffix)
	w.options.Logger.Warn("another file took the name of a watched file during its removal", "new_path", recoveredPath)
	return w.source.RenameNoReplace(w.getSourcePath(aside), recoveredPath)
}

func truncateName(name string, maxBytes int) string {
	if len(name) <= maxBytes {
		return name
	}
	return strings.ToValidUTF8(name[:maxBytes], "")
}
