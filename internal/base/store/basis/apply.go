package basis

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// ErrShared reports an attempt to change a basis after [File.Share].
var ErrShared = errors.New("the basis is shared with a delivery")

// A Change turns the content of a basis into that of the next delta.
type Change struct {
	Next State
	// Patches and all bytes from KnownBytes on are replaced.
	Patches    []manifest.Extent
	KnownBytes int64
	// Content has those bytes of the new content. It is read only once beyond the old size, and in sequence.
	Content io.ReaderAt
	// BeforeRewrite is called before the first write, unless the change only appends.
	BeforeRewrite func()
	// UndoPath, unless empty, is the log that keeps the overwritten bytes.
	UndoPath string
}

// Apply makes a change durable. It appends the new bytes, stores the rewritten ones in a redo file, commits by
// writing the state, and only then overwrites anything.
func (f *File) Apply(change Change) error {
	if f.record.IsShared && change.KnownBytes > 0 {
		return ErrShared
	}
	if f.record.IsShared || f.stamp == (vfs.Stamp{}) {
		if err := f.createContent(); err != nil {
			return f.finishChange(err)
		}
	}
	return f.finishChange(f.useContent(os.O_RDWR, func(content vfs.File) error { return f.writeChange(content, change) }))
}

func (f *File) createContent() error {
	if err := cmp.Or(vfs.MkdirAllSynced(f.fs, filepath.Dir(f.Path), 0o700), f.Remove()); err != nil {
		return err
	}
	return f.useContent(os.O_RDWR|os.O_CREATE, func(vfs.File) error {
		_ = f.fs.Chmod(f.Path, f.mode) // It reverses the umask, and fails on a file system without modes.
		return f.fs.SyncDirectory(filepath.Dir(f.Path))
	})
}

func (f *File) useContent(flag int, use func(vfs.File) error) error {
	content, err := f.fs.OpenFile(f.Path, flag, f.mode)
	if err != nil {
		return err
	}
	return errors.Join(use(content), content.Close())
}

func (f *File) writeChange(content vfs.File, change Change) error {
	oldBytes, next := f.record.Entry.SizeBytes, record{change.Next, change.Patches}
	overlap := manifest.Extent{Start: change.KnownBytes, End: min(oldBytes, next.Entry.SizeBytes)}
	if !HaveEqualBytes(content, change.Content, overlap) {
		next.rewritten = append(next.rewritten, overlap)
	}
	if next.Increment.KnownBytes == 0 { // Otherwise the hasher has just read bytes that stay as they are.
		f.hasher = manifest.ReferenceHasher{}
	}
	if change.UndoPath != "" && oldBytes > 0 {
		if err := f.saveOverwritten(content, next, change); err != nil {
			return err
		}
	}
	if len(next.rewritten) > 0 {
		if err := f.writeRedoFile(next, change.Content); err != nil {
			return err
		}
		change.BeforeRewrite()
	}
	err := manifest.CopyExtent(io.NewOffsetWriter(content, oldBytes), change.Content, manifest.Extent{Start: oldBytes, End: next.Entry.SizeBytes})
	if err := cmp.Or(err, content.Sync()); err != nil {
		return errors.Join(err, content.Truncate(oldBytes))
	}
	if err := f.writeRecord(next); err != nil {
		return err
	}
	return f.recoverContent(oldBytes)
}

// writeRedoFile starts the file with next, so that it is replayed only if next was committed.
func (f *File) writeRedoFile(next record, source io.ReaderAt) error {
	return vfs.FillFileAtomic(f.fs, f.Path+redoSuffix, 0o600, func(redo vfs.File) error {
		writer := io.NewOffsetWriter(redo, 0)
		_, err := writer.Write(next.encode())
		for _, extent := range next.rewritten {
			err = cmp.Or(err, manifest.CopyExtent(writer, source, extent))
		}
		return err
	})
}

// recoverContent makes a content of sizeBytes match f.record.
func (f *File) recoverContent(sizeBytes int64) error {
	if f.record.IsShared {
		return nil
	}
	if sizeBytes > f.record.Entry.SizeBytes {
		if err := f.useContent(os.O_RDWR, func(content vfs.File) error { return content.Truncate(f.record.Entry.SizeBytes) }); err != nil {
			return err
		}
	}
	redo, err := f.fs.OpenFile(f.Path+redoSuffix, os.O_RDONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer redo.Close()
	if err := f.useContent(os.O_RDWR, func(content vfs.File) error { return f.replayRedoFile(content, redo) }); err != nil {
		return err
	}
	return f.fs.Remove(f.Path + redoSuffix)
}

func (f *File) replayRedoFile(content, redo vfs.File) error {
	expected := f.record.encode()
	header, err := io.ReadAll(io.NewSectionReader(redo, 0, int64(len(expected))))
	if err != nil || !bytes.Equal(header, expected) {
		return err
	}
	source := manifest.Extent{End: int64(len(header))}
	for _, extent := range f.record.rewritten {
		source = manifest.Extent{Start: source.End, End: source.End + extent.End - extent.Start}
		if err := manifest.CopyExtent(io.NewOffsetWriter(content, extent.Start), redo, source); err != nil {
			return err
		}
	}
	return content.Sync()
}
