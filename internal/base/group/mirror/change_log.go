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
	recordPlacements
)

const (
	changesPerRecord = 1024
	// The log drops the changes that no member needs from minChangeLogBytes on, and all of them at maxChangeLogBytes.
	minChangeLogBytes = 4 << 20
	maxChangeLogBytes = 256 << 20
)

// copyNeed says what a member must copy, because its directories are not those of its checkpoint.
type copyNeed uint8

const (
	needsNoCopy copyNeed = iota
	// needsChanges is the names that have changed since the checkpoint.
	needsChanges
	// needsState adds the names outside the content areas. What other programs have taken stays absent.
	needsState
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
	offsetReplaced = -1
	offsetCreated  = -2
	offsetRemoved  = -3
)

// A change says that a command has changed a name, and for a write from which offset on.
type change struct {
	index   uint64
	command serial
	name    name
	offset  int64
}

// A changeLog has a member's checkpoint, and the changes that another member may have missed.
type changeLog struct {
	records        *recordlog.Log
	compactedBytes int64
}

func encodeCheckpoint(c checkpoint) []byte { return appendCheckpoint([]byte{recordCheckpoint}, c) }

func writeChangeLog(fileSystem vfs.FS, layout *Layout, c checkpoint) error {
	if err := vfs.MkdirAllSynced(fileSystem, layout.Directory, 0o700); err != nil {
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
		return wire.AppendVarint(wire.AppendBytes(appendSerial(wire.AppendUvarint(b, c.index), c.command), c.name), c.offset)
	})
}

// decodeChanges returns none for a record of another type.
func decodeChanges(record []byte) ([]change, error) {
	d := wire.NewDecoder(record)
	if d.ReadUint8() != recordChanges {
		return nil, nil
	}
	changes := wire.ReadList(d, func(d *wire.Decoder) change {
		return change{d.ReadUvarint(), readSerial(d), name(d.ReadString()), d.ReadVarint()}
	})
	return changes, d.Finish()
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

// A placement says that an import is about to rename its temporary file number to the name with key, or with the key 0 that it is not.
type placement struct{ number, key uint64 }

func (l *changeLog) savePlacements(placements []placement) error {
	if len(placements) == 0 {
		return nil
	}
	if _, err := l.records.Append(wire.AppendList([]byte{recordPlacements}, placements, func(b []byte, p placement) []byte {
		return wire.AppendUint64(wire.AppendUint64(b, p.number), p.key)
	})); err != nil {
		return err
	}
	return l.records.Sync()
}

// readPlacements returns the keys by their numbers, since the last complete import.
func (l *changeLog) readPlacements() (map[uint64]uint64, error) {
	keys := map[uint64]uint64{}
	return keys, l.records.Scan(func(_ int64, record []byte) error {
		if d := wire.NewDecoder(record); d.ReadUint8() == recordPlacements {
			for _, p := range wire.ReadList(d, func(d *wire.Decoder) placement { return placement{d.ReadUint64(), d.ReadUint64()} }) {
				keys[p.number] = p.key
			}
		}
		return nil
	})
}

// scanChanges visits, in order, the records that have a change after afterIndex.
func (l *changeLog) scanChanges(afterIndex uint64, visit func(record []byte, changes []change) error) error {
	return l.records.Scan(func(_ int64, record []byte) error {
		changes, err := decodeChanges(record)
		if err != nil || len(changes) == 0 || changes[len(changes)-1].index <= afterIndex {
			return err
		}
		return visit(record, changes)
	})
}

// compact drops the changes up to c.floorIndex, and adds the records of later ones.
func (l *changeLog) compact(c checkpoint, addedRecords ...[]byte) error {
	err := l.records.Rewrite(func(appendRecord recordlog.AppendFunc) (err error) {
		if c.floorIndex < c.index {
			err = l.scanChanges(c.floorIndex, func(record []byte, _ []change) error {
				_, err := appendRecord(record)
				return err
			})
		}
		for _, record := range append(addedRecords, encodeCheckpoint(c)) {
			if err == nil {
				_, err = appendRecord(record)
			}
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
