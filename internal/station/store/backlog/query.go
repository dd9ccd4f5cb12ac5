package backlog

import (
	"cmp"
	"context"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/station/store/directory"
	"courier/internal/station/store/versions"
	"courier/internal/storage/history"
)

// A member leaves the backlog only after the store or the history has it, so a caller that asks the backlog first
// misses no file.

// queryPending returns the pending members among the result of query.
func (b *Backlog) queryPending(query func(*versions.Table) ([]directory.Entry, error)) (entries []directory.Entry, err error) {
	if b.GetPendingIDs().IsEmpty() {
		return nil, nil
	}
	err = b.useTable(func(table *versions.Table) (err error) {
		entries, err = query(table)
		return err
	})
	if len(entries) == 0 || err != nil {
		return nil, err
	}
	pending := b.GetPendingIDs()
	return slices.DeleteFunc(entries, func(entry directory.Entry) bool { return !pending.Contains(entry.ID) }), nil
}

// GetLatest returns the highest version of path if that is a pending member, or else nil.
func (b *Backlog) GetLatest(path string) (*directory.Entry, error) {
	entries, err := b.queryPending(func(table *versions.Table) ([]directory.Entry, error) { return table.ListLatest(path) })
	if len(entries) == 0 {
		return nil, err
	}
	return &entries[0], nil
}

// SelectKnownPaths returns those of paths for which [Backlog.GetLatest] may have a result.
func (b *Backlog) SelectKnownPaths(paths []string) (isKnown map[string]bool, err error) {
	if b.GetPendingIDs().IsEmpty() {
		return nil, nil
	}
	err = b.useTable(func(table *versions.Table) (err error) {
		isKnown, err = table.SelectKnownPaths(paths)
		return err
	})
	return isKnown, err
}

// ListVersions returns the pending members that have path.
func (b *Backlog) ListVersions(path string) ([]directory.Entry, error) {
	return b.queryPending(func(table *versions.Table) ([]directory.Entry, error) { return table.ListVersions(path) })
}

// ListConflicting is [versions.Table.ListConflicting] for the pending members.
func (b *Backlog) ListConflicting(path string) ([]directory.Entry, error) {
	return b.queryPending(func(table *versions.Table) ([]directory.Entry, error) { return table.ListConflicting(path) })
}

// ListMembers returns the pending members among ids, in ascending order.
func (b *Backlog) ListMembers(ids custody.IDSet) (entries []directory.Entry, _ error) {
	b.mutex.Lock()
	runs := slices.Collect(b.iterateRuns(ids))
	b.mutex.Unlock()
	for _, r := range runs {
		found, err := b.queryPending(r.listRows)
		if err != nil {
			return nil, err
		}
		entries = append(entries, found...)
	}
	return entries, nil
}

// Scan visits the members among ids that match filter, in the order of their acceptance or its reverse. It holds no lock
// during visit. It returns those of ids that it could not test, because they have left the table.
func (b *Backlog) Scan(ctx context.Context, ids custody.IDSet, filter history.Filter, visit func(*directory.Entry) error) (gone custody.IDSet, _ error) {
	if id, isID := filter.Pattern.GetID(); isID {
		ids = custody.NewIDSet(id).Intersect(ids)
	}
	batches := b.listBatches(ids)
	slices.SortFunc(batches, func(x, y *batch) int { return cmp.Compare(x.Number, y.Number) })
	if filter.IsNewestFirst {
		slices.Reverse(batches)
	}
	mayMatch, err := b.newBatchFilter(filter.Pattern, batches)
	if err != nil {
		return gone, err
	}
	var tested, skipped custody.IDSetBuilder
	examinedCount, anyPeriod := 0, history.Filter{Station: filter.Station, Pattern: filter.Pattern}
	for _, current := range batches {
		if examinedCount += current.Count; filter.Cursor.EndsSearch(examinedCount) {
			return gone, nil
		}
		var entries []directory.Entry
		hasRows := !filter.OverlapsPeriod(current.Accepted.Start, current.Accepted.End)
		err := ctx.Err()
		var isCandidate bool
		if !hasRows && err == nil {
			if isCandidate, err = mayMatch(current); !isCandidate {
				skipped.AddRange(current.First, current.Count)
			}
		}
		if isCandidate && err == nil {
			err = b.useTable(func(table *versions.Table) (err error) {
				r := run{current, 0, current.Count}.locateRows()
				entries, err = table.ListMatching(&r.Batch, r.firstIndex, r.count, func(id manifest.FileID, path string) bool {
					hasRows = true
					return anyPeriod.Matches(id, 0, path) && ids.Contains(id)
				})
				entries = slices.DeleteFunc(entries, func(entry directory.Entry) bool { return !filter.OverlapsPeriod(entry.AcceptedAt, entry.AcceptedAt) })
				return err
			})
		}
		if filter.IsNewestFirst {
			slices.Reverse(entries)
		}
		for index := 0; index < len(entries) && err == nil; index++ {
			err = visit(&entries[index])
		}
		if err != nil {
			return gone, err
		}
		if hasRows {
			tested.AddRange(current.First, current.Count)
		}
	}
	// A member that is still pending was in the table when its batch was ruled out.
	return ids.Subtract(tested.Build()).Subtract(skipped.Build().Intersect(b.GetPendingIDs())), nil
}

// MatchMembers returns the members among ids that match filter.
func (b *Backlog) MatchMembers(ctx context.Context, ids custody.IDSet, filter history.Filter) (custody.IDSet, error) {
	var matched custody.IDSetBuilder
	_, err := b.Scan(ctx, ids, filter, func(member *directory.Entry) error {
		matched.AddRange(member.ID, 1)
		return nil
	})
	return matched.Build(), err
}

// A Group is pending members that have one bundle, or that wait in one class.
type Group struct {
	// Header is that of the bundle. For waiting members it has the ID of the first, and their mean size.
	manifest.Header
	Members   custody.IDSet
	FileCount int
	// PayloadBytes is that of the members.
	PayloadBytes int64
	// OldestID is the first member of the batch that was accepted first.
	OldestID manifest.FileID
}

// ListGroups sums the pending members without reading a row. The sizes are estimates if a batch is divided.
func (b *Backlog) ListGroups() []Group {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var groups []Group
	addGroup := func(header manifest.Header, ids custody.IDSet) {
		group := Group{Header: header, Members: ids}
		for r := range b.iterateRuns(ids) {
			if group.FileCount == 0 || r.Accepted.Start < group.AcceptedAt {
				group.OldestID, group.AcceptedAt = r.GetID(r.firstIndex), r.Accepted.Start
			}
			group.FileCount += r.count
			group.PayloadBytes += r.pending.SizeBytes * int64(r.count) / int64(r.pending.FileCount)
		}
		if group.ID == (manifest.FileID{}) {
			group.ID, group.SizeBytes = group.OldestID, group.PayloadBytes/int64(max(group.FileCount, 1))
		}
		if group.FileCount > 0 {
			groups = append(groups, group)
		}
	}
	for _, closed := range b.bundles {
		if closed.isOffered {
			addGroup(closed.Header, closed.Members.Intersect(b.pending))
		}
	}
	for class, ids := range b.waiting {
		addGroup(manifest.Header{K: 1, Priority: class.Priority, LossTolerance: class.LossTolerance}, ids)
	}
	return groups
}

// Span is count consecutive pending members whose times of acceptance lie in one hour, and those of modification too.
type Span struct {
	First                  manifest.FileID
	Count                  int
	AcceptedAt, ModifiedAt fleet.Time
}

// VisitSpans visits the members among ids. It reads the rows only of the batches that cross an hour.
func (b *Backlog) VisitSpans(ctx context.Context, ids custody.IDSet, visit func(Span)) error {
	b.mutex.Lock()
	runs := slices.Collect(b.iterateRuns(ids))
	b.mutex.Unlock()
	for _, r := range runs {
		if isInOneHour(r.Accepted) && isInOneHour(r.Modified) {
			visit(Span{r.GetID(r.firstIndex), r.count, r.Accepted.Start, r.Modified.Start})
			continue
		}
		entries, err := b.listEntries(r)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		for index := range entries {
			entry := &entries[index]
			visit(Span{entry.ID, 1, entry.AcceptedAt, fleet.ConvertTime(fleet.ClampTime(entry.Secret.ModTime))})
		}
	}
	return nil
}

// PendingBatch sums the pending members of one spool file.
type PendingBatch struct {
	AcceptedAt   fleet.Time
	Priority     manifest.Priority
	PendingBytes int64
}

// ListPendingBatches reads no row.
func (b *Backlog) ListPendingBatches() (batches []PendingBatch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, existing := range b.batches {
		if existing.pending.FileCount > 0 {
			batches = append(batches, PendingBatch{existing.Accepted.Start, existing.Class.Priority, existing.pending.SizeBytes})
		}
	}
	return batches
}
