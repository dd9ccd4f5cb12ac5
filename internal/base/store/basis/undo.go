package basis

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// undoFormat is that of the log of the bytes that changes have overwritten. Such bytes may exist nowhere else: the base
// cannot tell an updated header from a file that was truncated and written again with the same start.
var undoFormat = recordlog.Format{Name: "basis undo", Version: 1}

const (
	// undoBlockBytes is the unit in which contents are compared, and undoRecordBytes the size at which a record is closed.
	undoBlockBytes  = 4096
	undoRecordBytes = 1 << 20
)

// An undoRecord has some of the bytes in which the content of previous differs from that of the delta nextID.
type undoRecord struct {
	previous record
	nextID   manifest.FileID
	ranges   []undoRange
}

type undoRange struct {
	manifest.Extent
	data []byte // empty if the bytes were zeros
}

func (r *undoRecord) encode() []byte {
	b := manifest.AppendFileID(wire.AppendBytes(nil, r.previous.encode()), r.nextID)
	return wire.AppendList(b, r.ranges, func(b []byte, old undoRange) []byte {
		return wire.AppendBytes(wire.AppendSize(wire.AppendSize(b, old.Start), old.End), old.data)
	})
}

func decodeUndoRecord(encoded []byte) (r undoRecord, err error) {
	d := wire.NewDecoder(bytes.Clone(encoded))
	r.previous, err = decodeRecord(d.ReadBytes())
	r.nextID = manifest.ReadFileID(d)
	r.ranges = wire.ReadList(d, func(d *wire.Decoder) undoRange {
		old := undoRange{manifest.Extent{Start: d.ReadSize(), End: d.ReadSize()}, d.ReadBytes()}
		if length := old.End - old.Start; length <= 0 || length > undoBlockBytes || len(old.data) != 0 && int64(len(old.data)) != length {
			d.Failf("range from %d to %d has %d bytes", old.Start, old.End, len(old.data))
		}
		return old
	})
	return r, errors.Join(err, d.Finish())
}

// undoWriter appends the records of one change. It creates the log with the first bytes that are not zeros.
type undoWriter struct {
	file        *File
	path        string
	log         *recordlog.Log // nil until the first record is appended
	record      undoRecord
	recordBytes int
	hasData     bool
}

// saveOverwritten makes the bytes durable that next changes in content. Once the log exists it also gets the changes
// that overwrite nothing, so that its records form a chain up to the next version.
func (f *File) saveOverwritten(content io.ReaderAt, next record, change Change) (err error) {
	w := &undoWriter{file: f, path: change.UndoPath, record: undoRecord{previous: record{State: f.record.State}, nextID: next.Entry.ID}}
	defer func() {
		if w.log != nil {
			err = errors.Join(err, w.log.Close())
		}
	}()
	oldBlock, newBlock := make([]byte, undoBlockBytes), make([]byte, undoBlockBytes)
	for _, extent := range next.rewritten {
		for offset := extent.Start; offset < extent.End; offset += undoBlockBytes {
			length := min(undoBlockBytes, extent.End-offset)
			_, oldErr := io.ReadFull(io.NewSectionReader(content, offset, length), oldBlock[:length])
			_, newErr := io.ReadFull(io.NewSectionReader(change.Content, offset, length), newBlock[:length])
			if err := cmp.Or(oldErr, newErr); err != nil {
				return err
			}
			if err := w.addDifference(offset, oldBlock[:length], newBlock[:length]); err != nil {
				return err
			}
		}
	}
	return w.flushRecord()
}

func (w *undoWriter) addDifference(offset int64, oldBytes, newBytes []byte) error {
	start, end := 0, len(oldBytes)
	for start < end && oldBytes[start] == newBytes[start] {
		start++
	}
	for start < end && oldBytes[end-1] == newBytes[end-1] {
		end--
	}
	if start == end {
		return nil
	}
	old := undoRange{Extent: manifest.Extent{Start: offset + int64(start), End: offset + int64(end)}}
	if slices.Max(oldBytes[start:end]) != 0 {
		old.data, w.hasData = bytes.Clone(oldBytes[start:end]), true
	}
	w.record.ranges = append(w.record.ranges, old)
	if w.recordBytes += len(old.data) + 16; w.hasData && w.recordBytes >= undoRecordBytes {
		return w.flushRecord()
	}
	return nil
}

func (w *undoWriter) flushRecord() (err error) {
	f := w.file
	if w.log == nil {
		if w.log, err = f.openUndoLog(w.path, w.hasData); w.log == nil {
			return err
		}
	}
	for {
		ranges := w.record.ranges
		count := min(len(ranges), undoRecordBytes/16) // Ranges of zeros have accumulated while there was no log.
		w.record.ranges = ranges[:count]
		offset, err := w.log.Append(w.record.encode())
		if err := cmp.Or(err, w.log.Sync()); err != nil {
			return fmt.Errorf("keep the overwritten bytes: %w", err)
		}
		f.undoOffset, w.record.ranges, w.recordBytes = offset, ranges[count:], 0
		if count == len(ranges) {
			return nil
		}
	}
}

// openUndoLog returns nil if the log is absent and shouldCreate is false.
func (f *File) openUndoLog(path string, shouldCreate bool) (*recordlog.Log, error) {
	log, _, err := recordlog.OpenAt(f.fs, path, undoFormat, f.undoOffset, nil)
	if f.undoOffset != 0 && err != nil { // An operator has removed or replaced it.
		f.undoOffset = 0
		return f.openUndoLog(path, shouldCreate)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return log, err
	} else if !shouldCreate {
		return nil, nil
	}
	if err := cmp.Or(vfs.MkdirAllSynced(f.fs, filepath.Dir(path), 0o755), recordlog.Create(f.fs, path, undoFormat)); err != nil {
		return nil, err
	}
	return f.openUndoLog(path, false)
}
