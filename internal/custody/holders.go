package custody

import (
	"iter"
	"maps"
	"slices"

	"courier/internal/fleet"
)

// chunkHolders has every node's [Holdings] of one chunk, in the order of their arrival.
type chunkHolders struct {
	records []*Record
	// authors is parallel to records, so that a search reads no record.
	authors []fleet.NodeID
	// outlines is nil until a record is compacted.
	outlines *outlineTable
}

// ListHolders returns every node's [Holdings] of a chunk, including this node's. The slice is
// immutable: a change of the chunk replaces it.
func (l *Ledger) ListHolders(chunk Chunk) []*Record {
	if holders := l.holders[chunk]; holders != nil {
		return holders.records
	}
	return nil
}

// HeldChunks iterates, in no fixed order, over the chunks that have holders.
func (l *Ledger) HeldChunks() iter.Seq[Chunk] { return maps.Keys(l.holders) }

// GetHoldings returns what a node stores of a chunk, or nil.
func (l *Ledger) GetHoldings(node fleet.NodeID, chunk Chunk) *Holdings {
	if record := l.findHoldings(node, chunk); record != nil {
		return record.Body.(*Holdings)
	}
	return nil
}

func (l *Ledger) findHoldings(node fleet.NodeID, chunk Chunk) *Record {
	if holders := l.holders[chunk]; holders != nil {
		if index := slices.Index(holders.authors, node); index >= 0 {
			return holders.records[index]
		}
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
	if len(l.ListHolders(chunk)) == 0 {
		delete(l.holders, chunk)
	}
}

// indexHoldings replaces the holdings of node with added, which may be nil.
func (l *Ledger) indexHoldings(node fleet.NodeID, chunk Chunk, added *Record) {
	holders := l.ensureHolders(chunk)
	records := append(make([]*Record, 0, len(holders.records)+1), holders.records...)
	if index := slices.Index(holders.authors, node); index >= 0 {
		records, holders.authors = slices.Delete(records, index, index+1), slices.Delete(holders.authors, index, index+1)
	}
	if holders.records = records; added != nil {
		holders.records, holders.authors = append(records, added), append(holders.authors, node)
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
	return record.compact(l.ensureHolders(holdings.Chunk).ensureOutlines().shareOutlines(holdings))
}

func (h *chunkHolders) ensureOutlines() *outlineTable {
	if h.outlines == nil {
		h.outlines = &outlineTable{}
	}
	return h.outlines
}
