package events

import (
	"errors"
	"log/slog"
	"slices"

	"courier/internal/storage/concurrency"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// An eventLog is the open replicas, which are equal. After an error it must be closed.
type eventLog struct {
	replicas []replica
	logger   *slog.Logger
	// checkpoint covers every durable batch.
	checkpoint
	starts []int64  // of the segments
	tail   []*batch // the last segment

	files        []*recordlog.Log // the last segment of each replica, once it has been written to
	tailBytes    int
	maxTailBytes int
}

// openLog gives each replica the batches of all. It reads only the last segment, unless the replicas differ
// before that or isDamaged is set. The log ends before the first batch that no replica has.
func openLog(replicas []replica, maxTailBytes int, isDamaged bool, logger *slog.Logger) (*eventLog, error) {
	l := &eventLog{replicas: replicas, maxTailBytes: maxTailBytes, logger: logger}
	listed := make([][]int64, len(replicas))
	for index, r := range replicas {
		var err error
		if listed[index], err = r.listSegments(); err != nil {
			return nil, err
		}
		isDamaged = isDamaged || !slices.Equal(listed[index], listed[0])
	}
	if last := len(listed[0]) - 1; last > 0 && !isDamaged {
		segments, err := l.readSegments(listed[0][last])
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(segments, func(s segment) bool { return !s.isIntact() || s.checkpoint.end != segments[0].checkpoint.end }) {
			l.checkpoint, l.starts = *segments[0].checkpoint, slices.Clone(listed[0][:last])
		}
	}
	if err := l.mergeSegments(); err != nil {
		return nil, err
	}
	for index, r := range replicas {
		if err := l.removeUnreachable(r, listed[index]); err != nil {
			return nil, err
		}
	}
	return l, nil
}

func (l *eventLog) readSegments(start int64) (segments []segment, err error) {
	segments = make([]segment, len(l.replicas))
	for index := 0; index < len(segments) && err == nil; index++ {
		segments[index], err = l.replicas[index].readSegment(start)
	}
	return segments, err
}

// mergeSegments reads and repairs the segments from l.end on.
func (l *eventLog) mergeSegments() error {
	for {
		segments, err := l.readSegments(l.end.Number)
		chain := followChain(l.end, segments)
		if err != nil || len(chain) == 0 {
			return err
		}
		for index, s := range segments {
			if s.isDamaged {
				l.logger.Warn("repairing a segment of the event feed", "path", l.replicas[index].locateSegment(l.end.Number))
			}
			if !s.hasChain(l.end, chain) {
				if err := l.replicas[index].writeSegment(l.checkpoint, chain); err != nil {
					return err
				}
			}
		}
		l.starts, l.tail, l.tailBytes = append(l.starts, l.end.Number), chain, countBytes(chain)
		l.addBatches(chain)
	}
}

// removeUnreachable removes the segments that follow a lost batch, or that belong to a diverged replica.
func (l *eventLog) removeUnreachable(r replica, listed []int64) error {
	for _, start := range slices.Backward(listed) {
		if _, isReachable := slices.BinarySearch(l.starts, start); !isReachable {
			l.logger.Warn("events are lost, and will be recorded again with new cursors", "path", r.locateSegment(start))
			if err := errors.Join(vfs.RemoveIfExists(r.fs, r.locateSegment(start)), r.fs.SyncDirectory(r.directory)); err != nil {
				return err
			}
		}
	}
	return nil
}

func countBytes(batches []*batch) (sizeBytes int) {
	for _, b := range batches {
		sizeBytes += recordlog.FrameBytes + len(b.encode())
	}
	return sizeBytes
}

// openTail also makes the batches durable that a killed process has written and not synced.
func (l *eventLog) openTail() error {
	for len(l.files) < len(l.replicas) && len(l.starts) > 0 {
		r := l.replicas[len(l.files)]
		file, _, err := recordlog.Open(r.fs, r.locateSegment(l.starts[len(l.starts)-1]), segmentFormat, nil)
		if err != nil {
			return err
		}
		l.files = append(l.files, file)
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return nil
}

// appendBatches returns once batches, which continue l.end, are durable in every replica.
func (l *eventLog) appendBatches(batches []*batch) error {
	if len(batches) == 0 {
		return nil
	}
	var err error
	if l.isNewSegmentDue() {
		err = errors.Join(append(concurrency.RunEach(len(l.replicas), l.replicas, func(r replica) error { return r.writeSegment(l.checkpoint, batches) }), l.close())...)
		l.starts, l.tail, l.tailBytes = append(l.starts, l.end.Number), nil, 0
	} else if err = l.openTail(); err == nil {
		err = errors.Join(concurrency.RunEach(len(l.files), l.files, func(file *recordlog.Log) error {
			for _, b := range batches {
				if _, err := file.Append(b.encode()); err != nil {
					return err
				}
			}
			return file.Sync()
		})...)
	}
	l.tail, l.tailBytes = append(l.tail, batches...), l.tailBytes+countBytes(batches)
	l.addBatches(batches)
	return err
}

// isNewSegmentDue keeps the checkpoints to half of the log, however fragmented their sets are.
func (l *eventLog) isNewSegmentDue() bool {
	return len(l.starts) == 0 || l.tailBytes >= l.maxTailBytes && len(l.encode()) <= min(l.tailBytes, recordlog.MaxRecordBytes)
}

func (l *eventLog) close() (err error) {
	for _, file := range l.files {
		err = errors.Join(err, file.Close())
	}
	l.files = nil
	return err
}
