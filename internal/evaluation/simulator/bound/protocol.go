package bound

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"courier/internal/evaluation/scenario"
)

// NewForProtocol prepares a tighter bound than [New], from three more facts: a contact carries nothing
// during its first handshakeRoundTrips, a relay stores at most its quota, and a file is not delivered
// until its station has had the link time to send all of it. It is valid only at a load of 1 or more.
func NewForProtocol(s *scenario.Scenario, handshakeRoundTrips float64) *Bound {
	shortened := *s
	shortened.Contacts, shortened.Faults = nil, nil
	for _, contact := range s.ListUsableContacts() {
		if contact.StartSeconds += handshakeRoundTrips * contact.RTTMilliseconds / 1000; contact.StartSeconds < contact.EndSeconds {
			shortened.Contacts = append(shortened.Contacts, contact)
		}
	}
	uplinks := make([]uplink, len(s.Nodes))
	return newBound(&shortened, computeArrivals(&shortened, func(file *scenario.File) float64 {
		if uplinks[file.Station] == nil {
			uplinks[file.Station] = newUplink(shortened.Contacts, file.Station)
		}
		return uplinks[file.Station].findDeparture(*file)
	}), true)
}

// uplink is the cumulative capacity of all contacts of one station, as a piecewise linear function of time.
type uplink []uplinkSegment

type uplinkSegment struct{ startSeconds, startBytes, bytesPerSecond float64 }

func (s uplinkSegment) countBytesUntil(seconds float64) float64 {
	return s.startBytes + (seconds-s.startSeconds)*max(s.bytesPerSecond, 0)
}

func newUplink(contacts []scenario.Contact, station int) uplink {
	u := uplink{{}}
	for _, c := range contacts {
		if c.NodeA == station || c.NodeB == station {
			u = append(u, uplinkSegment{c.StartSeconds, 0, c.BytesPerSecond()}, uplinkSegment{c.EndSeconds, 0, -c.BytesPerSecond()})
		}
	}
	slices.SortStableFunc(u, func(a, b uplinkSegment) int { return cmp.Compare(a.startSeconds, b.startSeconds) })
	for i := 1; i < len(u); i++ { // converts changes of the rate to rates
		u[i].startBytes = u[i-1].countBytesUntil(u[i].startSeconds)
		u[i].bytesPerSecond += u[i-1].bytesPerSecond
	}
	return u
}

// findDeparture returns the earliest time at which the last byte of file can leave its station, or +Inf.
func (u uplink) findDeparture(file scenario.File) float64 {
	first := sort.Search(len(u), func(i int) bool { return u[i].startSeconds > file.TimeSeconds }) - 1
	endBytes := u[first].countBytesUntil(file.TimeSeconds) + float64(max(file.SizeBytes-1, 0))
	last := sort.Search(len(u), func(i int) bool { return u[i].startBytes > endBytes }) - 1
	if last == len(u)-1 {
		return math.Inf(1)
	}
	return min(u[last].startSeconds+(endBytes-u[last].startBytes)/u[last].bytesPerSecond, u[last+1].startSeconds)
}
