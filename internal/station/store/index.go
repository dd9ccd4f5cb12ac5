package store

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"courier/internal/format/manifest"
	"courier/internal/station/spool"
	"courier/internal/station/store/backlog"
	"courier/internal/station/store/directory"
	"courier/internal/station/store/production"
	"courier/internal/station/store/spoolindex"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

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
		described, err := directory.ReadFile(s.spoolDirectory, name)
		if errors.Is(err, spool.ErrFormat) {
			return err
		} else if err != nil {
			s.unreadableSpools = append(s.unreadableSpools, s.spoolDirectory.GetPath(name))
			s.options.Logger.Error("spool file is unreadable and is kept", "error", err)
		} else if _, isBatch := s.backlog.AddBatch(name, described.Entries); !isBatch {
			files[name] = newSpoolFile(name, described)
			s.index.AddFile(files[name].name, files[name].describeDirectory())
		}
	}
	if err := s.recoverBacklog(files, names); err != nil {
		return err
	}
	for name, file := range files {
		if !names.hasSpool(name) {
			missing := &loss{reason: fmt.Sprintf("spool file %s is missing", s.spoolDirectory.GetPath(name)), isDeleted: true}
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
		s.spoolDirectory.NoteName(file.name)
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
		s.index.AddObsolete(indexedCount - len(file.sources))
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
	entries, err := s.options.FS.ReadDir(s.spoolDirectory.GetPath(""))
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
			if err := s.options.FS.Remove(s.spoolDirectory.GetPath(entry.Name())); err != nil {
				return names, err
			}
		}
	}
	// A killed process may have renamed a spool file without syncing its name. A retried send is
	// about to be told that the file is accepted.
	return names, s.spoolDirectory.Sync()
}

// openIndex returns the last record of each spool file.
func (s *Station) openIndex() (files map[string]*spoolFile, err error) {
	s.index, files, err = spoolindex.Open(s.options.FS, s.getPath(indexFileName), s.options.Logger, newSpoolFile)
	return files, err
}

// compactIndex rewrites the index once most of the files in it are settled.
func (s *Station) compactIndex() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.index.Compact(s.sources.Len(), func(yield func(string, directory.Directory) bool) {
		for name, file := range s.spools {
			if !yield(name, file.describeDirectory()) {
				return
			}
		}
	})
}
