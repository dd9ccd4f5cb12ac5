package store

import (
	"time"

	"courier/internal/fleet"
)

const (
	// restoredVersionOffset exceeds every time in milliseconds up to the year 30,000.
	restoredVersionOffset = 1 << 50
	// minClockYear separates a clock that was set from one that started at its default.
	minClockYear = 2025
)

// chooseVersion returns a number above those of the versions of a's path that this store knows. The
// base compares it with the versions of a lost store only if the two stores' runs have no known order.
// A store that knows that it was restored outranks the first store. Otherwise the time decides, or the
// file's time if the clock may be behind.
func (s *Station) chooseVersion(a *acceptance, now time.Time) uint64 {
	milliseconds := max(now.UnixMilli(), 0)
	if !s.options.IsRestored || now.Year() < minClockYear {
		milliseconds = max(milliseconds, fleet.ClampTime(a.Info.ModTime()).UnixMilli())
	}
	if s.options.IsRestored {
		milliseconds += restoredVersionOffset
	}
	if a.pathTip != nil { // A clock that was set back must not put the version before the increments of its path.
		milliseconds = max(milliseconds, int64(a.pathTip.Version))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The next start can find an abandoned inquiry in the spool again.
	return max(a.latest.Version+1, s.abandonedVersions[a.Path]+1, uint64(milliseconds))
}
