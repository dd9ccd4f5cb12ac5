// Package recordlog stores checksummed records in an append-only file.
//
// After a crash a log holds every record that [Log.Sync] confirmed, followed by a prefix of the
// later ones. Damage to synced bytes costs only the records that it touches, and is reported.
// docs/formats/record-log.md describes the file.
package recordlog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"courier/internal/storage/vfs"
)

var (
	// ErrFormat reports an intact log of another [Format], such as one from a newer release.
	ErrFormat = errors.New("unsupported log format")
	// ErrDamaged reports synced bytes that fail their checksum, or that Open could not read.
	ErrDamaged = errors.New("log is damaged")
)

// minCompactionBytes keeps a small log from being rewritten after every few records.
const minCompactionBytes = 64 << 10

// Log is an open record log. It is safe for concurrent use.
type Log struct {
	fileSystem vfs.FS
	path       string
	format     Format

	// Locks are taken in the order of their declaration.
	appendMutex sync.Mutex // excludes Append during Rewrite

	writeMutex         sync.Mutex // serializes changes to the file
	unmarkedBytes      int64      // replayed records that may not be durable
	needsDirectorySync bool       // the file's name may not be durable

	fileMutex sync.RWMutex // held by readers, so that Rewrite does not close the file under them
	file      vfs.File
	mask      pageMask

	mutex         sync.Mutex // never held during I/O
	syncedBytes   int64
	pending       []byte // frames that follow syncedBytes
	lastRecordEnd int64  // greater than syncedBytes if pending has a record
}

// AppendFunc adds a record to the log that [Log.Rewrite] is building, and returns its offset.
type AppendFunc func(record []byte) (offset int64, err error)

// Create durably creates an empty log at path, replacing any existing file.
func Create(fileSystem vfs.FS, path string, format Format) error {
	return Write(fileSystem, path, format, func(AppendFunc) error { return nil })
}

// Write is [Create] for a log with the records that write appends. It is atomic.
func Write(fileSystem vfs.FS, path string, format Format, write func(appendRecord AppendFunc) error) error {
	return vfs.FillFileAtomic(fileSystem, path, 0o600, func(file vfs.File) error {
		_, err := writeLog(file, format, write)
		return err
	})
}

// Open passes the records of the log at path to visit, which may be nil, and returns the log ready
// for appending. It syncs the visited records, and works on a full disk; there, records whose fsync
// had failed become durable only with the next Sync. Open never creates a log: if there is none,
// the error wraps [os.ErrNotExist].
func Open(fileSystem vfs.FS, path string, format Format, visit Visitor) (*Log, Recovery, error) {
	return OpenAt(fileSystem, path, format, 0, visit)
}

// OpenAt is [Open] without reading the records before startOffset, which is 0 or the offset of a
// record that was synced. If no record is there, the error wraps [ErrDamaged] and the file is unchanged.
func OpenAt(fileSystem vfs.FS, path string, format Format, startOffset int64, visit Visitor) (*Log, Recovery, error) {
	file, err := fileSystem.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, Recovery{}, err
	}
	log := &Log{fileSystem: fileSystem, path: path, format: format, file: file, needsDirectorySync: true}
	recovery, err := log.recoverRecords(startOffset, visit)
	if err != nil {
		return nil, Recovery{}, errors.Join(fmt.Errorf("open log %s: %w", path, err), file.Close())
	}
	return log, recovery, nil
}

func (l *Log) recoverRecords(startOffset int64, visit Visitor) (Recovery, error) {
	sizeBytes, err := l.file.Size()
	if err != nil {
		return Recovery{}, err
	}
	var header [headerBytes]byte
	l.mask.isUnreadable = map[int64]bool{}
	source := maskedReader{file: l.file, mask: &l.mask, isOpening: true}
	if _, err := source.ReadAt(header[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return Recovery{}, err
	}
	var recovery Recovery
	if err := l.format.checkHeader(header); errors.Is(err, ErrDamaged) {
		recovery.DamagedBytes = headerBytes
	} else if err != nil {
		return Recovery{}, err
	}
	frames := scanner{source: source, mask: &l.mask, sizeBytes: sizeBytes, windowBytes: readAheadBytes}
	if startOffset == 0 {
		startOffset = headerBytes
	} else if _, err := frames.readRecord(startOffset); err != nil {
		return Recovery{}, err
	}
	end, damagedBytes, err := frames.replayRecords(startOffset, 0, visit)
	if err != nil {
		return Recovery{}, err
	}
	recovery.DamagedBytes += damagedBytes
	recovery.TornBytes = max(0, sizeBytes-end)
	l.syncedBytes = end
	l.unmarkedBytes = end - max(startOffset, frames.markerOffset+FrameBytes, min(l.mask.end, end))
	hasUnmarked := l.unmarkedBytes > 0
	if err := l.rewriteUnmarked(); err != nil && !vfs.IsNoSpace(err) {
		return Recovery{}, err
	}
	if recovery.TornBytes > 0 {
		if err := l.file.Truncate(end); err != nil {
			return Recovery{}, err
		}
	}
	// Without this sync, a crash could leave torn frames after new ones.
	if err := l.writeDurably(nil, end); err != nil {
		return Recovery{}, err
	}
	if hasUnmarked && l.unmarkedBytes == 0 { // the caller may confirm them without another Sync
		l.writeMarker()
	}
	return recovery, nil
}

// rewriteUnmarked makes the records durable that Open found after the last sync marker. Their
// process was killed before its fsync, or the fsync failed, in which case only writing them again
// brings them to the disk.
func (l *Log) rewriteUnmarked() error {
	if l.unmarkedBytes == 0 {
		return nil
	}
	start := l.syncedBytes - l.unmarkedBytes
	_, err := io.Copy(io.NewOffsetWriter(l.file, start), io.NewSectionReader(l.file, start, l.unmarkedBytes))
	if err == nil {
		err = l.file.Sync()
	}
	if err == nil {
		l.unmarkedBytes = 0
	}
	return err
}

// Append queues a copy of record for the next Sync and returns its offset. It does no I/O, and
// fails only if record is longer than [MaxRecordBytes].
func (l *Log) Append(record []byte) (offset int64, err error) {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	offset = l.syncedBytes + int64(len(l.pending))
	if l.pending, err = appendRecord(l.pending, record, offset); err != nil {
		return 0, fmt.Errorf("append to log %s: %w", l.path, err)
	}
	l.lastRecordEnd = l.syncedBytes + int64(len(l.pending))
	return offset, nil
}

// Sync makes every record that was appended before the call durable. Concurrent calls share one
// fsync, and a call with nothing queued does no I/O.
//
// After an error the records may or may not survive a crash. They stay queued, and the next Sync
// writes them again.
func (l *Log) Sync() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.mutex.Lock()
	batch, offset, hasRecords := l.pending, l.syncedBytes, l.lastRecordEnd > l.syncedBytes
	l.mutex.Unlock()
	if !hasRecords && !l.needsDirectorySync && l.unmarkedBytes == 0 {
		return nil
	}
	err := l.rewriteUnmarked()
	if err == nil {
		err = l.writeDurably(batch, offset)
	}
	if err != nil {
		return fmt.Errorf("sync log %s: %w", l.path, err)
	}

	l.mutex.Lock()
	l.syncedBytes += int64(len(batch))
	l.pending = l.pending[len(batch):]
	l.mutex.Unlock()
	l.writeMarker()
	return nil
}

// writeMarker ends the synced bytes with a sync marker, unless a queued record has that offset.
// It requires writeMutex.
func (l *Log) writeMarker() {
	l.mutex.Lock()
	offset := l.syncedBytes
	var marker []byte
	if len(l.pending) == 0 {
		marker = appendFrame(nil, markerFrame, offset)
		l.pending = marker
	}
	l.mutex.Unlock()
	if marker != nil {
		// The marker only distinguishes later damage from a torn write. It stays queued, so the
		// next Sync writes it again and reports any error.
		_, _ = l.file.WriteAt(marker, offset)
	}
}

// writeDurably makes the file end with batch at offset.
func (l *Log) writeDurably(batch []byte, offset int64) error {
	if len(batch) > 0 {
		if _, err := l.file.WriteAt(batch, offset); err != nil {
			return err
		}
	}
	if err := l.file.Sync(); err != nil {
		return err
	}
	return l.syncName()
}

func (l *Log) syncName() error {
	if !l.needsDirectorySync {
		return nil
	}
	err := l.fileSystem.SyncDirectory(filepath.Dir(l.path))
	l.needsDirectorySync = err != nil
	return err
}

// Size returns the length of the log in bytes, including queued records.
func (l *Log) Size() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.syncedBytes + int64(len(l.pending))
}

// IsCompactionDue reports whether a log whose live records take liveBytes should be rewritten. The rule
// bounds the log at twice that size, and rewrites at most one byte for each appended byte.
func (l *Log) IsCompactionDue(liveBytes int64) bool { return l.Size() > 2*liveBytes+minCompactionBytes }

// Rewrite atomically and durably replaces all records, including queued ones, with those that
// write appends. Write may call ReadRecord and Scan, which see the old records; Append and Sync
// block until Rewrite returns. Offsets of the old records become invalid.
//
// After an error the log is unchanged. If only the final sync of the directory fails, Rewrite
// succeeds and the next Sync retries it; call Sync to confirm records that the old log lacked.
func (l *Log) Rewrite(write func(appendRecord AppendFunc) error) error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	var sizeBytes int64
	file, err := vfs.ReplaceFile(l.fileSystem, l.path, 0o600, func(file vfs.File) (err error) {
		sizeBytes, err = writeLog(file, l.format, write)
		return err
	})
	if err != nil {
		return fmt.Errorf("rewrite log %s: %w", l.path, err)
	}
	l.fileMutex.Lock()
	_ = l.file.Close() // already unlinked
	l.mask = pageMask{}
	l.mutex.Lock()
	l.file, l.syncedBytes, l.pending, l.lastRecordEnd = file, sizeBytes, nil, 0
	l.mutex.Unlock()
	l.fileMutex.Unlock()
	l.unmarkedBytes, l.needsDirectorySync = 0, true
	_ = l.syncName() // retried and reported by Sync
	return nil
}

// writeLog writes a complete log to file and returns its length.
func writeLog(file vfs.File, format Format, write func(AppendFunc) error) (int64, error) {
	output := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), readAheadBytes)
	var sizeBytes int64
	writeEncoded := func(encoded []byte, err error) (int64, error) {
		if err != nil {
			return 0, err
		}
		offset := sizeBytes
		sizeBytes += int64(len(encoded))
		_, err = output.Write(encoded)
		return offset, err
	}
	if _, err := writeEncoded(format.encodeHeader()); err != nil {
		return 0, err
	}
	err := write(func(record []byte) (int64, error) {
		return writeEncoded(appendRecord(output.AvailableBuffer(), record, sizeBytes))
	})
	if _, err := writeEncoded(appendFrame(nil, markerFrame, sizeBytes), err); err != nil {
		return 0, err
	}
	return sizeBytes, output.Flush()
}

// Close closes the file without syncing: queued records are dropped.
func (l *Log) Close() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	return l.file.Close()
}
