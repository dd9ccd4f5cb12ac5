package history

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"courier/internal/format/manifest"
)

// unfinishedCache lets [History.ListUnfinished] read only the days that have gained entries.
type unfinishedCache struct {
	mutex           sync.Mutex
	entryCountByDay map[int]int
	entries         map[manifest.FileID]*Entry
}

// GetStart returns the first instant of the group's day.
func (g DayGroup) GetStart() time.Time { return time.Unix(int64(g.Day)*secondsPerDay, 0).UTC() }

// ListUnfinished returns the unfinished entries whose path has no later version, in the order of their
// IDs. The first call reads the whole log.
func (h *History) ListUnfinished(ctx context.Context) (entries []*Entry, err error) {
	cache := &h.unfinished
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if err := cache.addNewEntries(ctx, h); err != nil {
		return nil, err
	}
	for _, id := range slices.SortedFunc(maps.Keys(cache.entries), manifest.FileID.Compare) {
		entry := cache.entries[id]
		latest, err := h.GetLatest(entry.PathKey())
		if err != nil {
			return nil, err
		}
		if latest == nil || latest.ID == id || !id.IsFile() && latest.AcceptedAt < entry.AcceptedAt {
			entries = append(entries, entry)
		} else {
			delete(cache.entries, id)
		}
	}
	return entries, nil
}

func (c *unfinishedCache) addNewEntries(ctx context.Context, h *History) error {
	totals, entryCountByDay := h.ListDayTotals(), map[int]int{}
	for _, total := range totals {
		entryCountByDay[total.Day] += total.FileCount
	}
	first := slices.IndexFunc(totals, func(total DayTotal) bool { return entryCountByDay[total.Day] != c.entryCountByDay[total.Day] })
	if first < 0 {
		return nil
	}
	if c.entries == nil {
		c.entries = map[manifest.FileID]*Entry{}
	}
	err := h.Scan(ctx, Filter{Since: totals[first].GetStart(), selectsUnfinished: true}, func(entry *Entry) error {
		if !entry.IsSuperseded {
			c.entries[entry.ID] = entry
		}
		return nil
	})
	if err == nil {
		c.entryCountByDay = entryCountByDay
	}
	return err
}
