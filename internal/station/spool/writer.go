package spool

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"courier/internal/format/wire"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

// maxSegmentsInFlight limits the full segments that are being sealed and written while the next
// one is filled.
const maxSegmentsInFlight = 3

// A disk that takes less than maxSlowDiskRate bytes a second gains nothing from reading and writing at once.
const maxSlowDiskRate = 250e6

// maxPreallocatedSegments limits the disk space that a writer holds ahead of its content to 128 MiB.
const maxPreallocatedSegments = 32

// MaxWriterMemoryBytes is as much as all writers together can use to keep a disk busy.
const MaxWriterMemoryBytes = 10 * segmentBytes

// Writer creates one spool file. Filling, sealing and writing of successive segments overlap. The
// caller ends it with Commit or Abort. It is not safe for concurrent use.
type Writer struct {
	fileSystem  vfs.FS
	path        string
	file        vfs.File
	meter       *WriteMeter             // may be nil
	waitForTurn func() (endTurn func()) // may be nil
	memory      *buffer.Account         // may be nil

	buffer       []byte // the segment being filled, or nil
	contentBytes int64
	// expectedSegmentCount full segments may follow, and the first preallocatedCount have their disk blocks.
	expectedSegmentCount, preallocatedCount int64
	// The content from holeStart to holeEnd is whole pages of padding, which are not written.
	holeStart, holeEnd int64
	writes             *errgroup.Group
	unwritten          sync.WaitGroup  // writes.Wait would end writeContext
	writeContext       context.Context // cancelled by the first failed write
}

// Create starts a spool file under a temporary name. It appears at path only when it is complete.
func Create(fileSystem vfs.FS, path string) (*Writer, error) {
	file, err := fileSystem.OpenFile(path+vfs.TemporarySuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	w := &Writer{fileSystem: fileSystem, path: path, file: file}
	w.writes, w.writeContext = errgroup.WithContext(context.Background())
	w.writes.SetLimit(maxSegmentsInFlight)
	return w, nil
}

// ExpectBytes announces up to contentBytes. The file then stays contiguous on the disk while others are written.
func (w *Writer) ExpectBytes(contentBytes int64) {
	w.expectedSegmentCount = contentBytes / SegmentDataBytes
}

// SetMeter reports the writes of full segments to meter.
func (w *Writer) SetMeter(meter *WriteMeter) { w.meter = meter }

// SetMemory counts the segments in memory. If that has no room for another, the writer first finishes its earlier ones.
func (w *Writer) SetMemory(memory *buffer.Account) { w.memory = memory }

// Offset returns the content offset of the next byte.
func (w *Writer) Offset() int64 { return w.contentBytes }

// Append adds data to the content. Commit reports any error.
func (w *Writer) Append(data []byte) {
	for len(data) > 0 {
		copiedBytes := copy(w.getFreeSpace(), data)
		data = data[copiedBytes:]
		w.advanceOffset(copiedBytes)
	}
}

// Write is Append, but fails once an earlier segment could not be written.
func (w *Writer) Write(data []byte) (int, error) {
	if err := context.Cause(w.writeContext); err != nil {
		return 0, err
	}
	w.Append(data)
	return len(data), nil
}

// getFreeSpace returns the unfilled data bytes of the current segment.
func (w *Writer) getFreeSpace() []byte {
	if w.buffer == nil {
		if !w.memory.TryAcquire(segmentBytes) {
			w.unwritten.Wait()
			w.memory.Charge(segmentBytes)
		}
		w.buffer = buffer.Acquire(segmentBytes)
	}
	return w.buffer[w.contentBytes%SegmentDataBytes : SegmentDataBytes]
}

func (w *Writer) advanceOffset(filledBytes int) {
	w.contentBytes += int64(filledBytes)
	if w.contentBytes%SegmentDataBytes == 0 {
		w.flushSegment()
	}
}

// flushSegment seals and writes the current segment in the background.
func (w *Writer) flushSegment() {
	segmentIndex := (w.contentBytes - 1) / SegmentDataBytes
	data := w.buffer[:w.contentBytes-segmentIndex*SegmentDataBytes]
	w.buffer = nil
	if count := min(w.expectedSegmentCount-segmentIndex, maxPreallocatedSegments); segmentIndex == w.preallocatedCount && count > 0 {
		w.file.Preallocate(segmentIndex*segmentBytes, count*segmentBytes)
		w.preallocatedCount += count
	}
	contentOffset := segmentIndex * SegmentDataBytes
	holeStart, holeEnd := max(w.holeStart-contentOffset, 0), min(w.holeEnd-contentOffset, int64(len(data)))
	if holeStart >= holeEnd {
		holeStart, holeEnd = 0, 0
	}
	w.unwritten.Add(1)
	w.writes.Go(func() (err error) {
		defer w.unwritten.Done()
		sealed := sealSegment(data, countColumns(len(data)/PageBytes))
		if w.meter != nil && len(data) == SegmentDataBytes && holeEnd == 0 {
			w.meter.update(1, 0)
			defer w.meter.update(-1, len(sealed))
			if rate := w.meter.GetRate(); w.waitForTurn != nil && rate > 0 && rate < maxSlowDiskRate {
				defer w.waitForTurn()()
			}
		}
		if holeStart > 0 {
			_, err = w.file.WriteBulkAt(sealed[:holeStart], segmentIndex*segmentBytes)
		}
		if err == nil {
			_, err = w.file.WriteBulkAt(sealed[holeEnd:], segmentIndex*segmentBytes+holeEnd)
		}
		w.releaseSegment(data)
		return err
	})
}

func (w *Writer) releaseSegment(data []byte) {
	buffer.Release(data)
	w.memory.Release(segmentBytes)
}

// trimPreallocation frees the blocks after the full segments, which the padding must not keep.
func (w *Writer) trimPreallocation() error {
	segmentCount := w.contentBytes / SegmentDataBytes
	if w.expectedSegmentCount = 0; w.preallocatedCount <= segmentCount {
		return nil
	}
	if err := w.writes.Wait(); err != nil {
		return err
	}
	return w.file.Truncate(segmentCount * segmentBytes)
}

// Commit ends the content with directory, and returns once the file and its name are durable.
// After an error the file is removed, but it may reappear, complete, after a crash.
func (w *Writer) Commit(directory []byte) error {
	if err := w.trimPreallocation(); err != nil {
		return errors.Join(err, w.Abort())
	}
	totalBytes, unitBytes := w.contentBytes+int64(len(directory))+trailerBytes, int64(PageBytes)
	if totalBytes > SegmentDataBytes {
		unitBytes = SegmentDataBytes
	}
	paddingEnd := w.contentBytes + (unitBytes-totalBytes%unitBytes)%unitBytes
	w.holeStart, w.holeEnd = (w.contentBytes+PageBytes-1)&^(PageBytes-1), paddingEnd&^(PageBytes-1)
	for w.contentBytes < paddingEnd {
		free := w.getFreeSpace()
		padding := free[:min(int64(len(free)), paddingEnd-w.contentBytes)]
		clear(padding)
		w.advanceOffset(len(padding))
	}
	w.Append(directory)
	trailer := wire.AppendUint32(wire.AppendUint32(nil, uint32(len(directory))), uint32(formatVersion))
	w.Append(append(trailer, trailerMagic...))
	if w.buffer != nil {
		w.flushSegment()
	}
	err := w.writes.Wait()
	if err == nil {
		err = w.file.Sync()
	}
	if err == nil {
		err = w.fileSystem.Rename(w.path+vfs.TemporarySuffix, w.path)
	}
	if err != nil {
		return errors.Join(err, w.Abort())
	}
	if err := errors.Join(w.file.Close(), w.fileSystem.SyncDirectory(filepath.Dir(w.path))); err != nil {
		return errors.Join(err, w.fileSystem.Remove(w.path))
	}
	return nil
}

// Abort removes the incomplete file.
func (w *Writer) Abort() error {
	if w.buffer != nil {
		w.releaseSegment(w.buffer)
	}
	_ = w.writes.Wait() // The content is discarded, so its write errors do not matter.
	return errors.Join(w.file.Close(), w.fileSystem.Remove(w.path+vfs.TemporarySuffix))
}
