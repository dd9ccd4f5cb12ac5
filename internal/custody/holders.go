package custody

import (
	"iter"
	"maps"
	"slices"

	"courier/internal/fleet"
)

// chunkHolders has every node's [Holdings] of one chunk, in the order of their arrival.
type chunkHolders struct {
	holdings []*Holdings
	// authors is parallel to holdings, so that a search reads none of those.
	authors []fleet.NodeID
	// outlines is nil until a record is compacted.
	outlines *outlineTable
}

// ListHolders returns the records of [Ledger.IterateHoldings], in a new slice.
func (l *Ledger) ListHolders(chunk Chunk) (records []*Record) {
	for _, holdings := range l.IterateHoldings(chunk) {
		records = append(records, holdings.record)
	}
	return records
}

// IterateHoldings yields every node's [Holdings] of a chunk, including this node's. The ledger must not change meanwhile.
func (l *Ledger) IterateHoldings(chunk Chunk) iter.Seq2[fleet.NodeID, *Holdings] {
	return func(yield func(fleet.NodeID, *Holdings) bool) {
		holders := l.holders[chunk]
		for index := 0; holders != nil && index < len(holders.authors); index++ {
			if !yield(holders.authors[index], holders.holdings[index]) {
				return
			}
		}
	}
}

// HeldChunks iterates, in no fixed order, over the chunks that have holders.
func (l *Ledger) HeldChunks() iter.Seq[Chunk] { return maps.Keys(l.holders) }

// GetHoldings returns what a node stores of a chunk, or nil.
func (l *Ledger) GetHoldings(node fleet.NodeID, chunk Chunk) *Holdings {
	if holders := l.holders[chunk]; holders != nil {
		if index := slices.Index(holders.authors, node); index >= 0 {
			return holders.holdings[index]
		}
	}
	return nil
}

func (l *Ledger) findHoldings(node fleet.NodeID, chunk Chunk) *Record {
	if holdings := l.GetHoldings(node, chunk); holdings != nil {
		return holdings.record
	}
	return nil
}

func (l *Ledger) ensureHolders(chunk Chunk) *chunkHolders {
	holders := l.holders[chunk]
	if holders == nil {
		holders = &chunkHolders{}
		l.holders[chunk] = holders
	}
	return holders
}

// releaseHolders forgets a chunk that has no holder.
func (l *Ledger) releaseHolders(chunk Chunk) {
	if holders := l.holders[chunk]; holders != nil && len(holders.authors) == 0 {
		delete(l.holders, chunk)
	}
}

// indexHoldings replaces the holdings of node with added, which may be nil.
func (l *Ledger) indexHoldings(node fleet.NodeID, chunk Chunk, added *Record) {
	holders := l.ensureHolders(chunk)
	if index := slices.Index(holders.authors, node); index >= 0 {
		holders.holdings, holders.authors = slices.Delete(holders.holdings, index, index+1), slices.Delete(holders.authors, index, index+1)
	}
	if added != nil {
		holders.holdings, holders.authors = append(holders.holdings, added.Body.(*Holdings)), append(holders.authors, node)
	}
	l.releaseHolders(chunk)
}

// PublishHoldings publishes what this node stores of a chunk, unless that is unchanged. files ascend by offset.
func (l *Ledger) PublishHoldings(chunk Chunk, files []Holding) {
	previous := l.GetHoldings(l.self.id, chunk)
	if previous.hasFiles(files) {
		return
	}
	holdings := NewHoldings(chunk, files)
	if previous != nil {
		holdings.maxOffset = max(holdings.maxOffset, previous.maxOffset)
	}
	l.Publish(holdings)
}

// compactHoldings returns the form in which the ledger keeps record: holdings lose their encoding, and share their outlines.
// The caller then calls releaseHolders.
func (l *Ledger) compactHoldings(record *Record) *Record {
	holdings, isHoldings := record.Body.(*Holdings)
	if !isHoldings || record.isCompact() {
		return record
	}
	stored := *holdings
	l.ensureHolders(holdings.Chunk).ensureOutlines().shareOutlines(&stored)
	stored.record = record.compact(&stored)
	return stored.record
}

func (h *chunkHolders) ensureOutlines() *outlineTable {
	if h.outlines == nil {
		h.outlines = &outlineTable{}
	}
	return h.outlines
}
