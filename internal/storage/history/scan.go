package history

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
)

const (
	// segmentRows is the number of entries that one goroutine of a scan filters at a time.
	segmentRows = 8192
	// minTimedRoundSize is that of the last round that ignores [Cursor.Deadline].
	minTimedRoundSize = 4
)

// Scan visits the entries that match filter in the order of the log, which it reads on all cores.
// It holds no lock during visit, and stops at visit's first error. If records are damaged, it visits
// the others and then returns an error wrapping [recordlog.ErrDamaged].
func (h *History) Scan(ctx context.Context, filter Filter, visit func(*Entry) error) error {
	if id := filter.Pattern.id; id != nil {
		entry, err := h.GetEntry(*id)
		if entry == nil || !filter.matchesHeader(entry.ID, entry.AcceptedAt) || !filter.matchesEntry(entry) {
			return err
		}
		return visit(entry)
	}
	x, segments, end := h.splitLog(&filter)
	if len(filter.Pattern.matchers) > 1 { // Most texts with a slash do not start with the name of a station.
		ids := h.CollectIDs()
		filter.Pattern.matchers = slices.DeleteFunc(slices.Clone(filter.Pattern.matchers), func(m pathMatcher) bool {
			return m.station != 0 && ids.SelectStation(m.station).IsEmpty()
		})
	}
	if segments = h.selectCandidates(x, x.table.omitSegments(segments, &filter.Pattern), &filter, end); filter.IsNewestFirst {
		slices.Reverse(segments)
	}
	var damageErr error
	cursor := cmp.Or(filter.Cursor, &Cursor{})
	// The rounds grow, so that a caller who needs only the first entries pays for no others.
	for roundSize := 1; len(segments) > 0 && ctx.Err() == nil; roundSize *= 2 {
		if roundSize > minTimedRoundSize && !cursor.Deadline.IsZero() && time.Now().After(cursor.Deadline) {
			cursor.Position = segments[0].end
			return damageErr
		}
		roundSize = min(roundSize, segmentRows)
		segmentCount := min(roundSize, runtime.GOMAXPROCS(0), len(segments))
		matches, errs := make([][]storedEntry, segmentCount), make([]error, segmentCount)
		var group sync.WaitGroup
		for i := range segmentCount {
			group.Go(func() { matches[i], errs[i] = filterSegment(x, segments[i], &filter) })
		}
		group.Wait()
		for i, err := range errs {
			for _, entry := range matches[i] {
				isListed, lookupErr := h.completeEntry(x, entry, &filter)
				if err = cmp.Or(err, lookupErr); !isListed {
					continue
				}
				if err := visit(entry.Entry); err != nil {
					return err
				}
			}
			if err != nil && !errors.Is(err, recordlog.ErrDamaged) {
				return err
			}
			damageErr = cmp.Or(damageErr, h.noteDamage(err))
		}
		segments = segments[segmentCount:]
	}
	if cursor.Position = end; filter.IsNewestFirst {
		cursor.Position = 0
	}
	return cmp.Or(ctx.Err(), damageErr)
}

// CountCandidates returns an upper bound for the number of entries that match filter. It does no I/O.
func (h *History) CountCandidates(filter Filter) int {
	x, segments, _ := h.splitLog(&filter)
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return min(len(segments)*segmentRows, x.summary.rowCount)
}

// An offsetRange holds the entries of a segment.
type offsetRange struct {
	start, end int64
	number     int
	// isWhole means that the segment is complete, and that the range has all of it.
	isWhole bool
	// candidates, unless nil, has the offsets of the only entries that may match, in ascending order.
	candidates []int64
}

// splitLog returns the current index, those of its segments that may match filter, and the end of its log.
func (h *History) splitLog(filter *Filter) (x *index, segments []offsetRange, logEnd int64) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	x, logEnd = h.index, h.index.log.Size()
	all, position := x.summary.segments, cmp.Or(filter.Cursor, &Cursor{}).Position
	var expiryDays []int
	if filter.IsExpired {
		expiryDays = x.summary.listExpiryDays()
	}
	for i := range all {
		r := offsetRange{start: all[i].startOffset, end: logEnd, number: i}
		if i+1 < len(all) {
			r.end = all[i+1].startOffset
		}
		if !filter.IsNewestFirst {
			r.start = max(r.start, position)
		} else if position != 0 && r.start >= position { // A position from a user need not be that of a record.
			break
		}
		r.isWhole = i+1 < len(all) && r.start == all[i].startOffset
		if r.start < r.end && all[i].mayMatch(filter) && (!filter.IsExpired || all[i].overlapsDays(expiryDays)) {
			segments = append(segments, r)
		}
	}
	return x, segments, logEnd
}

func filterSegment(x *index, s offsetRange, filter *Filter) ([]storedEntry, error) {
	if filter.IsExpired && x.lacksExpiry(s) {
		return nil, nil
	}
	var matches []storedEntry
	err := x.log.ScanRange(s.start, s.end, func(offset int64, record []byte) error {
		if !s.isCandidate(offset) {
			return nil
		}
		d := wire.NewDecoder(record)
		id, acceptedAt, path := manifest.ReadFileID(d), fleet.Time(d.ReadVarint()), d.ReadBytes()
		if !filter.Pattern.mayMatch(id.Station, path) || !filter.matchesHeader(id, acceptedAt) || !filter.Pattern.matchesFile(id, string(path)) {
			return nil
		}
		entry, err := DecodeEntry(record)
		if err == nil && filter.matchesEntry(&entry) {
			matches = append(matches, storedEntry{new(entry), offset})
		}
		return err
	})
	if filter.IsNewestFirst {
		slices.Reverse(matches)
	}
	return matches, err
}

// completeEntry sets entry.IsSuperseded if filter needs that. isListed is false if a revision hides entry.
func (h *History) completeEntry(x *index, entry storedEntry, filter *Filter) (isListed bool, _ error) {
	if filter.SkipsVersionLookup && entry.Outcome != Unconfirmed {
		return true, nil
	}
	h.mutex.RLock() // for one lookup at a time, so that a slow disk does not keep appends waiting
	defer h.mutex.RUnlock()
	isReplaced, err := x.isReplaced(entry.Entry)
	err = cmp.Or(err, x.markIfSuperseded(entry))
	return !isReplaced && err == nil, err
}

// CountRepairs changes whenever the positions of the entries may have.
func (h *History) CountRepairs() int64 { return h.repairCount.Load() }
