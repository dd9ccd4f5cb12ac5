package versions

import (
	"fmt"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/scheduler/bundling"
	"courier/internal/station/store/directory"
	"courier/internal/storage/history"
)

// Period is the earliest and the latest of some times.
type Period struct{ Start, End fleet.Time }

func (p Period) extend(instant fleet.Time) Period {
	return Period{min(p.Start, instant), max(p.End, instant)}
}

// Batch summarizes the members of one spool file. They have consecutive IDs, one class and adjacent payloads.
type Batch struct {
	// Number is unique in a table, and follows the order of acceptance.
	Number    int64
	SpoolName string
	First     manifest.FileID
	Count     int
	Class     bundling.Class
	// Offset is that of the first payload in the spool file's content.
	Offset, PayloadBytes int64
	// SavedBytes is the sum of [history.Entry.SavedBytes].
	SavedBytes         int64
	Accepted, Modified Period
}

// GetID returns the ID of the member at index.
func (b *Batch) GetID(index int) manifest.FileID {
	id := b.First
	id.Sequence += uint32(index)
	return id
}

// CountSavedBytes returns by how much the payload of entry is smaller than its content.
func CountSavedBytes(entry *directory.Entry) int64 {
	return history.NewEntry(entry.Header, entry.Secret).SavedBytes
}

// SummarizeBatch returns the batch of a spool file, without a number. isBatch is false unless its entries are members.
func SummarizeBatch(spoolName string, entries []directory.Entry) (batch Batch, isBatch bool) {
	if len(entries) == 0 || len(entries) > directory.MaxEntryCount {
		return Batch{}, false
	}
	first := &entries[0]
	modifiedAt := fleet.ConvertTime(fleet.ClampTime(first.Secret.ModTime))
	batch = Batch{
		SpoolName: spoolName, First: first.ID, Count: len(entries), Class: bundling.Class{Priority: first.Priority, LossTolerance: first.LossTolerance},
		Offset: first.Offset, Accepted: Period{first.AcceptedAt, first.AcceptedAt}, Modified: Period{modifiedAt, modifiedAt},
	}
	for index := range entries {
		entry := &entries[index]
		hasClass := batch.Class == bundling.Class{Priority: entry.Priority, LossTolerance: entry.LossTolerance}
		if !hasClass || entry.ID != batch.GetID(index) || !entry.ID.IsFile() || entry.Offset != batch.Offset+batch.PayloadBytes ||
			entry.ManifestBytes != 0 || entry.Secret.Delta != nil || entry.LossReason != "" {
			return Batch{}, false
		}
		batch.PayloadBytes += entry.SizeBytes
		batch.SavedBytes += CountSavedBytes(entry)
		batch.Accepted = batch.Accepted.extend(entry.AcceptedAt)
		batch.Modified = batch.Modified.extend(fleet.ConvertTime(fleet.ClampTime(entry.Secret.ModTime)))
	}
	return batch, true
}

func appendBatch(b []byte, batch *Batch) []byte {
	b = wire.AppendUvarint(manifest.AppendFileID(wire.AppendBytes(b, batch.SpoolName), batch.First), batch.Count)
	b = append(b, byte(batch.Class.Priority), batch.Class.LossTolerance)
	b = wire.AppendSize(wire.AppendSize(wire.AppendSize(b, batch.Offset), batch.PayloadBytes), batch.SavedBytes)
	for _, period := range []Period{batch.Accepted, batch.Modified} {
		b = wire.AppendVarint(wire.AppendVarint(b, period.Start), period.End)
	}
	return b
}

func decodeBatch(number int64, record []byte) (Batch, error) {
	d := wire.NewDecoder(record)
	readPeriod := func() Period { return Period{fleet.Time(d.ReadVarint()), fleet.Time(d.ReadVarint())} }
	batch := Batch{
		Number: number, SpoolName: d.ReadString(), First: manifest.ReadFileID(d), Count: int(d.ReadBounded(directory.MaxEntryCount)),
		Class:  bundling.Class{Priority: manifest.Priority(d.ReadBounded(uint64(manifest.PriorityBulk))), LossTolerance: d.ReadUint8()},
		Offset: d.ReadSize(), PayloadBytes: d.ReadSize(), SavedBytes: d.ReadSize(), Accepted: readPeriod(), Modified: readPeriod(),
	}
	if batch.Count == 0 {
		d.Failf("no member")
	}
	if err := d.Finish(); err != nil {
		return Batch{}, fmt.Errorf("decode batch %d: %w", number, err)
	}
	return batch, nil
}
