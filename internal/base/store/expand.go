package store

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"courier/internal/base/store/staging"
	"courier/internal/base/store/tree"
	"courier/internal/format/compression"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// isEncoded reports whether the pieces carry something else than the file's content. file.Data is then
// expanded into file.content.
func (f *stagedFile) isEncoded() bool { return f.secret.IsEncoded() }

// getDeliverable returns the staged file that delivery renames. Its name always ends in staging.DataSuffix.
func (f *stagedFile) getDeliverable() *staging.Payload {
	if f.isEncoded() {
		return &f.content
	}
	return &f.Data
}

// getContentBytes returns the size of the deliverable.
func (f *stagedFile) getContentBytes() int64 {
	if f.hasOnlyLiterals {
		return f.secret.Encoding.ContentBytes
	}
	return f.secret.GetContentBytes(f.Header)
}

// expandFile is finishFile for an encoded file.
func (s *Store) expandFile(file *stagedFile) error {
	// A delivery that was interrupted after its expansion may have consumed the payload.
	if info, err := s.fs.Stat(file.content.Path); err == nil && info.Size() == file.getContentBytes() {
		if err := s.finishDeliverable(file); !errors.Is(err, tree.ErrReadBack) {
			return err
		}
	}
	err := file.content.Write(func(content vfs.File) error { return s.writeContent(file, content) })
	if err == nil {
		err = s.finishDeliverable(file)
	}
	if err == nil || s.lifetime.Err() != nil {
		return err
	}
	return errors.Join(err, s.discardContent(file))
}

// discardContent reverses an expansion. It forgets a consumed payload, which would otherwise count as damaged.
func (s *Store) discardContent(file *stagedFile) error {
	if file.isPayloadConsumed {
		file.isPayloadConsumed = false
		s.mutex.Lock()
		s.forgetBlocks(file)
		s.mutex.Unlock()
	}
	// The name stays, because recovery would take an earlier intent without it for a delivery.
	return file.content.TruncateFile(0)
}

// writeContent decodes file.Data. If that is not the file's payload, the error wraps [tree.ErrReadBack].
func (s *Store) writeContent(file *stagedFile, content vfs.File) error {
	if err := content.Truncate(0); err != nil {
		return err
	}
	e := &expansion{store: s, file: file, content: content}
	defer func() { s.expandingBytes.Add(-e.reservedBytes) }()
	err := file.Data.Read(func(data vfs.File) error {
		e.data = data
		if err := e.reserveSpace(); err != nil {
			return err
		}
		if e.isConsuming { // damage must be found while the other blocks can still be kept
			if err := s.readBack(file, data); err != nil {
				return err
			}
			consumer := staging.NewConsumingReader(data, 0)
			defer func() { file.isPayloadConsumed = consumer.HasFreedBlocks() }()
			e.data = consumer
		}
		if !file.secret.Delta.IsSpliced() || file.hasOnlyLiterals {
			return s.codec.Decode(s.lifetime, e, e, file.SizeBytes, file.secret.Encoding)
		}
		splicer := manifest.NewSplicer(e, file.known, file.secret.Delta)
		if err := s.codec.Decode(s.lifetime, splicer, e, file.SizeBytes, file.secret.Encoding); err != nil {
			return err
		}
		return splicer.Flush()
	})
	if errors.Is(err, compression.ErrMalformed) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(e.readErr) {
		return fmt.Errorf("%w: %w", tree.ErrReadBack, err)
	}
	return err
}

// An expansion is the input and the output of one call of [compression.Codec.Decode].
type expansion struct {
	store   *Store
	file    *stagedFile
	data    io.ReaderAt
	content vfs.File
	// isConsuming frees the payload as it is read, because the disk cannot hold both it and the content.
	isConsuming bool

	readErr       error
	writtenBytes  int64
	reservedBytes int64 // this expansion's part of Store.expandingBytes
}

// ReadAt reads the payload.
func (e *expansion) ReadAt(data []byte, offset int64) (byteCount int, err error) {
	byteCount, e.readErr = e.data.ReadAt(data, offset)
	return byteCount, e.readErr
}

// Write appends to the content.
func (e *expansion) Write(data []byte) (int, error) {
	byteCount, err := e.content.WriteBulkAt(data, e.writtenBytes)
	e.writtenBytes += int64(byteCount)
	remainingBytes := min(e.reservedBytes, e.file.getContentBytes()-e.writtenBytes)
	e.store.expandingBytes.Add(remainingBytes - e.reservedBytes)
	e.reservedBytes = remainingBytes
	return byteCount, err
}

// readBackContent is readBack for file.content. Its SHA-256 has no checkpoints, so one core follows it.
func (s *Store) readBackContent(file *stagedFile, content vfs.File) error {
	if err := content.DropCache(); err != nil {
		return err
	}
	digest := sha256.New()
	if file.hasOnlyLiterals {
		splicer := manifest.NewSplicer(digest, file.known, file.secret.Delta)
		err := cmp.Or(manifest.CopyExtent(splicer, content, manifest.Extent{End: file.getContentBytes()}), splicer.Flush())
		return tree.ClassifyReadBackError(err, [sha256.Size]byte(digest.Sum(nil)) == file.secret.SHA256)
	}
	err := s.selectPool(file).hashRange(s.lifetime, content, 0, file.getContentBytes(), func(data []byte, _ int64) { digest.Write(data) })
	return tree.ClassifyReadBackError(err, [sha256.Size]byte(digest.Sum(nil)) == file.secret.SHA256)
}
