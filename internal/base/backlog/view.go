package backlog

import (
	"cmp"
	"container/heap"
	"iter"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/history"
)

// A stationView is immutable.
type stationView struct {
	ranges       []*summary // those with ordinary entries, by their first
	ids, unusual custody.IDSet
	announced    []*announcedBundle
	deltas       []catalogue.Entry
	// bundles has the bundles with members in each range of [catalogue.LocateRange].
	bundles map[manifest.FileID][]*announcedBundle
}

func (s *stationIndex) buildView() *stationView {
	view := &stationView{}
	var ids, unusual custody.IDSetBuilder
	for _, r := range s.ranges {
		view.announced = append(view.announced, r.bundles...)
		if view.deltas = append(view.deltas, r.deltas...); !r.ids.IsEmpty() {
			view.ranges = append(view.ranges, r)
			ids.AddSet(r.ids)
			unusual.AddSet(r.unusual)
		}
	}
	slices.SortFunc(view.ranges, func(a, b *summary) int { return a.first.compare(b.first) })
	view.ids, view.unusual = ids.Build(), unusual.Build()
	view.indexBundles(view.announced)
	return view
}

// A View is the catalogue at one time. An entry is a delta if it is a part, has a reference or replaces a version, and is
// ordinary otherwise. Any entry may have been settled since its station described it.
type View struct {
	index    *Index
	stations map[fleet.NodeID]*stationView
}

// GetView returns the entries of station, or of all stations if that is 0.
func (x *Index) GetView(station fleet.NodeID) View {
	ids := []fleet.NodeID{station}
	if station == 0 {
		ids = x.ListStations()
	}
	views := make([]*stationView, len(ids))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, id := range ids {
		group.Go(func() error {
			x.useStation(id, func(station *stationIndex) {
				if station.view == nil {
					station.view = station.buildView()
				}
				views[index] = station.view
			})
			return nil
		})
	}
	_ = group.Wait() // No task fails.
	view := View{x, map[fleet.NodeID]*stationView{}}
	for index, id := range ids {
		if views[index] != nil {
			view.stations[id] = views[index]
		}
	}
	return view
}

// ListDeltas returns a copy of the deltas that match filter, in no particular order.
func (v View) ListDeltas(filter history.Filter) (deltas []catalogue.Entry) {
	for _, station := range v.stations {
		for _, entry := range station.deltas {
			if filter.Matches(cmp.Or(entry.Replaces, entry.ID), entry.AcceptedAt, entry.Path) {
				deltas = append(deltas, entry)
			}
		}
	}
	return deltas
}

// HasOrdinary reports whether id has an ordinary entry.
func (v View) HasOrdinary(id manifest.FileID) bool {
	station := v.stations[id.Station]
	return station != nil && station.ids.Contains(id)
}

// CollectOrdinaryIDs opens no record.
func (v View) CollectOrdinaryIDs() custody.IDSet {
	return v.uniteStations(func(station *stationView) custody.IDSet { return station.ids })
}

func (v View) uniteStations(getIDs func(*stationView) custody.IDSet) custody.IDSet {
	var ids custody.IDSetBuilder
	for _, station := range v.stations {
		ids.AddSet(getIDs(station))
	}
	return ids.Build()
}

// IteratePaths iterates over ordinary entries of station, including every one that has one of paths, in no particular order.
func (v View) IteratePaths(station fleet.NodeID, paths []string, filter history.Filter, omitted custody.IDSet) iter.Seq[*catalogue.Entry] {
	return func(yield func(*catalogue.Entry) bool) {
		probes := make([]history.Probe, len(paths))
		for index, path := range paths {
			probes[index] = history.AppendPathProbe(nil, path)
		}
		for _, r := range cmp.Or(v.stations[station], &stationView{}).ranges {
			if !r.paths.PassesAny(probes) {
				continue
			}
			for _, entry := range v.index.openRecord(r.record, filter) {
				if isOrdinary(&entry) && !omitted.Contains(entry.ID) && !yield(&entry) {
					return
				}
			}
		}
	}
}

// A cursor is the rest of the entries of one record.
type cursor struct {
	next    position // a bound until the record is open
	sealed  *summary
	entries []catalogue.Entry
}

type cursorHeap struct {
	cursors []*cursor
	sign    int // -1 reverses the order
}

func (h *cursorHeap) Len() int { return len(h.cursors) }
func (h *cursorHeap) Less(i, j int) bool {
	return h.sign*h.cursors[i].next.compare(h.cursors[j].next) < 0
}
func (h *cursorHeap) Swap(i, j int) { h.cursors[i], h.cursors[j] = h.cursors[j], h.cursors[i] }
func (h *cursorHeap) Push(c any)    { h.cursors = append(h.cursors, c.(*cursor)) }

func (h *cursorHeap) Pop() any {
	last := h.cursors[len(h.cursors)-1]
	h.cursors = slices.Delete(h.cursors, len(h.cursors)-1, len(h.cursors)) // It clears the slot, which would keep the opened entries.
	return last
}

// IterateOrdinary iterates over the ordinary entries that match filter and are not in omitted, in the order of acceptance
// or its reverse. The caller may keep and change each entry.
func (v View) IterateOrdinary(filter history.Filter, omitted custody.IDSet) iter.Seq[*catalogue.Entry] {
	return func(yield func(*catalogue.Entry) bool) {
		sealed := v.selectRanges(filter, omitted)
		h, openedCount := &cursorHeap{sign: sealed.sign}, 0
		for sealed.Len()+h.Len() > 0 {
			if sealed.Len() > 0 && (h.Len() == 0 || h.sign*sealed.cursors[0].next.compare(h.cursors[0].next) <= 0) {
				if filter.Cursor.EndsSearch(openedCount * catalogue.RangeSize) {
					return
				}
				// The groups grow, so that a caller who needs only the first entries pays for few others.
				openedCount += v.openRanges(sealed, h, min(openedCount+1, maxOpenedRanges), filter, omitted)
				continue
			}
			c := h.cursors[0]
			if !yield(&c.entries[0]) {
				return
			}
			if c.entries = c.entries[1:]; len(c.entries) == 0 {
				heap.Pop(h)
			} else {
				c.next = getPosition(&c.entries[0])
				heap.Fix(h, 0)
			}
		}
	}
}

// maxOpenedRanges are opened at once, on all cores.
const maxOpenedRanges = 128

// openRanges moves the next maxCount cursors of sealed to opened, unless they have no entry, and returns their number.
func (v View) openRanges(sealed, opened *cursorHeap, maxCount int, filter history.Filter, omitted custody.IDSet) int {
	cursors := make([]*cursor, min(maxCount, sealed.Len()))
	for index := range cursors {
		cursors[index] = heap.Pop(sealed).(*cursor)
	}
	concurrency.RunEach(runtime.GOMAXPROCS(0), cursors, func(c *cursor) error {
		c.entries = slices.DeleteFunc(v.index.openRecord(c.sealed.record, filter), func(entry catalogue.Entry) bool {
			return !isOrdinary(&entry) || omitted.Contains(entry.ID)
		})
		return nil
	})
	for _, c := range cursors {
		if len(c.entries) > 0 {
			if filter.IsNewestFirst {
				slices.Reverse(c.entries)
			}
			c.next = getPosition(&c.entries[0])
			heap.Push(opened, c)
		}
	}
	return len(cursors)
}

func (v View) selectRanges(filter history.Filter, omitted custody.IDSet) *cursorHeap {
	h := &cursorHeap{sign: 1}
	if filter.IsNewestFirst {
		h.sign = -1
	}
	onlyID, hasID := filter.Pattern.GetID()
	stations := v.stations
	if filter.Station != 0 {
		stations = map[fleet.NodeID]*stationView{filter.Station: cmp.Or(v.stations[filter.Station], &stationView{})}
	}
	for id, station := range stations {
		omitted, probes := omitted.SelectStation(id), filter.Pattern.ListProbes(id)
		if omitted.ContainsAll(station.ids) || hasID && id != onlyID.Station {
			continue
		}
		for _, r := range station.ranges {
			if !filter.OverlapsPeriod(r.first.acceptedAt, r.last.acceptedAt) || hasID && !r.ids.Contains(onlyID) || !r.paths.PassesAny(probes) || omitted.ContainsAll(r.ids) {
				continue
			}
			c := &cursor{next: r.first, sealed: r}
			if filter.IsNewestFirst {
				c.next = r.last
			}
			h.cursors = append(h.cursors, c)
		}
	}
	heap.Init(h)
	return h
}
