package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/station/spool"
	"courier/internal/station/store/backlog"
	"courier/internal/station/store/directory"
	"courier/internal/station/store/production"
	"courier/internal/storage/history"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// The index repeats the directory of every spool file, so that a start does not open them all. The
// spool files alone decide what is accepted: the index is synced lazily, and whatever it lacks is
// read from them.
var indexFormat = recordlog.Format{Name: "station index", Version: 2}

func encodeIndexRecord(file *spoolFile) []byte {
	return directory.Append(wire.AppendBytes(nil, file.name), file.describeDirectory())
}

// loadSpools opens the index, and reconciles it and the version table with the names of the existing files.
func (s *Station) loadSpools(names spoolNames) error {
	files, err := s.openIndex()
	if err != nil {
		return err
	}
	batchNames := s.backlog.ListSpoolNames()
	for _, name := range names.spools {
		if _, isBatch := slices.BinarySearch(batchNames, name); isBatch || files[name] != nil {
			continue
		}
		described, err := s.readDirectory(name)
		if errors.Is(err, spool.ErrFormat) {
			return err
		} else if err != nil {
			s.unreadableSpools = append(s.unreadableSpools, s.getSpoolPath(name))
			s.options.Logger.Error("spool file is unreadable and is kept", "error", err)
		} else if _, isBatch := s.backlog.AddBatch(name, described.Entries); !isBatch {
			files[name] = newSpoolFile(name, described)
			s.indexNewSpool(files[name])
		}
	}
	if err := s.recoverBacklog(files, names); err != nil {
		return err
	}
	for name, file := range files {
		if !names.hasSpool(name) {
			missing := &loss{reason: fmt.Sprintf("spool file %s is missing", s.getSpoolPath(name)), isDeleted: true}
			for _, src := range file.sources {
				src.loss = missing
			}
		}
	}
	s.fillInventory(slices.SortedFunc(maps.Values(files), func(a, b *spoolFile) int { return strings.Compare(a.name, b.name) }))
	return nil
}

// fillInventory registers the unsettled sources and the layers of files, which are in the order of their names.
func (s *Station) fillInventory(files []*spoolFile) {
	hasSuccessor := map[manifest.FileID]bool{}
	for _, file := range files {
		for _, src := range file.sources {
			if src.hasPrevious() {
				hasSuccessor[src.secret.Delta.Previous] = true
			}
		}
	}
	var sources []*source
	archival := s.getArchival()
	for _, file := range files {
		s.noteSpoolName(file.name)
		indexedCount := len(file.sources)
		for _, src := range file.sources {
			if s.history.Contains(src.getFileID()) {
				src.status = statusRetained
				if hasSuccessor[src.getFileID()] {
					entry, _ := s.history.GetEntry(src.getFileID()) // After an error, the operator can repeat the expiry.
					src.isExpiryRequested = entry != nil && entry.Outcome == history.Expired
				}
			} else if src.isVersion() {
				sources = append(sources, src)
			} else if s.options.IsDelivered(src.ID) { // An increment has no entry in the history.
				src.status = statusRetained
			}
		}
		file.sources = slices.DeleteFunc(file.sources, func(src *source) bool {
			return src.status == statusRetained && src.isVersion() && !src.hasPrevious() && !hasSuccessor[src.getFileID()] && !s.needsCopy(archival, src)
		})
		s.noteResends(file.sources)
		s.obsoleteIndexFiles += indexedCount - len(file.sources)
	}
	// In a large backlog each path costs a cache miss, so another core indexes them meanwhile.
	indexed := make(chan newestSources)
	go func() {
		newest := make(newestSources, len(sources))
		newest.addSources(sources)
		indexed <- newest
	}()
	s.spools = make(map[string]*spoolFile, len(files))
	for _, file := range files {
		s.addSpool(file)
		if len(file.sources) > 0 && file.countSourceBytes() < file.payloadBytes {
			s.shrunkSpools[file.name] = file
		}
	}
	s.newestSources = <-indexed
	s.collectLayers()
}

// spoolNames has the sorted names of the complete spool files and bundle files.
type spoolNames struct{ spools, bundles []string }

func (n spoolNames) hasSpool(name string) bool {
	_, exists := slices.BinarySearch(n.spools, name)
	return exists
}

// listSpoolNames also removes the incomplete files and the parity cache of the previous run.
func (s *Station) listSpoolNames() (names spoolNames, _ error) {
	entries, err := s.options.FS.ReadDir(s.getSpoolPath(""))
	if err != nil {
		return names, err
	}
	for _, entry := range entries {
		switch filepath.Ext(entry.Name()) {
		case spoolSuffix:
			names.spools = append(names.spools, entry.Name())
		case backlog.BundleSuffix:
			names.bundles = append(names.bundles, entry.Name())
		case vfs.TemporarySuffix, production.CacheSuffix:
			if err := s.options.FS.Remove(s.getSpoolPath(entry.Name())); err != nil {
				return names, err
			}
		}
	}
	// A killed process may have renamed a spool file without syncing its name. A retried send is
	// about to be told that the file is accepted.
	return names, s.options.FS.SyncDirectory(s.getSpoolPath(""))
}

// openIndex returns the last record of each spool file.
func (s *Station) openIndex() (map[string]*spoolFile, error) {
	path := filepath.Join(s.options.Directory, indexFileName)
	files, err := s.replayIndex(path)
	if !errors.Is(err, fs.ErrNotExist) && !vfs.IsUnreadable(err) {
		return files, err
	}
	s.options.Logger.Warn("rebuilding the unreadable index from the spool files", "error", err)
	if err := recordlog.Create(s.options.FS, path, indexFormat); err != nil {
		return nil, err
	}
	return s.replayIndex(path)
}

func (s *Station) replayIndex(path string) (map[string]*spoolFile, error) {
	files := map[string]*spoolFile{}
	index, recovery, err := recordlog.Open(s.options.FS, path, indexFormat, func(_ int64, record []byte) error {
		d := wire.NewDecoder(record)
		name := d.ReadString()
		described, err := directory.Decode(d.ReadRest())
		if err != nil {
			return fmt.Errorf("spool %s: %w", name, err)
		}
		files[name] = newSpoolFile(name, described)
		return nil
	})
	if recovery.DamagedBytes > 0 {
		s.options.Logger.Warn("rebuilding the damaged index from the spool files",
			"index", path, "damaged_bytes", recovery.DamagedBytes)
	}
	s.index, s.isIndexDamaged = index, recovery.DamagedBytes > 0
	return files, err
}

func (s *Station) readDirectory(name string) (directory.Directory, error) {
	reader, err := s.openSpool(name)
	if err != nil {
		return directory.Directory{}, err
	}
	defer reader.Close()
	return directory.Read(name, reader)
}

// appendIndexRecord queues the record of file. The caller holds s.mutex.
func (s *Station) appendIndexRecord(file *spoolFile) {
	if _, err := s.index.Append(encodeIndexRecord(file)); err != nil {
		s.options.Logger.Warn("spool file is not indexed", "spool", file.name, "error", err)
	}
}

// indexNewSpool queues the first record of file. The caller holds s.mutex.
func (s *Station) indexNewSpool(file *spoolFile) {
	s.appendIndexRecord(file)
	s.unindexedSpools[file.name] = true
}

func (s *Station) syncIndex() error {
	s.mutex.Lock()
	queued := maps.Clone(s.unindexedSpools)
	s.mutex.Unlock()
	if err := s.index.Sync(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remaining := map[string]bool{} // a map does not shrink, and a rebuilt index has queued every name
	for name := range s.unindexedSpools {
		if !queued[name] {
			remaining[name] = true
		}
	}
	s.unindexedSpools = remaining
	return nil
}

// compactIndex rewrites the index once most of the files in it are settled.
func (s *Station) compactIndex() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	liveBytes := s.index.Size() // estimated from the numbers of files
	if s.obsoleteIndexFiles > 0 {
		liveBytes = liveBytes * int64(s.sources.Len()) / int64(s.sources.Len()+s.obsoleteIndexFiles)
	}
	if !s.isIndexDamaged && !s.index.IsCompactionDue(liveBytes) {
		return nil
	}
	err := s.index.Rewrite(func(appendRecord recordlog.AppendFunc) error {
		for _, file := range s.spools {
			if _, err := appendRecord(encodeIndexRecord(file)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("compact the station index: %w", err)
	}
	s.isIndexDamaged, s.obsoleteIndexFiles = false, 0
	return nil
}
