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
)

// refusal is a file that "courier send" offered while the station had no space.
type refusal struct {
	path               string
	sizeBytes          int64
	modTime, refusedAt fleet.Time
	sourcePath         string // empty in refusalFormat1
	// isSourceMissing hides the refusal. It is kept, because the source's disk may only be unmounted.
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
		maps.DeleteFunc(table.byPath, func(_ string, r refusal) bool { return r.isSourceMissing })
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
	}
}

// checkRefusedSources updates isSourceMissing of each refusal, until ctx ends.
func (s *Service) checkRefusedSources(ctx context.Context) {
	table := &s.refusals
	table.mutex.Lock()
	refusals := slices.Collect(maps.Values(table.byPath))
	table.mutex.Unlock()
	for _, r := range slices.DeleteFunc(refusals, func(r refusal) bool { return r.sourcePath == "" }) {
		_, err := s.sourceFS.Stat(r.sourcePath)
		table.mutex.Lock()
		if table.byPath[r.path] == r {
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

// listRefusals returns the refusals whose sources exist by modification time, after dropping those above refusalLifetime.
func (s *Service) listRefusals() []refusal {
	table, now := &s.refusals, s.Clock.Now()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	maps.DeleteFunc(table.byPath, func(_ string, r refusal) bool { return now.Sub(r.refusedAt.UTC()) > refusalLifetime })
	refusals := slices.SortedFunc(maps.Values(table.byPath), func(a, b refusal) int {
		return cmp.Or(cmp.Compare(a.modTime, b.modTime), cmp.Compare(a.path, b.path))
	})
	return slices.DeleteFunc(refusals, func(r refusal) bool { return r.isSourceMissing })
}

func (s *Service) getRefusalPath() string {
	return filepath.Join(role.LocateStore(s.Directory, fleet.RoleStation), "refusals")
}

// saveRefusals writes the table if it has changed. On a full disk the next call tries again.
func (s *Service) saveRefusals() {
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
	if refusals := s.listRefusals(); len(refusals) > 0 {
		status.RefusedFiles, status.OldestRefusedAt = len(refusals), refusals[0].modTime.UTC()
	}
}

func (s *Service) listRefusedEntries() []catalogue.Entry {
	var entries []catalogue.Entry
	refusals := s.listRefusals()
	for _, r := range refusals[:min(len(refusals), maxExceptionsPerList)] {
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
			err = emit(api.File{Path: api.Path(r.path), SizeBytes: r.sizeBytes, ModifiedAt: r.modTime.UTC(), State: fleet.FileRefused,
				Reason: "the station had no space; repeat 'courier send'", Station: s.Identity.Name})
		}
	}
	return err
}
