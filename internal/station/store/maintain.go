package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/spool"
)

// Maintain is called about once a second, so its amounts per call are also rates.
const (
	// minIdleCalls delays disk-heavy work until a burst of sends or contacts has ended.
	minIdleCalls      = 10
	scrubBytesPerCall = 32 << 20
	// seekBytes is the scrub budget that opening a file costs.
	seekBytes = 256 << 10
	// scrubInterval is the minimum time between the starts of two passes over the backlog.
	scrubInterval = 7 * 24 * time.Hour
	// retryIntervalCalls separates the attempts to read a source after an I/O error.
	retryIntervalCalls = 60
	// minCompactionGainBytes keeps a spool file from being rewritten for a negligible gain.
	minCompactionGainBytes = 1 << 20
)

// maintenance is the progress of background work between calls of Maintain.
type maintenance struct {
	callCount     int
	tipsCheckedAt time.Time

	scrubStart  time.Time
	scrubQueue  []manifest.FileID
	scrubOffset int64 // in scrubQueue[0]
}

// Maintain implements [piece.Store]. It syncs the index, the history and the version table. When the station has been
// idle for a while it also compacts spool files, fills the parity cache and scrubs.
func (s *Station) Maintain(ctx context.Context, isIdle bool) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if s.maintenance.callCount++; s.maintenance.callCount%retryIntervalCalls == 0 {
		s.retryLostSources()
		s.salvageRequests.Notify()
	}
	s.mutex.Lock()
	s.sourcesByPath, s.copies.hasRequested = nil, nil
	s.mutex.Unlock()
	s.codec.Maintain()
	s.collectLayers()
	if now := s.options.Now(); now.Sub(s.maintenance.tipsCheckedAt).Abs() >= time.Hour {
		s.maintenance.tipsCheckedAt = now
		s.tips.RemoveExpired()
	}
	if s.getCopyBytes() > 0 && s.resendCount.Load() == 0 {
		s.enforceCopyLimits(-s.getBorrowedBytes(), false)
	}
	_, err := s.measureSpareDisk()
	s.producer.Maintain()
	err = errors.Join(err, s.removeObsoleteSpools(), s.releaseMembers(), s.history.Maintain(), s.syncRecords(), s.backlog.Maintain(s.syncRecords))
	err = errors.Join(err, s.archival.Save(), s.legacyBases.RemoveUnused(s.listReferencedBases))
	if !isIdle || s.improvements.IsRunning() {
		s.idleCallCount.Store(0)
	} else if s.idleCallCount.Add(1) >= minIdleCalls {
		err = errors.Join(err, s.compactSpool(), s.scrubMembers(ctx), s.scrubSources(ctx))
		s.producer.PrefillCache(ctx)
	}
	return errors.Join(err, s.compactIndex())
}

func (s *Station) syncRecords() error { return errors.Join(s.history.Sync(), s.index.Sync()) }

// retryLostSources offers the sources again whose spool file was unreadable and now exists. If one
// is still unreadable, the next read withdraws it again.
func (s *Station) retryLostSources() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, src := range s.lostSources {
		if src.loss == nil || src.loss.isPermanent {
			continue
		}
		if _, err := s.options.FS.Stat(s.spoolDirectory.GetPath(src.spool.name)); err == nil {
			src.loss = nil
			s.indexLoss(src)
			if src.isOffered() {
				s.offerPayload(src.Header)
			}
			s.maintenance.scrubQueue = append(s.maintenance.scrubQueue, id)
		}
	}
}

// countSourceBytes returns the size of the payloads that the store still needs. It requires Station.mutex.
func (file *spoolFile) countSourceBytes() (sizeBytes int64) {
	for _, src := range file.sources {
		sizeBytes += src.SizeBytes
	}
	return sizeBytes
}

// compactSpool rewrites one spool file of which at most half is still pending.
func (s *Station) compactSpool() error {
	var sources []*source
	s.mutex.Lock()
	for name, file := range s.shrunkSpools {
		delete(s.shrunkSpools, name)
		pendingBytes := file.countSourceBytes()
		if file.payloadBytes-pendingBytes >= max(pendingBytes, minCompactionGainBytes) {
			sources = slices.Clone(file.sources)
			break
		}
	}
	s.mutex.Unlock()

	var payloads []payload
	for _, src := range sources {
		reader, err := s.openSource(src.ID)
		if err != nil {
			return ignoreNotFound(err)
		}
		data, err := reader.ReadBytes(nil, 0, int(src.SizeBytes))
		if err := errors.Join(err, reader.content.Close()); err != nil {
			return ignoreNotFound(err)
		}
		m, err := s.getStoredManifest(src)
		if err != nil {
			return ignoreNotFound(err)
		}
		moved := newSource(m, src.secret, src.origin.Value())
		payloads = append(payloads, payload{source: moved, data: data, replaced: src, releaseSpace: func() {}})
	}
	if len(payloads) == 0 {
		return nil
	}
	return errors.Join(s.writeSpool(payloads), s.removeObsoleteSpools())
}

// ignoreNotFound drops the error of a file that was settled meanwhile, or whose loss is already reported.
func ignoreNotFound(err error) error {
	if errors.Is(err, piece.ErrNotFound) {
		return nil
	}
	return err
}

// scrubSources verifies, and thereby repairs, the next part of the backlog.
func (s *Station) scrubSources(ctx context.Context) error {
	m := &s.maintenance
	if now := s.options.Now(); len(m.scrubQueue) == 0 && now.Sub(m.scrubStart).Abs() >= scrubInterval {
		s.mutex.Lock()
		queue := make([]manifest.FileID, 0, s.sources.Len())
		for id := range s.sources.All {
			queue = append(queue, id)
		}
		s.mutex.Unlock()
		// The order is random, so a station that restarts before a pass ends still covers every file.
		rand.Shuffle(len(queue), func(i, j int) { queue[i], queue[j] = queue[j], queue[i] })
		if len(queue) > 0 {
			m.scrubStart, m.scrubQueue = now, queue
		}
	}
	for budgetBytes := int64(scrubBytesPerCall); budgetBytes > 0 && len(m.scrubQueue) > 0 && ctx.Err() == nil; {
		checkedBytes, err := s.scrubRange(m.scrubQueue[0], m.scrubOffset)
		m.scrubOffset += checkedBytes
		if checkedBytes < spool.SegmentDataBytes || err != nil {
			m.scrubQueue, m.scrubOffset = m.scrubQueue[1:], 0
		}
		if ignoreNotFound(err) != nil {
			return err
		}
		budgetBytes -= checkedBytes + seekBytes
	}
	return nil
}

// scrubRange verifies up to one segment of a file and its manifest from offset.
func (s *Station) scrubRange(id manifest.FileID, offset int64) (checkedBytes int64, err error) {
	reader, err := s.openSource(id)
	if err != nil {
		return 0, err
	}
	defer reader.content.Close()
	checkedBytes = min(reader.SizeBytes+int64(reader.manifestBytes)-offset, spool.SegmentDataBytes)
	if err := reader.content.ScrubContent(reader.offset+offset, int(checkedBytes)); err != nil {
		return 0, s.handleReadError(reader.source, err)
	}
	return checkedBytes, nil
}
