package history

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"courier/internal/storage/vfs"
)

const (
	// There is at most one table of each level. Each level holds levelFactor times more entries than
	// the one below, and the last holds any number.
	levelCount  = 6
	levelFactor = 8

	readAheadPageCount = 128
	// A merge pauses after defaultStepCost, of which an item takes 1 and pruning one, which reads entries, entryCost.
	defaultStepCost = 1 << 20
	entryCost       = 1 << 8
	// flushItemCount items are written at a time.
	flushItemCount = 1 << 16
)

var errMergeStopped = errors.New("the merge was stopped")

// A merge replaces the recent keys and the newest tables with one table. Until it is installed, it uses
// only what does not change, and needs no lock.
type merge struct {
	fileSystem vfs.FS
	index      *index
	inputs     []*table
	recent     []item
	output     table
	stepCost   int
}

// planMerge requires that s.index does not change during the call, and that anchors follow its last entry.
func (s *state) planMerge(anchors []anchor) *merge {
	x := s.index
	m := &merge{fileSystem: s.options.FS, index: x, stepCost: s.options.stepCost}
	m.recent = x.recent.appendClaimItems(x.recent.appendItems(make([]item, 0, len(x.recent.firstOffsets)), 0))
	m.output.anchors = anchors
	m.output.summary = x.summary.clone()
	m.output.summary.ids = x.collectIDs()

	// The output takes the lowest level that can hold it together with the tables up to that level.
	kept := x.tables
	for maxRowCount := int64(s.options.recentRows) * levelFactor; ; maxRowCount *= levelFactor {
		kept = slices.DeleteFunc(slices.Clone(kept), func(t *table) bool { return t.level <= m.output.level })
		keptRowCount, previous := getTablesEnd(kept)
		if int64(x.summary.rowCount-keptRowCount) <= maxRowCount || m.output.level == levelCount-1 {
			m.output.previous = previous
			break
		}
		m.output.level++
	}
	m.inputs = x.tables[len(kept):]
	m.output.path = s.options.getTablePath(m.output.level)
	return m
}

// getTablesEnd returns the number of entries that tables cover, and the last of them in the first replica.
func getTablesEnd(tables []*table) (rowCount int, last anchor) {
	if len(tables) == 0 {
		return 0, anchor{}
	}
	newest := tables[len(tables)-1]
	return newest.summary.rowCount, newest.anchors[0]
}

// writeOutput writes the table, whose entries must be durable. It calls pause after each step, and stops
// if that returns false.
func (m *merge) writeOutput(pause func() bool) (err error) {
	itemCount := int64(len(m.recent))
	for _, t := range m.inputs {
		itemCount += t.itemCount
	}
	// The check keeps a merge from filling the disk under a delivery.
	if space, err := m.fileSystem.GetSpace(filepath.Dir(m.output.path)); err != nil {
		return err
	} else if space.FreeBytes < 2*itemCount*itemBytes {
		return fmt.Errorf("write %s: %w", m.output.path, syscall.ENOSPC)
	}
	m.output.file, err = vfs.ReplaceFile(m.fileSystem, m.output.path, 0o600, func(file vfs.File) error {
		w := tableWriter{file: file, trailer: &m.output.trailer}
		if err := m.copyItems(&w, pause); err != nil {
			return err
		}
		return w.writeTrailer()
	})
	return err
}

func (m *merge) copyItems(w *tableWriter, pause func() bool) error {
	var cursors []*cursor
	for _, t := range m.inputs {
		cursors = append(cursors, &cursor{table: t})
	}
	cursors = append(cursors, &cursor{items: sortItems(m.recent), table: &table{}})

	var offsets []int64
	for cost := 0; ; {
		k, err := findLowestKey(cursors)
		if err != nil || k == endKey {
			return err
		}
		offsets = offsets[:0]
		for _, c := range cursors {
			for ; c.peekKey() == k; c.items = c.items[1:] {
				offsets = append(offsets, c.items[0].offset)
			}
		}
		kept, err := m.index.pruneOffsets(k, offsets)
		for _, offset := range kept {
			w.addItem(item{k, offset})
		}
		if err == nil && len(w.pending) >= flushItemCount*itemBytes {
			err = w.flushPages()
		}
		if err != nil {
			return err
		}
		cost += 1 + (len(offsets)-len(kept))*entryCost
		if cost >= m.stepCost {
			if !pause() {
				return errMergeStopped
			}
			cost = 0
		}
	}
}

// installOutput makes the index use the output instead of the inputs, and forget the recent keys that it covers.
func (m *merge) installOutput() {
	x, lastOffset := m.index, m.output.anchors[0].offset
	output := m.output // a copy, so that the table does not keep the merge in memory
	x.tables = append(slices.Clone(x.tables[:len(x.tables)-len(m.inputs)]), &output)
	x.summary.ids = output.summary.ids

	x.recent = x.recent.selectAfter(lastOffset)
	var laterIDs idTable
	for id := range x.recentIDs.All {
		if !x.summary.ids.Contains(id) {
			laterIDs.Set(id, true)
		}
	}
	x.recentIDs = laterIDs
}

// removeInputs need not be durable: a start ignores a table that does not continue the older ones.
func (m *merge) removeInputs() error {
	err := errors.Join(closeTables(m.inputs), m.fileSystem.SyncDirectory(filepath.Dir(m.output.path)))
	for _, t := range m.inputs {
		if t.level != m.output.level {
			err = errors.Join(err, vfs.RemoveIfExists(m.fileSystem, t.path))
		}
	}
	return err
}

// endKey follows every key.
const endKey = ^key(0)

// A cursor reads items, and then those of a table, in order.
type cursor struct {
	items      []item
	table      *table
	pageNumber int
	pages      []byte
	buffer     []item
	err        error
}

// peekKey returns the key of c.items[0], or endKey at the end and after an error.
func (c *cursor) peekKey() key {
	if len(c.items) == 0 {
		return c.readAhead()
	}
	return c.items[0].key
}

func (c *cursor) readAhead() key {
	pageCount := min(len(c.table.lastKeys)-c.pageNumber, readAheadPageCount)
	if pageCount == 0 || c.err != nil {
		return endKey
	}
	c.pages = slices.Grow(c.pages[:0], pageCount*pageBytes)[:pageCount*pageBytes]
	if c.err = c.table.readPages(c.pages, c.pageNumber); c.err != nil {
		return endKey
	}
	c.buffer = c.buffer[:0]
	for page := range slices.Chunk(c.pages, pageBytes) {
		for i := range c.table.countPageItems(c.pageNumber) {
			c.buffer = append(c.buffer, getItem(page, i))
		}
		c.pageNumber++
	}
	c.items = c.buffer
	return c.items[0].key
}

func findLowestKey(cursors []*cursor) (key, error) {
	lowest := endKey
	for _, c := range cursors {
		if lowest = min(lowest, c.peekKey()); c.err != nil {
			return 0, c.err
		}
	}
	return lowest, nil
}
