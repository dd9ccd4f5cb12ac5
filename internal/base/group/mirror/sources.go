package mirror

import (
	"cmp"
	"maps"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"

	"courier/internal/format/wire"
	"courier/internal/storage/vfs"
)

// Renames are what limits the delivery of small files, so the leader leaves a described file where the base has staged it, and
// names that source in the segment's marker. The sources get their staged names only when the term ends or after a crash,
// before the base can remove them.

// saveMarker makes the leader's staged files durable, and says where they are. It follows no fsync of theirs, because the
// command is not proposed before it has returned.
func (m *Mirror) saveMarker(id serial, operations []*operation) (sources map[serial]string, err error) {
	var encoded []byte
	sources, directories := map[serial]string{}, map[string]bool{}
	for _, o := range operations {
		if o.sourcePath != "" {
			encoded, sources[o.content] = wire.AppendBytes(appendSerial(encoded, o.content), o.sourcePath), o.sourcePath
			directory := filepath.Dir(o.sourcePath) // It may be a new subdirectory.
			directories[directory], directories[filepath.Dir(directory)] = true, true
		} else if m.layout.isDelivery(o) {
			directories[m.layout.locateShard(o.content.number)] = true
		}
	}
	if len(directories) == 0 {
		return nil, nil
	} else if len(encoded) > 0 {
		encoded = wire.AppendUint64(wire.AppendBytes(nil, encoded), xxhash.Sum64(encoded))
	}
	return sources, runConcurrently(
		func() error { return m.saveContent(id, markerSuffix, encoded) },
		func() error { return syncDirectories(m.fs, slices.Collect(maps.Keys(directories))) })
}

// readMarker takes a damaged marker for none.
func (m *Mirror) readMarker(id serial) (sources map[serial]string, isMarked bool, err error) {
	encoded, err := vfs.ReadFile(m.fs, m.layout.locateContent(id, markerSuffix))
	if isAbsent(err) || vfs.IsUnreadable(err) {
		return nil, false, nil
	} else if err != nil || len(encoded) == 0 {
		return nil, true, err
	}
	d := wire.NewDecoder(encoded)
	if encoded = d.ReadBytes(); d.ReadUint64() != xxhash.Sum64(encoded) || d.Finish() != nil {
		return nil, false, nil
	}
	sources = map[serial]string{}
	for d = wire.NewDecoder(encoded); d.Len() > 0 && d.Err() == nil; {
		content := readSerial(d)
		sources[content] = d.ReadString()
	}
	return sources, true, nil
}

// takeSources gives the remaining sources of s their staged names. If that fails, as on a full disk, it removes them, and the
// segment is staged again. It requires applyMutex.
func (m *Mirror) takeSources(s *segment) (err error) {
	if len(s.sources) == 0 {
		return nil
	}
	ids := slices.SortedFunc(maps.Keys(s.sources), serial.compare)
	var directories []string
	for _, id := range ids {
		if err == nil {
			err = ignoreAbsent(m.fs.Rename(s.sources[id], m.layout.locateContent(id, stagedSuffix)))
		}
		directories = append(directories, filepath.Dir(s.sources[id]), m.layout.locateShard(id.number))
	}
	markerPath, sources := m.layout.locateContent(s.id, markerSuffix), s.sources
	if s.sources, err = nil, cmp.Or(err, syncDirectories(m.fs, directories)); err == nil {
		err = vfs.WriteFileAtomic(m.fs, markerPath, nil, 0o600)
	}
	if err == nil {
		return nil
	}
	s.isStaged.Store(false)
	err = cmp.Or(vfs.RemoveIfExists(m.fs, markerPath), m.fs.SyncDirectory(m.layout.getContentDirectory()))
	for _, id := range ids {
		if err == nil {
			err = vfs.RemoveIfExists(m.fs, sources[id])
		}
	}
	return cmp.Or(err, syncDirectories(m.fs, directories))
}

// takeAllSources follows the end of a term. Only the commands after the checkpoint can be applied again.
func (m *Mirror) takeAllSources() {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	for _, s := range m.listUndurableSegments() {
		if err := m.takeSources(s); err != nil {
			m.options.Logger.Warn("cannot keep the files of a command", "command", s.id, "error", err)
		}
	}
}

// listUndurableSegments returns those of the commands after the checkpoint, in their order.
func (m *Mirror) listUndurableSegments() []*segment {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	segments := slices.DeleteFunc(slices.Collect(maps.Values(m.contents.segments)), func(s *segment) bool { return !s.id.isAfter(m.durable.last) })
	slices.SortFunc(segments, func(a, b *segment) int { return a.id.compare(b.id) })
	return segments
}
