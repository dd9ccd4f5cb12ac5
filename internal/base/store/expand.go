package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"courier/internal/base/store/basis"
	"courier/internal/base/store/staging"
	"courier/internal/base/store/tree"
	"courier/internal/format/compression"
	"courier/internal/format/manifest"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

// copyChunkBytes bounds the buffer of each small member that is being copied.
const copyChunkBytes = 64 << 10

// isEncoded reports whether the pieces carry something else than the file's content. file.Data is then
// expanded into file.content.
func (f *stagedFile) isEncoded() bool {
	return f.secret.IsEncoded() || f.secret.IsBundle() || f.isMember()
}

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
	e := s.takeEarlyPrefix(file)
	// A delivery that was interrupted after its expansion may have consumed the payload.
	if file.content.MayExist && e.writtenBytes == 0 {
		if info, err := s.fs.Stat(file.content.Path); err == nil && info.Size() == file.getContentBytes() {
			if err := s.finishDeliverable(file); !errors.Is(err, tree.ErrReadBack) {
				return err
			}
		}
		if err := file.content.Write(func(content vfs.File) error { return content.Truncate(0) }); err != nil {
			return err
		}
	}
	err := file.content.Write(e.writeContent)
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
func (e *expansion) writeContent(content vfs.File) error {
	s, file := e.store, e.file
	e.content = content
	defer func() { s.expandingBytes.Add(-e.reservedBytes) }()
	err := e.reserveSpace()
	switch {
	case err != nil:
	case file.isMember():
		err = e.decodeFrom(file.memberPayload)
	default:
		err = file.Data.Read(e.decodeStaged)
	}
	if errors.Is(err, compression.ErrMalformed) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(e.readErr) {
		return fmt.Errorf("%w: %w", tree.ErrReadBack, err)
	}
	return err
}

func (e *expansion) decodeStaged(data vfs.File) error {
	if !e.isConsuming && e.file.SizeBytes <= compression.ChunkBytes {
		return e.decodeFrom(data)
	} else if !e.isConsuming {
		return e.decodeFrom(&staging.RunReader{File: data})
	}
	// Damage must be found while the other blocks can still be kept.
	if err := cmp.Or(e.store.syncData(e.file), data.DropCache()); err != nil {
		return err
	}
	if err := e.store.readBackPayload(e.file, data); err != nil {
		return err
	}
	consumer := staging.NewConsumingReader(data, 0)
	defer func() { e.file.isPayloadConsumed = consumer.HasFreedBlocks() }()
	return e.decodeFrom(consumer)
}

func (e *expansion) decodeFrom(payload io.ReaderAt) error {
	s, file := e.store, e.file
	if e.data = payload; e.writtenBytes > 0 {
		table, err := compression.ReadTable(e, file.SizeBytes, file.secret.Encoding)
		if err != nil {
			return err
		}
		return s.codec.DecodeRange(s.lifetime, e, e, table, e.writtenBytes, file.getContentBytes())
	}
	if !file.secret.Delta.IsSpliced() || file.hasOnlyLiterals {
		return s.decodePayload(e, e, file.SizeBytes, file.secret.Encoding)
	}
	splicer := manifest.NewSplicer(e, file.known, file.secret.Delta)
	if err := s.codec.Decode(s.lifetime, splicer, e, file.SizeBytes, file.secret.Encoding); err != nil {
		return err
	}
	return splicer.Flush()
}

// decodePayload also accepts a payload that is its own content.
func (s *Store) decodePayload(content io.Writer, payload io.ReaderAt, payloadBytes int64, encoding manifest.Encoding) error {
	if !encoding.IsZero() {
		return s.codec.Decode(s.lifetime, content, payload, payloadBytes, encoding)
	}
	if payloadBytes == 0 {
		return nil
	}
	chunk := buffer.Acquire(int(min(payloadBytes, copyChunkBytes)))
	defer buffer.Release(chunk)
	copiedBytes, err := io.CopyBuffer(content, io.NewSectionReader(basis.Reader{Context: s.lifetime, Source: payload}, 0, payloadBytes), chunk)
	if err == nil && copiedBytes < payloadBytes {
		return io.ErrUnexpectedEOF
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

	readErr        error
	writtenBytes   int64
	submittedBytes int64 // of writtenBytes, to the device
	reservedBytes  int64 // this expansion's part of Store.expandingBytes
}

// ReadAt reads the payload.
func (e *expansion) ReadAt(data []byte, offset int64) (byteCount int, err error) {
	byteCount, e.readErr = e.data.ReadAt(data, offset)
	return byteCount, e.readErr
}

// Write appends to the content. The page cache collects the chunks, so that those of several files do not alternate on the disk.
func (e *expansion) Write(data []byte) (int, error) {
	byteCount, err := e.content.WriteAt(data, e.writtenBytes)
	if e.writtenBytes += int64(byteCount); err == nil && e.writtenBytes-e.submittedBytes >= 2*staging.RunBytes {
		err = e.store.disk.WriteBack(e.content, e.submittedBytes, e.writtenBytes-e.submittedBytes)
		e.submittedBytes = e.writtenBytes
	}
	remainingBytes := min(e.reservedBytes, e.file.getContentBytes()-e.writtenBytes)
	e.store.expandingBytes.Add(remainingBytes - e.reservedBytes)
	e.reservedBytes = remainingBytes
	return byteCount, err
}

// GetDecodingRate is [compression.Codec.GetDecodingRate].
func (s *Store) GetDecodingRate() float64 { return s.codec.GetDecodingRate() }
