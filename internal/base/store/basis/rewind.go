package basis

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// ErrOtherContent reports that [UndoLog.Rewind] was given a file that does not continue the selected state.
var ErrOtherContent = errors.New("the result fails its checksum")

// UndoLog has the bytes that the deltas of one chain have overwritten.
type UndoLog struct {
	records []undoRecord
	// IsDamaged reports unreadable records. The states before one cannot be rebuilt.
	IsDamaged bool
}

// OverwrittenState is a content of a growing file that the base has acked, and that the next delta changed.
type OverwrittenState struct {
	ID        manifest.FileID `json:"id"`
	Path      string          `json:"path"`
	SizeBytes int64           `json:"size_bytes"`
	ModTime   time.Time       `json:"mtime"`
	// OverwrittenBytes does not count runs of zeros.
	OverwrittenBytes int64 `json:"overwritten_bytes"`
}

// ReadUndoLog reads the log at path, which a daemon may be appending to.
func ReadUndoLog(fileSystem vfs.FS, path string) (log UndoLog, err error) {
	log.IsDamaged, err = recordlog.ReadAll(fileSystem, path, undoFormat, func(_ int64, encoded []byte) error {
		decoded, err := decodeUndoRecord(encoded)
		log.records = append(log.records, decoded)
		return err
	})
	return log, err
}

// ListStates returns the states that have lost bytes, oldest first.
func (l UndoLog) ListStates() (states []OverwrittenState) {
	var seenEnd int64 // A change that a crash has interrupted repeats its ranges.
	for _, r := range l.records {
		entry := &r.previous.Entry
		if len(states) == 0 || states[len(states)-1].ID != entry.ID {
			states, seenEnd = append(states, OverwrittenState{ID: entry.ID, Path: entry.Path, SizeBytes: entry.SizeBytes, ModTime: entry.ModTime}), 0
		}
		for _, old := range r.ranges {
			if old.Start >= seenEnd {
				states[len(states)-1].OverwrittenBytes += int64(len(old.data))
				seenEnd = old.End
			}
		}
	}
	return slices.DeleteFunc(states, func(state OverwrittenState) bool { return state.OverwrittenBytes == 0 })
}

// Rewind writes the content of the state id to the empty file output, and verifies it. later is the first version that
// followed that state or, without one, the growing or abandoned file.
func (l UndoLog) Rewind(ctx context.Context, id manifest.FileID, later io.ReaderAt, output vfs.File) error {
	start := slices.IndexFunc(l.records, func(r undoRecord) bool { return r.previous.Entry.ID == id })
	if start < 0 {
		return fmt.Errorf("the log has no state %s", id)
	}
	end := start + 1
	for ; end < len(l.records); end++ {
		last, previousID := &l.records[end-1], l.records[end].previous.Entry.ID
		if previousID != last.previous.Entry.ID && (previousID != last.nextID || previousID.IsFile()) {
			break
		}
	}
	state := &l.records[start].previous
	err := manifest.CopyExtent(io.NewOffsetWriter(output, 0), Reader{ctx, later}, manifest.Extent{End: state.Entry.SizeBytes})
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrOtherContent
	} else if err != nil {
		return err
	}
	zeros := make([]byte, undoBlockBytes)
	for _, r := range slices.Backward(l.records[start:end]) {
		for _, old := range r.ranges {
			data := old.data
			if len(data) == 0 {
				data = zeros
			}
			if length := min(old.End, state.Entry.SizeBytes) - old.Start; length > 0 {
				if _, err := output.WriteAt(data[:length], old.Start); err != nil {
					return err
				}
			}
		}
	}
	if _, err = state.verifyContent(Reader{ctx, output}); errors.Is(err, ErrDamaged) {
		return ErrOtherContent
	}
	return err
}
