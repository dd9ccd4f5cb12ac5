package history

import (
	"math"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
)

// A rowChange is all that one entry changes in an index. Applying it reads nothing.
type rowChange struct {
	id         manifest.FileID
	offset     int64
	acceptedAt fleet.Time
	sizeBytes  int64
	savedBytes int64
	outcome    Outcome
	// pathHash is 0 unless the entry becomes the latest of its path, in place of any replacedRow.
	pathHash    uint32
	replacedRow rowNumber
	// contentHash, unless 0, adds replacedRow, or without one the entry, to the table by content.
	contentHash uint32
}

func appendRowChange(b []byte, c *rowChange) []byte {
	b = wire.AppendSize(manifest.AppendFileID(b, c.id), c.offset)
	b = wire.AppendSize(wire.AppendVarint(b, c.acceptedAt), c.sizeBytes)
	b = wire.AppendUint32(append(wire.AppendSize(b, c.savedBytes), byte(c.outcome)), c.pathHash)
	return wire.AppendUvarint(wire.AppendUvarint(b, c.replacedRow), c.contentHash)
}

// readRowChange reverses [appendRowChange] for an index that has rowCount rows.
func readRowChange(d *wire.Decoder, rowCount int) rowChange {
	return rowChange{
		id:          manifest.ReadFileID(d),
		offset:      d.ReadSize(),
		acceptedAt:  fleet.Time(d.ReadVarint()),
		sizeBytes:   d.ReadSize(),
		savedBytes:  d.ReadSize(),
		outcome:     Outcome(d.ReadBounded(uint64(Conflict))),
		pathHash:    d.ReadUint32(),
		replacedRow: rowNumber(d.ReadBounded(uint64(rowCount))),
		contentHash: uint32(d.ReadBounded(math.MaxUint32)),
	}
}

// computeHash never returns 0. The hashes of both keys are part of the summary's format.
func (k PathKey) computeHash() uint32 {
	return mixHash(piece.ComputeChecksum([]byte(k.Path)) ^ uint32(k.Station))
}

func (k ContentKey) computeHash() uint32 {
	fields := wire.AppendUvarint(wire.AppendVarint(k.sha256[:], k.modTimeSeconds), k.modTimeNanoseconds)
	return mixHash(piece.ComputeChecksum(fields) ^ k.PathKey.computeHash())
}

// mixHash is Fibonacci hashing. A CRC alone is linear, so similar keys could cluster.
func mixHash(checksum uint32) uint32 { return max(1, checksum*0x9e3779b9) }
