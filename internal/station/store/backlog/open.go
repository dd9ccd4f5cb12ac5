package backlog

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/scheduler/bundling"
	"courier/internal/station/store/versions"
	"courier/internal/storage/database"
)

// Open returns the backlog that the table describes. The store passes the spool files that the table lacks to
// [Backlog.AddBatch], and then calls [Backlog.Recover] before any other method.
func Open(options Options) (*Backlog, error) {
	b := &Backlog{
		options: options, closedAt: map[bundling.Class]time.Time{},
		waiting: map[bundling.Class]custody.IDSet{}, bundles: map[manifest.FileID]*closedBundle{},
	}
	if _, err := options.FS.Stat(options.TablePath); errors.Is(err, fs.ErrNotExist) {
		return b, nil
	}
	summaries, err := b.openTable()
	if err != nil && b.table != nil {
		_ = b.table.Close() // It has no change.
		b.table = nil
	}
	if errors.Is(err, database.ErrDamaged) {
		options.Logger.Warn("rebuilding the damaged version table from the spool files", "error", err)
		return b, database.Remove(options.FS, options.TablePath)
	} else if err != nil {
		return nil, err
	}
	for _, summary := range summaries {
		b.batches, b.batchNumber = append(b.batches, newBatch(summary)), summary.Number
	}
	b.syncedNumber = b.batchNumber
	slices.SortFunc(b.batches, func(x, y *batch) int { return x.First.Compare(y.First) })
	return b, nil
}

func (b *Backlog) openTable() (_ []versions.Batch, err error) {
	if b.table, err = versions.Open(b.options.FS, b.options.TablePath); err != nil {
		return nil, err
	}
	return b.table.ListBatches()
}

// ListSpoolNames returns the sorted names of the spool files that have members.
func (b *Backlog) ListSpoolNames() []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	names := make([]string, len(b.batches))
	for index, existing := range b.batches {
		names[index] = existing.SpoolName
	}
	slices.Sort(names)
	return names
}

// Recovery is what the store has found at its start.
type Recovery struct {
	// BundleNames are the sorted names of the files that end in [BundleSuffix].
	BundleNames []string
	// IsMissing reports a spool file that does not exist, and IsTakenOver one that the store's index lists.
	IsMissing, IsTakenOver func(spoolName string) bool
	// Referenced has the IDs that the store's own payloads have, replace or refer to.
	Referenced custody.IDSet
	// Expired has the IDs that the ledger has as expired and not as delivered.
	Expired custody.IDSet
}

// Recover derives the state of each member and bundle, and reports them to the store. It reads the rows only of the batches
// that are partly settled, or that it unbundles.
func (b *Backlog) Recover(recovery Recovery) error {
	b.changeMutex.Lock()
	defer b.changeMutex.Unlock()
	settled := b.options.History.CollectIDs()
	var gone, unbundled []*batch
	var all, kept custody.IDSetBuilder
	for _, existing := range b.batches {
		isSettled := settled.ContainsRange(existing.First, existing.Count)
		switch isMissing := recovery.IsMissing(existing.SpoolName); {
		case recovery.IsTakenOver(existing.SpoolName) || isMissing && isSettled:
			gone = append(gone, existing)
			continue
		case isMissing:
			unbundled = append(unbundled, existing)
		}
		if all.AddRange(existing.First, existing.Count); isSettled {
			kept.AddRange(existing.First, existing.Count)
			existing.pending = Totals{}.Pending
		}
	}
	b.removeBatches(gone)
	members := all.Build()
	b.pending, b.kept = members.Subtract(settled), kept.Build()
	partlySettled := members.Intersect(settled).Subtract(b.kept)
	for _, existing := range b.listBatches(partlySettled) {
		entries, err := b.listEntries(run{existing, 0, existing.Count})
		if err != nil {
			return err
		}
		for index := range entries {
			if partlySettled.Contains(entries[index].ID) {
				existing.subtractPending(&entries[index])
			}
		}
	}
	for _, existing := range b.batches {
		b.options.Store.AddTotals(existing.getTotals())
	}
	if err := b.unbundleBatches(append(unbundled, b.listBatches(recovery.Referenced)...)); err != nil {
		return err
	}
	return b.recoverBundles(recovery)
}

// recoverBundles offers each bundle that has a pending member, no expired one, and none that a later bundle has.
func (b *Backlog) recoverBundles(recovery Recovery) error {
	bundles, err := b.loadBundles(recovery.BundleNames)
	if err != nil {
		return err
	}
	var later, carried custody.IDSet
	var offered []*closedBundle
	b.mutex.Lock()
	for _, closed := range slices.Backward(bundles) {
		b.bundles[closed.ID] = closed
		if !closed.Members.Intersect(b.pending).IsEmpty() && closed.Members.Intersect(later.Union(recovery.Expired)).IsEmpty() {
			b.markOffered(closed)
			offered, carried = append(offered, closed), carried.Union(closed.Members)
		}
		later = later.Union(closed.Members)
	}
	clear(b.waiting)
	b.addWaiting(b.pending.Subtract(carried))
	b.mutex.Unlock()
	for _, closed := range slices.Backward(offered) {
		b.options.Store.OfferBundle(closed.Header)
	}
	return nil
}

// loadBundles returns the bundles in the order in which they closed. One whose file is missing stays, because relays may
// have its pieces, and the first read retires it.
func (b *Backlog) loadBundles(fileNames []string) (bundles []*closedBundle, err error) {
	descriptors := map[string][]byte{}
	if b.isTableOpen() {
		err = b.useTable(func(table *versions.Table) (err error) {
			descriptors, err = table.ListBundles()
			return err
		})
	}
	for _, name := range fileNames {
		if descriptors[name] != nil || err != nil {
			continue
		}
		descriptor, readErr := b.readDescriptor(name)
		if readErr != nil {
			b.options.Logger.Warn("a bundle file is unreadable, so its members enter a new bundle", "error", errors.Join(readErr, b.options.Spools.RemoveFile(name)))
			continue
		}
		descriptors[name] = descriptor
		b.indexBundle(name, descriptor)
	}
	for _, name := range slices.Sorted(maps.Keys(descriptors)) {
		decoded, decodeErr := decodeDescriptor(descriptors[name])
		bundles, err = append(bundles, &closedBundle{descriptor: decoded, fileName: name}), cmp.Or(err, decodeErr)
	}
	return bundles, err
}

// GetHighestFileName returns the name that sorts last among the files that the backlog knows, whether or not they exist.
func (b *Backlog) GetHighestFileName() (name string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, existing := range b.batches {
		name = max(name, existing.SpoolName)
	}
	for _, closed := range b.bundles {
		name = max(name, closed.fileName)
	}
	return name
}
