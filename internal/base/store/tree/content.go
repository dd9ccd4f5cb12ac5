package tree

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"courier/internal/base/store/basis"
	"courier/internal/format/manifest"
	"courier/internal/storage/buffer"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func ExistsAny(fileSystem vfs.FS, paths ...string) (bool, error) {
	for _, path := range paths {
		if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	return false, nil
}

func (t *Tree) IsAbsent(path string) bool {
	_, err := t.fs.Lstat(path)
	return errors.Is(err, fs.ErrNotExist) || IsNameConflict(err)
}

// HasContent reports whether the file at path is the one that entry describes. needsHash rules out a
// version with the same size and modification time, which the history of a restored base may lack.
func (t *Tree) HasContent(path string, entry *history.Entry, needsHash bool) (bool, error) {
	info, err := t.fs.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() != entry.SizeBytes {
		return false, err
	}
	if !needsHash && info.ModTime().Equal(entry.ModTime) { // It differs on a file system with coarse timestamps.
		return true, nil
	}
	digest, err := HashFile(t.lifetime, t.fs, path)
	return err == nil && digest == entry.SHA256, err
}

func HashFile(ctx context.Context, fileSystem vfs.FS, path string) (digest [sha256.Size]byte, err error) {
	file, err := fileSystem.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return digest, err
	}
	defer file.Close()
	chunk := buffer.Acquire(1 << 20)
	defer buffer.Release(chunk)
	hash := sha256.New()
	for offset := int64(0); err == nil; offset += int64(len(chunk)) {
		var readBytes int
		readBytes, err = file.ReadAt(chunk, offset)
		hash.Write(chunk[:readBytes])
		err = cmp.Or(ctx.Err(), err)
	}
	if !errors.Is(err, io.EOF) {
		return digest, err
	}
	return [sha256.Size]byte(hash.Sum(nil)), nil
}

// StartsWith reports whether the file at path starts with the content of prefix.
func (t *Tree) StartsWith(path string, prefix *history.Entry) (isPrefix bool) {
	err := t.ReadRegularFile(path, func(content basis.Reader) error {
		digest, err := basis.HashExtents(content, manifest.Extent{End: prefix.SizeBytes})
		isPrefix = digest == prefix.SHA256
		return err
	})
	return err == nil && isPrefix
}

// ReadRegularFile takes anything but a regular file for a missing one.
func (t *Tree) ReadRegularFile(path string, read func(basis.Reader) error) error {
	if info, err := t.fs.Lstat(path); IsNameConflict(err) || err == nil && !info.Mode().IsRegular() {
		return os.ErrNotExist
	}
	file, err := t.fs.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	return read(basis.Reader{Context: t.lifetime, Source: file})
}

// CopyContent durably creates destinationPath with the size, the mode and the modification time of a delivery of entry.
func (t *Tree) CopyContent(entry *history.Entry, sourcePath, destinationPath string) error {
	return t.ReadRegularFile(sourcePath, func(source basis.Reader) error { return t.WriteCopy(entry, source, destinationPath) })
}

// WriteCopy is copyContent for an open source.
func (t *Tree) WriteCopy(entry *history.Entry, source io.ReaderAt, destinationPath string) error {
	return vfs.FillFileAtomic(t.fs, destinationPath, t.fileMode, func(file vfs.File) error {
		temporaryPath := destinationPath + vfs.TemporarySuffix
		return errors.Join(
			manifest.CopyExtent(io.NewOffsetWriter(file, 0), source, manifest.Extent{End: entry.SizeBytes}),
			IgnoreUnsupportedMode(t.fs.Chmod(temporaryPath, t.fileMode)),
			t.fs.Chtimes(temporaryPath, entry.ModTime))
	})
}

var ErrReadBack = errors.New("the staged file does not read back with its SHA-256")

func ClassifyReadBackError(err error, hasExpectedHash bool) error {
	switch {
	case errors.Is(err, io.EOF) || vfs.IsUnreadable(err):
		return fmt.Errorf("%w: %w", ErrReadBack, err)
	case err == nil && !hasExpectedHash:
		return ErrReadBack
	default:
		return err
	}
}
