// Package basis stores the base's copies of the content that later deltas refer to. A basis changes
// atomically: after a crash it has the content of one delta, and a state that describes that content.
// docs/formats/base.md describes the files.
package basis

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

const (
	stateSuffix   = ".entry"
	redoSuffix    = ".redo"
	damagedSuffix = ".damaged"
)

// Directory holds basis files. It is created with the first.
type Directory struct {
	FS       vfs.FS
	Path     string
	FileMode fs.FileMode
}

// ListFiles returns the IDs of the basis files, and the paths that [File.SetAside] has created.
func (d Directory) ListFiles() (ids []manifest.FileID, damagedPaths []string, err error) {
	entries, err := d.FS.ReadDir(d.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	for _, entry := range entries {
		idText, _, _ := strings.Cut(entry.Name(), ".")
		if strings.HasSuffix(entry.Name(), damagedSuffix) {
			damagedPaths = append(damagedPaths, filepath.Join(d.Path, entry.Name()))
		} else if id, err := manifest.ParseFileID(idText); err == nil {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, manifest.FileID.Compare)
	return slices.Compact(ids), damagedPaths, err
}

// GetFile does no I/O. The basis need not exist.
func (d Directory) GetFile(id manifest.FileID) *File {
	return &File{Path: filepath.Join(d.Path, id.String()), id: id, fs: d.FS, mode: d.FileMode}
}

// File is one basis. It is not safe for concurrent use.
type File struct {
	// Path has the plain content.
	Path string

	id   manifest.FileID
	fs   vfs.FS
	mode fs.FileMode

	record   record
	isLoaded bool      // record matches the disk while the content has stamp
	stamp    vfs.Stamp // zero if the content does not exist
	hasher   manifest.ReferenceHasher
	// undoOffset is that of the last record that this process has appended to the undo log, or 0.
	undoOffset int64
}

// GetState returns the state as of the last successful load or change.
func (f *File) GetState() State { return f.record.State }

// readStamp ignores the change time, which a new link also sets.
func (f *File) readStamp() (stamp vfs.Stamp, info fs.FileInfo, err error) {
	info, err = f.fs.Stat(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return vfs.Stamp{}, nil, nil
	} else if err != nil {
		return vfs.Stamp{}, nil, err
	}
	return vfs.Stamp{SizeBytes: info.Size(), ModTime: info.ModTime(), Inode: vfs.GetStamp(info).Inode}, info, nil
}

// Load reads the state, unless it is known, and completes or reverts an interrupted change. It must have
// succeeded before any other method changes or reads the basis.
func (f *File) Load() error {
	stamp, info, err := f.readStamp()
	if err != nil || f.isLoaded && stamp == f.stamp {
		return err
	}
	f.hasher = manifest.ReferenceHasher{}
	if info == nil {
		f.record = record{}
		return f.finishChange(nil)
	}
	loaded, err := f.readRecord(info)
	if err == nil {
		err = f.fs.SyncDirectory(filepath.Dir(f.Path)) // The state may have been renamed just before a failure.
	}
	if err == nil {
		f.record = loaded
		f.record.Entry.SizeBytes = min(loaded.Entry.SizeBytes, info.Size())
		err = f.recoverContent(info.Size())
	}
	return f.finishChange(err)
}

// finishChange makes the next Load read the disk again if err is not nil.
func (f *File) finishChange(err error) error {
	if err == nil {
		f.stamp, _, err = f.readStamp()
	}
	f.isLoaded = err == nil
	return err
}

func (f *File) writeRecord(next record) error {
	err := stateFormat.Write(f.fs, f.Path+stateSuffix, next.encode())
	if err == nil {
		f.record = next
	}
	return err
}

// SetState durably replaces the state by one that describes the same content.
func (f *File) SetState(state State) error {
	return f.finishChange(f.writeRecord(record{State: state}))
}

// Share replaces the file at path by a hard link to the content, which is to be delivered as versionID.
func (f *File) Share(path string, versionID manifest.FileID) error {
	linkPath := f.Path + vfs.TemporarySuffix
	err := cmp.Or(vfs.RemoveIfExists(f.fs, linkPath), f.fs.Link(f.Path, linkPath))
	if err == nil {
		state := f.GetState()
		state.IsShared = true
		state.VersionID = versionID
		err = f.SetState(state)
	}
	if err == nil {
		err = f.fs.Rename(linkPath, path)
	}
	return cmp.Or(err, vfs.RemoveIfExists(f.fs, linkPath)) // A rename to another link of the same file keeps both.
}

// Remove deletes the basis. It works on a full disk.
func (f *File) Remove() error {
	if _, err := f.fs.Stat(f.Path + stateSuffix); !errors.Is(err, fs.ErrNotExist) { // A shared content must not outlast its state.
		if err := cmp.Or(vfs.RemoveIfExists(f.fs, f.Path), f.fs.SyncDirectory(filepath.Dir(f.Path))); err != nil {
			return f.finishChange(err)
		}
	}
	for _, path := range []string{
		f.Path, f.Path + vfs.TemporarySuffix, f.Path + redoSuffix, f.Path + redoSuffix + vfs.TemporarySuffix,
		f.Path + stateSuffix, f.Path + stateSuffix + vfs.TemporarySuffix,
	} {
		if err := vfs.RemoveIfExists(f.fs, path); err != nil {
			return f.finishChange(err)
		}
	}
	return f.Load()
}

// SetAside replaces the basis by a file that only an operator removes, and returns its path.
func (f *File) SetAside() (path string, err error) {
	path = filepath.Join(filepath.Dir(f.Path), f.record.IncrementID.String()+damagedSuffix)
	if err := cmp.Or(f.fs.Rename(f.Path, path), f.fs.SyncDirectory(filepath.Dir(path))); err != nil {
		return "", f.finishChange(err)
	}
	return path, f.Remove()
}
