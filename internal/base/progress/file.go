package progress

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// fileFormat is described in docs/formats/base.md.
var fileFormat = recordlog.Format{Name: "base progress", Version: 1}

// filesPerRecord keeps a record below [recordlog.MaxRecordBytes].
const filesPerRecord = 4096

// Save replaces the file at path, so that a restart does not begin every wait again.
func (t *Tracker) Save(fileSystem vfs.FS, path string) error {
	return recordlog.Write(fileSystem, path, fileFormat, func(appendRecord recordlog.AppendFunc) error {
		for ids := range slices.Chunk(slices.Collect(maps.Keys(t.files)), filesPerRecord) {
			record := wire.AppendVarint(wire.AppendSize(nil, t.contactSeconds), t.observedAt)
			for _, id := range ids {
				last := t.files[id]
				record = append(wire.AppendUvarint(manifest.AppendFileID(record, id), last.level), last.idleReportCount)
				record = wire.AppendSize(record, t.contactSeconds-last.contactSeconds)
				record = wire.AppendVarint(record, t.observedAt-last.time)
			}
			if _, err := appendRecord(record); err != nil {
				return err
			}
		}
		return nil
	})
}

// Load reverses [Tracker.Save]. A missing file is empty. With an error, it returns what it could read.
func Load(fileSystem vfs.FS, path string) (*Tracker, error) {
	t := &Tracker{files: map[manifest.FileID]fileProgress{}}
	log, _, err := recordlog.Open(fileSystem, path, fileFormat, func(_ int64, record []byte) error { return t.decodeRecord(record) })
	if errors.Is(err, fs.ErrNotExist) {
		return t, nil
	} else if err != nil {
		return t, err
	}
	return t, log.Close()
}

func (t *Tracker) decodeRecord(record []byte) error {
	d := wire.NewDecoder(record)
	t.contactSeconds = d.ReadSize()
	t.observedAt = fleet.Time(d.ReadVarint())
	for d.Len() > 0 && d.Err() == nil {
		id := manifest.ReadFileID(d)
		t.files[id] = fileProgress{
			level:           uint16(d.ReadBounded(math.MaxUint16)),
			idleReportCount: uint8(d.ReadBounded(maxIdleReportCount)),
			contactSeconds:  t.contactSeconds - d.ReadSize(),
			time:            t.observedAt - fleet.Time(d.ReadVarint()),
		}
	}
	return d.Finish()
}
