package backlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/bundle"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler/bundling"
	"courier/internal/station/store/directory"
	"courier/internal/station/store/versions"
)

// maxMemberTableBytes exceeds the encoding of a member in the table, without its path.
const maxMemberTableBytes = 160

// closedBundle is a bundle that is not settled. Its mutable fields change under both Backlog.changeMutex and Backlog.mutex.
type closedBundle struct {
	descriptor
	fileName  string
	isOffered bool
}

func (b *Backlog) getOffered(id manifest.FileID) (*closedBundle, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if closed := b.bundles[id]; closed != nil && closed.isOffered {
		return closed, nil
	}
	return nil, fmt.Errorf("bundle %s: %w", id, piece.ErrNotFound)
}

// addWaiting requires b.mutex.
func (b *Backlog) addWaiting(ids custody.IDSet) {
	builders := map[bundling.Class]*custody.IDSetBuilder{}
	for r := range b.iterateRuns(ids) {
		if builders[r.Class] == nil {
			builders[r.Class] = &custody.IDSetBuilder{}
		}
		builders[r.Class].AddRange(r.GetID(r.firstIndex), r.count)
	}
	for class, builder := range builders {
		b.waiting[class] = b.waiting[class].Union(builder.Build())
	}
}

// markOffered requires b.mutex.
func (b *Backlog) markOffered(closed *closedBundle) {
	closed.isOffered = true
	b.offeredCounts[closed.Priority]++
	for r := range b.iterateRuns(closed.Members) {
		if !slices.Contains(r.carriers, closed) {
			r.carriers = append(r.carriers, closed)
		}
	}
	b.revision++
}

// retireBundle stops offering closed, whose pending members wait again. It requires b.changeMutex.
func (b *Backlog) retireBundle(closed *closedBundle) {
	if !closed.isOffered {
		return
	}
	b.mutex.Lock()
	closed.isOffered = false
	b.offeredCounts[closed.Priority]--
	for r := range b.iterateRuns(closed.Members) {
		r.carriers = slices.DeleteFunc(r.carriers, func(other *closedBundle) bool { return other == closed })
	}
	b.addWaiting(closed.Members.Intersect(b.pending))
	b.revision++
	b.mutex.Unlock()
	b.options.Store.WithdrawBundle(closed.ID)
}

// RetireBundles retires the offered bundles for which isSelected is true.
func (b *Backlog) RetireBundles(isSelected func(Bundle) bool) {
	b.changeMutex.Lock()
	defer b.changeMutex.Unlock()
	for _, closed := range b.listClosed() {
		if closed.isOffered && isSelected(closed.describe()) {
			b.retireBundle(closed)
		}
	}
}

// listClosed returns the bundles in the order in which they closed.
func (b *Backlog) listClosed() []*closedBundle {
	b.mutex.Lock()
	bundles := slices.Collect(maps.Values(b.bundles))
	b.mutex.Unlock()
	slices.SortFunc(bundles, func(x, y *closedBundle) int { return cmp.Compare(x.fileName, y.fileName) })
	return bundles
}

// removeBundle deletes a retired bundle. It requires b.changeMutex.
func (b *Backlog) removeBundle(closed *closedBundle) error {
	if err := b.options.Spools.RemoveFile(closed.fileName); err != nil {
		return err
	}
	b.mutex.Lock()
	delete(b.bundles, closed.ID)
	b.revision++
	b.mutex.Unlock()
	return b.useTable(func(table *versions.Table) error { return table.DeleteBundle(closed.fileName) })
}

// CloseBundles closes the bundles that are due, the most urgent first, until ctx ends. After an error the members wait.
func (b *Backlog) CloseBundles(ctx context.Context, policy bundling.Policy, contact bundling.Contact) (err error) {
	policy.MaxMemberCount = min(policy.MaxMemberCount, bundle.MaxMemberCount)
	for _, class := range b.listWaitingClasses() {
		for isDue := true; isDue && ctx.Err() == nil; {
			var closeErr error
			isDue, closeErr = b.closeIfDue(class, policy, contact)
			err = errors.Join(err, closeErr)
		}
	}
	return err
}

func (b *Backlog) listWaitingClasses() []bundling.Class {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maps.DeleteFunc(b.waiting, func(_ bundling.Class, ids custody.IDSet) bool { return ids.IsEmpty() })
	ranks := [...]int{manifest.PriorityUrgent: 0, manifest.PriorityNormal: 1, manifest.PriorityBulk: 2}
	return slices.SortedFunc(maps.Keys(b.waiting), func(x, y bundling.Class) int {
		return cmp.Or(ranks[x.Priority]-ranks[y.Priority], cmp.Compare(y.LossTolerance, x.LossTolerance))
	})
}

// GetWaitingIDs returns the pending members that no offered bundle has, and that are not held.
func (b *Backlog) GetWaitingIDs() (ids custody.IDSet) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, waiting := range b.waiting {
		ids = ids.Union(waiting)
	}
	return ids.Subtract(b.held)
}

// selectClosable returns the members of class that policy lets enter a bundle. It requires b.mutex.
func (b *Backlog) selectClosable(class bundling.Class, policy bundling.Policy) custody.IDSet {
	if policy.MaxOfferedCount > 0 && b.offeredCounts[class.Priority] >= policy.MaxOfferedCount {
		return custody.IDSet{}
	}
	return b.waiting[class].Subtract(b.held)
}

// HasClosable reports whether the start of a contact would close a bundle.
func (b *Backlog) HasClosable(policy bundling.Policy, ignored ...manifest.Priority) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for class := range b.waiting {
		if !slices.Contains(ignored, class.Priority) && !b.selectClosable(class, policy).IsEmpty() {
			return true
		}
	}
	return false
}

// listOldestWaiting returns about as many waiting members of class as fill a bundle, and an estimate of their size.
func (b *Backlog) listOldestWaiting(class bundling.Class, policy bundling.Policy) (runs []run, queue bundling.Queue) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for r := range b.iterateRuns(b.selectClosable(class, policy)) {
		if !policy.HasRoom(queue, 1) {
			break
		}
		runs = append(runs, r)
		queue.MemberCount += r.count
		queue.PayloadBytes += r.PayloadBytes*int64(r.count)/int64(r.Count) + int64(r.count)*bundling.MemberOverheadBytes
	}
	return runs, queue
}

// closeIfDue reports whether it has closed a bundle.
func (b *Backlog) closeIfDue(class bundling.Class, policy bundling.Policy, contact bundling.Contact) (bool, error) {
	b.changeMutex.Lock()
	defer b.changeMutex.Unlock()
	b.dropUnreadableBatches()
	runs, queue := b.listOldestWaiting(class, policy)
	now := b.options.Now()
	if !policy.IsDue(class, queue, contact, now.Sub(b.closedAt[class]).Abs()) {
		return false, nil
	}
	members, extents, isFull, err := b.selectMembers(runs, policy)
	if err != nil || len(members) == 0 {
		return false, err
	}
	closed, err := b.writeBundle(class, members, extents)
	if err != nil {
		return false, fmt.Errorf("close a bundle of %d files: %w", len(members), err)
	}
	if !isFull { // The rest of a burst need not wait for an interval after the last full bundle.
		b.closedAt[class] = now
	}
	b.mutex.Lock()
	b.bundles[closed.ID] = closed
	b.waiting[class] = b.waiting[class].Subtract(closed.Members)
	b.markOffered(closed)
	b.mutex.Unlock()
	b.options.Store.OfferBundle(closed.Header)
	return isFull, nil
}

// selectMembers returns the first members of runs that fit into a bundle.
func (b *Backlog) selectMembers(runs []run, policy bundling.Policy) (members []bundle.Member, extents []extent, isFull bool, _ error) {
	var queue bundling.Queue
	var pathBytes, candidateCount int
	for _, r := range runs {
		candidateCount += r.count
	}
	members = make([]bundle.Member, 0, min(candidateCount, policy.MaxMemberCount, int(policy.MaxBundleBytes/bundling.MemberOverheadBytes)))
	for _, r := range runs {
		entries, err := b.listEntries(r)
		if err != nil {
			return nil, nil, false, err
		}
		for index := range entries {
			entry := &entries[index]
			pathBytes += len(entry.Secret.Path)
			sizeBytes := entry.SizeBytes + bundling.MemberOverheadBytes + int64(len(entry.Secret.Path))
			if !policy.HasRoom(queue, sizeBytes) || pathBytes > bundle.MaxTotalPathBytes || pathBytes+(len(members)+1)*maxMemberTableBytes > bundle.MaxTableBytes {
				return members, extents, true, nil
			}
			if index == 0 {
				extents = append(extents, extent{fileName: r.SpoolName, first: entry.ID, offset: entry.Offset})
			}
			extents[len(extents)-1].sizeBytes += entry.SizeBytes
			queue.MemberCount, queue.PayloadBytes = queue.MemberCount+1, queue.PayloadBytes+sizeBytes
			members = append(members, newMember(entry))
		}
	}
	return members, extents, !policy.HasRoom(queue, 1), nil
}

func newMember(entry *directory.Entry) bundle.Member {
	member := bundle.Member{ID: entry.ID, AcceptedAt: entry.AcceptedAt, PayloadBytes: entry.SizeBytes, Secret: entry.Secret}
	member.Secret.Key, member.Secret.Checkpoints = [manifest.KeyBytes]byte{}, ""
	return member
}

// Bundle describes a bundle that is not settled.
type Bundle struct {
	manifest.Header
	// Members includes those that are settled, or have been unbundled.
	Members custody.IDSet
	// IsOffered is false for a retired bundle, of which relays may still have pieces.
	IsOffered bool
}

func (c *closedBundle) describe() Bundle { return Bundle{c.Header, c.Members, c.isOffered} }

// ListBundles returns the bundles in the order in which they closed.
func (b *Backlog) ListBundles() []Bundle {
	closed := b.listClosed()
	bundles := make([]Bundle, len(closed))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index, c := range closed {
		bundles[index] = c.describe()
	}
	return bundles
}

// GetMembers returns the members of the bundle id, or none.
func (b *Backlog) GetMembers(id manifest.FileID) custody.IDSet {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if closed := b.bundles[id]; closed != nil {
		return closed.Members
	}
	return custody.IDSet{}
}

// FindCarrier returns the header of the offered bundle that has the member id.
func (b *Backlog) FindCarrier(id manifest.FileID) (header manifest.Header, isFound bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if found := b.findBatch(id); found != nil {
		for _, closed := range found.carriers {
			if closed.Members.Contains(id) {
				return closed.Header, true
			}
		}
	}
	return header, false
}
