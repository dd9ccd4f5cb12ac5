package delivery

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"courier/internal/format/piece"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// A stub is what a run of the hook has left in place of its file. It moves as that file would.

// maxHashedStubBytes limits the stubs that are recognized by their content, which survives a copy of the tree without its times.
const maxHashedStubBytes = 4096

// computeStubChecksum covers the target of a link, the content of a small file, or else the size and the modification time.
func (r *Registry) computeStubChecksum(location string) (uint32, error) {
	info, err := r.fs.Lstat(location)
	switch {
	case err != nil:
		return 0, err
	case info.Mode().Type() == fs.ModeSymlink:
		target, err := os.Readlink(location)
		return piece.ComputeChecksum([]byte("link " + target)), err
	case !info.Mode().IsRegular() || info.Size() > maxHashedStubBytes:
		return piece.ComputeChecksum(fmt.Appendf(nil, "attributes %d %d", info.Size(), info.ModTime().UnixNano())), nil
	}
	content, err := vfs.ReadFile(r.fs, location)
	return piece.ComputeChecksum(append([]byte("file "), content...)), err
}

// RecordStub ignores a file to which a program has appended. It does not fail the run, which cannot be repeated.
func (r *Registry) RecordStub(entry *history.Entry, location string) {
	checksum, err := r.computeStubChecksum(location)
	if err != nil || entry.SizeBytes > 0 && r.tree.StartsWith(location, entry) {
		return
	}
	// The marker comes first: after a crash between the two, the stub either matches it or is empty.
	if err := errors.Join(r.stubs.addMarker(stubMarker{entry.ID, checksum}), r.syncStub(location)); err != nil {
		r.options.Logger.Warn("the stub of the delivery hook may count as an edited file", "file", entry.ID, "error", err)
	}
}

// syncStub makes the stub at location durable, which a hook need not do.
func (r *Registry) syncStub(location string) error {
	if info, err := r.fs.Lstat(location); err == nil && info.Mode().IsRegular() {
		file, err := r.fs.OpenFile(location, os.O_RDONLY, 0)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return r.fs.SyncDirectory(filepath.Dir(location))
}

// RecordInterruptedStub follows a run that has no result. Another program may have written location, so it accepts only
// an empty file or a link, which have no data of their own.
func (r *Registry) RecordInterruptedStub(entry *history.Entry, location string) {
	if info, err := r.fs.Lstat(location); err == nil && (info.Mode().Type() == fs.ModeSymlink || info.Mode().IsRegular() && info.Size() == 0 && entry.SizeBytes > 0) {
		r.RecordStub(entry, location)
	}
}

// RecordRepeatedStub follows a run that has left a stub at runPath, in place of an upload copy. The file at location
// is the stub of the interrupted run if it has the same type and size. Its content may differ, as by a timestamp.
func (r *Registry) RecordRepeatedStub(entry *history.Entry, location, runPath string) {
	occupant, occupantErr := r.fs.Lstat(location)
	if stub, err := r.fs.Lstat(runPath); err == nil && occupantErr == nil && occupant.Mode().Type() == stub.Mode().Type() && occupant.Size() == stub.Size() {
		r.RecordStub(entry, location)
	}
}

// IsStub reports whether location has the unchanged stub of entry, which may be nil.
func (r *Registry) IsStub(entry *history.Entry, location string) bool {
	if entry == nil || !r.matchesStub(entry, location) {
		return false
	}
	// A delivery that the history has lost may have displaced the stub, and left an equal one.
	versionPath := r.layout.GetVersionPath(entry).String()
	return location == versionPath || r.tree.IsAbsent(versionPath)
}

// HasStub reports whether a hook has ever left a stub for entry.
func (r *Registry) HasStub(entry *history.Entry) bool {
	return len(r.stubs.listChecksums(entry.ID)) > 0
}

func (r *Registry) matchesStub(entry *history.Entry, location string) bool {
	checksums := r.stubs.listChecksums(entry.ID)
	if len(checksums) == 0 { // A read of the stub during its run would count as an upload of the stub.
		return false
	}
	checksum, err := r.computeStubChecksum(location)
	return err == nil && slices.Contains(checksums, checksum)
}
