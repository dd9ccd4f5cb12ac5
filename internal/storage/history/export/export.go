// Package export defines the payloads in which a station sends its rows to a restored base. A row is the history entry of a
// version that an earlier base may have delivered. See docs/formats/exports.md.
package export

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/history"
)

// MaxBytes limits a chunk before and after its compression.
const MaxBytes = 32 << 20

// Summary is what the base keeps of an export.
type Summary struct {
	Takeover custody.TakeoverID
	// Vouched are the versions of which the exporting store knows every later one.
	Vouched custody.IDSet
	// WasRestored reports that the store was restored or replaced, so that it may have lost any earlier version.
	WasRestored bool
}

// Chunk is one payload of an export. Chunks may arrive in any order.
type Chunk struct {
	Summary
	// Exported has the IDs of the rows of all chunks.
	Exported custody.IDSet
	// Unchanged are those of Rows that precede the restore of the store, and that a watch would otherwise accept as the newest
	// versions of their paths.
	Unchanged custody.IDSet
	// Rows have the outcome [history.Delivered] if the station has their acks, and otherwise [history.Expired].
	Rows []history.Entry
}

// GetReceiptID returns the ID that the base acks once it has every row of an export for takeover. epoch is the exporting run.
func GetReceiptID(station fleet.NodeID, epoch fleet.Epoch, takeover custody.TakeoverID) manifest.FileID {
	const receiptCount = manifest.FirstImprovementSequence - manifest.FirstReceiptSequence
	offset := (takeover.Token + uint64(takeover.ReplacedCount)) % receiptCount
	return manifest.FileID{Station: station, Epoch: epoch, Sequence: manifest.FirstReceiptSequence + uint32(offset)}
}

// AppendSummary appends the encoding of summary.
func AppendSummary(b []byte, summary Summary) []byte {
	return wire.AppendBool(custody.AppendIDSet(custody.AppendTakeoverID(b, summary.Takeover), summary.Vouched), summary.WasRestored)
}

// ReadSummary reverses [AppendSummary].
func ReadSummary(d *wire.Decoder) Summary {
	return Summary{custody.ReadTakeoverID(d), custody.ReadIDSet(d), d.ReadBool()}
}

// Encode returns the payload of c.
func (c *Chunk) Encode() []byte {
	plain := custody.AppendIDSet(custody.AppendIDSet(AppendSummary(nil, c.Summary), c.Exported), c.Unchanged)
	var row []byte
	for index := range c.Rows {
		row = history.AppendEntry(row[:0], c.Rows[index])
		plain = wire.AppendBytes(plain, row)
	}
	var payload bytes.Buffer
	writer, _ := flate.NewWriter(&payload, flate.BestSpeed) // The level is valid, and a buffer cannot fail.
	_, _ = writer.Write(plain)
	_ = writer.Close()
	return payload.Bytes()
}

// Decode reverses [Chunk.Encode] for a payload of station. Every error wraps [wire.ErrMalformed].
func Decode(station fleet.NodeID, payload []byte) (*Chunk, error) {
	plain, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(payload)), MaxBytes+1))
	d := wire.NewDecoder(plain)
	if err != nil || len(plain) > MaxBytes {
		d.Failf("%d bytes with the limit %d, error %v", len(plain), MaxBytes, err)
	}
	c := &Chunk{Summary: ReadSummary(d), Exported: custody.ReadIDSet(d), Unchanged: custody.ReadIDSet(d)}
	for d.Len() > 0 && d.Err() == nil {
		row, err := history.DecodeEntry(d.ReadBytes())
		isOwn := row.ID.Station == station && row.ID.IsFile() && (!row.IsResend() || row.ResendOf.Station == station)
		if err = errors.Join(err, manifest.ValidatePath(row.Path)); err != nil || !isOwn || row.Outcome > history.Expired || row.IsRevision {
			d.Failf("row %s with outcome %d is no version of station %s, error %v", row.ID, row.Outcome, station, err)
		}
		c.Rows = append(c.Rows, row)
	}
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("decode the rows of a station: %w", err)
	}
	return c, nil
}
