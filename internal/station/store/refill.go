package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// refillDelay separates two attempts to refill one basis.
const refillDelay = time.Minute

var errBasisLost = errors.New("the base lacks content that the file refers to, and the station has no intact copy of it")

// RefillBasis sends the bytes of a basis that the base has reported missing. It reads them from the
// station's copy, or else from the source. It does nothing while an earlier refill is on its way, or if no
// unsettled file needs the bytes. If they are gone, the files that need them are lost.
func (s *Station) RefillBasis(ctx context.Context, id manifest.FileID) error {
	b, dependents := s.beginRefill(id)
	if len(dependents) == 0 {
		return nil
	}
	longest := slices.MaxFunc(dependents, func(x, y *source) int { return cmp.Compare(x.secret.Delta.KnownBytes, y.secret.Delta.KnownBytes) })
	file := longest.describeFile()
	request := Request{Path: file.Path, Priority: longest.Priority, LossTolerance: longest.LossTolerance}
	err := errBasisLost
	if b.pathKey != "" {
		request.FS, request.SourcePath = s.options.FS, s.getBasisPath(b)
		err = s.storeRefill(ctx, request, longest, dependents)
	}
	if errors.Is(err, errBasisLost) {
		s.mutex.Lock()
		s.bases.unbindBasis(b)
		s.mutex.Unlock()
		request.FS, request.SourcePath = s.options.SourceFS, file.GetSourcePath()
		err = s.storeRefill(ctx, request, longest, dependents)
	}
	if errors.Is(err, errBasisLost) {
		s.markLost(dependents, err)
	}
	if err != nil {
		return fmt.Errorf("refill the basis of %q: %w", file.Path, err)
	}
	return s.recordRefill(b)
}

// beginRefill returns the files and parts that need a refill of a basis now.
func (s *Station) beginRefill(id manifest.FileID) (b *basis, dependents []*source) {
	now := s.options.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if b = s.bases.byID[id]; b == nil {
		return nil, nil
	}
	isDelayed := now.Before(b.nextRefillAt) && b.nextRefillAt.Sub(now) <= refillDelay
	for _, src := range b.dependents {
		switch delta := src.secret.Delta; {
		case src.loss != nil:
		case delta.Kind == manifest.DeltaRefill:
			b.nextRefillAt = now.Add(refillDelay)
			return b, nil
		case delta.HasReference():
			// Waiting for space must not read the basis again and again.
			availableBytes := min(s.countAvailableBytes(src.Priority, s.usedBytes), s.spareDiskBytes.Load()+s.cache.sizeBytes.Load())
			isDelayed = isDelayed || delta.Kind == manifest.DeltaInquiry && delta.KnownBytes > availableBytes
			dependents = append(dependents, src)
		}
	}
	if isDelayed {
		return b, nil
	}
	b.nextRefillAt = now.Add(refillDelay)
	return b, dependents
}

// storeRefill stores the bytes that longest refers to, from the file of request. It first checks them for
// longest and for every version. The error is errBasisLost if that file does not have them.
func (s *Station) storeRefill(ctx context.Context, request Request, longest *source, dependents []*source) error {
	in, err := openInput(ctx, s.options.FS, request)
	if err != nil {
		return judgeBasisError(err)
	}
	defer in.file.Close()
	var hasher manifest.ReferenceHasher
	for _, src := range dependents {
		if src != longest && !src.ID.IsFile() {
			continue
		}
		if checksum, err := hasher.ComputeChecksum(src.secret.Delta, in.file); err != nil {
			return judgeBasisError(err)
		} else if checksum != src.secret.Delta.Checksum {
			return errBasisLost
		}
	}
	in.Expected = in.info // a refused refill is offered again, so freed space may be kept for it
	delta := &manifest.Delta{Kind: manifest.DeltaRefill, Basis: longest.secret.Delta.Basis}
	content := literals{File: in.file, tail: manifest.Extent{End: longest.secret.Delta.KnownBytes}}
	_, err = s.storeLiterals(&acceptance{input: in}, delta, [sha256.Size]byte{}, content)
	return err
}

func judgeBasisError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) || vfs.IsUnreadable(err) {
		return fmt.Errorf("%w: %w", errBasisLost, err)
	}
	return err
}

// markLost withdraws sources. After an I/O error, Maintain offers them again.
func (s *Station) markLost(sources []*source, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, src := range sources {
		if s.sources.Get(src.ID) == src && src.loss == nil {
			src.loss = &loss{reason: cause.Error(), isPermanent: !vfs.IsUnreadable(cause), isUnsalvageable: true}
			s.lostSources[src.ID] = src
			s.options.Observer.RemoveSource(src.ID)
		}
	}
}

func (s *Station) recordRefill(b *basis) error {
	now := s.options.Now()
	s.mutex.Lock()
	b.isRefilled = true
	isNews := b.pathKey != "" && now.Sub(s.bases.refilledAt).Abs() >= time.Hour
	if isNews {
		s.bases.refilledAt = now
	}
	s.mutex.Unlock()
	if !isNews {
		return nil
	}
	marker := s.joinBasisPath(refillMarkerName)
	return errors.Join(vfs.WriteFileAtomic(s.options.FS, marker, nil, 0o600), s.options.FS.Chtimes(marker, now))
}

// ListAbandoned returns the lost files and parts that can be expired without the loss of accepted data:
// parts, inquiries, and deltas whose content has been accepted again.
func (s *Station) ListAbandoned() (ids []manifest.FileID) {
	s.mutex.Lock()
	lost := slices.Collect(maps.Values(s.lostSources))
	s.mutex.Unlock()
	for _, src := range lost {
		if src.secret.Delta == nil {
			continue
		}
		if src.secret.Delta.Kind == manifest.DeltaVersion {
			latest, _ := s.GetLatest(src.secret.Path) // after an error the file stays
			if latest == nil || latest.ID == src.ID || latest.SHA256 != src.secret.SHA256 || latest.State != fleet.FileDelivered {
				continue
			}
		}
		ids = append(ids, src.ID)
	}
	return ids
}

// ListReferringFiles returns the unsettled files whose payload alone does not suffice.
func (s *Station) ListReferringFiles() (ids []manifest.FileID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, b := range s.bases.byID {
		for _, src := range b.dependents {
			if src.ID.IsFile() && src.secret.Delta.HasReference() {
				ids = append(ids, src.ID)
			}
		}
	}
	return ids
}
