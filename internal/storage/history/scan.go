package history

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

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
	x, segments := h.splitLog(filter.Since)
	var damageErr error
	for len(segments) > 0 && ctx.Err() == nil {
		segmentCount := min(runtime.GOMAXPROCS(0), len(segments))
		matches, errs := make([][]*Entry, segmentCount), make([]error, segmentCount)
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
				if err := visit(entry); err != nil {
					return err
				}
			}
		}
		segments = segments[segmentCount:]
	}
	return cmp.Or(ctx.Err(), damageErr)
}

// A segment is the range of the log's offsets that holds segmentRows entries.
type segment struct{ start, end int64 }

// splitLog returns the current index and its segments, without those that were accepted before since.
func (h *History) splitLog(since time.Time) (x *index, segments []segment) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	x = h.index
	for i, newestTime := range x.newestTimes {
		end := x.log.Size()
		if nextRow := (i + 1) * segmentRows; nextRow < len(x.offsets) {
			end = x.offsets[nextRow]
		}
		if since.IsZero() || !newestTime.UTC().Before(since) {
			segments = append(segments, segment{x.offsets[i*segmentRows], end})
		}
	}
	return x, segments
}

func (h *History) filterSegment(x *index, s segment, filter *Filter) ([]*Entry, error) {
	var matches []*Entry
	err := x.log.ScanRange(s.start, s.end, func(_ int64, record []byte) error {
		d := wire.NewDecoder(record)
		id, acceptedAt, path := manifest.ReadFileID(d), fleet.Time(d.ReadVarint()), d.ReadBytes()
		if !filter.Pattern.containsLiterals(path) || !filter.matchesHeader(id, acceptedAt) || !filter.Pattern.matchesFile(id, string(path)) {
			return nil
		}
		entry, err := DecodeEntry(record)
		if err == nil {
			matches = append(matches, &entry)
		}
		return err
	})
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, entry := range matches {
		if row := x.ids.Get(entry.ID); row != 0 {
			entry.IsSuperseded = x.isSuperseded[row-1]
		}
	}
	return matches, err
}
