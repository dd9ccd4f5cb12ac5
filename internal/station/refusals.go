package station

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"courier/internal/api"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/role"
	"courier/internal/station/watch"
	"courier/internal/storage/history"
	"courier/internal/storage/statefile"
)

const (
	refusalFormat statefile.Format = "courier refusals 2"
	// refusalFormat1 has no source paths.
	refusalFormat1 statefile.Format = "courier refusals 1"
	// sourceCheckInterval limits the accesses to the sources of refusals.
	sourceCheckInterval = 10 * time.Millisecond
	// maxRefusalCount limits the table to the oldest refusals.
	maxRefusalCount = 10_000
	// refusalLifetime is how long a refusal is reported if its path is not sent again.
	refusalLifetime = 30 * 24 * time.Hour
	// refusalRenewalInterval limits the writes of the table that repeats cause.
	refusalRenewalInterval = time.Hour
)

// refusal is a file that "courier send" offered while the station had no space.
type refusal struct {
	path               string
	sizeBytes          int64
	modTime, refusedAt fleet.Time
	sourcePath         string // empty in refusalFormat1
	// isSourceMissing ends the warning. The refusal stays listed, because its day lacks the file.
	isSourceMissing bool
}

// refusalTable has the first refusal of each path that has not been accepted since. Watchers track their own.
type refusalTable struct {
	mutex     sync.Mutex
	byPath    map[string]refusal
	isChanged bool
	// hasMissingSource saves a search of a full table for each further refusal.
	hasMissingSource bool
}

func (s *Service) addRefusal(source api.Source) {
	info, err := s.FS.Stat(string(source.SourcePath))
	table, path := &s.refusals, string(source.Path)
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(table.byPath) >= maxRefusalCount && table.hasMissingSource {
		s.dropRefusals(func(r refusal) bool { return r.isSourceMissing })
		table.hasMissingSource = false
	}
	earlier, exists := table.byPath[path]
	isRepeat := earlier.sourcePath == string(source.SourcePath) && !earlier.isSourceMissing
	if err == nil && !isRepeat && (exists || len(table.byPath) < maxRefusalCount) {
		table.byPath[path] = refusal{
			path: path, sourcePath: string(source.SourcePath), sizeBytes: info.Size(),
			modTime: fleet.ConvertTime(info.ModTime()), refusedAt: fleet.ConvertTime(s.Clock.Now()),
		}
		table.isChanged = true
	} else if now := s.Clock.Now(); err == nil && isRepeat && now.Sub(earlier.refusedAt.UTC()) >= refusalRenewalInterval {
		earlier.refusedAt = fleet.ConvertTime(now)
		table.byPath[path], table.isChanged = earlier, true
	} else if err == nil && !exists {
		s.addMissedFile(watch.File{ModTime: info.ModTime()})
	}
}

// dropRefusals keeps only the dates of the selected refusals. It requires the table's mutex.
func (s *Service) dropRefusals(isDropped func(refusal) bool) {
	for path, r := range s.refusals.byPath {
		if isDropped(r) {
			s.addMissedFile(watch.File{ModTime: r.modTime.UTC()})
			delete(s.refusals.byPath, path)
			s.refusals.isChanged = true
		}
	}
}

// hasLaterVersion reports whether a watcher has accepted the path of r since the refusal.
func (s *Service) hasLaterVersion(r refusal) bool {
	latest, err := s.store.GetLatest(r.path)
	if err != nil || latest == nil || latest.IsInquiry || latest.AcceptedAt < r.refusedAt {
		return false
	}
	modTime := fleet.ConvertTime(latest.ModTime)
	return modTime > r.modTime || modTime == r.modTime && latest.SizeBytes == r.sizeBytes
}

// checkRefusedSources updates isSourceMissing of each refusal and removes those that hasLaterVersion, until ctx ends.
func (s *Service) checkRefusedSources(ctx context.Context) {
	table := &s.refusals
	table.mutex.Lock()
	refusals := slices.Collect(maps.Values(table.byPath))
	table.mutex.Unlock()
	for _, r := range slices.DeleteFunc(refusals, func(r refusal) bool { return r.sourcePath == "" }) {
		_, err := s.sourceFS.Stat(r.sourcePath)
		isAccepted := s.hasLaterVersion(r)
		table.mutex.Lock()
		if table.byPath[r.path] == r && isAccepted {
			delete(table.byPath, r.path)
			table.isChanged = true
		} else if table.byPath[r.path] == r {
			r.isSourceMissing = errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
			table.byPath[r.path] = r
			table.hasMissingSource = table.hasMissingSource || r.isSourceMissing
		}
		table.mutex.Unlock()
		select {
		case <-ctx.Done():
			return
		case <-time.After(sourceCheckInterval):
		}
	}
}

func (t *refusalTable) removePath(path string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, exists := t.byPath[path]; exists {
		delete(t.byPath, path)
		t.isChanged = true
	}
}

// listRefusals returns the refusals by modification time, after dropping those above refusalLifetime.
func (s *Service) listRefusals() []refusal {
	table, now := &s.refusals, s.Clock.Now()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	s.dropRefusals(func(r refusal) bool { return now.Sub(r.refusedAt.UTC()) > refusalLifetime })
	return slices.SortedFunc(maps.Values(table.byPath), func(a, b refusal) int {
		return cmp.Or(cmp.Compare(a.modTime, b.modTime), cmp.Compare(a.path, b.path))
	})
}

func (s *Service) getRefusalPath() string {
	return filepath.Join(role.LocateStore(s.Directory, fleet.RoleStation), "refusals")
}

// saveRefusals writes the table if it has changed. On a full disk the next call tries again.
func (s *Service) saveRefusals() {
	s.saveDays() // first, because it has the dates of the refusals that the table has dropped
	table := &s.refusals
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if !table.isChanged {
		return
	}
	body := wire.AppendList(nil, slices.Collect(maps.Values(table.byPath)), func(b []byte, r refusal) []byte {
		b = wire.AppendVarint(wire.AppendVarint(wire.AppendSize(wire.AppendBytes(b, r.path), r.sizeBytes), r.modTime), r.refusedAt)
		return wire.AppendBytes(b, r.sourcePath)
	})
	table.isChanged = refusalFormat.Write(s.FS, s.getRefusalPath(), body) != nil
}

// loadRefusals leaves the table empty if its file is missing or damaged.
func (s *Service) loadRefusals() {
	s.refusals.byPath = map[string]refusal{}
	body, err := refusalFormat.Read(s.FS, s.getRefusalPath())
	hasSourcePaths := err == nil
	if !hasSourcePaths {
		body, _ = refusalFormat1.Read(s.FS, s.getRefusalPath())
	}
	d := wire.NewDecoder(body)
	for range d.ReadBoundedCount(maxRefusalCount) {
		r := refusal{path: d.ReadString(), sizeBytes: d.ReadSize(), modTime: fleet.Time(d.ReadVarint()), refusedAt: fleet.Time(d.ReadVarint())}
		if hasSourcePaths {
			r.sourcePath = d.ReadString()
		}
		if d.Err() == nil {
			s.refusals.byPath[r.path] = r
		}
	}
}

func (s *Service) addRefusalStatus(status *api.Status) {
	if refusals := slices.DeleteFunc(s.listRefusals(), func(r refusal) bool { return r.isSourceMissing }); len(refusals) > 0 {
		status.RefusedFiles, status.OldestRefusedAt = len(refusals), refusals[0].modTime.UTC()
	}
}

func (s *Service) listRefusedEntries() []catalogue.Entry {
	var entries []catalogue.Entry
	refusals := s.listRefusals()
	for _, r := range refusals[:min(len(refusals), catalogue.MaxExceptionsPerList)] {
		entries = append(entries, catalogue.Entry{
			ID: manifest.FileID{Station: s.Identity.ID}, Path: r.path, SizeBytes: r.sizeBytes,
			ModTime: r.modTime, AcceptedAt: r.modTime, State: fleet.FileRefused,
		})
	}
	return entries
}

func (s *Service) listRefusedFiles(filter history.Filter, emit func(api.File) error) (err error) {
	for _, r := range s.listRefusals() {
		if err == nil && filter.Matches(manifest.FileID{Station: s.Identity.ID}, r.modTime, r.path) {
			reason := "the station had no space; repeat 'courier send'"
			if r.isSourceMissing {
				reason = "the station had no space, and the source is gone"
			}
			err = emit(api.File{Path: api.Path(r.path), SizeBytes: r.sizeBytes, ModifiedAt: r.modTime.UTC(), State: fleet.FileRefused,
				Reason: reason, Station: s.Identity.Name})
		}
	}
	return err
}
