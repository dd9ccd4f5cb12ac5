package contact

import "courier/internal/custody"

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
	for _, group := range groupRecords(urgent) {
		c.outbound.queueControl(group)
	}
	background := groupRecords(other)
	if isOpening {
		count := min(len(background), openingFrameCount)
		c.outbound.queueOpening(background[:count]...)
		background = background[count:]
	}
	c.outbound.queueBackground(background...)
}

// groupRecords packs records into messages of about gossipFrameBytes.
func groupRecords(records []*custody.Record) (groups []recordsMessage) {
	rest := make(recordsMessage, len(records))
	for i, record := range records {
		rest[i] = record.Encode()
	}
	for len(rest) > 0 {
		var group recordsMessage
		group, rest = rest.split(gossipFrameBytes)
		groups = append(groups, group)
	}
	return groups
}
