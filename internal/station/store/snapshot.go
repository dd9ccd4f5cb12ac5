package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

const (
	// maxHeadBytes is the start of a file that may be rewritten while it grows.
	maxHeadBytes = 64 << 10
	// seamBytes is how much of the end of the basis an increment compares with the source.
	seamBytes = 4 << 10
)

// A snapshot reads a source once, brings its basis up to the same size, and notes where the two differ.
// The basis and the patches then have the content, however the source changes.
type snapshot struct {
	*acceptance
	basis   *basis
	copy    vfs.File // the file of basis
	patches patchSet
	digest  hash.Hash // of every byte that was read
}

// storeSnapshot stores the input as a delta of b, and releases b. If known is not nil, b is empty and the
// input starts with the content of that file. The error wraps errNoDelta if a delta is not worthwhile.
func (s *Station) storeSnapshot(a *acceptance, b *basis, known *File) (stored *source, err error) {
	defer func() { s.releaseBasis(b, a, stored) }()
	oldBytes, sizeBytes := b.sizeBytes, a.info.Size()
	switch {
	case sizeBytes < oldBytes || a.isIncrement && b.isDiverged:
		return nil, errDiverged
	case a.isIncrement && sizeBytes == oldBytes, !a.isIncrement && oldBytes > 0 && oldBytes < sizeBytes/minKnownDivisor:
		return nil, errNoDelta
	case !a.isIncrement && a.Priority != manifest.PriorityUrgent:
		if err := s.snapshotSlots.Acquire(a.ctx, 1); err != nil {
			return nil, err
		}
		defer s.snapshotSlots.Release(1)
	}
	if err := s.reserveBasisSpace(a, sizeBytes-oldBytes); err != nil {
		return nil, err
	}
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if err == nil {
			b.sizeBytes = sizeBytes
		} else {
			s.bases.sizeBytes -= sizeBytes - oldBytes
		}
	}()

	file, err := s.openBasis(b)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	taken := &snapshot{acceptance: a, basis: b, copy: file, digest: sha256.New()}
	delta, err := taken.buildDelta(known)
	if err == nil && oldBytes == 0 {
		err = s.options.FS.SyncDirectory(s.joinBasisPath(""))
	}
	if err == nil {
		tail := manifest.Extent{Start: delta.KnownBytes, End: sizeBytes}
		stored, err = s.storeLiterals(a, delta, taken.getDigest(), literals{file, taken.patches.data, tail})
	}
	if err != nil {
		return nil, errors.Join(err, file.Truncate(oldBytes))
	}
	return stored, nil
}

// reserveBasisSpace adds sizeBytes to s.bases.sizeBytes if there is room, also for the literals.
func (s *Station) reserveBasisSpace(a *acceptance, sizeBytes int64) error {
	if _, err := s.measureSpareDisk(); err != nil {
		return err
	}
	quotaBytes := s.GetUsage().QuotaBytes
	s.mutex.Lock()
	defer s.mutex.Unlock()
	takenBytes := s.usedBytes + s.reservedBytes + s.countClaimedBytes(a.input)
	availableBytes := min(s.countAvailableBytes(a.Priority, takenBytes), s.spareDiskBytes.Load()-s.reservedBytes)
	if sizeBytes > 0 && (2*sizeBytes > availableBytes || s.bases.sizeBytes+sizeBytes > (quotaBytes+s.bases.sizeBytes)/basisShareDivisor) {
		return errNoDelta
	}
	s.bases.sizeBytes += sizeBytes
	return nil
}

func (s *Station) openBasis(b *basis) (vfs.File, error) {
	if b.sizeBytes == 0 {
		if err := vfs.MkdirAllSynced(s.options.FS, s.joinBasisPath(""), 0o700); err != nil {
			return nil, err
		}
	}
	file, err := s.options.FS.OpenFile(s.getBasisPath(b), os.O_RDWR|os.O_CREATE, 0o600)
	if errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err) {
		return nil, fmt.Errorf("%w: %w", errDiverged, err)
	}
	return file, err
}

func (t *snapshot) getDigest() [sha256.Size]byte { return [sha256.Size]byte(t.digest.Sum(nil)) }

// buildDelta takes the snapshot and makes the basis durable.
func (t *snapshot) buildDelta(known *File) (_ *manifest.Delta, err error) {
	b := t.basis
	delta := &manifest.Delta{Kind: manifest.DeltaVersion, Basis: b.id, Previous: b.tip, KnownBytes: b.sizeBytes, PartBytes: b.partBytes}
	switch {
	case known != nil:
		delta.Previous, delta.KnownBytes = known.ID, known.SizeBytes
		if err = t.readSource(io.NewOffsetWriter(t.copy, 0), 0, known.SizeBytes); err == nil && t.getDigest() != known.SHA256 {
			err = ErrChanged
		}
	case t.isIncrement:
		err = t.compareHeadAndSeam()
	default:
		b.hasher = manifest.ReferenceHasher{} // a version must not rely on an earlier read of the basis
		t.patches = newPatchSet(t.copy, b, manifest.MaxPatchCount)
		err = t.readSource(&t.patches, 0, b.sizeBytes)
	}
	if err != nil {
		return nil, err
	}
	if t.isIncrement {
		delta.Kind, delta.PartBytes = manifest.DeltaIncrement, 0
	}
	if err := t.readSource(io.NewOffsetWriter(t.copy, delta.KnownBytes), delta.KnownBytes, t.info.Size()); err != nil {
		return nil, err
	}
	delta.Patches = manifest.EncodePatches(t.patches.extents)
	if delta.Checksum, err = b.hasher.ComputeChecksum(delta, t.copy); err != nil {
		return nil, err
	}
	b.isCompared, b.isDiverged = true, false
	return delta, t.copy.Sync()
}

// compareHeadAndSeam reads a constant amount, so an increment costs no more than its own bytes. A change
// in between goes unnoticed until the next version, which compares everything.
func (t *snapshot) compareHeadAndSeam() error {
	b := t.basis
	seamStart := int64(maxHeadBytes)
	if b.isCompared {
		seamStart = max(maxHeadBytes, b.sizeBytes-seamBytes)
	}
	t.patches = newPatchSet(t.copy, b, 1)
	err := t.readSource(&t.patches, 0, min(maxHeadBytes, b.sizeBytes))
	if err == nil {
		err = t.readSource(&patchSet{basis: t.copy, offset: seamStart}, seamStart, b.sizeBytes)
	}
	b.isDiverged = errors.Is(err, errDiverged)
	return err
}

// readSource copies a range of the source to destination.
func (t *snapshot) readSource(destination io.Writer, start, end int64) error {
	return t.copyRange(io.MultiWriter(destination, t.digest), start, end)
}

// literals is the input of a delta: its patches, then an extent of a file.
type literals struct {
	vfs.File
	patches []byte
	tail    manifest.Extent
}

func (l literals) ReadAt(data []byte, offset int64) (int, error) {
	patchBytes := copy(data, l.patches[min(offset, int64(len(l.patches))):])
	if patchBytes == len(data) {
		return patchBytes, nil
	}
	tailBytes, err := l.File.ReadAt(data[patchBytes:], l.tail.Start+max(offset-int64(len(l.patches)), 0))
	return patchBytes + tailBytes, err
}

// storeLiterals stores a delta of a's source like any other input. digest is the hash of the whole content.
func (s *Station) storeLiterals(a *acceptance, delta *manifest.Delta, digest [sha256.Size]byte, l literals) (*source, error) {
	in := &input{Request: a.Request, ctx: a.ctx, file: l, info: resizedInfo{a.info, int64(len(l.patches)) + l.tail.End - l.tail.Start}}
	in.Progress = nil
	return s.storeFile(&acceptance{input: in, latest: a.latest, delta: delta, contentDigest: digest})
}
