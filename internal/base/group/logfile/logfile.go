// Package logfile stores the log of a member of a base group.
package logfile

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"go.etcd.io/raft/v3/raftpb"

	"courier/internal/base/group"
	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

var format = recordlog.Format{Name: "base group", Version: 1}

// The first byte of a record is its type. A change is a base, entries and a state, and counts only with its state.
const (
	typeBase byte = iota + 1
	typeEntry
	typeState
)

// File is an open log. It is not safe for concurrent use.
type File struct{ records *recordlog.Log }

// Create durably replaces the log at path.
func Create(fileSystem vfs.FS, path string, log group.Log) error {
	return recordlog.Write(fileSystem, path, format, func(appendRecord recordlog.AppendFunc) error {
		return appendChange(appendRecord, group.LogChange{State: log.State, Base: &log.Base, Entries: log.Entries})
	})
}

// Open returns the log at path. One that is missing or damaged is replaced by an empty, stale log.
func Open(fileSystem vfs.FS, path string) (*File, group.Log, error) {
	var reader logReader
	records, recovery, err := recordlog.Open(fileSystem, path, format, reader.readRecord)
	if err == nil && recovery.DamagedBytes > 0 {
		err = errors.Join(recordlog.ErrDamaged, records.Close())
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, recordlog.ErrDamaged) {
		reader = logReader{}
		if err = Create(fileSystem, path, group.Log{State: group.State{IsStale: true}}); err == nil {
			records, _, err = recordlog.Open(fileSystem, path, format, reader.readRecord)
		}
	}
	if err != nil {
		return nil, group.Log{}, fmt.Errorf("open the log of the base group: %w", err)
	}
	return &File{records}, reader.log, nil
}

// Save stores change atomically. After an error the file must be opened again.
func (f *File) Save(change group.LogChange) (err error) {
	if change.Base != nil {
		err = f.records.Rewrite(func(appendRecord recordlog.AppendFunc) error { return appendChange(appendRecord, change) })
	} else {
		err = appendChange(f.records.Append, change)
	}
	if err == nil && change.NeedsSync {
		err = f.records.Sync()
	}
	return err
}

// Close drops the changes that needed no sync.
func (f *File) Close() error { return f.records.Close() }

func appendChange(appendRecord recordlog.AppendFunc, change group.LogChange) error {
	var records [][]byte
	if change.Base != nil {
		records = append(records, group.AppendSnapshot([]byte{typeBase}, *change.Base))
	}
	for _, entry := range change.Entries {
		record := wire.AppendUvarint(wire.AppendUvarint([]byte{typeEntry}, entry.GetTerm()), entry.GetIndex())
		records = append(records, append(wire.AppendUvarint(record, uint8(entry.GetType())), entry.GetData()...))
	}
	record := wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint([]byte{typeState}, change.Term), change.Vote), change.CommitIndex)
	for _, record := range append(records, wire.AppendUvarint(wire.AppendBool(record, change.IsStale), len(change.Entries))) {
		if _, err := appendRecord(record); err != nil {
			return err
		}
	}
	return nil
}

type logReader struct {
	log    group.Log
	change group.LogChange // Its entries may start with those of a change that a crash has cut.
}

func (r *logReader) readRecord(offset int64, record []byte) error {
	d := wire.NewDecoder(record)
	switch recordType := d.ReadUint8(); recordType {
	case typeBase:
		r.change.Base = new(group.ReadSnapshot(d))
	case typeEntry:
		r.change.Entries = append(r.change.Entries, &raftpb.Entry{
			Term: new(d.ReadUvarint()), Index: new(d.ReadUvarint()), Type: new(raftpb.EntryType(d.ReadUint8())), Data: bytes.Clone(d.ReadRest()),
		})
	case typeState:
		r.change.State = group.State{Term: d.ReadUvarint(), Vote: group.MemberID(d.ReadUvarint()), CommitIndex: d.ReadUvarint(), IsStale: d.ReadBool()}
		entryCount := int(d.ReadBounded(uint64(len(r.change.Entries))))
		r.change.Entries = r.change.Entries[len(r.change.Entries)-entryCount:]
		if r.change.Base == nil && entryCount > 0 {
			if index := r.change.Entries[0].GetIndex(); index <= r.log.Base.Index || index > r.log.GetEnd().Index+1 {
				d.Failf("entry %d does not continue a log from %d to %d", index, r.log.Base.Index, r.log.GetEnd().Index)
			}
		}
		if d.Err() == nil {
			r.log.Apply(r.change)
		}
		r.change = group.LogChange{}
	default:
		d.Failf("unknown record type %d", recordType)
	}
	if err := d.Finish(); err != nil {
		return fmt.Errorf("%w: record at offset %d: %w", recordlog.ErrDamaged, offset, err)
	}
	return nil
}
