package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"

	"courier/internal/format/wire"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

// A member takes the content of a command in two steps. It has received the content once the segment and the blobs are
// durable, which is all that the commit waits for. It then creates a staged file for each delivery, and a marker once those
// are durable. With the marker, a staged file that is absent has been delivered.

const (
	// stagerCount goroutines fetch the blobs of a segment, or create its staged files.
	stagerCount = 4
	// stagingSlotCount lets one set of files be written while another is synced.
	stagingSlotCount = 2
	// maxUnstagedCount files are confirmed ahead of their staging. A new leader must stage them before it serves.
	maxUnstagedCount = 16 << 10
)

// maxOpenFileCount staged files share a sync, and so do maxOpenBlobsPerStager blobs, of which several segments arrive at once.
var (
	maxOpenFileCount      = min(vfs.GetDescriptorShare(16), 4096)
	maxOpenBlobsPerStager = min(vfs.GetDescriptorShare(256), 256)
)

func describeSegment(id serial, encoded []byte, operations []*operation) command {
	return command{commandSegment, id, int64(len(encoded)), countBlobBytes(operations), wire.AppendUint64(nil, xxhash.Sum64(encoded))}
}

// countBlobBytes leaves out the blobs that are copied ahead.
func countBlobBytes(operations []*operation) (sizeBytes int64) {
	for _, o := range operations {
		if o.hasBlob() && !o.isCopiedAhead {
			sizeBytes += o.sizeBytes
		}
	}
	return sizeBytes
}

func (c *command) describesSegment(encoded []byte) bool {
	return bytes.Equal(wire.AppendUint64(nil, xxhash.Sum64(encoded)), c.body)
}

func (m *Mirror) readSegment(id serial) ([]byte, error) {
	file, err := m.fs.OpenFile(m.layout.locateContent(id, segmentSuffix), os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	sizeBytes, err := file.Size()
	if err != nil {
		return nil, err
	}
	encoded := make([]byte, sizeBytes)
	_, err = io.ReadFull(io.NewSectionReader(file, 0, sizeBytes), encoded)
	return encoded, err
}

// readOperations returns an error wrapping errReleased if the segment of c is damaged.
func (m *Mirror) readOperations(c command) ([]*operation, error) {
	encoded, err := m.readSegment(c.id)
	if isAbsent(err) || vfs.IsUnreadable(err) || err == nil && !c.describesSegment(encoded) {
		return nil, fmt.Errorf("%w: segment %s is damaged", errReleased, c.id) // Staging it again could repeat a delivery.
	} else if err != nil {
		return nil, err
	}
	return m.layout.decodeOperations(encoded)
}

// fetchSegment returns once the member has received the content of c, which is not committed yet, and stages it afterwards.
func (m *Mirror) fetchSegment(ctx context.Context, c command) error {
	if err := m.receiveSegment(ctx, c, rankLeaderFirst); err != nil {
		return err
	}
	m.mutex.Lock()
	var fileCount int64
	if s := m.contents.pending[c.id]; s != nil {
		fileCount = int64(min(len(s.staged), maxUnstagedCount))
	}
	m.mutex.Unlock()
	if fileCount == 0 {
		return nil
	}
	if err := m.unstagedFiles.Acquire(ctx, fileCount); err != nil {
		return err
	}
	m.tasks.Go(func() {
		defer m.unstagedFiles.Release(fileCount)
		_ = m.stageSegment(c) // The command's turn repeats it.
	})
	return nil
}

// prepareSegment receives and stages the content of the committed command index. A majority has that, so it spares the leader.
func (m *Mirror) prepareSegment(ctx context.Context, c command, index uint64) error {
	err := m.receiveSegment(ctx, c, rankFollowersFirst)
	if missing, isMissing := errors.AsType[missingContent](err); isMissing && missing.completeIndex >= index {
		return fmt.Errorf("%w: %s", errReleased, missing.cause.Error())
	} else if err != nil {
		return err
	}
	return m.stageSegment(c)
}

// useSegment calls use unless the member has applied id, and shares that with a concurrent call of the same suffix. The
// argument of use is nil if the member has no segment.
func (m *Mirror) useSegment(id serial, suffix string, use func(*segment) error) error {
	_, err, _ := m.fetches.Do(id.String()+suffix, func() (any, error) {
		defer m.holdContents(id)()
		m.mutex.Lock()
		s, isNeeded := m.contents.segments[id], id.isAfter(m.durable.last)
		m.mutex.Unlock()
		if !isNeeded {
			return nil, nil
		}
		return nil, use(s)
	})
	return err
}

func (m *Mirror) receiveSegment(ctx context.Context, c command, rank peerRank) error {
	return m.useSegment(c.id, segmentSuffix, func(s *segment) error {
		if s != nil && s.isReceived.Load() {
			return nil
		}
		var encoded []byte
		if s != nil { // It is from an earlier run, which may not have synced it.
			encoded, _ = m.readSegment(c.id)
		}
		if !c.describesSegment(encoded) {
			encoded = make([]byte, c.sizeBytes)
			if err := m.fetchFiles(ctx, []serial{c.id}, segmentSuffix, rank, func(_ int, source io.Reader) error {
				if _, err := io.ReadFull(source, encoded); err != nil || c.describesSegment(encoded) {
					return err
				}
				return ErrDamagedContent
			}); err != nil {
				return err
			}
		}
		operations, err := m.layout.decodeOperations(encoded)
		if err != nil {
			return err
		}
		defer m.holdBlobs(operations...)()
		if err := m.fetchSegmentBlobs(ctx, operations, rank); err != nil {
			return err
		}
		err = m.saveContent(c.id, segmentSuffix, encoded)
		m.addSegment(c.id, int64(len(encoded)), operations, nil).isReceived.Store(err == nil) // After an error it is still released.
		return err
	})
}

// fetchSegmentBlobs keeps the blobs that it has got, also after an error.
func (m *Mirror) fetchSegmentBlobs(ctx context.Context, operations []*operation, rank peerRank) error {
	var tasks []func() error
	var blobs []*operation
	for _, o := range operations {
		if o.isCopiedAhead {
			tasks = append(tasks, func() error { return m.fetchAhead(ctx, o.getBlob(), rankFollowersFirst) })
		} else if o.hasBlob() {
			blobs = append(blobs, o)
		}
	}
	for run := range slices.Chunk(blobs, min(max(len(blobs)/stagerCount, 1), maxOpenBlobsPerStager)) {
		tasks = append(tasks, func() error { return m.fetchBlobs(ctx, run, rank) })
	}
	return runStagers(tasks)
}

func runStagers(tasks []func() error) error {
	return cmp.Or(concurrency.RunEach(stagerCount, tasks, func(task func() error) error { return task() })...)
}

// saveContent writes a segment or a marker in place, which keeps any confirmed bytes. A checksum shows whether a crash has torn it.
func (m *Mirror) saveContent(id serial, suffix string, encoded []byte) error {
	file, err := m.fs.OpenFile(m.layout.locateContent(id, suffix), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(encoded, 0); err == nil {
		err = file.Truncate(int64(len(encoded)))
	}
	if err == nil {
		err = runConcurrently(file.Sync, func() error { return m.fs.SyncDirectory(m.layout.getContentDirectory()) })
	}
	return errors.Join(err, file.Close())
}

// saveOwnSegment makes the leader receive and stage a segment, whose blobs and staged files are synced.
func (m *Mirror) saveOwnSegment(id serial, encoded []byte, operations []*operation) error {
	var sources map[serial]string
	err := runConcurrently(func() error { return m.saveContent(id, segmentSuffix, encoded) }, func() (err error) {
		sources, err = m.saveMarker(id, operations)
		return err
	})
	s := m.addSegment(id, int64(len(encoded)), operations, sources)
	s.isReceived.Store(true) // After an error it is never proposed.
	s.isStaged.Store(true)
	return err
}

// stageSegment requires the member to have received c.
func (m *Mirror) stageSegment(c command) error {
	return m.useSegment(c.id, markerSuffix, func(s *segment) error {
		if s == nil {
			return fmt.Errorf("segment %s is not in %s", c.id, m.layout.getContentDirectory())
		} else if s.isStaged.Load() {
			return nil
		}
		if !s.hasStagedFiles.Load() {
			operations, err := m.readOperations(c)
			if err != nil {
				return err
			}
			if err := m.createStagedFiles(operations); err != nil {
				m.removeStaged(m.layout.listStaged(operations))
				return err
			}
			s.hasStagedFiles.Store(true)
		}
		err := m.saveContent(c.id, markerSuffix, nil)
		s.isStaged.Store(err == nil)
		return err
	})
}

// createStagedFiles returns once the files and their names are durable.
func (m *Mirror) createStagedFiles(operations []*operation) error {
	deliveries := slices.DeleteFunc(slices.Clone(operations), func(o *operation) bool { return !m.layout.isDelivery(o) })
	shards := map[string]bool{}
	for _, o := range deliveries {
		shards[m.layout.locateShard(o.content.number)] = true
	}
	for part := range slices.Chunk(deliveries, maxOpenFileCount) {
		if err := m.stageFiles(part); err != nil {
			return err
		}
	}
	return syncDirectories(m.fs, slices.Collect(maps.Keys(shards)))
}

// stageFiles writes all files before it syncs any.
func (m *Mirror) stageFiles(operations []*operation) error {
	m.stagingSlots.Acquire()
	defer m.stagingSlots.Release()
	files := make([]vfs.File, len(operations))
	var tasks []func() error
	for start := 0; start < len(operations); start += shardRunLength {
		tasks = append(tasks, func() (err error) {
			for index := start; index < min(start+shardRunLength, len(operations)) && err == nil; index++ {
				o := operations[index]
				if path := m.layout.locateContent(o.content, stagedSuffix); o.hasBlob() {
					files[index], err = m.stageBlob(o, path)
				} else {
					files[index], err = m.writeFile(path, bytes.NewReader(o.data), int64(len(o.data)), o.mode, o.modTime)
				}
			}
			return err
		})
	}
	err := runStagers(tasks)
	return cmp.Or(syncAndClose(files), err)
}

// stageBlob links the blob of o to path. It returns the file if that needs an fsync.
func (m *Mirror) stageBlob(o *operation, path string) (vfs.File, error) {
	if err := m.linkOrCopy(m.layout.locateContent(o.content, blobSuffix), path); err != nil || !o.isCopiedAhead {
		return nil, err
	}
	file, err := m.fs.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	return file, m.setAttributes(path, o.mode, o.modTime)
}
