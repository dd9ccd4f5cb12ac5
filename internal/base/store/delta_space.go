package store

import (
	"errors"
	"io"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// This file lets a delta arrive on a disk that has room for its content only once.

// mustAssembleInPlace reports whether the disk has room for the bytes that file adds to its basis, but not
// for a second copy of the others.
func (s *Store) mustAssembleInPlace(file *stagedFile) bool {
	availableBytes, _ := s.getAvailableSpace()
	if s.space.canPunchHoles { // the expansion can consume the payload
		availableBytes += file.SizeBytes
	}
	missingBytes := file.getContentBytes() - availableBytes
	return missingBytes > 0 && missingBytes <= file.secret.Delta.KnownBytes
}

// moveBasisToStaging makes the file of b, which is locked, the staged content of file.
func (s *Store) moveBasisToStaging(b *basis, file *stagedFile) error {
	s.resetBasis(b)
	if err := file.content.truncateFile(0); err != nil { // It creates the payload, and leaves it closed.
		return err
	}
	if err := s.fs.Rename(s.layout.basisPath(b.id), file.content.path); err != nil {
		return err
	}
	return errors.Join(s.fs.SyncDirectory(s.layout.basisDirectory()), s.fs.SyncDirectory(s.layout.stagingDirectory()))
}

// assembleInPlace is assembleFile for a file whose staged content, which known reads, has the referenced bytes.
func (s *Store) assembleInPlace(file *stagedFile, known io.ReaderAt) error {
	file.known, file.isInPlace = known, true
	defer func() { file.isInPlace = false }()
	return s.assembleFile(file)
}

// countBytesInPlace returns the length of the prefix of f.content that the assembly reads as its basis.
func (f *stagedFile) countBytesInPlace() int64 {
	if !f.isInPlace {
		return 0
	}
	return f.secret.Delta.KnownBytes
}

// resumeInPlace continues an interrupted assembleInPlace. If there is none, it frees the staged content
// for a refill and returns errLacksBasis.
func (s *Store) resumeInPlace(file *stagedFile) error {
	if info, err := s.fs.Stat(file.content.path); err != nil || info.Size() == 0 {
		return errLacksBasis
	}
	known := s.openIfMatching(file.content.path, file.secret.Delta, &manifest.ReferenceHasher{})
	if known == nil {
		return errors.Join(errLacksBasis, file.content.truncateFile(0))
	}
	defer known.Close()
	return s.assembleInPlace(file, cancellableReader{s.lifetime, known})
}

// freeBasisForRefill removes the file of b, which is locked and lacks bytes that file refers to, if the
// refill would not fit beside it.
func (s *Store) freeBasisForRefill(b *basis, file *stagedFile) error {
	path, knownBytes := s.layout.basisPath(b.id), file.secret.Delta.KnownBytes
	// A station does not check a refill against every part, so one that fails a part's checksum may suit a version.
	if info, err := s.fs.Stat(path); err == nil && (file.ID.IsFile() || info.Size() < knownBytes) && knownBytes > s.GetUsage().FreeBytes() {
		s.resetBasis(b)
		return s.fs.Remove(path)
	}
	return nil
}

// resetBasis precedes the removal of the file of b, which is locked.
func (s *Store) resetBasis(b *basis) {
	s.deltas.treeMutex.Lock()
	s.unlinkGrowingFile(b)
	s.deltas.treeMutex.Unlock()
	b.hasher = manifest.ReferenceHasher{}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	b.sizeBytes = 0
}

// newLiteralReader returns a reader of a part's literals. It frees their tail if the disk cannot hold that twice.
func (s *Store) newLiteralReader(part *stagedFile, literals vfs.File) io.ReaderAt {
	if availableBytes, _ := s.getAvailableSpace(); s.space.canPunchHoles && part.getContentBytes() > availableBytes {
		return newConsumingReader(literals, part.locateTail().Start)
	}
	return literals
}
