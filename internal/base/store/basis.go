package store

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

const (
	basisEntryFormat = statefile.Format("courier basis 1")
	basisEntrySuffix = ".entry"
	// basisLifetime is how long an unused basis is kept. It exceeds that at a station by the time of a trip.
	basisLifetime = 7 * 24 * time.Hour
	// finishedBasisLifetime applies once a finished version is delivered. A writer may only have paused.
	finishedBasisLifetime = 2 * 24 * time.Hour
	// Unused bases take at most a quarter of the quota, and no more than the disk has free.
	basisShareDivisor = 4
)

// A basis is the base's copy of content that later deltas refer to. It is a cache: the station sends
// a missing one again.
type basis struct {
	id manifest.FileID

	mutex  sync.Mutex // held during every access to the file; taken before Store.mutex
	hasher manifest.ReferenceHasher
	stamp  vfs.Stamp // of the file when hasher was valid

	isLinked atomic.Bool // the growing tree has a link to the present file

	// Guarded by Store.mutex.
	entry     history.Entry // the newest increment, or else the first delta
	sizeBytes int64
	expiresAt fleet.Time
}

// deltaState is guarded by Store.mutex, except for its own mutexes, which are taken before that.
type deltaState struct {
	bases map[manifest.FileID]*basis
	// waiting has the held files by [manifest.Delta.Previous].
	waiting map[manifest.FileID]fileSet
	// woken has the small files that a delivery has released, until they stop.
	woken        fileSet
	appliedParts custody.IDSet
	// isRequestCurrent reports that no file has begun or ceased to lack its basis since the last request.
	isRequestCurrent bool
	// redundant has the superseded versions that a newer one contains, until their hook has run.
	redundant []*history.Entry

	requestMutex sync.Mutex // orders the calls of Options.RequestRefills
	treeMutex    sync.Mutex // guards the growing tree and linked
	linked       map[history.PathKey]*basis
}

func (l Layout) basisDirectory() string { return l.joinWorkPath("basis") }

func (l Layout) basisPath(id manifest.FileID) string {
	return filepath.Join(l.basisDirectory(), id.String())
}

// getBasisID keeps a station from naming the basis of another.
func (f *stagedFile) getBasisID() manifest.FileID {
	id := f.secret.Delta.Basis
	id.Station = f.ID.Station
	return id
}

// loadBases runs before any other goroutine.
func (s *Store) loadBases() error {
	s.deltas.bases, s.deltas.linked = map[manifest.FileID]*basis{}, map[history.PathKey]*basis{}
	s.deltas.waiting, s.deltas.woken = map[manifest.FileID]fileSet{}, fileSet{}
	entries, err := s.fs.ReadDir(s.layout.basisDirectory())
	for _, entry := range entries {
		idText, _, _ := strings.Cut(entry.Name(), ".")
		id, err := manifest.ParseFileID(idText)
		if err != nil || s.deltas.bases[id] != nil {
			continue
		}
		b, path := &basis{id: id}, s.layout.basisPath(id)
		s.deltas.bases[id] = b
		if info, err := s.fs.Stat(path); err == nil {
			b.sizeBytes, b.expiresAt = info.Size(), fleet.ConvertTime(info.ModTime().Add(basisLifetime))
		}
		if record, err := basisEntryFormat.Read(s.fs, path+basisEntrySuffix); err == nil {
			b.entry, _ = history.DecodeEntry(record) // the next increment replaces a damaged one
		}
		s.adoptGrowingFile(b)
	}
	if errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err) {
		return nil
	}
	return err
}

// lockBasis returns the basis of a staged file with its mutex held. Its file may not exist.
func (s *Store) lockBasis(file *stagedFile) *basis {
	s.mutex.Lock()
	b := s.deltas.bases[file.getBasisID()]
	if b == nil {
		b = &basis{id: file.getBasisID()}
		s.deltas.bases[b.id] = b
	}
	s.mutex.Unlock()
	b.mutex.Lock()
	return b
}

// writeBasis lets write change the file of a locked basis on behalf of file, and makes that durable.
func (s *Store) writeBasis(b *basis, file *stagedFile, write func(copy vfs.File, sizeBytes int64) error) error {
	path := s.layout.basisPath(b.id)
	copy, err := s.fs.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		b.isLinked.Store(false)
		copy, err = s.createBasisFile(path)
	}
	if err != nil {
		return err
	}
	defer copy.Close()
	sizeBytes, err := copy.Size()
	if err == nil {
		err = errors.Join(write(copy, sizeBytes), copy.Sync())
	}
	if err != nil { // unsynced bytes would pass a later check from the page cache
		return errors.Join(err, copy.Truncate(sizeBytes))
	}
	if sizeBytes, err = copy.Size(); err != nil {
		return err
	}
	return s.recordBasisUse(b, file, sizeBytes)
}

func (s *Store) createBasisFile(path string) (vfs.File, error) {
	if err := vfs.MkdirAllSynced(s.fs, s.layout.basisDirectory(), 0o700); err != nil {
		return nil, err
	}
	file, err := s.fs.OpenFile(path, os.O_RDWR|os.O_CREATE, stagedMode)
	if err != nil {
		return nil, err
	}
	err = errors.Join(ignoreUnsupportedMode(s.fs.Chmod(path, s.options.FileMode&0o444|stagedMode)), s.fs.SyncDirectory(s.layout.basisDirectory()))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (s *Store) recordBasisUse(b *basis, file *stagedFile, sizeBytes int64) error {
	entry, err := s.describeFile(file)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	previous := b.entry
	b.sizeBytes, b.expiresAt = sizeBytes, fleet.ConvertTime(s.options.Now().UTC().Add(basisLifetime))
	isDescribed := file.secret.Delta.Kind == manifest.DeltaIncrement || previous.Path == "" && file.ID.IsFile()
	if isDescribed {
		b.entry = entry
	}
	s.mutex.Unlock()
	if !isDescribed || previous.Path == entry.Path && !previous.ID.IsFile() {
		return nil
	}
	return basisEntryFormat.Write(s.fs, s.layout.basisPath(b.id)+basisEntrySuffix, history.AppendEntry(nil, entry))
}

// evictBases removes the bases that have expired, and then the oldest until the others are within their
// share. It keeps those that a staged file needs.
func (s *Store) evictBases(freeBytes int64) (err error) {
	s.deltas.treeMutex.Lock()
	defer s.deltas.treeMutex.Unlock()
	for _, b := range s.selectEvictedBases(freeBytes) {
		path := s.layout.basisPath(b.id)
		s.unlinkGrowingFile(b)
		err = cmp.Or(err, vfs.RemoveIfExists(s.fs, path), vfs.RemoveIfExists(s.fs, path+basisEntrySuffix))
	}
	return err
}

func (s *Store) selectEvictedBases(freeBytes int64) (evicted []*basis) {
	now := s.options.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isExpired := func(b *basis) bool { return b.expiresAt <= now || b.expiresAt.UTC().Sub(now.UTC()) > 2*basisLifetime }
	var totalBytes int64
	hasExpired := false
	for _, b := range s.deltas.bases {
		totalBytes += b.sizeBytes
		hasExpired = hasExpired || isExpired(b)
	}
	limitBytes := min(s.options.QuotaBytes/basisShareDivisor, (totalBytes+freeBytes)/2)
	if totalBytes <= limitBytes && !hasExpired {
		return nil
	}
	unused := maps.Clone(s.deltas.bases)
	for _, file := range s.files {
		if file.secret.Delta != nil {
			delete(unused, file.getBasisID())
		}
	}
	for _, b := range slices.SortedFunc(maps.Values(unused), func(x, y *basis) int { return cmp.Compare(x.expiresAt, y.expiresAt) }) {
		if totalBytes > limitBytes || isExpired(b) {
			totalBytes -= b.sizeBytes
			delete(s.deltas.bases, b.id)
			evicted = append(evicted, b)
		}
	}
	return evicted
}
