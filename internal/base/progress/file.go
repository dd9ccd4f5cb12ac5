package progress

import (
	"errors"
	"io/fs"
	"math"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// fileFormat is described in docs/formats/base.md.
var fileFormat = recordlog.Format{Name: "base progress", Version: 2}

// singleFileFormat has no counts. Releases up to 0.4.0 wrote it.
var singleFileFormat = recordlog.Format{Name: fileFormat.Name, Version: 1}

// filesPerRecord keeps a record below [recordlog.MaxRecordBytes].
const filesPerRecord = 4096

// Save replaces the file at path, so that a restart does not begin every wait again.
func (t *Tracker) Save(fileSystem vfs.FS, path string) error {
	return recordlog.Write(fileSystem, path, fileFormat, func(appendRecord recordlog.AppendFunc) error {
		for ranges := range slices.Chunk(t.ranges, filesPerRecord) {
			record := wire.AppendVarint(wire.AppendSize(nil, t.contactSeconds), t.observedAt)
			for _, last := range ranges {
				record = wire.AppendUvarint(manifest.AppendFileID(record, last.first), last.fileCount-1)
				record = append(wire.AppendUvarint(record, last.level), last.idleReportCount)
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
	t := &Tracker{}
	log, _, err := recordlog.Open(fileSystem, path, fileFormat, func(_ int64, record []byte) error { return t.decodeRecord(record, true) })
	if err != nil && len(t.ranges) == 0 {
		log, _, err = recordlog.Open(fileSystem, path, singleFileFormat, func(_ int64, record []byte) error { return t.decodeRecord(record, false) })
	}
	slices.SortFunc(t.ranges, func(a, b fileRange) int { return a.first.Compare(b.first) })
	if errors.Is(err, fs.ErrNotExist) {
		return t, nil
	} else if err != nil {
		return t, err
	}
	return t, log.Close()
}

func (t *Tracker) decodeRecord(record []byte, hasCounts bool) error {
	d := wire.NewDecoder(record)
	t.contactSeconds = d.ReadSize()
	t.observedAt = fleet.Time(d.ReadVarint())
	for d.Len() > 0 && d.Err() == nil {
		r := fileRange{first: manifest.ReadFileID(d), fileCount: 1}
		if hasCounts {
			r.fileCount += uint32(d.ReadBounded(math.MaxInt32))
		}
		r.fileProgress = fileProgress{
			level:           uint16(d.ReadBounded(math.MaxUint16)),
			idleReportCount: uint8(d.ReadBounded(maxIdleReportCount)),
			contactSeconds:  t.contactSeconds - d.ReadSize(),
			time:            t.observedAt - fleet.Time(d.ReadVarint()),
		}
		t.ranges = append(t.ranges, r)
	}
	return d.Finish()
}
