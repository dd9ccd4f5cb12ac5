package contact

import (
	"slices"

	"courier/internal/custody"
)

const (
	// gossipFrameBytes is the size at which a frame of records is closed.
	gossipFrameBytes = 64 << 10
	// openingFrameCount is how many frames of third nodes' hints precede the peer's first plan, which
	// they improve. They take 84 ms at 100 Mbit/s.
	openingFrameCount = 16
)

// sendRecords sends urgent ahead of all payload, and other in turns with it.
func (c *Contact) sendRecords(urgent, other []*custody.Record, isOpening bool) {
	if c.isLimited() {
		urgent, other = c.rationRecords(urgent, other)
	}
	c.sentCount += uint64(len(urgent) + len(other))
	for _, group := range c.groupRecords(urgent) {
		c.outbound.queueControl(group)
	}
	background := c.groupRecords(other)
	if isOpening {
		count := min(len(background), openingFrameCount)
		c.outbound.queueOpening(background[:count]...)
		background = background[count:]
	}
	c.outbound.queueBackground(background...)
}

// recordBatch is a recordsMessage that is encoded when it is written, because a ledger has holdings in less memory.
type recordBatch struct {
	records  []*custody.Record
	isPacked bool
}

func (m recordBatch) appendTo(b []byte) []byte {
	encoded := make(recordsMessage, len(m.records))
	for i, record := range m.records {
		if m.isPacked {
			encoded[i] = record.Pack()
		} else {
			encoded[i] = record.Encode()
		}
	}
	return encoded.appendTo(b)
}

func (m recordBatch) measureRecord(index int) int {
	if m.isPacked {
		return m.records[index].PackedBytes()
	}
	return m.records[index].SizeBytes()
}

func (m recordBatch) countBytes() (totalBytes int64) {
	for index := range m.records {
		totalBytes += int64(m.measureRecord(index))
	}
	return totalBytes
}

// split returns the first records of m that fit in maxBytes, but at least one, and the others.
func (m recordBatch) split(maxBytes int) (first, rest recordBatch) {
	count := 1
	for totalBytes := m.measureRecord(0); count < len(m.records) && totalBytes+m.measureRecord(count) <= maxBytes; count++ {
		totalBytes += m.measureRecord(count)
	}
	return recordBatch{m.records[:count], m.isPacked}, recordBatch{m.records[count:], m.isPacked}
}

// groupRecords returns messages of about gossipFrameBytes.
func (c *Contact) groupRecords(records []*custody.Record) (groups []recordBatch) {
	for rest := (recordBatch{slices.Clone(records), c.options.Version != Version2}); len(rest.records) > 0; {
		var group recordBatch
		group, rest = rest.split(gossipFrameBytes)
		groups = append(groups, group)
	}
	return groups
}
