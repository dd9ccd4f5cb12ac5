package custody

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

const (
	// DefaultShortAckBytes is the payload of a Meshtastic packet. A LoRa frame has 255 bytes, and an
	// Iridium 9602 or 9603 receives 270.
	DefaultShortAckBytes = 233
	// MaxShortAckBytes is the size of the longest message that a station imports.
	MaxShortAckBytes = 340
	shortAckVersion  = 1
)

// ExportShortAck returns a message of at most maxBytes and [MaxShortAckBytes] from the base to station. It has
// two ordinary records: an ack of as many delivered files as fit, and a profile that says no more than the base's
// time and disk use. It fails if maxBytes leaves no room for a file. The ledger must have the base's profile.
func (l *Ledger) ExportShortAck(station fleet.NodeID, now fleet.Time, maxBytes int) ([]byte, error) {
	profile := *l.self.profile
	profile.Time = now
	short := Profile{Role: profile.Role, Time: now, Usage: profile.Usage}
	if l.delivered.SelectStation(station).IsEmpty() { // No file ID names the recipient.
		short.Stations = []fleet.NodeID{station}
	}
	l.PublishProfile(short)
	message := wire.AppendBytes([]byte{shortAckVersion}, l.self.findHint(hintKey{kind: KindProfile}).Encode())
	l.Publish(&profile) // Relays still get the visits.

	emptyAckBytes := NewFact(l.self.id, &Ack{}, nil).SizeBytes()
	files := l.selectDelivered(station, min(maxBytes, MaxShortAckBytes)-len(message)-emptyAckBytes)
	message = append(message, NewFact(l.self.id, &Ack{files}, l.signer).Encode()...)
	if len(message) > maxBytes || files.IsEmpty() && !l.delivered.SelectStation(station).IsEmpty() {
		return nil, fmt.Errorf("a short ack of %d bytes has no room for a file ID, because the rest takes %d bytes", maxBytes, len(message))
	}
	return message, nil
}

// selectDelivered returns the ranges of station's delivered files that [AppendIDSet] encodes in maxBytes.
// It prefers long ranges of recent runs, because relays have probably brought the acks of old ones.
func (l *Ledger) selectDelivered(station fleet.NodeID, maxBytes int) IDSet {
	laterRunCounts := map[fleet.Epoch]int{}
	for _, order := range l.listRunOrders(station) {
		for index, run := range order.Runs {
			laterRunCounts[run.Epoch] = max(laterRunCounts[run.Epoch], len(order.Runs)-1-index)
		}
	}
	computeScore := func(r idRange) float64 {
		age := float64(1 + laterRunCounts[r.first.Epoch])
		return (1 + float64(r.lastSequence-r.first.Sequence)) / (age * age)
	}
	ranked := slices.SortedStableFunc(slices.Values(l.delivered.getRanges(station)), func(a, b idRange) int {
		return cmp.Compare(computeScore(b), computeScore(a))
	})
	selectRanges := func(count int) IDSet {
		return groupRanges(slices.SortedFunc(slices.Values(ranked[:count]), func(a, b idRange) int { return a.first.Compare(b.first) }))
	}
	return selectRanges(sort.Search(len(ranked), func(count int) bool { return len(AppendIDSet(nil, selectRanges(count+1))) > maxBytes }))
}

// DecodeShortAck returns the records in a result of [Ledger.ExportShortAck]. It checks no signature.
func DecodeShortAck(message []byte) ([]*Record, error) {
	d := wire.NewDecoder(bytes.Clone(message))
	if version := d.ReadUint8(); version != shortAckVersion || len(message) > MaxShortAckBytes {
		return nil, fmt.Errorf("short ack: %w: %d bytes of version %d, expected at most %d of version %d",
			wire.ErrMalformed, len(message), version, MaxShortAckBytes, shortAckVersion)
	}
	profile, profileErr := DecodeRecord(d.ReadBytes())
	ack, ackErr := DecodeRecord(d.ReadRest())
	if err := cmp.Or(profileErr, ackErr); err != nil {
		return nil, fmt.Errorf("the short ack of %d bytes is truncated or damaged: %w", len(message), err)
	}
	return []*Record{ack, profile}, nil
}

// IsFromNewerRun reports whether merging the hint in record would discard the known hints of its author.
func (l *Ledger) IsFromNewerRun(record *Record) bool {
	a := l.authorByID[record.Author]
	return !record.IsFact() && a != nil && slices.ContainsFunc(a.feeds, (*feed).hasEntries) && record.Version.compare(a.incarnation) > 0
}
