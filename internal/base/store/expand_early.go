package store

import (
	"slices"
	"time"

	"courier/internal/base/store/staging"
	"courier/internal/format/compression"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

// This file expands a large compressed payload while it arrives, when its blocks are still in the page cache. Nothing relies on
// that prefix of the content: it is not journaled, and the read-back checks it with the rest. See journal/early-expansion.md.

// earlyLimits are fields so that tests can use small files.
type earlyLimits struct {
	// minPayloadBytes take a hard disk 16 times as long as the two seeks that bring the last piece first.
	minPayloadBytes int64
	// A step expands at least minStepBytes of content, which keeps several coders busy.
	minStepBytes int64
	// idleTimeout after its last step, a prefix gives its space back.
	idleTimeout time.Duration
}

var defaultEarlyLimits = earlyLimits{minPayloadBytes: 32 << 20, minStepBytes: 8 << 20, idleTimeout: time.Minute}

// An earlyExpansion is guarded by Store.mutex.
type earlyExpansion struct {
	isRunning bool
	// isPaused is set while the pieces that have been requested do not complete the file, and hasEnded after an error or
	// the start of an assembly.
	isPaused, hasEnded bool
	table              *compression.Table
	arrivedBytes       int64 // at the start of the payload
	// expandedBytes of the content are written, and submittedBytes of those have been passed to the device.
	expandedBytes, submittedBytes int64
	lastStepTime                  time.Time
}

// isOnlyCompressed reports whether the chunks of a payload are those of one file's content.
func isOnlyCompressed(secret *manifest.Secret) bool {
	return !secret.Encoding.IsZero() && !secret.Delta.IsSpliced() && !secret.IsBundle()
}

// OrderRanges implements [piece.RangeOrderer]. The last data piece has the chunk table, without which nothing can be expanded.
func (s *Store) OrderRanges(m *manifest.Manifest, ranges []piece.Range) {
	if m.SizeBytes < s.earlyLimits.minPayloadBytes || len(ranges) == 0 {
		return
	}
	if secret, err := m.Open(s.options.Key); err != nil || !isOnlyCompressed(&secret) {
		return // The first writer reports the error.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	indexes := piece.CollectIndexes(ranges)
	if file := s.files[m.ID]; file != nil {
		indexes = indexes.Union(file.FindCompletePieces(staging.BlockWritten))
		file.early.isPaused = indexes.Len() < int(m.K)
	}
	if position := slices.IndexFunc(ranges, func(r piece.Range) bool { return r.Index == m.K-1 }); position > 0 && indexes.Len() >= int(m.K) {
		last := ranges[position]
		copy(ranges[1:], ranges[:position])
		ranges[0] = last
	}
}

// startEarlyExpansion follows a write of blocks. Complete files that wait for a worker have the cores first. It requires mutex.
func (s *Store) startEarlyExpansion(file *stagedFile) {
	e := &file.early
	if e.isRunning || file.SizeBytes < s.earlyLimits.minPayloadBytes || !isOnlyCompressed(&file.secret) || s.largePool.hasQueue() || !s.hasEarlyStep(file) {
		return
	}
	if file.isIncrement() || e.table == nil && (file.content.MayExist || s.intents[file.ID]) { // The content may be complete.
		e.hasEnded = true
		return
	}
	e.isRunning = s.beginAccess(file)
	s.workers.Go(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for s.hasEarlyStep(file) {
			if err := s.runEarlyStep(file); err != nil {
				e.hasEnded = true // The assembly meets the error again, and handles it.
			}
		}
		e.isRunning = false
		s.endAccess(file)
	})
}

// hasEarlyStep requires mutex.
func (s *Store) hasEarlyStep(file *stagedFile) bool {
	e := &file.early
	switch {
	case e.isPaused || e.hasEnded || file.state != stateReceiving:
		return false
	case e.table == nil:
		return file.FindDataEnd(file.SizeBytes-int64(file.secret.Encoding.TableBytes)) == file.SizeBytes
	}
	return s.findEarlyStepEnd(file)-e.expandedBytes >= s.earlyLimits.minStepBytes
}

// findEarlyStepEnd leaves the last chunk to the assembly, which takes a content of the full size for finished. It requires mutex.
func (s *Store) findEarlyStepEnd(file *stagedFile) int64 {
	e, lastChunkOffset := &file.early, (file.getContentBytes()-1)/compression.ChunkBytes*compression.ChunkBytes
	e.arrivedBytes = file.FindDataEnd(e.arrivedBytes)
	return min(e.table.CountDecodableBytes(e.arrivedBytes), e.expandedBytes+2*staging.RunBytes, lastChunkOffset)
}

// runEarlyStep reads the table or extends the content. It releases mutex meanwhile.
func (s *Store) runEarlyStep(file *stagedFile) error {
	e := &file.early
	table, endOffset := e.table, int64(0)
	step := &expansion{store: s, file: file, writtenBytes: e.expandedBytes, submittedBytes: e.submittedBytes}
	if table != nil {
		endOffset = s.findEarlyStepEnd(file)
	}
	s.mutex.Unlock()
	err := file.Data.Read(func(data vfs.File) (err error) {
		if availableBytes, _ := s.getAvailableSpace(); availableBytes < 2*file.getContentBytes() {
			return errNoExpansionSpace // Only an assembly may evict other files, or consume its payload.
		}
		if table == nil {
			table, err = compression.ReadTable(data, file.SizeBytes, file.secret.Encoding)
			return err
		}
		return file.content.WriteVolatile(func(content vfs.File) error {
			step.content = content
			return s.codec.DecodeRange(s.lifetime, step, &staging.RunReader{File: data}, table, step.writtenBytes, endOffset)
		})
	})
	s.mutex.Lock()
	e.table, e.expandedBytes, e.submittedBytes, e.lastStepTime = table, step.writtenBytes, step.submittedBytes, time.Now()
	if table != nil && file.state.hasBlocks() {
		s.earlyFiles[file.ID] = file
	}
	return err
}

// takeEarlyPrefix returns the expansion that continues the content of file. Its assembly calls it.
func (s *Store) takeEarlyPrefix(file *stagedFile) *expansion {
	s.mutex.Lock()
	e := &expansion{store: s, file: file, writtenBytes: file.early.expandedBytes, submittedBytes: file.early.submittedBytes}
	file.early = earlyExpansion{hasEnded: true}
	delete(s.earlyFiles, file.ID)
	s.mutex.Unlock()
	if e.writtenBytes > 0 {
		if info, err := s.fs.Stat(file.content.Path); err != nil || info.Size() != e.writtenBytes {
			e.writtenBytes, e.submittedBytes = 0, 0
		}
	}
	return e
}

// removeIdlePrefixes frees the contents of the files whose transfer was cut, because admission does not count them.
func (s *Store) removeIdlePrefixes() error {
	s.mutex.Lock() // also during the removals, because a new step would create the content again
	defer s.mutex.Unlock()
	for _, file := range s.earlyFiles {
		isIdle := !file.early.isRunning && !file.HasWriter() && time.Since(file.early.lastStepTime) >= s.earlyLimits.idleTimeout
		if isIdle && file.state.acceptsWrites() {
			if err := s.removePrefix(file); err != nil {
				return err
			}
		}
	}
	return nil
}

// removePrefix requires mutex, and that nothing accesses the content.
func (s *Store) removePrefix(file *stagedFile) error {
	if !s.intents[file.ID] {
		if err := file.content.Remove(); err != nil {
			return err
		}
		file.content.MayExist = false
	}
	file.early = earlyExpansion{}
	delete(s.earlyFiles, file.ID)
	return nil
}

// removeRecoveredPrefix removes a content that a crash has left incomplete.
func (s *Store) removeRecoveredPrefix(file *stagedFile) error {
	if !file.content.MayExist || !isOnlyCompressed(&file.secret) {
		return nil
	}
	if info, err := s.fs.Stat(file.content.Path); err != nil || info.Size() >= file.getContentBytes() {
		return err
	}
	return s.removePrefix(file)
}
