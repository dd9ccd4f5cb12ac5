package custody

import (
	"cmp"
	"slices"

	"courier/internal/fleet"
)

// An author states a growing set of one station's IDs in several facts, its segments. One fact would be signed and sent
// whole after each addition, and could outgrow a frame. A new segment replaces only those that it contains.

const (
	// minSegmentRangeCount is the size, of about 500 bytes, up to which a segment joins the next addition.
	minSegmentRangeCount = 256
	// maxSegmentRangeCount keeps a segment within [MaxRecordBytes], at no more than 25 bytes for a range.
	maxSegmentRangeCount = 1 << 17
)

// planSegments returns the segments to publish, so that together with published they state all of total.
// As in a binary counter, a segment joins those that are at least half its size. An ID is therefore sent a logarithmic number of times.
func planSegments(published []IDSet, total IDSet) (segments []IDSet) {
	added, publishedCount := total, 0
	slices.SortStableFunc(published, func(a, b IDSet) int { return cmp.Compare(a.countRanges(), b.countRanges()) })
	for _, segment := range slices.Backward(published) {
		added, publishedCount = added.Subtract(segment), publishedCount+segment.countRanges()
	}
	if added.IsEmpty() {
		return nil
	}
	if count := total.countRanges(); count <= min(max(minSegmentRangeCount, publishedCount/2), maxSegmentRangeCount) {
		return []IDSet{total}
	}
	for _, segment := range published {
		count := segment.countRanges()
		if count > max(minSegmentRangeCount, 2*added.countRanges()) || count+added.countRanges() > maxSegmentRangeCount {
			break
		}
		added = added.Union(segment)
	}
	for _, ranges := range added.stations {
		for part := range slices.Chunk(ranges, maxSegmentRangeCount) {
			segments = append(segments, groupRanges(part))
		}
	}
	return segments
}

// listOwnSegments returns a set from each of this node's facts of one kind about station.
func (l *Ledger) listOwnSegments(kind Kind, station fleet.NodeID, getFiles func(Body) IDSet) (segments []IDSet) {
	for _, record := range l.listFactsAbout(kind, station) {
		if record.Author == l.self.id {
			segments = append(segments, getFiles(record.Body))
		}
	}
	return segments
}

// Acknowledge publishes acks of files. For each station with a new one, this node's acks then state everything delivered so far.
func (l *Ledger) Acknowledge(files IDSet) {
	for _, station := range files.Subtract(l.delivered.IDSet).ListStations() {
		published := l.listOwnSegments(KindAck, station, func(ack Body) IDSet { return ack.(*Ack).Files })
		for _, segment := range planSegments(published, l.delivered.SelectStation(station).Union(files.SelectStation(station))) {
			l.Merge(NewFact(l.self.id, &Ack{segment}, l.signer))
		}
	}
}

// Expire publishes expiries of files.
func (l *Ledger) Expire(files IDSet) {
	for _, station := range files.ListStations() {
		published, total := l.listOwnSegments(KindExpiry, station, func(expiry Body) IDSet { return expiry.(*Expiry).Files }), files.SelectStation(station)
		for _, segment := range published {
			total = total.Union(segment)
		}
		for _, segment := range planSegments(published, total) {
			l.Merge(NewFact(l.self.id, &Expiry{segment}, l.signer))
		}
	}
}
