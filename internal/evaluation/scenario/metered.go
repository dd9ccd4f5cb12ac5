package scenario

import (
	"cmp"
	"math"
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
// file and at most stationBytesPerDay. Vehicles do the same from their first contact, each at its own minute. A budget of 0 adds no link.
func (s *Scenario) AddHourlyLinks(stationBytesPerDay, vehicleBytesPerDay int64) *Scenario {
	const durationSeconds, mbitPerSecond, rttMilliseconds = 5 * Minute, 0.35, 1500
	if stationBytesPerDay == 0 && vehicleBytesPerDay == 0 {
		return s
	}
	changed, base, endSeconds := *s, s.BaseIndex(), s.EndSeconds()
	changed.MeteredContacts = slices.Clone(s.MeteredContacts)
	addLink := func(node int, seconds float64, bytesPerDay int64) {
		for ; bytesPerDay > 0 && seconds+durationSeconds <= endSeconds; seconds += Hour {
			contact := Contact{seconds, seconds + durationSeconds, node, base, mbitPerSecond, rttMilliseconds, 0}
			changed.MeteredContacts = append(changed.MeteredContacts, MeteredContact{contact, PriorityNone, max(bytesPerDay/24, 1)})
		}
	}
	for index, node := range s.Nodes {
		if node.Role == RoleStation {
			addLink(index, 0, stationBytesPerDay)
		}
	}
	hasLink := make([]bool, len(s.Nodes))
	for _, c := range s.Contacts {
		for _, node := range c.Pair() {
			if !hasLink[node] && s.Nodes[node].IsVehicle() {
				hasLink[node] = true
				addLink(node, math.Ceil(c.StartSeconds/Hour)*Hour+float64(node%60)*Minute, vehicleBytesPerDay)
			}
		}
	}
	sortMeteredContacts(changed.MeteredContacts)
	return &changed
}
