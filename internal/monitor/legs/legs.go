// Package legs sums the base's contact log by day and by leg. A leg is all contacts between two groups
// of nodes, such as a station and the relays.
package legs

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"courier/internal/api"
)

// Grouping selects which relays count as one end of a leg. Stations and the base are always named.
type Grouping string

// The groupings.
const (
	ByRole Grouping = "role"
	ByKind Grouping = "kind"
	ByNode Grouping = "node"
)

const day = 24 * time.Hour

// roleOrder is the order in which data passes the roles.
var roleOrder = map[string]int{"station": 0, "relay": 1, "base": 2}

// Leg is the contacts between two groups of nodes on one UTC day.
type Leg struct {
	Day          string `json:"day"`
	From         string `json:"from"`
	To           string `json:"to"`
	ContactCount int    `json:"contact_count"`
	// CutCount is the number of contacts that ended with data still to send.
	CutCount        int     `json:"cut_count"`
	DurationSeconds float64 `json:"duration_s"`
	UsedBytes       int64   `json:"used_bytes"`
	CapacityBytes   int64   `json:"capacity_bytes"`
	// IsLowerBound reports that the rate of some contact is unknown, so that the capacity may be higher.
	IsLowerBound bool `json:"capacity_is_lower_bound"`
	// The rates are those of the cut contacts, and 0 if there is none.
	MinMbitPerSecond    float64 `json:"min_mbit_s"`
	MedianMbitPerSecond float64 `json:"median_mbit_s"`
	MaxMbitPerSecond    float64 `json:"max_mbit_s"`

	rates []float64
}

// ends identifies a leg. position orders the legs from the stations to the base.
type ends struct {
	position int
	from, to string
}

func (g Grouping) getEnds(contact api.LoggedContact) ends {
	nodes := contact.Nodes
	for i, node := range nodes {
		if node.Role == "relay" && g == ByKind {
			nodes[i].Name = cmp.Or(node.Kind, "relays")
		} else if node.Role == "relay" && g == ByRole {
			nodes[i].Name = "relays"
		}
	}
	slices.SortFunc(nodes[:], func(a, b api.ContactEnd) int {
		return cmp.Or(roleOrder[a.Role]-roleOrder[b.Role], cmp.Compare(a.Name, b.Name))
	})
	return ends{roleOrder[nodes[0].Role] + roleOrder[nodes[1].Role], nodes[0].Name, nodes[1].Name}
}

// Summarize returns every leg for every day from the first contact until period.Until, which must be
// set. A day on which a leg had no contact has a row of zeros, except with [ByNode]. A contact that spans
// midnight or an end of period is divided in proportion to time.
func Summarize(contacts []api.LoggedContact, period api.Period, grouping Grouping) (rows []Leg) {
	legs, firstDay := map[ends]map[string]Leg{}, period.Until
	for _, contact := range contacts {
		key := grouping.getEnds(contact)
		if legs[key] == nil {
			legs[key] = map[string]Leg{}
		}
		start := slices.MaxFunc([]time.Time{contact.StartedAt, period.Since}, time.Time.Compare)
		for start.Before(contact.GetEnd()) && start.Before(period.Until) {
			midnight := start.Truncate(day)
			end := slices.MinFunc([]time.Time{contact.GetEnd(), period.Until, midnight.Add(day)}, time.Time.Compare)
			leg := legs[key][formatDay(start)]
			leg.addContact(contact, end.Sub(start).Seconds())
			legs[key][formatDay(start)] = leg
			if midnight.Before(firstDay) {
				firstDay = midnight
			}
			start = end
		}
	}
	keys := slices.SortedFunc(maps.Keys(legs), func(a, b ends) int {
		return cmp.Or(a.position-b.position, cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to))
	})
	for midnight := firstDay; midnight.Before(period.Until); midnight = midnight.Add(day) {
		for _, key := range keys {
			leg := legs[key][formatDay(midnight)]
			leg.Day, leg.From, leg.To = formatDay(midnight), key.from, key.to
			leg.summarizeRates()
			if leg.ContactCount > 0 || grouping != ByNode {
				rows = append(rows, leg)
			}
		}
	}
	return rows
}

func formatDay(t time.Time) string { return t.UTC().Format(time.DateOnly) }

// addContact adds a part of contact that lasts seconds.
func (l *Leg) addContact(contact api.LoggedContact, seconds float64) {
	l.ContactCount++
	l.DurationSeconds += seconds
	usedBytes := int64(float64(contact.LinkBytes) * seconds / float64(contact.DurationSeconds))
	l.UsedBytes += usedBytes
	l.CapacityBytes += max(int64(contact.MbitPerSecond*1e6/8*seconds), usedBytes)
	l.IsLowerBound = l.IsLowerBound || contact.RateSource == api.RateLowerBound
	if contact.RateSource == api.RateMeasured {
		l.rates = append(l.rates, contact.MbitPerSecond)
	}
}

func (l *Leg) summarizeRates() {
	l.CutCount = len(l.rates)
	if l.CutCount > 0 {
		slices.Sort(l.rates)
		l.MinMbitPerSecond, l.MedianMbitPerSecond, l.MaxMbitPerSecond = l.rates[0], l.rates[l.CutCount/2], l.rates[l.CutCount-1]
	}
}
