package mirror

import (
	"errors"
	"fmt"
	"io/fs"

	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

var changeLogFormat = recordlog.Format{Name: "group changes", Version: 1}

// The first byte of a record is its type.
const (
	recordChanges byte = iota + 1
	recordCheckpoint
	recordImported
)

const (
	changesPerRecord = 1024
	// The log drops the changes that no member needs from minChangeLogBytes on, and all of them at maxChangeLogBytes.
	minChangeLogBytes = 4 << 20
	maxChangeLogBytes = 256 << 20
)

// copyNeed says why a member's directories are not those of its checkpoint.
type copyNeed uint8

const (
	needsNoCopy copyNeed = iota
	needsChanges
	needsEverything
)

// A checkpoint describes what a member's directories durably have.
type checkpoint struct {
	// index is that of the last applied command, and last the serial of the last one that is no barrier.
	index uint64
	last  serial
	// fileCount counts the deliveries up to index.
	fileCount int64
	// floorIndex is the last command whose changes the change log may lack.
	floorIndex uint64
	need       copyNeed
	// attemptedIndex is that of the newest export of which an unfinished copy may have taken something.
	attemptedIndex uint64
	// isImported reports that index is that of a copy of the directories, which the member's log may not have reached.
	isImported bool
}

func appendCheckpoint(b []byte, c checkpoint) []byte {
	b = wire.AppendSize(appendSerial(wire.AppendUvarint(b, c.index), c.last), c.fileCount)
	return wire.AppendBool(wire.AppendUvarint(append(wire.AppendUvarint(b, c.floorIndex), byte(c.need)), c.attemptedIndex), c.isImported)
}

func readCheckpoint(d *wire.Decoder) checkpoint {
	return checkpoint{d.ReadUvarint(), readSerial(d), d.ReadSize(), d.ReadUvarint(), copyNeed(d.ReadBounded(uint64(needsEverything))), d.ReadUvarint(), d.ReadBool()}
}

// The offsets of the changes that are no writes.
const (
	offsetReplaced = -1 // or removed
	offsetCreated  = -2
)

// A change says that a command has changed a name, and for a write from which offset on.
type change struct {
	index  uint64
	name   name
	offset int64
}

// A changeLog has a member's checkpoint, and the changes that another member may have missed.
type changeLog struct {
	records        *recordlog.Log
	compactedBytes int64
}

func encodeCheckpoint(c checkpoint) []byte { return appendCheckpoint([]byte{recordCheckpoint}, c) }

func writeChangeLog(fileSystem vfs.FS, layout *Layout, c checkpoint) error {
	if err := vfs.MkdirAllSynced(fileSystem, layout.getContentDirectory(), 0o700); err != nil {
		return err
	}
	return recordlog.Write(fileSystem, layout.getChangeLogPath(), changeLogFormat, func(appendRecord recordlog.AppendFunc) error {
		_, err := appendRecord(encodeCheckpoint(c))
		return err
	})
}

// openChangeLog replaces a log that is missing or damaged by one that needs everything.
func openChangeLog(fileSystem vfs.FS, layout *Layout) (*changeLog, checkpoint, error) {
	var newest checkpoint
	records, recovery, err := recordlog.Open(fileSystem, layout.getChangeLogPath(), changeLogFormat, func(_ int64, record []byte) error {
		if d := wire.NewDecoder(record); d.ReadUint8() == recordCheckpoint {
			newest = readCheckpoint(d)
			return d.Finish()
		}
		return nil
	})
	if err == nil && recovery.DamagedBytes > 0 {
		err = errors.Join(recordlog.ErrDamaged, records.Close())
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, recordlog.ErrDamaged) {
		newest = checkpoint{need: needsEverything}
		if err = writeChangeLog(fileSystem, layout, newest); err == nil {
			records, _, err = recordlog.Open(fileSystem, layout.getChangeLogPath(), changeLogFormat, nil)
		}
	}
	if err != nil {
		return nil, newest, fmt.Errorf("open the change log of the base group: %w", err)
	}
	return &changeLog{records: records}, newest, nil
}

func encodeChanges(changes []change) []byte {
	return wire.AppendList([]byte{recordChanges}, changes, func(b []byte, c change) []byte {
		return wire.AppendVarint(wire.AppendBytes(wire.AppendUvarint(b, c.index), c.name), c.offset)
	})
}

func (l *changeLog) saveStep(changes []change, c checkpoint) error {
	for ; len(changes) > 0; changes = changes[min(len(changes), changesPerRecord):] {
		if _, err := l.records.Append(encodeChanges(changes[:min(len(changes), changesPerRecord)])); err != nil {
			return err
		}
	}
	if _, err := l.records.Append(encodeCheckpoint(c)); err != nil {
		return err
	}
	return l.records.Sync()
}

// saveImported durably records that a copy of the directories has placed the files with these keys.
func (l *changeLog) saveImported(keys []uint64) error {
	if _, err := l.records.Append(wire.AppendList([]byte{recordImported}, keys, wire.AppendUint64)); err != nil {
		return err
	}
	return l.records.Sync()
}

// readImported returns the keys of saveImported since the last complete copy.
func (l *changeLog) readImported() (map[uint64]bool, error) {
	isImported := map[uint64]bool{}
	return isImported, l.records.Scan(func(_ int64, record []byte) error {
		if d := wire.NewDecoder(record); d.ReadUint8() == recordImported {
			for _, key := range wire.ReadList(d, (*wire.Decoder).ReadUint64) {
				isImported[key] = true
			}
		}
		return nil
	})
}

// scanChanges visits, in order, the records that have a change after afterIndex.
func (l *changeLog) scanChanges(afterIndex uint64, visit func(record []byte, changes []change) error) error {
	return l.records.Scan(func(_ int64, record []byte) error {
		d := wire.NewDecoder(record)
		if d.ReadUint8() != recordChanges {
			return nil
		}
		changes := wire.ReadList(d, func(d *wire.Decoder) change { return change{d.ReadUvarint(), name(d.ReadString()), d.ReadVarint()} })
		if err := d.Finish(); err != nil || changes[len(changes)-1].index <= afterIndex {
			return err
		}
		return visit(record, changes)
	})
}

// compact drops the changes up to c.floorIndex.
func (l *changeLog) compact(c checkpoint) error {
	err := l.records.Rewrite(func(appendRecord recordlog.AppendFunc) (err error) {
		if c.floorIndex < c.index {
			err = l.scanChanges(c.floorIndex, func(record []byte, _ []change) error {
				_, err := appendRecord(record)
				return err
			})
		}
		if err == nil {
			_, err = appendRecord(encodeCheckpoint(c))
		}
		return err
	})
	if err != nil {
		return err
	}
	l.compactedBytes = l.records.Size()
	return l.records.Sync()
}

// planFloor returns the floor of the next compaction, if one is due. No member needs the changes up to completeIndex.
func (l *changeLog) planFloor(c checkpoint, completeIndex uint64) (floorIndex uint64, isDue bool) {
	if l.records.Size() >= maxChangeLogBytes {
		return c.index, true
	}
	return max(c.floorIndex, min(completeIndex, c.index)), l.records.Size() >= max(minChangeLogBytes, 2*l.compactedBytes)
}
