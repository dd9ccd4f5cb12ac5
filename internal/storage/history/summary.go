package history

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

var summaryFormat = recordlog.Format{Name: "history summary", Version: 2}

const (
	summarySuffix = ".summary"
	// syncIntervalBlocks bounds the memory of the blocks that are queued in the log.
	syncIntervalBlocks = 64
)

// An anchor is a record of a replica.
type anchor struct {
	offset int64
	id     manifest.FileID
}

// A block is one record of a summary: the changes of consecutive rows.
type block struct {
	rowCount int
	// anchors has, for each replica, the record up to which it holds exactly the entries of this and
	// the earlier blocks. It is empty where replicas may differ in order.
	anchors []anchor
	changes []byte
}

func (b *block) encode() []byte {
	record := wire.AppendList(nil, b.anchors, func(record []byte, a anchor) []byte {
		return manifest.AppendFileID(wire.AppendSize(record, a.offset), a.id)
	})
	return append(wire.AppendUvarint(record, b.rowCount), b.changes...)
}

// decodeBlock returns a block whose changes alias record.
func decodeBlock(record []byte) (block, error) {
	d := wire.NewDecoder(record)
	anchors := wire.ReadList(d, func(d *wire.Decoder) anchor { return anchor{d.ReadSize(), manifest.ReadFileID(d)} })
	b := block{anchors: anchors, rowCount: d.ReadCount(), changes: d.ReadRest()}
	return b, d.Finish()
}

// decodeChanges appends to changes those of a block that follows rowCount rows.
func decodeChanges(changes []rowChange, record []byte, rowCount int) ([]rowChange, error) {
	b, err := decodeBlock(record)
	d := wire.NewDecoder(b.changes)
	for i := 0; i < b.rowCount && d.Err() == nil; i++ {
		changes = append(changes, readRowChange(d, rowCount+i))
	}
	return changes, errors.Join(err, d.Finish())
}

// A summary is a log of the changes that built the index, with which a start reads only the newest
// entries of each replica. It is a cache: if it is missing, damaged or does not match the replicas,
// they are read in full. It is not safe for concurrent use.
type summary struct {
	fileSystem vfs.FS
	path       string
	log        *recordlog.Log // nil if there is no file
	// rowCount and anchors describe the file as it was opened.
	rowCount int
	anchors  []anchor
}

func newSummary(options Options) *summary {
	return &summary{fileSystem: options.FS, path: options.Paths[0] + summarySuffix}
}

// openFile fails unless the file is intact and ends with an anchor for each of replicaCount replicas.
func (s *summary) openFile(replicaCount int) error {
	log, recovery, err := recordlog.Open(s.fileSystem, s.path, summaryFormat, func(_ int64, record []byte) error {
		b, err := decodeBlock(record)
		s.rowCount, s.anchors = s.rowCount+b.rowCount, b.anchors
		return err
	})
	if s.log = log; err == nil && (recovery.DamagedBytes > 0 || len(s.anchors) != replicaCount) {
		return fmt.Errorf("%s has %d damaged bytes and anchors for %d of %d replicas", s.path, recovery.DamagedBytes, len(s.anchors), replicaCount)
	}
	return err
}

// removeFile is durable, so that no summary outlives a rewrite of a replica.
func (s *summary) removeFile() error {
	if _, err := s.fileSystem.Stat(s.path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(s.fileSystem.Remove(s.path), s.fileSystem.SyncDirectory(filepath.Dir(s.path)))
}

// replayChanges applies the changes in the file, if there is one, to an empty index.
func (s *summary) replayChanges(x *index) error {
	if s.log == nil {
		return nil
	}
	// One block is decoded while the previous one waits for the cache misses of the hash tables.
	var hashing sync.WaitGroup
	defer hashing.Wait()
	var previous, spare []rowChange
	return s.log.Scan(func(_ int64, record []byte) error {
		rowCount := len(x.offsets)
		changes, err := decodeChanges(spare[:0], record, rowCount)
		if err != nil {
			return err
		}
		for i := range changes {
			x.appendRow(&changes[i])
		}
		hashing.Wait()
		hashing.Go(func() {
			for i := range changes {
				x.hashRow(&changes[i], rowNumber(rowCount+1+i))
			}
		})
		previous, spare = changes, previous
		return nil
	})
}

// writeBlocks adds blocks whose entries are durable in every replica. It returns how many the log
// has taken, also after an error.
func (s *summary) writeBlocks(blocks []block) (takenCount int, err error) {
	if s.log == nil {
		if err := recordlog.Create(s.fileSystem, s.path, summaryFormat); err != nil {
			return 0, err
		}
		if s.log, _, err = recordlog.Open(s.fileSystem, s.path, summaryFormat, nil); err != nil {
			return 0, err
		}
	}
	for batch := range slices.Chunk(blocks, syncIntervalBlocks) {
		for _, b := range batch {
			if _, err := s.log.Append(b.encode()); err != nil {
				return takenCount, err
			}
			takenCount++
		}
		if err := s.log.Sync(); err != nil {
			return takenCount, err
		}
	}
	return takenCount, nil
}
