package store

import (
	"cmp"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/wire"
	"courier/internal/storage/history"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

// A protected delta may refer to any basis, and its station may be gone. The base therefore guarantees the basis
// files within a budget: it creates them before the ack, and removes none of them to make room. They count in the
// order of acceptance, so later files cannot displace one that a station has counted on. See journal/basis-budget.md.

const (
	budgetFormat statefile.Format = "courier basis budget 1"
	// budgetDivisor sets the budget to this fraction of the space that the base can use.
	budgetDivisor = 4
	// When that space has shrunk, the base offers a lower budget after a day, and keeps the old one until the
	// relays that carry deltas which rely on it are overdue. Both count calls of Maintain.
	lowerOfferCalls  = 24 * 60 * 60
	lowerBudgetCalls = 15 * lowerOfferCalls
	// shortageSaveCalls is the part of a shortage that a restart can repeat.
	shortageSaveCalls = 10 * 60
)

// A shortage is a period in which the usable space has not supported the budget. It belongs to Maintain.
type shortage struct {
	callCount      int
	supportedBytes int64 // the highest budget that the space has supported in the period
}

func (s shortage) isOver(budgetBytes int64) bool {
	return s.supportedBytes >= budgetBytes-budgetBytes/4
}

// loadBudget starts from the present space if the file is missing or damaged.
func (t *chainTable) loadBudget() {
	if body, err := budgetFormat.Read(t.store.fs, t.store.layout.GetBudgetPath()); err == nil {
		d := wire.NewDecoder(body)
		if t.budgetBytes = d.ReadSize(); d.Len() > 0 {
			t.shortage = shortage{d.ReadInt(), d.ReadSize()}
		}
	}
	_ = t.updateBudget() // Maintain retries and reports a failure.
}

// saveBudget also saves the shortage, unless budgetBytes ends it.
func (t *chainTable) saveBudget(budgetBytes int64) error {
	body := wire.AppendSize(nil, budgetBytes)
	if !t.shortage.isOver(budgetBytes) {
		body = wire.AppendSize(wire.AppendUvarint(body, t.shortage.callCount), t.shortage.supportedBytes)
	}
	return budgetFormat.Write(t.store.fs, t.store.layout.GetBudgetPath(), body)
}

// updateBudget saves a budget before it offers it.
func (t *chainTable) updateBudget() error {
	s := t.store
	space, err := s.fs.GetSpace(s.layout.GetStagingDirectory())
	if err != nil {
		return nil // GetSummary reports a missing disk.
	}
	s.mutex.Lock()
	t.mutex.Lock()
	oldBytes := t.budgetBytes
	supportedBytes := min(space.FreeBytes+s.dataBytes+s.parityBytes+t.pinnedBytes+t.unpinnedBytes, space.TotalBytes) / budgetDivisor
	t.mutex.Unlock()
	s.mutex.Unlock()

	budgetBytes := min(oldBytes, space.TotalBytes/budgetDivisor)
	t.shortage = shortage{t.shortage.callCount + 1, max(t.shortage.supportedBytes, supportedBytes)}
	if t.shortage.callCount > lowerBudgetCalls || supportedBytes > budgetBytes+budgetBytes/4 {
		budgetBytes = t.shortage.supportedBytes
	}
	isSaveDue := t.shortage.callCount%shortageSaveCalls == 0
	if t.shortage.isOver(budgetBytes) {
		isSaveDue = t.shortage.callCount >= shortageSaveCalls
	}
	if budgetBytes != oldBytes || isSaveDue {
		if err = t.saveBudget(budgetBytes); err != nil {
			budgetBytes = min(budgetBytes, oldBytes)
		}
	}
	if t.shortage.isOver(budgetBytes) {
		t.shortage = shortage{}
	}

	t.mutex.Lock()
	t.budgetBytes, t.offeredBytes = budgetBytes, budgetBytes
	if t.shortage.callCount > lowerOfferCalls {
		t.offeredBytes = t.shortage.supportedBytes
	}
	t.mutex.Unlock()
	t.reportBasisFiles(fleet.Authority)
	if vfs.IsNoSpace(err) {
		return nil
	}
	return err
}

// reportBasisFiles calls [Options.ReportBasisFiles].
func (t *chainTable) reportBasisFiles(station fleet.NodeID) {
	t.reportMutex.Lock()
	defer t.reportMutex.Unlock()
	t.mutex.Lock()
	contents, unusedBytes := t.contents.SelectStation(station), max(t.offeredBytes-t.pinnedBytes-t.unpinnedBytes, 0)
	t.mutex.Unlock()
	if report := t.store.options.ReportBasisFiles; report != nil {
		report(station, contents, unusedBytes)
	}
}

// isGuaranteed reports whether the basis of c is within the budget when it has the content of entry.
// No station can count on one that exceeds half of the budget.
func (t *chainTable) isGuaranteed(c *chain, entry *history.Entry) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	totalBytes := t.pinnedBytes + t.unpinnedBytes - c.entry.SizeBytes + entry.SizeBytes
	for _, later := range slices.Backward(t.byAcceptance) {
		if totalBytes <= t.budgetBytes || compareAcceptance(&later.entry, entry) <= 0 {
			break
		}
		if later != c {
			totalBytes -= later.entry.SizeBytes
		}
	}
	return totalBytes <= t.budgetBytes && entry.SizeBytes <= t.budgetBytes/2
}

func compareAcceptance(a, b *history.Entry) int {
	return cmp.Or(cmp.Compare(a.AcceptedAt, b.AcceptedAt), a.ID.Compare(b.ID))
}

// searchByAcceptance returns the index of c in t.byAcceptance. It requires t.mutex.
func (t *chainTable) searchByAcceptance(c *chain) (index int, isListed bool) {
	return slices.BinarySearchFunc(t.byAcceptance, c, func(a, b *chain) int {
		return cmp.Or(compareAcceptance(&a.entry, &b.entry), a.id.Compare(b.id))
	})
}

// iterateSpareChains iterates over the chains whose basis files the base removes when a file needs their space.
// yield must take no lock.
func (t *chainTable) iterateSpareChains(yield func(*chain) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	totalBytes := t.pinnedBytes + t.unpinnedBytes
	for _, c := range slices.Backward(t.byAcceptance) {
		if totalBytes <= t.budgetBytes || !c.isPinned && len(t.dependents[c.id]) == 0 && !yield(c) {
			return
		}
		totalBytes -= c.entry.SizeBytes
	}
}

// GetSpareBytes returns the size of the basis files that the base removes when a file needs their space.
func (s *Store) GetSpareBytes() (spareBytes int64) {
	for c := range s.chains.iterateSpareChains {
		spareBytes += c.entry.SizeBytes
	}
	return spareBytes
}
