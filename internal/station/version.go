package station

import "time"

// contactTimeErrorMillis covers the truncation of a contact's start and duration to whole seconds.
const contactTimeErrorMillis = 2000

// RecordContactEnd states that this station, perhaps with another store, had a contact until end.
// Calls must not overlap each other.
func (s *Station) RecordContactEnd(end time.Time) {
	s.contactEndMillis.Store(max(s.contactEndMillis.Load(), end.UnixMilli()))
}

// chooseVersion returns a number above those of the earlier versions of a's path. The count orders
// the versions that this store knows. After a restore there may be others, which only the time can
// exceed. In case the clock is behind, the file and the last contact give lower bounds of the time.
func (s *Station) chooseVersion(a *acceptance, now time.Time) uint64 {
	millis := max(0, now.UnixMilli(), a.info.ModTime().UnixMilli())
	if contactEndMillis := s.contactEndMillis.Load(); millis < contactEndMillis {
		millis = contactEndMillis + contactTimeErrorMillis
	}
	return max(a.latest.Version+1, uint64(millis))
}
