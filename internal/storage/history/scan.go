package history

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
)

// segmentRows is the number of entries that one goroutine of a scan filters at a time.
const segmentRows = 8192

// Scan visits the entries that match filter in the order of the log, which it reads on all cores.
// It holds no lock during visit, and stops at visit's first error. If records are damaged, it visits
// the others and then returns an error wrapping [recordlog.ErrDamaged].
func (h *History) Scan(ctx context.Context, filter Filter, visit func(*Entry) error) error {
	if id := filter.Pattern.id; id != nil {
		entry, err := h.GetEntry(*id)
		if entry == nil || !filter.matchesHeader(entry.ID, entry.AcceptedAt) {
			return err
		}
		return visit(entry)
	}
	x, segments := h.splitLog(&filter)
	if filter.IsNewestFirst {
		slices.Reverse(segments)
	}
	var damageErr error
	for len(segments) > 0 && ctx.Err() == nil {
		segmentCount := min(runtime.GOMAXPROCS(0), len(segments))
		matches, errs := make([][]storedEntry, segmentCount), make([]error, segmentCount)
		var group sync.WaitGroup
		for i := range segmentCount {
			group.Go(func() { matches[i], errs[i] = h.filterSegment(x, segments[i], &filter) })
		}
		group.Wait()
		for i, err := range errs {
			if err != nil && !errors.Is(err, recordlog.ErrDamaged) {
				return err
			}
			damageErr = cmp.Or(damageErr, h.noteDamage(err))
			for _, entry := range matches[i] {
				if err := visit(entry.Entry); err != nil {
					return err
				}
			}
		}
		segments = segments[segmentCount:]
	}
	return cmp.Or(ctx.Err(), damageErr)
}

// CountCandidates returns an upper bound for the number of entries that match filter. It does no I/O.
func (h *History) CountCandidates(filter Filter) int {
	x, segments := h.splitLog(&filter)
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return min(len(segments)*segmentRows, x.summary.rowCount)
}

// An offsetRange holds the entries of a segment.
type offsetRange struct{ start, end int64 }

// splitLog returns the current index and those of its segments that overlap the period of filter.
func (h *History) splitLog(filter *Filter) (x *index, segments []offsetRange) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	x = h.index
	all := x.summary.segments
	for i, s := range all {
		end := x.log.Size()
		if i+1 < len(all) {
			end = all[i+1].startOffset
		}
		if filter.OverlapsPeriod(s.oldestTime, s.newestTime) {
			segments = append(segments, offsetRange{s.startOffset, end})
		}
	}
	return x, segments
}

func (h *History) filterSegment(x *index, s offsetRange, filter *Filter) ([]storedEntry, error) {
	var matches []storedEntry
	err := x.log.ScanRange(s.start, s.end, func(offset int64, record []byte) error {
		d := wire.NewDecoder(record)
		id, acceptedAt, path := manifest.ReadFileID(d), fleet.Time(d.ReadVarint()), d.ReadBytes()
		if !filter.Pattern.mayMatch(id.Station, path) || !filter.matchesHeader(id, acceptedAt) || !filter.Pattern.matchesFile(id, string(path)) {
			return nil
		}
		entry, err := DecodeEntry(record)
		if err == nil {
			matches = append(matches, storedEntry{new(entry), offset})
		}
		return err
	})
	if filter.IsNewestFirst {
		slices.Reverse(matches)
	}
	matches = slices.DeleteFunc(matches, func(entry storedEntry) bool {
		if filter.SkipsVersionLookup && entry.Outcome != Unconfirmed {
			return false
		}
		h.mutex.RLock() // for one lookup at a time, so that a slow disk does not keep appends waiting
		defer h.mutex.RUnlock()
		isReplaced, lookupErr := x.isReplaced(entry.Entry)
		lookupErr = cmp.Or(lookupErr, x.markIfSuperseded(entry))
		err = cmp.Or(err, lookupErr)
		return isReplaced || lookupErr != nil
	})
	return matches, err
}
