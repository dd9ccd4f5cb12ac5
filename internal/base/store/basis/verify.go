package basis

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// ErrDamaged reports a content that differs from the one that the state describes.
var ErrDamaged = errors.New("the basis fails its checksum")

// ComputeChecksum returns the checksum that delta has if it refers to the content. For an increment that
// continues the previous one it reads only the bytes in between.
func (f *File) ComputeChecksum(ctx context.Context, delta *manifest.Delta) (checksum uint32, err error) {
	err = f.useContent(os.O_RDONLY, func(content vfs.File) (err error) {
		checksum, err = f.hasher.ComputeChecksum(delta, Reader{ctx, content})
		return err
	})
	return checksum, err
}

// Verify returns the SHA-256 of the whole content. The error wraps [ErrDamaged] if that has changed.
func (f *File) Verify(ctx context.Context) (digest [sha256.Size]byte, err error) {
	err = f.useContent(os.O_RDONLY, func(file vfs.File) (err error) {
		digest, err = f.record.verifyContent(Reader{ctx, file})
		return err
	})
	return digest, err
}

func (s *State) verifyContent(content io.ReaderAt) ([sha256.Size]byte, error) {
	entry, increment := &s.Entry, &s.Increment
	digest, err := HashExtents(content, manifest.Extent{End: entry.SizeBytes})
	if err != nil || digest == entry.SHA256 || entry.SHA256 == [sha256.Size]byte{} {
		return digest, err
	}
	checksum, checksumErr := new(manifest.ReferenceHasher).ComputeChecksum(increment, content)
	literalDigest, err := HashExtents(content, append(increment.ListPatches(), manifest.Extent{Start: increment.KnownBytes, End: entry.SizeBytes})...)
	if err = errors.Join(err, checksumErr); errors.Is(err, io.ErrUnexpectedEOF) || err == nil && (checksum != increment.Checksum || literalDigest != entry.SHA256) {
		return digest, ErrDamaged
	}
	return digest, err
}

// HashExtents returns the SHA-256 of the concatenated extents of source.
func HashExtents(source io.ReaderAt, extents ...manifest.Extent) ([sha256.Size]byte, error) {
	digest := sha256.New()
	for _, extent := range extents {
		if err := manifest.CopyExtent(digest, source, extent); err != nil {
			return [sha256.Size]byte{}, err
		}
	}
	return [sha256.Size]byte(digest.Sum(nil)), nil
}

// HaveEqualBytes is false if extent cannot be read from a and b.
func HaveEqualBytes(a, b io.ReaderAt, extent manifest.Extent) bool {
	chunkBytes := min(max(extent.End-extent.Start, 0), 256<<10)
	chunkA, chunkB := make([]byte, chunkBytes), make([]byte, chunkBytes)
	for offset := extent.Start; offset < extent.End; offset += chunkBytes {
		length := int(min(chunkBytes, extent.End-offset))
		lengthA, _ := a.ReadAt(chunkA[:length], offset)
		lengthB, _ := b.ReadAt(chunkB[:length], offset)
		if min(lengthA, lengthB) < length || !bytes.Equal(chunkA[:length], chunkB[:length]) {
			return false
		}
	}
	return true
}

// Reader reads Source until Context has ended.
type Reader struct {
	Context context.Context
	Source  io.ReaderAt
}

// ReadAt implements [io.ReaderAt].
func (r Reader) ReadAt(data []byte, offset int64) (int, error) {
	if err := r.Context.Err(); err != nil {
		return 0, err
	}
	return r.Source.ReadAt(data, offset)
}
