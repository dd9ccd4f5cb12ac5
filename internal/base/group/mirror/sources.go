package mirror

import (
	"cmp"
	"maps"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"courier/internal/format/wire"
	"courier/internal/storage/vfs"
)

// Renames are what limits the delivery of small files, so the leader leaves a described file where the base has staged it, and
// names that source in the segment's marker. Once the term has ended the base can change no local file, and the next
// one starts only after every earlier command has been applied.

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

// ClaimStaging precedes the start of the base, which takes a local file for proof that its committed rename was refused. If
// another leader may have delivered such a file since this member's last term, discard must durably remove all of them.
// An error ends the term.
func (f *FS) ClaimStaging(discard func() error) error {
	m := f.mirror
	m.applyMutex.Lock()
	err := m.finishStep() // No crash repeats a command whose source is local.
	m.applyMutex.Unlock()
	ownTerm, _ := vfs.ReadFile(m.fs, m.layout.getTermPath()) // Without it, the files are discarded.
	if lastTerm := m.getCheckpoint().last.term; err == nil && lastTerm != 0 && string(ownTerm) != strconv.FormatUint(lastTerm, 10) {
		err = discard()
	}
	if err != nil {
		f.endTerm(err)
		return err
	}
	_ = vfs.WriteFileAtomic(m.fs, m.layout.getTermPath(), strconv.AppendUint(nil, f.term, 10), 0o600) // After an error, the next term discards them.
	return nil
}

// ListSources returns the local files that a command of an earlier term may yet deliver, and their directories.
func (m *Mirror) ListSources() map[string]bool {
	paths := map[string]bool{}
	for _, s := range m.listUndurableSegments() {
		for _, path := range m.getSources(s.id) {
			paths[path], paths[filepath.Dir(path)] = true, true
		}
	}
	return paths
}

func (m *Mirror) getSources(id serial) map[serial]string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if s := m.contents.segments[id]; s != nil {
		return s.sources
	}
	return nil
}

// locateStaged returns the path of the staged file of o, which is in a segment with sources.
func (l *Layout) locateStaged(o *operation, sources map[serial]string) string {
	if path, isSource := sources[o.content]; isSource {
		return path
	}
	return l.locateContent(o.content, stagedSuffix)
}

// removeSources removes those of the commands up to last, which an import has overtaken. The next base would deliver them again.
func (m *Mirror) removeSources(last serial) (err error) {
	var directories []string
	for _, s := range m.listUndurableSegments() {
		for _, path := range slices.Sorted(maps.Values(m.getSources(s.id))) {
			if !s.id.isAfter(last) {
				err, directories = cmp.Or(err, vfs.RemoveIfExists(m.fs, path)), append(directories, filepath.Dir(path))
			}
		}
	}
	return cmp.Or(err, syncDirectories(m.fs, directories))
}

// listUndurableSegments returns those of the commands after the checkpoint, in their order.
func (m *Mirror) listUndurableSegments() []*segment {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	segments := slices.DeleteFunc(slices.Collect(maps.Values(m.contents.segments)), func(s *segment) bool { return !s.id.isAfter(m.durable.last) })
	slices.SortFunc(segments, func(a, b *segment) int { return a.id.compare(b.id) })
	return segments
}
