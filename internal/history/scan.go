package history

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"

	"courier/internal/fleet"
	"courier/internal/manifest"
	"courier/internal/recordlog"
	"courier/internal/wire"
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
	x, bounds := h.splitLog()
	var damageErr error
	for len(bounds) > 1 && ctx.Err() == nil {
		segmentCount := min(runtime.GOMAXPROCS(0), len(bounds)-1)
		matches, errs := make([][]*Entry, segmentCount), make([]error, segmentCount)
		var group sync.WaitGroup
		for i := range segmentCount {
			group.Go(func() { matches[i], errs[i] = h.filterSegment(x, bounds[i], bounds[i+1], &filter) })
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
		bounds = bounds[segmentCount:]
	}
	return cmp.Or(ctx.Err(), damageErr)
}

// splitLog returns the current index and the offsets that bound its segments.
func (h *History) splitLog() (*index, []int64) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	var bounds []int64
	for row := 0; row < len(h.index.offsets); row += segmentRows {
		bounds = append(bounds, h.index.offsets[row])
	}
	return h.index, append(bounds, h.index.log.Size())
}

func (h *History) filterSegment(x *index, start, end int64, filter *Filter) ([]*Entry, error) {
	var matches []*Entry
	err := x.log.ScanRange(start, end, func(_ int64, record []byte) error {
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
		if row := x.ids.getRow(entry.ID); row != 0 {
			entry.IsSuperseded = x.isSuperseded[row-1]
		}
	}
	return matches, err
}
