package mirror

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"courier/internal/storage/vfs"
)

const (
	releaseInterval = 250 * time.Millisecond
	// unusedBlobLifetime is how long a blob that was copied ahead waits for its delivery. It is copied again afterwards.
	unusedBlobLifetime = 10 * time.Minute
	// A member pins content for the others while 1/freeDiskShare of its disk and [Options.MinFreeBytes] are free, and otherwise
	// no more than is free.
	freeDiskShare = 10
)

var maxOpenBlobCount = vfs.GetDescriptorShare(16)

// A segment is the content of one command.
type segment struct {
	id serial
	// index is 0 until the command is applied.
	index         uint64
	sizeBytes     int64 // with the blobs
	blobs, staged []serial
	// sources has the paths of the staged files that the leader has left where they were. It is nil after the checkpoint.
	sources map[serial]string
	// isStaged reports that the marker is durable, or that none is needed. hasStagedFiles precedes it.
	isReceived, hasStagedFiles, isStaged atomic.Bool
	// wasStagedEarlier reports that the staged files are those of an earlier run.
	wasStagedEarlier atomic.Bool
}

// contentTable lists the complete files of the content directory.
type contentTable struct {
	segments map[serial]*segment
	// pinned has the applied segments in their order, and pending the others.
	pinned      []*segment
	pending     map[serial]*segment
	pinnedBytes int64
	// blobs has nil for a blob that is in the directory, and otherwise the open file.
	blobs     map[serial]vfs.File
	openCount int
	// unusedBlobs has the time of the last use of each blob that is in no segment.
	unusedBlobs map[serial]time.Time
	holdCounts  map[serial]int
	// completeIndex is the last command that every member has, and releaseIndex the last whose content none can ask for.
	completeIndex, releaseIndex uint64
	// overtaken is the last command of the latest import. The segments of earlier blobs may never arrive.
	overtaken serial
}

func (t *contentTable) markApplied(id serial, index uint64) {
	if s := t.pending[id]; s != nil {
		delete(t.pending, id)
		s.index, s.staged = index, nil
		t.pinned, t.pinnedBytes = append(t.pinned, s), t.pinnedBytes+s.sizeBytes
	}
}

func (l *Layout) listStaged(operations []*operation) (ids []serial) {
	for _, o := range operations {
		if l.isDelivery(o) {
			ids = append(ids, o.content)
		}
	}
	return ids
}

func (m *Mirror) addSegment(id serial, sizeBytes int64, operations []*operation, sources map[serial]string) *segment {
	s := &segment{id: id, sizeBytes: sizeBytes, sources: sources, staged: m.layout.listStaged(operations)}
	s.isStaged.Store(len(s.staged) == 0)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, o := range operations {
		if o.hasBlob() {
			s.blobs, s.sizeBytes, m.contents.blobs[o.content] = append(s.blobs, o.content), s.sizeBytes+o.sizeBytes, nil
			delete(m.contents.unusedBlobs, o.content)
		}
	}
	m.contents.segments[id], m.contents.pending[id] = s, s
	return s
}

func (m *Mirror) addBlob(id serial) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.contents.blobs[id], m.contents.unusedBlobs[id] = nil, time.Now()
}

// renewBlob reports whether the member has a blob, which then stays for unusedBlobLifetime at least.
func (m *Mirror) renewBlob(id serial) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, isUnused := m.contents.unusedBlobs[id]; isUnused {
		m.contents.unusedBlobs[id] = time.Now()
	}
	_, hasBlob := m.contents.blobs[id]
	return hasBlob
}

// holdBlobs is holdContents for the blobs of operations.
func (m *Mirror) holdBlobs(operations ...*operation) (release func()) {
	var ids []serial
	for _, o := range operations {
		if o.hasBlob() {
			ids = append(ids, o.content)
		}
	}
	return m.holdContents(ids...)
}

// holdContents keeps unused blobs and pending segments until release is called.
func (m *Mirror) holdContents(ids ...serial) (release func()) {
	addHolds := func(count int) {
		for _, id := range ids {
			m.mutex.Lock()
			if m.contents.holdCounts[id] += count; m.contents.holdCounts[id] == 0 {
				delete(m.contents.holdCounts, id)
			}
			m.mutex.Unlock()
			m.renewBlob(id)
		}
	}
	addHolds(1)
	return func() { addHolds(-1) }
}

func (m *Mirror) expireBlob(id serial) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, isUnused := m.contents.unusedBlobs[id]; isUnused {
		m.contents.unusedBlobs[id] = time.Time{}
	}
}

// expireBlobsUpTo also covers those that are still being fetched.
func (m *Mirror) expireBlobsUpTo(last serial) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.contents.overtaken = last
}

// unlinkBlobs leaves delivered files with one link each. It keeps as many of their blobs open as it can afford, and gives
// the others up. It requires the commands to be applied.
func (m *Mirror) unlinkBlobs(ids []serial) {
	for _, id := range ids {
		path := m.layout.locateContent(id, blobSuffix)
		file, err := m.fs.OpenFile(path, os.O_RDONLY, 0)
		if err != nil {
			continue
		}
		m.mutex.Lock()
		if _, isKept := m.contents.blobs[id]; isKept && m.contents.openCount < maxOpenBlobCount {
			m.contents.blobs[id], m.contents.openCount = file, m.contents.openCount+1
		} else {
			_ = file.Close()
			delete(m.contents.blobs, id)
		}
		m.mutex.Unlock()
		_ = m.fs.Remove(path) // Its release tries again.
	}
}

// listPinnedBlobs returns those of the applied commands, the newest first.
func (m *Mirror) listPinnedBlobs() (ids []serial) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, s := range slices.Backward(m.contents.pinned) {
		ids = append(ids, s.blobs...)
	}
	return ids
}

func (m *Mirror) removeStaged(ids []serial) {
	for _, id := range ids {
		_ = m.fs.Remove(m.layout.locateContent(id, stagedSuffix)) // The next start removes what is left.
	}
}

// loadContents keeps the content of the commands after the checkpoint, and removes every other file. A member
// that needs what this one had pinned gets it from a third, or copies the directories.
func (m *Mirror) loadContents() error {
	m.contents = contentTable{
		segments: map[serial]*segment{}, pending: map[serial]*segment{}, blobs: map[serial]vfs.File{}, unusedBlobs: map[serial]time.Time{}, holdCounts: map[serial]int{},
	}
	paths, err := listContents(m.fs, m.layout)
	if err != nil {
		return err
	}
	isKept := map[string]bool{}
	for _, fileName := range slices.Sorted(maps.Keys(paths)) {
		var id serial
		if _, err := fmt.Sscanf(fileName, "%d-%d", &id.term, &id.number); err != nil || fileName != id.String()+segmentSuffix || !id.isAfter(m.durable.last) {
			continue
		}
		encoded, _ := m.readSegment(id) // The command's turn finds the damage.
		operations, _ := m.layout.decodeOperations(encoded)
		sources, isMarked, err := m.readMarker(id)
		if err != nil {
			return err
		}
		// A segment says that its blobs are complete. One that a power loss has kept without a blob was never confirmed, and
		// must go before that blob is fetched again, because a crash can leave a part of it.
		if !isMarked && slices.ContainsFunc(operations, func(o *operation) bool { return o.hasBlob() && paths[o.content.String()+blobSuffix] == "" }) {
			continue
		}
		isKept[fileName], isKept[id.String()+markerSuffix] = true, isMarked
		for _, o := range operations {
			isKept[o.content.String()+blobSuffix], isKept[o.content.String()+stagedSuffix] = true, isMarked
		}
		s := m.addSegment(id, int64(len(encoded)), operations, sources)
		s.isReceived.Store(isMarked)
		s.isStaged.Store(isMarked)
		s.wasStagedEarlier.Store(isMarked)
	}
	if err := m.fs.SyncDirectory(m.layout.getContentDirectory()); err != nil { // A killed process may not have synced a marker.
		return err
	}
	for _, fileName := range slices.Sorted(maps.Keys(paths)) {
		if isPlanned := m.durable.need != needsNoCopy && strings.HasSuffix(fileName, importSuffix); !isKept[fileName] && !isPlanned {
			err = cmp.Or(err, vfs.RemoveIfExists(m.fs, paths[fileName]))
		}
	}
	return cmp.Or(err, m.fs.SyncDirectory(m.layout.getContentDirectory())) // No removed segment or blob may return.
}

// listContents creates the content directories, and returns the paths of their files by name.
func listContents(fileSystem vfs.FS, layout *Layout) (map[string]string, error) {
	paths := map[string]string{}
	for _, directory := range layout.listContentDirectories() {
		entries, err := fileSystem.ReadDir(directory)
		if isAbsent(err) {
			err = vfs.MkdirAllSynced(fileSystem, directory, 0o700)
		}
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if !entry.IsDir() {
				paths[entry.Name()] = directory + "/" + entry.Name()
			}
		}
	}
	return paths, fileSystem.SyncDirectory(layout.Directory) // A killed process may have created one.
}

// removeContents durably empties the content directories.
func removeContents(fileSystem vfs.FS, layout *Layout) error {
	paths, err := listContents(fileSystem, layout)
	for _, path := range slices.Sorted(maps.Values(paths)) {
		err = cmp.Or(err, fileSystem.Remove(path))
	}
	return cmp.Or(err, syncDirectories(fileSystem, layout.listContentDirectories()))
}

// Release reports that every member has the commands up to completeIndex, and that the log has dropped those up to droppedIndex.
// It precedes the [Mirror.Enqueue] of later commands, because a mirror that lacks droppedIndex must copy the directories first.
func (m *Mirror) Release(completeIndex, droppedIndex uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.contents.completeIndex, m.contents.releaseIndex = completeIndex, max(completeIndex, droppedIndex)
	if m.droppedIndex = droppedIndex; m.requiredIndex < droppedIndex && m.durable.index < droppedIndex {
		m.requiredIndex = droppedIndex
		m.work.Notify()
	}
}

func (m *Mirror) runReleases(ctx context.Context) {
	for ticks := time.Tick(releaseInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			m.releaseContents()
		}
	}
}

// GetSpace counts the content that is pinned beyond the margin of freeDiskShare as free, because new files displace it. That
// is too much while its files are still in the tree, until less than the margin is really free.
func (m *Mirror) GetSpace(path string) (vfs.Space, error) {
	space, err := m.fs.GetSpace(path)
	surplusBytes := m.GetProgress().PinnedBytes - max(space.TotalBytes/freeDiskShare, m.options.MinFreeBytes)
	if err != nil || surplusBytes <= 0 {
		return space, err
	}
	info, err := m.fs.Stat(path)
	if own, ownErr := m.fs.Stat(m.layout.Directory); err == nil && ownErr == nil && vfs.IsSameDevice(info, own) {
		space.FreeBytes = min(space.TotalBytes, space.FreeBytes+surplusBytes)
	}
	return space, err
}

func (m *Mirror) releaseContents() {
	space, _ := m.GetSpace(m.layout.Directory) // A disk that fails has no space.
	segments, blobs := m.takeReleased(space.FreeBytes)
	var staged []serial
	for _, s := range segments {
		// The staged files of a command that a copy of the directories has overtaken are not needed either.
		blobs, staged = append(blobs, s.blobs...), append(staged, s.staged...)
		for _, suffix := range []string{segmentSuffix, markerSuffix} {
			_ = m.fs.Remove(m.layout.locateContent(s.id, suffix)) // The next start removes what is left.
		}
	}
	m.removeStaged(staged)
	for _, id := range blobs {
		_ = m.fs.Remove(m.layout.locateContent(id, blobSuffix)) // The next start removes what is left.
	}
}

// takeReleased removes from the table what is no longer needed. No checkpoint precedes any of the segments.
func (m *Mirror) takeReleased(budgetBytes int64) (segments []*segment, blobs []serial) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	t := &m.contents
	for len(t.pinned) > 0 && t.pinned[0].index <= m.durable.index && (t.pinned[0].index <= t.releaseIndex || t.pinnedBytes > budgetBytes) {
		segments, t.pinnedBytes, t.pinned = append(segments, t.pinned[0]), t.pinnedBytes-t.pinned[0].sizeBytes, t.pinned[1:]
	}
	for id, s := range t.pending {
		if !id.isAfter(m.durable.last) && t.holdCounts[id] == 0 {
			segments = append(segments, s)
			delete(t.pending, id)
		}
	}
	for _, s := range segments {
		delete(t.segments, s.id)
		for _, id := range s.blobs {
			if file := t.blobs[id]; file != nil {
				_, t.openCount = file.Close(), t.openCount-1
			}
			delete(t.blobs, id)
		}
	}
	for _, id := range slices.Collect(maps.Keys(t.unusedBlobs)) {
		isExpired := time.Since(t.unusedBlobs[id]) > unusedBlobLifetime || !id.isAfter(t.overtaken)
		if id.term < m.durable.last.term || isExpired && t.holdCounts[id] == 0 {
			blobs = append(blobs, id)
			delete(t.unusedBlobs, id)
			delete(t.blobs, id)
		}
	}
	return segments, blobs
}
