package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/spool"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// loss is why a source cannot be read.
type loss struct {
	reason      string
	isPermanent bool // false if reading may succeed later
	// isUnsalvageable is set if the payload has failed its hash, or if it is the basis that is lost.
	isUnsalvageable bool
}

// newestSources has the source of each path that has the highest version.
type newestSources map[string]*source

// addSources lets a later copy of the same version replace an earlier one.
func (n newestSources) addSources(sources []*source) {
	for _, src := range sources {
		if newest := n[src.secret.Path]; src.ID.IsFile() && (newest == nil || newest.secret.Version <= src.secret.Version) {
			n[src.secret.Path] = src
		}
	}
}

// addSpool registers a durable spool file. Its sources replace earlier copies of the same files.
// The caller holds s.mutex, and adds them to s.newestSources.
func (s *Station) addSpool(file *spoolFile) {
	if len(file.sources) == 0 {
		s.obsoleteSpools = append(s.obsoleteSpools, file.name)
		return
	}
	s.spools[file.name] = file
	for _, src := range file.sources {
		previous := s.sources.Get(src.ID)
		if previous != nil {
			s.removeSource(previous)
		} else {
			s.intake.addFile(src.AcceptedAt, src.SizeBytes)
		}
		s.sources.Set(src.ID, src)
		s.bases.addSource(src)
		s.usedBytes += src.SizeBytes
		s.pendingSavedBytes += src.describeFile().SavedBytes
		wasReadable := previous != nil && previous.loss == nil
		switch {
		case src.loss != nil:
			s.lostSources[src.ID] = src
			if wasReadable {
				s.options.Observer.RemoveSource(src.ID)
			}
		case !wasReadable:
			s.options.Observer.AddSource(src.Header)
			s.cache.addFile(src.Header)
		}
	}
}

// removeSource reverses addSpool for one source. The caller holds s.mutex.
func (s *Station) removeSource(src *source) {
	s.sources.Delete(src.ID)
	s.bases.removeSource(src)
	delete(s.lostSources, src.ID)
	if s.newestSources[src.secret.Path] == src {
		delete(s.newestSources, src.secret.Path)
	}
	s.usedBytes -= src.SizeBytes
	s.pendingSavedBytes -= src.describeFile().SavedBytes
	s.obsoleteIndexFiles++
	file := src.spool
	file.sources = slices.DeleteFunc(file.sources, func(other *source) bool { return other == src })
	if len(file.sources) > 0 {
		s.shrunkSpools[file.name] = file
		return
	}
	delete(s.spools, file.name)
	delete(s.shrunkSpools, file.name)
	s.obsoleteSpools = append(s.obsoleteSpools, file.name)
}

// getSource returns the readable source of id.
func (s *Station) getSource(id manifest.FileID) (*source, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if src := s.sources.Get(id); src != nil && src.loss == nil {
		return src, nil
	}
	return nil, fmt.Errorf("source of file %s: %w", id, piece.ErrNotFound)
}

// GetManifest implements [piece.Source].
func (s *Station) GetManifest(id manifest.FileID) (*manifest.Manifest, error) {
	src, err := s.getSource(id)
	if err != nil {
		return nil, err
	}
	if src.cachedManifest != nil {
		return src.cachedManifest, nil
	}
	reader, err := s.openSource(id)
	if err != nil {
		return nil, err
	}
	defer reader.content.Close()
	return reader.readManifest()
}

// RemoveSettled implements [piece.Store]. After a crash, the files of the last call may be pending
// again until the next.
func (s *Station) RemoveSettled(isSettled func(manifest.FileID) bool) error {
	var settled []*source
	s.mutex.Lock()
	for id, src := range s.sources.All {
		if isSettled(id) {
			settled = append(settled, src)
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(settled, func(a, b *source) int { return a.ID.Compare(b.ID) })

	// A file enters the history before it leaves the inventory, so a retried send always finds it.
	var settledIDs []manifest.FileID
	for _, src := range settled {
		settledIDs = append(settledIDs, src.ID)
		entry, isRecorded := s.describeForHistory(src)
		if !isRecorded {
			continue
		}
		entry.SettledAt, entry.Outcome = fleet.ConvertTime(s.options.Now()), history.Expired
		if s.options.IsDelivered(src.ID) {
			entry.Outcome = history.Delivered
		}
		if err := s.history.Append(entry); err != nil {
			return fmt.Errorf("record settled file %s: %w", src.ID, err)
		}
	}
	s.mutex.Lock()
	for _, id := range settledIDs {
		if src := s.sources.Get(id); src != nil {
			s.removeSource(src)
		}
	}
	s.mutex.Unlock()
	s.cache.removeFiles(settledIDs)
	s.removeIdleBases(false)
	return s.removeObsoleteSpools()
}

// describeForHistory omits a part, and an inquiry that has failed: its file must be offered again.
func (s *Station) describeForHistory(src *source) (entry history.Entry, isRecorded bool) {
	file := src.describeFile()
	if src.secret.Delta == nil {
		return file.Entry, true
	}
	isDelivered := s.options.IsDelivered(src.ID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if b := s.bases.byID[src.secret.Delta.Basis]; b != nil && b.isRefilled {
		file.SavedBytes = 0
	}
	return file.Entry, src.ID.IsFile() && (!file.IsInquiry || src.loss == nil || isDelivered)
}

// removeObsoleteSpools deletes the spool files that have no source left, and retries earlier failures.
func (s *Station) removeObsoleteSpools() error {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	s.mutex.Lock()
	names := s.obsoleteSpools
	s.obsoleteSpools = nil
	s.mutex.Unlock()
	if len(names) == 0 {
		return nil
	}
	// The history becomes the only record of these files. On a full disk the removal comes first,
	// and Maintain, which reports the error, syncs the queued entries into the freed space. A spool
	// file that the index lacks waits for that, or a crash would leave no record of its IDs.
	if s.history.Sync() != nil {
		s.mutex.Lock()
		names = slices.DeleteFunc(names, func(name string) bool {
			if s.unindexedSpools[name] {
				s.obsoleteSpools = append(s.obsoleteSpools, name)
			}
			return s.unindexedSpools[name]
		})
		s.mutex.Unlock()
	}
	var lastErr error
	for _, name := range names {
		if err := vfs.RemoveIfExists(s.options.FS, s.getSpoolPath(name)); err != nil {
			lastErr = fmt.Errorf("free the space of settled files: %w", err)
			s.mutex.Lock()
			s.obsoleteSpools = append(s.obsoleteSpools, name)
			s.mutex.Unlock()
		}
	}
	return lastErr
}

// handleReadError withdraws src from scheduling if err shows that its spool file is at fault. It
// returns err with the file's path, wrapping [piece.ErrNotFound] in that case.
func (s *Station) handleReadError(src *source, err error) error {
	isDamaged := errors.Is(err, spool.ErrDamaged)
	if !isDamaged && !errors.Is(err, fs.ErrNotExist) && !vfs.IsUnreadable(err) {
		return fmt.Errorf("read %q: %w", src.secret.Path, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sources.Get(src.ID) == src && src.loss == nil {
		src.loss = &loss{reason: err.Error(), isPermanent: isDamaged}
		s.lostSources[src.ID] = src
		if isDamaged {
			s.appendIndexRecord(src.spool)
			s.salvageRequests.Notify()
		}
		s.options.Observer.RemoveSource(src.ID)
		s.options.Logger.Error("stored copy is lost; send the file again to restore it",
			"path", src.secret.Path, "file_id", src.ID, "error", err)
	}
	return fmt.Errorf("read %q: %w: %w", src.secret.Path, piece.ErrNotFound, err)
}
