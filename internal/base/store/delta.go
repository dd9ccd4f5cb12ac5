package store

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// This file builds content from a [manifest.Delta]. dependency.go decides when.

// assembleDelta is assembleFile for a file or part that has a delta.
func (s *Store) assembleDelta(file *stagedFile) error {
	if !file.ID.IsFile() {
		if err := s.assembleFile(file); err != nil {
			return err
		}
		return s.applyPart(file)
	}
	if isDelivered, err := s.answerInquiry(file); isDelivered || err != nil {
		return err
	}
	b := s.lockBasis(file)
	defer b.mutex.Unlock()
	err := s.useKnownBytes(b, file, func(known io.ReaderAt, isBasis bool) error {
		if isBasis && s.mustAssembleInPlace(file) {
			if err := s.moveBasisToStaging(b, file); err != nil {
				return err
			}
			return s.assembleInPlace(file, known)
		}
		file.known = known
		if err := s.assembleFile(file); err != nil {
			return err
		}
		if file.getContentBytes() == file.secret.Delta.KnownBytes && (isBasis || !file.secret.IsUnfinished) {
			return nil
		}
		if err := s.keepContent(b, file, isBasis); err != nil {
			s.options.Logger.Warn("cannot keep a copy of a growing file; it may travel again", "path", file.secret.Path, "error", err)
		}
		return nil
	})
	if errors.Is(err, errLacksBasis) {
		return s.resumeInPlace(file)
	}
	return err
}

// answerInquiry reports whether the newest delivery of an inquiry's path had its content, wherever that is now.
func (s *Store) answerInquiry(file *stagedFile) (isDelivered bool, err error) {
	if file.secret.Delta.Kind != manifest.DeltaInquiry {
		return false, nil
	}
	latest, err := s.history.GetLatest(history.PathKey{Station: file.ID.Station, Path: file.secret.Path})
	file.isDuplicate = latest != nil && latest.SHA256 == file.secret.SHA256 && !latest.IsUnfinished && !s.displaced.Load().Contains(latest.ID)
	return file.isDuplicate, err
}

// keepContent extends the basis by a verified version, which an uplink may remove before the next delta arrives.
func (s *Store) keepContent(b *basis, file *stagedFile, hasKnownBytes bool) error {
	missing := manifest.Extent{End: file.getContentBytes()}
	if hasKnownBytes {
		missing.Start = file.secret.Delta.KnownBytes
	}
	if missing.End-missing.Start > s.GetUsage().FreeBytes()/2 {
		return nil
	}
	content, err := s.fs.OpenFile(file.content.path, os.O_RDONLY, 0) // the payload would reset a read-only mode
	if err != nil {
		return err
	}
	defer content.Close()
	return s.writeBasis(b, file, func(copy vfs.File, _ int64) error {
		return manifest.CopyExtent(io.NewOffsetWriter(copy, missing.Start), cancellableReader{s.lifetime, content}, missing)
	})
}

// applyPart writes the verified literals of a part to its basis.
func (s *Store) applyPart(part *stagedFile) error {
	b, delta := s.lockBasis(part), part.secret.Delta
	defer b.mutex.Unlock()
	err := s.useKnownBytes(b, part, func(known io.ReaderAt, isBasis bool) error {
		return s.writeBasis(b, part, func(copy vfs.File, sizeBytes int64) error {
			if !isBasis {
				b.hasher = manifest.ReferenceHasher{}
				if err := manifest.CopyExtent(io.NewOffsetWriter(copy, 0), known, manifest.Extent{End: delta.KnownBytes}); err != nil {
					return err
				}
			}
			return part.getDeliverable().read(func(literals vfs.File) error {
				return writeLiterals(copy, sizeBytes, part, cancellableReader{s.lifetime, s.newLiteralReader(part, literals)})
			})
		})
	})
	if err == nil && delta.Kind == manifest.DeltaIncrement {
		s.linkGrowingFile(b)
	}
	if info, statErr := s.fs.Stat(s.layout.basisPath(b.id)); err == nil && statErr == nil {
		b.stamp = vfs.GetStamp(info)
	}
	return err
}

// locateTail returns the extent of a part's literals that follows the patches.
func (f *stagedFile) locateTail() manifest.Extent {
	return manifest.Extent{Start: f.secret.Delta.KnownBytes - f.secret.Delta.CountReferencedBytes(), End: f.getContentBytes()}
}

// writeLiterals writes the tail before the header that describes it. It leaves a later part's header in place.
func writeLiterals(copy vfs.File, copyBytes int64, part *stagedFile, literals io.ReaderAt) error {
	delta, tail := part.secret.Delta, part.locateTail()
	err := manifest.CopyExtent(io.NewOffsetWriter(copy, delta.KnownBytes), literals, tail)
	if err != nil || delta.KnownBytes+tail.End-tail.Start < copyBytes {
		return err
	}
	var literal manifest.Extent
	for _, patch := range delta.ListPatches() {
		literal = manifest.Extent{Start: literal.End, End: literal.End + patch.End - patch.Start}
		if err := manifest.CopyExtent(io.NewOffsetWriter(copy, patch.Start), literals, literal); err != nil {
			return err
		}
	}
	return nil
}

// useKnownBytes calls use with a file that has the bytes that a delta refers to. If there is none, it returns
// errLacksBasis. b is locked.
func (s *Store) useKnownBytes(b *basis, file *stagedFile, use func(known io.ReaderAt, isBasis bool) error) error {
	if !file.secret.Delta.HasReference() {
		return use(strings.NewReader(""), false)
	}
	if info, err := s.fs.Stat(s.layout.basisPath(b.id)); err != nil || vfs.GetStamp(info) != b.stamp || file.ID.IsFile() {
		b.hasher = manifest.ReferenceHasher{}
	}
	known := s.openIfMatching(s.layout.basisPath(b.id), file.secret.Delta, &b.hasher)
	isBasis := known != nil
	if !isBasis {
		b.hasher = manifest.ReferenceHasher{}
		known = s.openOtherCopy(file)
	}
	if known == nil {
		return errors.Join(errLacksBasis, s.freeBasisForRefill(b, file))
	}
	defer known.Close()
	return use(cancellableReader{s.lifetime, known}, isBasis)
}

// openOtherCopy searches the delivered files and the other bases of the path. It searches again if a
// delivery has moved one of them meanwhile.
func (s *Store) openOtherCopy(file *stagedFile) vfs.File {
	var tried []string
	for {
		paths := slices.DeleteFunc(s.listOtherCopies(file), func(path string) bool { return slices.Contains(tried, path) })
		if len(paths) == 0 {
			return nil
		}
		if known := s.openIfMatching(paths[0], file.secret.Delta, &manifest.ReferenceHasher{}); known != nil {
			return known
		}
		tried = append(tried, paths[0])
	}
}

// listOtherCopies ignores errors of the history, which at worst cause a refill.
func (s *Store) listOtherCopies(file *stagedFile) (paths []string) {
	key := history.PathKey{Station: file.ID.Station, Path: file.secret.Path}
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	latest, _ := s.history.GetLatest(key)
	var entries []*history.Entry
	if previous, _ := s.history.GetEntry(file.secret.Delta.Previous); previous != nil && previous.ID.Station == file.ID.Station {
		entries, _ = s.history.ListCopies(previous.ContentKey())
		occupant, _ := s.history.GetLatest(previous.PathKey())
		entries = append(entries, occupant)
	}
	for _, entry := range append(entries, latest) {
		if entry != nil && entry.Outcome != history.Duplicate {
			paths = append(paths, s.LocateFile(entry))
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, other := range s.deltas.bases {
		if id != file.getBasisID() && other.entry.PathKey() == key {
			paths = append(paths, s.layout.basisPath(id))
		}
	}
	return paths
}

// openIfMatching returns the file at path if it is readable and has the bytes that delta refers to.
func (s *Store) openIfMatching(path string, delta *manifest.Delta, hasher *manifest.ReferenceHasher) vfs.File {
	if info, err := s.fs.Lstat(path); err != nil || !info.Mode().IsRegular() || info.Size() < delta.KnownBytes {
		return nil
	}
	file, err := s.fs.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return nil
	}
	if checksum, err := hasher.ComputeChecksum(delta, cancellableReader{s.lifetime, file}); err != nil || checksum != delta.Checksum {
		file.Close()
		return nil
	}
	return file
}

// cancellableReader fails once its context has ended.
type cancellableReader struct {
	ctx    context.Context
	reader io.ReaderAt
}

func (r cancellableReader) ReadAt(data []byte, offset int64) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.reader.ReadAt(data, offset)
}
