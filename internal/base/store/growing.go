package store

import (
	"cmp"
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// The growing tree has a hard link to the basis of each path whose newest bytes are in no delivered version.

func (l Layout) growingPath(entry *history.Entry) treePath {
	return treePath{l.joinWorkPath(), filepath.Join(growingDirectoryName, entry.StationName, entry.Path)}
}

const growingDirectoryName = "growing"

// isIncrementNewer orders an increment against a version or an increment of the same path.
func (s *Store) isIncrementNewer(increment, other *history.Entry) bool {
	x, y := increment.ID, other.ID
	switch {
	case x.Epoch != y.Epoch:
		return cmp.Or(s.options.CompareRuns(x.Station, x.Epoch, y.Epoch), cmp.Compare(increment.Version, other.Version)) > 0
	case y.IsFile():
		return increment.Version > other.Version
	default:
		return x.Sequence >= y.Sequence
	}
}

func (s *Store) getBasisEntry(b *basis) *history.Entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return new(b.entry)
}

// isNewestBasis reports whether no other basis has a better claim to the path of entry. It requires treeMutex.
func (s *Store) isNewestBasis(entry *history.Entry) bool {
	owner := s.deltas.linked[entry.PathKey()]
	return !entry.ID.IsFile() && manifest.ValidatePath(entry.Path) == nil && (owner == nil || s.isIncrementNewer(entry, s.getBasisEntry(owner)))
}

// adoptGrowingFile notes at a start that b may have a link.
func (s *Store) adoptGrowingFile(b *basis) {
	if s.isNewestBasis(&b.entry) {
		s.deltas.linked[b.entry.PathKey()] = b
	}
}

// linkGrowingFile shows b, which an increment has just extended, unless its path has something newer.
func (s *Store) linkGrowingFile(b *basis) {
	s.deltas.treeMutex.Lock()
	defer s.deltas.treeMutex.Unlock()
	entry := s.getBasisEntry(b)
	location := s.layout.growingPath(entry)
	if _, err := s.fs.Lstat(location.String()); err == nil && b.isLinked.Load() || !s.isNewestBasis(entry) {
		return
	}
	if latest, _ := s.history.GetLatest(entry.PathKey()); latest != nil && !s.isIncrementNewer(entry, latest) {
		return
	}
	err := walkDirectories(location.parent(), directorySet{}, s.createDirectory)
	if err == nil {
		err = vfs.RemoveIfExists(s.fs, location.String())
	}
	if err == nil {
		err = s.fs.Confine(location.root).Link(s.layout.basisPath(b.id), location.String())
	}
	if err != nil && s.deltas.linked[entry.PathKey()] != b {
		s.options.Logger.Warn("cannot show the prefix of a growing file", "path", entry.Path, "error", err)
	}
	s.deltas.linked[entry.PathKey()] = b
	b.isLinked.Store(err == nil)
}

// unlinkGrowingFile removes the link of b, if it has one. It requires treeMutex.
func (s *Store) unlinkGrowingFile(b *basis) {
	entry := s.getBasisEntry(b)
	if s.deltas.linked[entry.PathKey()] != b {
		return
	}
	delete(s.deltas.linked, entry.PathKey())
	b.isLinked.Store(false)
	s.removeGrowingPath(entry)
}

// removeGrowingPath also removes the directories that become empty. It requires treeMutex.
func (s *Store) removeGrowingPath(entry *history.Entry) {
	location := s.layout.growingPath(entry)
	err := walkDirectories(location.parent(), directorySet{}, s.checkDirectory)
	for ; err == nil && location.relative != growingDirectoryName; location = location.parent() {
		err = s.fs.Remove(location.String())
	}
}

// retirePrefixes removes what a delivery has made redundant: the path's growing file, and a superseded
// version whose bytes start the new one.
func (s *Store) retirePrefixes(d *delivery) {
	s.deltas.treeMutex.Lock()
	if owner := s.deltas.linked[d.entry.PathKey()]; owner == nil && manifest.ValidatePath(d.entry.Path) == nil {
		s.removeGrowingPath(&d.entry) // in case its basis was lost
	} else if owner != nil && !s.isIncrementNewer(s.getBasisEntry(owner), &d.entry) {
		s.unlinkGrowingFile(owner)
	}
	if b := s.finishBasis(d); b != nil { // the file may have been renamed
		s.unlinkGrowingFile(b)
	}
	s.deltas.treeMutex.Unlock()

	if old := d.superseded; d.mayDropSuperseded() && old.SHA256 != d.entry.SHA256 && s.startsWith(&d.entry, old) {
		s.mutex.Lock()
		s.deltas.redundant = append(s.deltas.redundant, old)
		s.mutex.Unlock()
		s.removeRedundantVersions()
	}
}

func (d *delivery) mayDropSuperseded() bool {
	return d.superseded != nil && (d.file.secret.Delta != nil || d.superseded.IsUnfinished)
}

// dropRepeatedVersions removes the superseded versions that files repeat. It reads nothing, so it can precede their ack.
func (s *Store) dropRepeatedVersions(files []*stagedFile) {
	s.mutex.Lock()
	for _, file := range files {
		if d := file.delivery; d.mayDropSuperseded() && d.superseded.SHA256 == d.entry.SHA256 {
			s.deltas.redundant = append(s.deltas.redundant, d.superseded)
		}
	}
	s.mutex.Unlock()
	s.removeRedundantVersions()
}

// finishBasis shortens the life of the basis that a finished version ends, and returns it.
func (s *Store) finishBasis(d *delivery) *basis {
	if d.file.secret.Delta == nil || d.entry.IsUnfinished {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	b := s.deltas.bases[d.file.getBasisID()]
	if b == nil || b.sizeBytes != d.entry.SizeBytes {
		return nil
	}
	b.expiresAt = fleet.ConvertTime(s.options.Now().UTC().Add(finishedBasisLifetime))
	return b
}

// startsWith reports whether the file at the path of entry starts with the content of old.
func (s *Store) startsWith(entry, old *history.Entry) bool {
	file, err := s.fs.OpenFile(s.layout.outputPath(entry).String(), os.O_RDONLY, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	digest := sha256.New()
	err = manifest.CopyExtent(digest, cancellableReader{s.lifetime, file}, manifest.Extent{End: old.SizeBytes})
	return err == nil && [sha256.Size]byte(digest.Sum(nil)) == old.SHA256
}

// removeRedundantVersions removes those for which the hook has run.
func (s *Store) removeRedundantVersions() {
	var removed []*history.Entry
	s.mutex.Lock()
	s.deltas.redundant = slices.DeleteFunc(s.deltas.redundant, func(entry *history.Entry) bool {
		isNotified := s.options.Notify == nil || s.notified.Contains(entry.ID)
		if isNotified {
			removed = append(removed, entry)
		}
		return isNotified
	})
	s.mutex.Unlock()
	if err := s.removeVersions(removed, func(*history.Entry) error { return nil }); err != nil {
		s.options.Logger.Warn("a prefix of a newer version stays in the versions directory", "error", err)
	}
}
