package backlog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/scheduler/bundling"
	"courier/internal/station/store/directory"
	"courier/internal/station/store/versions"
)

const (
	// summaryInterval is the resolution of the acceptance times in a summary.
	summaryInterval = 5 * time.Second
	// namedMemberCount members of each cluster are visited singly, so that a summary can name its oldest files.
	namedMemberCount = 16
)

// clusterKey is what the members of a cluster have in common, so that one can stand for all.
type clusterKey struct {
	class                  bundling.Class
	carrier                *closedBundle // nil while they wait
	acceptedAt, modifiedAt time.Time
}

type cluster struct {
	runs []run
	// dividedRuns are those of runs that lack some of their batch's pending members. sizeBytes is the content of the others.
	dividedRuns []run
	sizeBytes   int64
}

func isInOneHour(period versions.Period) bool {
	return period.Start.UTC().Truncate(time.Hour).Equal(period.End.UTC().Truncate(time.Hour))
}

// Summarize is a faster [Backlog.Scan] of ids, in no order. One call of visit can stand for fileCount members of sizeBytes in
// total, which share member's bundle and its acceptance time to within seconds. If needsModTime is true, they share the hour
// of its modification too. Summarize returns those of ids that it has not visited.
func (b *Backlog) Summarize(ctx context.Context, ids custody.IDSet, needsModTime bool,
	visit func(member *directory.Entry, fileCount int, sizeBytes int64) error,
) (remaining custody.IDSet, _ error) {
	var visited custody.IDSetBuilder
	for _, c := range b.listClusters(ids, needsModTime) {
		named, isComplete, err := b.readCluster(c)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return remaining, err
		} else if !isComplete {
			continue
		}
		fileCount, sizeBytes := 0, c.sizeBytes
		for _, r := range c.runs {
			visited.AddRange(r.GetID(r.firstIndex), r.count)
			fileCount += r.count
		}
		last := len(named) - 1
		for index := 0; index < last && err == nil; index++ {
			contentBytes := getContentBytes(&named[index])
			err = visit(&named[index], 1, contentBytes)
			sizeBytes -= contentBytes
		}
		if err == nil {
			err = visit(&named[last], fileCount-last, sizeBytes)
		}
		if err != nil {
			return remaining, err
		}
	}
	return ids.Subtract(visited.Build()), nil
}

func getContentBytes(entry *directory.Entry) int64 {
	return entry.SizeBytes + versions.CountSavedBytes(entry)
}

func (b *Backlog) listClusters(ids custody.IDSet, needsModTime bool) (clusters []*cluster) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	byKey := map[clusterKey]*cluster{}
	addMembers := func(carrier *closedBundle, members custody.IDSet) {
		for r := range b.iterateRuns(members) {
			if !isInOneHour(r.Accepted) || needsModTime && !isInOneHour(r.Modified) {
				continue
			}
			key := clusterKey{class: r.Class, carrier: carrier, acceptedAt: r.Accepted.Start.UTC().Truncate(summaryInterval)}
			if needsModTime {
				key.modifiedAt = r.Modified.Start.UTC().Truncate(time.Hour)
			}
			c := byKey[key]
			if c == nil {
				c = &cluster{}
				byKey[key], clusters = c, append(clusters, c)
			}
			if c.runs = append(c.runs, r); r.count == r.pending.FileCount {
				c.sizeBytes += r.pending.SizeBytes + r.pending.SavedBytes
			} else {
				c.dividedRuns = append(c.dividedRuns, r)
			}
		}
	}
	ids = ids.Intersect(b.pending)
	for _, closed := range b.bundles {
		if closed.isOffered {
			addMembers(closed, closed.Members.Intersect(ids))
		}
	}
	for _, waiting := range b.waiting {
		addMembers(nil, waiting.Intersect(ids))
	}
	slices.SortFunc(clusters, func(x, y *cluster) int {
		return cmp.Or(cmp.Compare(x.runs[0].Number, y.runs[0].Number), cmp.Compare(x.runs[0].firstIndex, y.runs[0].firstIndex))
	})
	return clusters
}

// readCluster completes c.sizeBytes, and returns the first members of c. isComplete is false if rows have left the table.
func (b *Backlog) readCluster(c *cluster) (named []directory.Entry, isComplete bool, _ error) {
	for _, r := range c.dividedRuns {
		parts, sign := []run{r}, int64(1)
		if end := r.firstIndex + r.count; 2*r.count > r.Count { // The rest of its batch has fewer rows.
			parts, sign = []run{{r.batch, 0, r.firstIndex}, {r.batch, end, r.Count - end}}, -1
			c.sizeBytes += r.PayloadBytes + r.SavedBytes
		}
		for _, part := range slices.DeleteFunc(parts, func(part run) bool { return part.count == 0 }) {
			entries, err := b.listEntries(part)
			if len(entries) != part.count {
				return nil, false, err
			}
			for index := range entries {
				c.sizeBytes += sign * getContentBytes(&entries[index])
			}
		}
	}
	for _, r := range c.runs {
		if r.count = min(r.count, namedMemberCount+1-len(named)); r.count == 0 {
			break
		}
		entries, err := b.listEntries(r)
		if len(entries) != r.count {
			return nil, false, err
		}
		named = append(named, entries...)
	}
	return named, true, nil
}
