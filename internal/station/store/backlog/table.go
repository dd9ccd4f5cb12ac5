package backlog

import (
	"errors"
	"io/fs"
	"maps"
	"slices"

	"courier/internal/station/spool"
	"courier/internal/station/store/directory"
	"courier/internal/station/store/versions"
	"courier/internal/storage/database"
	"courier/internal/storage/vfs"
)

// useTable calls use with the open table. If that turns out to be damaged, useTable rebuilds it and calls use again.
func (b *Backlog) useTable(use func(*versions.Table) error) error {
	for hasRebuilt := false; ; hasRebuilt = true {
		b.tableMutex.RLock()
		table := b.table
		var err error
		if table != nil {
			err = use(table)
		}
		b.tableMutex.RUnlock()
		if table != nil && !errors.Is(err, database.ErrDamaged) {
			return err
		}
		if hasRebuilt {
			return errors.Join(errors.New("the rebuilt version table is unusable"), err)
		}
		if err := b.rebuildTable(table, err); err != nil {
			return err
		}
	}
}

// rebuildTable replaces old, which is nil if no table is open, by one that it fills from the spool files.
func (b *Backlog) rebuildTable(old *versions.Table, cause error) error {
	b.tableMutex.Lock()
	defer b.tableMutex.Unlock()
	if b.table != old {
		return nil
	}
	if old != nil {
		b.options.Logger.Warn("rebuilding the damaged version table from the spool files", "error", cause)
		_ = old.Close() // Its content is discarded.
		b.table = nil
	}
	table, err := b.createTable()
	if err != nil {
		return err
	}
	if err := b.fillTable(table); err != nil {
		return errors.Join(err, table.Close())
	}
	b.table = table
	return nil
}

func (b *Backlog) createTable() (*versions.Table, error) {
	if err := database.Remove(b.options.FS, b.options.TablePath); err != nil {
		return nil, err
	}
	return versions.Open(b.options.FS, b.options.TablePath)
}

func (b *Backlog) fillTable(table *versions.Table) error {
	b.mutex.Lock()
	batches, bundles := slices.Clone(b.batches), slices.Collect(maps.Values(b.bundles))
	b.mutex.Unlock()
	var unreadable []*batch
	for _, existing := range batches {
		described, err := directory.ReadFile(b.options.Spools, existing.SpoolName)
		switch {
		case isSpoolAtFault(err) || err == nil && len(described.Entries) != existing.Count:
			unreadable = append(unreadable, existing)
			continue
		case err == nil:
			err = table.InsertBatch(&existing.Batch, described.Entries)
		}
		if err != nil {
			return err
		}
	}
	for _, closed := range bundles {
		if err := table.InsertBundle(closed.fileName, closed.encode()); err != nil {
			return err
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.unreadable = unreadable
	return nil
}

// isSpoolAtFault reports whether err shows that a file of the spool directory is damaged, missing or unreadable.
func isSpoolAtFault(err error) bool {
	return errors.Is(err, spool.ErrDamaged) || errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err)
}

// listEntries returns the rows of r. A batch that has left the backlog, or is unreadable, may have none.
func (b *Backlog) listEntries(r run) (entries []directory.Entry, err error) {
	err = b.useTable(func(table *versions.Table) (err error) {
		entries, err = r.listRows(table)
		return err
	})
	return entries, err
}

func (r run) listRows(table *versions.Table) ([]directory.Entry, error) {
	r = r.locateRows()
	return table.ListRange(&r.Batch, r.firstIndex, r.count)
}

// dropUnreadableBatches gives up the batches whose members nothing can name. It requires b.changeMutex.
func (b *Backlog) dropUnreadableBatches() {
	b.mutex.Lock()
	batches := slices.DeleteFunc(b.unreadable, func(other *batch) bool { return b.findBatch(other.First) != other })
	b.unreadable = nil
	b.mutex.Unlock()
	for _, dropped := range batches {
		b.options.Store.ReportUnreadable(dropped.SpoolName)
		b.options.Store.AddTotals(Totals{}.subtract(dropped.getTotals()))
	}
	b.removeBatches(batches)
}

// Maintain deletes the rows of the batches that have gone, and syncs the table. syncRecords makes the history and the
// store's index durable, which become the only record of those files.
func (b *Backlog) Maintain(syncRecords func() error) error {
	b.changeMutex.Lock()
	defer b.changeMutex.Unlock()
	b.dropUnreadableBatches()
	err := b.deleteRows(syncRecords)
	if b.isTableOpen() {
		err = errors.Join(err, b.syncTable())
	}
	return err
}

// syncTable requires b.changeMutex.
func (b *Backlog) syncTable() error {
	b.tableMutex.Lock() // It waits for the batches that have a number and no rows yet.
	b.mutex.Lock()
	number := b.batchNumber
	b.mutex.Unlock()
	b.tableMutex.Unlock()
	err := b.useTable((*versions.Table).Sync)
	if err == nil {
		b.syncedNumber = number
	}
	return err
}

// maxDeletedRowCount keeps one call of Maintain to about half a second.
const maxDeletedRowCount = 1 << 17

func (b *Backlog) deleteRows(syncRecords func() error) error {
	if len(b.removed) == 0 && (!b.isTableOpen() || !b.isDrained()) {
		return nil
	}
	// A removed spool file that a power loss brings back may be too damaged to name its files itself.
	if err := errors.Join(syncRecords(), b.options.Spools.Sync()); err != nil {
		return err
	}
	if isRemoved, err := b.removeEmptyTable(); isRemoved || err != nil {
		return err
	}
	for rowCount := 0; len(b.removed) > 0 && rowCount < maxDeletedRowCount; b.removed = b.removed[1:] {
		if err := b.useTable(func(table *versions.Table) error { return table.DeleteBatch(&b.removed[0].Batch) }); err != nil {
			return err
		}
		rowCount += b.removed[0].Count
		b.removed[0] = nil
	}
	return nil
}

// removeEmptyTable returns the table's disk space once the backlog has drained, which deleting rows would not.
func (b *Backlog) removeEmptyTable() (isRemoved bool, err error) {
	b.tableMutex.Lock()
	defer b.tableMutex.Unlock()
	if !b.isDrained() {
		return false, nil
	}
	if b.table != nil {
		_ = b.table.Close() // Its content is discarded.
		b.table = nil
	}
	if err := database.Remove(b.options.FS, b.options.TablePath); err != nil {
		return false, err
	}
	b.removed = nil
	return true, nil
}

func (b *Backlog) isDrained() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.batches) == 0 && len(b.bundles) == 0
}

func (b *Backlog) isTableOpen() bool {
	b.tableMutex.RLock()
	defer b.tableMutex.RUnlock()
	return b.table != nil
}

// Close syncs and closes the table. No other call may be in progress.
func (b *Backlog) Close() error {
	if b.table == nil {
		return nil
	}
	return b.table.Close()
}
