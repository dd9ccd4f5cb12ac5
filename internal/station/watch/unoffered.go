package watch

import (
	"time"

	"courier/internal/fleet"
	"courier/internal/storage/vfs"
)

// A full station would refuse every further file, so beyond limits.maxWaitingCount refusals a scan only counts them. The
// counts still show on which days files were deleted before there was room.

// unofferedFiles counts such files in one directory.
type unofferedFiles struct {
	// lastChange is the latest of theirs, so every untracked file that is not newer is one of them.
	lastChange    time.Time
	directoryPath string // relative
	// countByDay is indexed by the start of the UTC day of the modification time.
	countByDay map[time.Time]int
	// isListed reports that the next scan has read the whole directory.
	isListed bool
}

func getDay(stamp vfs.Stamp) time.Time {
	return fleet.ClampTime(stamp.ModTime).UTC().Truncate(24 * time.Hour)
}

// markSeen subtracts an untracked file that the next scan has found. u may be nil.
func (u *unofferedFiles) markSeen(stamp vfs.Stamp) {
	if u != nil && !getLastChange(stamp).After(u.lastChange) {
		u.countByDay[getDay(stamp)]--
	}
}

// countRefusals requires w.mutex.
func (s *scan) countRefusals() {
	clear(s.refusedCounts[:])
	s.failedCount = 0
	for _, tracked := range s.files {
		if tracked.state == fleet.FileRefused {
			s.refusedCounts[tracked.priority]++
		} else if tracked.hasFailed() {
			s.failedCount++
		}
	}
}

// isBehindRefusals reports whether a new file must wait for the refused ones of its priority.
func (s *scan) isBehindRefusals(relativePath string) bool {
	if s.refusedCounts == [len(s.refusedCounts)]int{} {
		return false
	}
	priority, _ := applyRules(s.rules, relativePath)
	return s.refusedCounts[priority] >= s.overflow.maxWaitingCount
}

func (s *scan) addUnoffered(l *listing, stamp vfs.Stamp) {
	s.total.unofferedCount++
	u := s.nextUnoffered[l.key]
	if u == nil {
		u = &unofferedFiles{directoryPath: l.relativePath, countByDay: map[time.Time]int{}}
		s.nextUnoffered[l.key] = u
	}
	if u.countByDay[getDay(stamp)]++; getLastChange(stamp).After(u.lastChange) {
		u.lastChange = getLastChange(stamp)
	}
}

// reportUnoffered reports the files of the previous scan's counts that this one has not seen. The caller must not hold w.mutex.
func (s *scan) reportUnoffered() {
	previous := s.overflow.unoffered
	s.overflow.unoffered = s.nextUnoffered
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, u := range previous {
		for day, count := range u.countByDay {
			if count <= 0 || s.isIncomplete && !u.isListed { // The latter may only be out of reach.
				continue
			}
			s.options.Logger.Warn("watched files were changed or deleted before the station could accept them", "file_count", count, "date", day.Format(time.DateOnly))
			s.totals.missedCount, s.totals.missedAt, s.totals.missedPath = s.totals.missedCount+count, s.getTime(), s.getDeliveredPath(u.directoryPath)
			for index := 0; index < count && s.options.ReportMissed != nil; index++ {
				s.options.ReportMissed(File{ModTime: day})
			}
		}
	}
}
