package custody

import (
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// Delivered returns the files that have an ack.
func (l *Ledger) Delivered() IDSet { return l.delivered.takeSnapshot() }

// Settled returns the files that have an ack or an expiry.
func (l *Ledger) Settled() IDSet { return l.settled.takeSnapshot() }

// CountUnsettlings increases whenever files may have left [Ledger.Settled], because an expiry was purged.
func (l *Ledger) CountUnsettlings() uint64 { return l.unsettledCount }

// IsSettled reports whether id has an ack or an expiry.
func (l *Ledger) IsSettled(id manifest.FileID) bool { return l.settled.Contains(id) }

// ShareAcks makes the ledger refer to the memory of other for the stations of the acks in records, if both have the same files
// delivered. It changes no content. Each ledger of a simulation would otherwise have its own union of every station's segments.
func (l *Ledger) ShareAcks(other *Ledger, records []*Record) {
	for _, record := range records {
		if record.kind == KindAck {
			ranges := other.delivered.getRanges(record.subject)
			l.delivered.shareRanges(ranges)
			l.settled.shareRanges(ranges)
		}
	}
}

// WatchSettled calls watcher with the files that each ack or expiry adds to [Ledger.Settled], before
// the watchers of [Ledger.Watch]. watcher must not modify the ledger.
func (l *Ledger) WatchSettled(watcher func(added IDSet)) {
	l.settledWatchers = append(l.settledWatchers, watcher)
}

// settleFiles removes the hints that files make obsolete. It examines only those about the new IDs.
func (l *Ledger) settleFiles(files IDSet) {
	added := files.Subtract(l.settled.IDSet)
	if added.IsEmpty() {
		return
	}
	for _, station := range added.ListStations() { // Without an expiry, both sets then share their ranges.
		l.settled.addAll(l.delivered.SelectStation(station))
	}
	l.settled.addAll(files)
	for _, watcher := range l.settledWatchers {
		watcher(added)
	}
	for _, ranges := range added.stations {
		for _, record := range l.listHintsAbout(ranges) {
			if record.Body.(Hint).isObsolete(l.settled.IDSet) {
				l.removeHint(l.authorByID[record.Author], record)
			}
		}
	}
}

// listHintsAbout returns, each once, at least the holdings and catalogues that name a file in ranges.
func (l *Ledger) listHintsAbout(ranges rangeList) (records []*Record) {
	station := ranges.getStation()
	if l.hintCounts[station] == 0 {
		return nil
	}
	maxChunkCount := len(l.holders)
	if a := l.authorByID[station]; a != nil {
		maxChunkCount += len(a.subjectHints)
	}
	if maxChunkCount == 0 {
		return nil
	}
	var chunks []Chunk
	for _, r := range ranges {
		chunk, _ := LocateFile(r.first)
		for index := r.first.Sequence / ChunkSize; index <= r.lastSequence/ChunkSize; index++ {
			if chunk.Sequence = index * ChunkSize; len(chunks) == 0 || chunks[len(chunks)-1] != chunk {
				chunks = append(chunks, chunk)
			}
			if len(chunks) > maxChunkCount {
				return l.listStationHints(station)
			}
		}
	}
	for _, chunk := range chunks {
		records = l.appendCatalogues(append(records, l.ListHolders(chunk)...), chunk)
	}
	return records
}

func (l *Ledger) appendCatalogues(records []*Record, chunk Chunk) []*Record {
	a := l.authorByID[chunk.Station]
	for offset := 0; a != nil && offset < ChunkSize; offset += CatalogueRangeSize {
		if record := a.subjectHints[hintKey{Chunk(chunk.FileID(uint8(offset))), KindCatalogue}]; record != nil {
			records = append(records, record)
		}
	}
	return records
}

func (l *Ledger) listStationHints(station fleet.NodeID) (records []*Record) {
	for _, a := range l.index.byStation[station] {
		if f := a.findFeed(station); f != nil {
			records = slices.AppendSeq(records, f.iterateRecords)
		}
	}
	return records
}
