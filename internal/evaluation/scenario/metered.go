package scenario

import (
	"cmp"
	"slices"
)

// PriorityNone is the min_priority of a link that carries no file.
const PriorityNone Priority = "none"

// MeteredContact is a row of contacts.csv with a min_priority above bulk, or with max_bytes. It is no route.
type MeteredContact struct {
	Contact
	MinPriority Priority
	// MaxBytes limits the bytes of both directions, unless it is 0.
	MaxBytes int64
}

func sortMeteredContacts(contacts []MeteredContact) {
	slices.SortStableFunc(contacts, func(a, b MeteredContact) int { return cmp.Compare(a.StartSeconds, b.StartSeconds) })
}

// AddHourlyLinks returns a scenario in which every station dials the base once an hour, over a satellite link that carries no
// file and at most bytesPerDay. It returns s if bytesPerDay is 0.
func (s *Scenario) AddHourlyLinks(bytesPerDay int64) *Scenario {
	const durationSeconds, mbitPerSecond, rttMilliseconds = 5 * Minute, 0.35, 1500
	if bytesPerDay == 0 {
		return s
	}
	changed, base := *s, s.BaseIndex()
	changed.MeteredContacts = slices.Clone(s.MeteredContacts)
	for seconds, endSeconds := 0.0, s.EndSeconds(); seconds+durationSeconds <= endSeconds; seconds += Hour {
		for station, node := range s.Nodes {
			if node.Role == RoleStation {
				contact := Contact{seconds, seconds + durationSeconds, station, base, mbitPerSecond, rttMilliseconds, 0}
				changed.MeteredContacts = append(changed.MeteredContacts, MeteredContact{contact, PriorityNone, max(bytesPerDay/24, 1)})
			}
		}
	}
	sortMeteredContacts(changed.MeteredContacts)
	return &changed
}
