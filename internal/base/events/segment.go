package events

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// DirectoryName is the directory of the segments, beside each replica of the history.
const DirectoryName = "events"

var segmentFormat = recordlog.Format{Name: "events", Version: 1}

// A replica is one directory of segments. A segment is named by the number of events before it. It has a
// checkpoint and the batches that follow, so neither a start nor a reader needs the earlier segments.
type replica struct {
	fs        vfs.FS
	directory string
}

type segment struct {
	checkpoint *checkpoint // nil if it is damaged or the file is missing
	batches    []*batch
	isDamaged  bool
}

func (s *segment) isIntact() bool { return s.checkpoint != nil && !s.isDamaged }

func (r replica) locateSegment(start int64) string {
	return filepath.Join(r.directory, fmt.Sprintf("%012d.log", start))
}

// listSegments returns the starts of the segments in ascending order.
func (r replica) listSegments() (starts []int64, err error) {
	children, err := r.fs.ReadDir(r.directory)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = r.fs.Stat(filepath.Dir(r.directory)) // An unmounted disk is no empty replica.
	}
	for _, child := range children {
		if start, err := strconv.ParseInt(strings.TrimSuffix(child.Name(), ".log"), 10, 64); err == nil && filepath.Base(r.locateSegment(start)) == child.Name() {
			starts = append(starts, start)
		}
	}
	slices.Sort(starts)
	return starts, err
}

func (r replica) readSegment(start int64) (s segment, err error) {
	s.isDamaged, err = recordlog.ReadAll(r.fs, r.locateSegment(start), segmentFormat, func(_ int64, record []byte) error {
		d := wire.NewDecoder(record)
		if d.ReadBounded(recordBatch) == recordBatch {
			s.batches = append(s.batches, readBatch(d))
		} else {
			s.checkpoint = readCheckpoint(d)
		}
		return d.Finish()
	})
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	return s, err
}

// writeSegment atomically creates or replaces a segment.
func (r replica) writeSegment(start checkpoint, batches []*batch) error {
	if err := r.fs.Mkdir(r.directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := r.fs.SyncDirectory(filepath.Dir(r.directory)); err != nil {
		return err
	}
	return recordlog.Write(r.fs, r.locateSegment(start.end.Number), segmentFormat, func(appendRecord recordlog.AppendFunc) error {
		_, err := appendRecord(start.encode())
		for index := 0; index < len(batches) && err == nil; index++ {
			_, err = appendRecord(batches[index].encode())
		}
		return err
	})
}

// followChain returns the batches of segments that continue each other from start. If the replicas have
// diverged, it follows the first.
func followChain(start Cursor, segments []segment) (chain []*batch) {
	byStart := map[Cursor]*batch{}
	for _, s := range slices.Backward(segments) {
		for _, b := range s.batches {
			byStart[b.start] = b
		}
	}
	for b := byStart[start]; b != nil; b = byStart[b.end] {
		chain = append(chain, b)
	}
	return chain
}

// hasChain reports whether s has exactly the batches of chain, which follows start.
func (s *segment) hasChain(start Cursor, chain []*batch) bool {
	return s.isIntact() && s.checkpoint.end == start && slices.EqualFunc(s.batches, chain, func(a, b *batch) bool { return a.end == b.end })
}
