package store

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"courier/internal/format/manifest"
	"courier/internal/scheduler/bundling"
	"courier/internal/station/spool"
	"courier/internal/station/store/directory"
	"courier/internal/station/store/ingest"
	"courier/internal/storage/buffer"
)

const (
	// A file up to maxSmallFileBytes is read into memory and shares a spool file with others.
	maxSmallFileBytes = 4 << 20
	// smallFileMemoryBytes limits the small files that are read and not yet durable.
	smallFileMemoryBytes = 32 << 20

	maxBatchBytes        = 8 << 20
	maxConcurrentBatches = 3
	// A batch of members stays open while files keep arriving, up to minMemberBatchCount. On a disk with a fast
	// fsync, it would otherwise have a file or two, and memory and disk space follow the number of batches.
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

func (a *acceptance) newPayload(src *source, data []byte) payload {
	p := payload{source: src, data: data, replaced: a.replaced, releaseSpace: a.releaseSpace}
	if a.lost != nil && a.lost.ID == src.ID {
		p.replaced = a.lost
	}
	return p
}

func (s *Station) acquireStream(in *ingest.Input) (release func(), err error) {
	streams := s.streams
	if in.Priority == manifest.PriorityUrgent {
		streams = s.urgentStreams
	}
	return func() { streams.Release(1) }, streams.Acquire(in.Context, 1)
}

// storeLargeFile streams the input into a spool file of its own.
func (s *Station) storeLargeFile(a *acceptance) (*source, error) {
	releaseStream, err := s.acquireStream(a.Input)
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
	if err := s.memory.smallFiles.Acquire(a.Context, a.Info.Size()); err != nil {
		return nil, err
	}
	defer s.memory.smallFiles.Release(a.Info.Size())
	var data []byte
	if a.Info.Size() < buffer.AlignmentBytes { // The pool costs more than so short an allocation.
		data = make([]byte, a.Info.Size())
	} else {
		data = buffer.Acquire(int(a.Info.Size()))
		defer buffer.Release(data)
	}
	encoded := bytes.NewBuffer(data[:0]) // a payload is never longer than its content
	a.isMember = s.isMember(a)
	src, err := s.encodeInput(a, encoded)
	if err != nil {
		return nil, err
	}
	s.markCommitting(a)
	a.ReleaseProcessor()
	p := a.newPayload(src, encoded.Bytes())
	if !a.isMember {
		return src, s.commits.Join(batchKey{}, p, len(p.data), 1, s.writeSpool)
	}
	key := batchKey{true, bundling.Class{Priority: src.Priority, LossTolerance: src.LossTolerance}}
	return src, s.commits.Join(key, p, len(p.data), minMemberBatchCount, s.commitMembers)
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

// writeSpool stores small files in a new spool file.
func (s *Station) writeSpool(payloads []payload) error {
	file, writer, err := s.createSpool()
	if err != nil {
		return err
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
	return s.commitSpool(file, writer, payloads)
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

// commitSpool makes a spool file durable, which is the moment of acceptance, and registers its sources.
func (s *Station) commitSpool(file *spoolFile, writer *spool.Writer, payloads []payload) error {
	for _, p := range payloads {
		p.source.spool = file
		file.payloadBytes += p.source.SizeBytes
		file.sources = append(file.sources, p.source)
	}
	if err := writer.Commit(directory.Append(nil, file.describeDirectory())); err != nil {
		return err
	}
	s.registerSpool(file, payloads)
	return nil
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
	s.registerFile(file)
}

// registerFile requires s.mutex.
func (s *Station) registerFile(file *spoolFile) {
	s.index.AddFile(file.name, file.describeDirectory())
	s.addSpool(file)
	s.newestSources.addSources(slices.DeleteFunc(slices.Clone(file.sources), func(src *source) bool { return !src.isListed() }))
}
