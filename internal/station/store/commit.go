package store

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/scheduler/bundling"
	"courier/internal/station/spool"
	"courier/internal/station/store/directory"
	"courier/internal/storage/buffer"
)

const (
	// A file up to maxSmallFileBytes is read into memory and shares a spool file with others.
	maxSmallFileBytes = 4 << 20
	// smallFileMemoryBytes limits the small files that are read and not yet durable.
	smallFileMemoryBytes = 32 << 20

	maxBatchBytes        = 8 << 20
	maxConcurrentBatches = 3
	// A batch of members stays open while each memberJoinInterval adds one, up to minMemberBatchCount. On a disk with a fast
	// fsync, it would otherwise have a file or two, and memory and disk space follow the number of batches.
	memberJoinInterval  = time.Millisecond
	minMemberBatchCount = 256

	// maxStreamCount limits the large files that are copied at once. Urgent files have streams of
	// their own.
	maxStreamCount       = 6
	maxUrgentStreamCount = 2
)

// payload is a source on its way into a spool file.
type payload struct {
	source       *source
	data         []byte  // the payload of a small file
	replaced     *source // an earlier copy of the same file, or nil
	releaseSpace func()
}

// A batchKey is equal for the files that may share a group commit. It is zero for those that travel alone.
type batchKey struct {
	isMember bool
	class    bundling.Class
}

// batch is the small files of one group commit.
type batch struct {
	payloads  []payload
	sizeBytes int
	done      chan struct{}
	err       error
}

func (a *acceptance) newPayload(src *source, data []byte) payload {
	p := payload{source: src, data: data, replaced: a.replaced, releaseSpace: a.releaseSpace}
	if a.lost != nil && a.lost.ID == src.ID {
		p.replaced = a.lost
	}
	return p
}

func (s *Station) acquireStream(in *input) (release func(), err error) {
	streams := s.streams
	if in.Priority == manifest.PriorityUrgent {
		streams = s.urgentStreams
	}
	return func() { streams.Release(1) }, streams.Acquire(in.ctx, 1)
}

// storeLargeFile streams the input into a spool file of its own.
func (s *Station) storeLargeFile(a *acceptance) (*source, error) {
	releaseStream, err := s.acquireStream(a.input)
	if err != nil {
		return nil, err
	}
	defer releaseStream()
	file, writer, err := s.createSpool()
	if err != nil {
		return nil, err
	}
	writer.ExpectBytes(a.reservedBytes)
	src, err := s.encodeInput(a, writer)
	if err != nil {
		return nil, errors.Join(err, writer.Abort())
	}
	writer.Append(src.cachedManifest.Encoded)
	return src, s.commitSpool(file, writer, []payload{a.newPayload(src, nil)})
}

// storeSmallFile encodes and signs the input on the calling goroutine, then joins a batch.
func (s *Station) storeSmallFile(a *acceptance) (*source, error) {
	if err := s.memory.smallFiles.Acquire(a.ctx, a.info.Size()); err != nil {
		return nil, err
	}
	defer s.memory.smallFiles.Release(a.info.Size())
	var data []byte
	if a.info.Size() < buffer.AlignmentBytes { // The pool costs more than so short an allocation.
		data = make([]byte, a.info.Size())
	} else {
		data = buffer.Acquire(int(a.info.Size()))
		defer buffer.Release(data)
	}
	encoded := bytes.NewBuffer(data[:0]) // a payload is never longer than its content
	a.isMember = s.isMember(a)
	src, err := s.encodeInput(a, encoded)
	if err != nil {
		return nil, err
	}
	s.markCommitting(a)
	var key batchKey
	if a.isMember {
		key = batchKey{true, bundling.Class{Priority: src.Priority, LossTolerance: src.LossTolerance}}
	}
	a.releaseProcessor()
	return src, s.joinBatch(key, a.newPayload(src, encoded.Bytes()))
}

// markCommitting counts a in s.committingCount until its reservation ends.
func (s *Station) markCommitting(a *acceptance) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.committingCount++
	releaseReservation := a.releaseSpace
	a.releaseSpace = sync.OnceFunc(func() {
		s.committingCount--
		releaseReservation()
	})
}

// joinBatch returns once p is durable. The first file of a batch commits it, and others join for
// as long as it waits for its turn, so a lone file that travels alone is never delayed.
func (s *Station) joinBatch(key batchKey, p payload) error {
	s.batchMutex.Lock()
	b := s.openBatches[key]
	isFirst := b == nil || b.sizeBytes+len(p.data) > maxBatchBytes || len(b.payloads) == directory.MaxEntryCount
	if isFirst {
		b = &batch{done: make(chan struct{})}
		s.openBatches[key] = b
	}
	b.payloads = append(b.payloads, p)
	b.sizeBytes += len(p.data)
	s.batchMutex.Unlock()

	if isFirst {
		commit := s.writeSpool
		if key.isMember {
			commit = s.commitMembers
			s.waitForMembers(b)
		}
		s.batchSlots.Acquire()
		s.batchMutex.Lock()
		if s.openBatches[key] == b {
			delete(s.openBatches, key)
		}
		s.batchMutex.Unlock()
		b.err = commit(b.payloads)
		s.batchSlots.Release()
		close(b.done)
	}
	<-b.done
	return b.err
}

func (s *Station) waitForMembers(b *batch) {
	for previousCount, count := 0, 1; count > previousCount && count < minMemberBatchCount; {
		time.Sleep(memberJoinInterval)
		s.batchMutex.Lock()
		previousCount, count = count, len(b.payloads)
		s.batchMutex.Unlock()
	}
}

// writeSpool stores small files in a new spool file.
func (s *Station) writeSpool(payloads []payload) error {
	file, writer, err := s.fillSpool(payloads)
	if err != nil {
		return err
	}
	return s.commitSpool(file, writer, payloads)
}

func (s *Station) fillSpool(payloads []payload) (*spoolFile, *spool.Writer, error) {
	file, writer, err := s.createSpool()
	if err != nil {
		return nil, nil, err
	}
	if len(payloads) > 1 {
		writer.Append(encodeLeadingDirectory(payloads))
	}
	for _, p := range payloads {
		p.source.offset = writer.Offset()
		writer.Append(p.data)
		if m := p.source.cachedManifest; m != nil {
			writer.Append(m.Encoded)
		}
	}
	return file, writer, nil
}

func encodeLeadingDirectory(payloads []payload) []byte {
	leading := directory.Directory{Entries: make([]directory.Entry, 0, len(payloads))}
	var offset int64
	for _, p := range payloads {
		entry := p.source.describeEntry()
		entry.Offset = offset
		offset += entry.SizeBytes + int64(entry.ManifestBytes)
		leading.PayloadBytes += entry.SizeBytes
		leading.Entries = append(leading.Entries, entry)
	}
	return directory.EncodeLeading(leading)
}

// commitSpool makes a spool file durable and registers its sources.
func (s *Station) commitSpool(file *spoolFile, writer *spool.Writer, payloads []payload) error {
	if _, err := sealSpool(file, writer, payloads); err != nil {
		return err
	}
	s.registerSpool(file, payloads)
	return nil
}

// sealSpool makes a spool file durable, which is the moment of acceptance.
func sealSpool(file *spoolFile, writer *spool.Writer, payloads []payload) (directory.Directory, error) {
	for _, p := range payloads {
		p.source.spool = file
		file.payloadBytes += p.source.SizeBytes
		file.sources = append(file.sources, p.source)
	}
	described := file.describeDirectory()
	return described, writer.Commit(directory.Append(nil, described))
}

func (s *Station) registerSpool(file *spoolFile, payloads []payload) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range payloads {
		p.releaseSpace()
		if s.sources.Len() >= maxCachedManifests {
			p.source.cachedManifest = nil
		}
		old := p.replaced
		if old != nil && (s.sources.Get(old.ID) != old || old.ID != p.source.ID && !old.isUnsettled()) { // settled during the commit
			file.sources = slices.DeleteFunc(file.sources, func(src *source) bool { return src == p.source })
		}
	}
	s.indexNewSpool(file)
	s.addSpool(file)
	s.newestSources.addSources(slices.DeleteFunc(slices.Clone(file.sources), func(src *source) bool { return !src.isListed() }))
}
