package scenario

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
)

const (
	// StayStepSeconds is how often a driver who stays looks at the advice.
	StayStepSeconds = 30
	// MaxLatenessSeconds is the delay from which a driver stays no longer.
	MaxLatenessSeconds = 30 * Minute
	// recoveryRate is the seconds of delay that a vehicle makes up in each second: a minute an hour.
	recoveryRate = Minute / Hour
)

// Operations are the choices of a fleet's operator and drivers, beyond what the scenario fixes. The zero value
// imports the scenario's plan, and changes nothing else.
type Operations struct {
	// StayShare is the budget of every vehicle for advised stays, as a share of its contact time.
	StayShare float64
	// StaySite, unless empty, names the only node at which drivers stay.
	StaySite string
	// OmitsReadySignal makes the drivers follow the advice without reporting when they are ready.
	OmitsReadySignal bool
	// BlindStayShare prolongs each stop at a fixed node by this share, without advice.
	BlindStayShare float64
	// HasFixedMeetings shortens a contact of two vehicles by the difference of their delays, and gives them no other
	// contact instead. It is the worst case for stays; see journal/advised-stays.md.
	HasFixedMeetings bool
	// AnnouncesTrips makes the drivers announce the scenario's trips.
	AnnouncesTrips bool
	// RefusalShare is the share of the drivers who neither stay nor announce.
	RefusalShare float64
	IgnoresPlan  bool
	// IsNewestFirst sets backlog_order = "newest" at every station.
	IsNewestFirst bool
}

// Complies reports whether node is a vehicle whose driver stays and announces. That depends only on its name.
func (o Operations) Complies(node Node) bool {
	digest := sha256.Sum256([]byte(node.Name))
	return node.IsVehicle() && float64(binary.BigEndian.Uint32(digest[:]))/(math.MaxUint32+1) >= o.RefusalShare
}

// MayStay reports whether vehicle has a driver who would prolong a contact with peer.
func (o Operations) MayStay(vehicle, peer Node) bool {
	return peer.IsFixed() && (o.StaySite == "" || o.StaySite == peer.Name) && o.Complies(vehicle)
}

// Lateness is by how much stays have delayed a vehicle. Its zero value is a punctual vehicle.
type Lateness struct {
	seconds, updatedSeconds float64
}

// GetSeconds returns the delay at nowSeconds.
func (l Lateness) GetSeconds(nowSeconds float64) float64 {
	return max(l.seconds-recoveryRate*max(nowSeconds-l.updatedSeconds, 0), 0)
}

// AddStay delays the vehicle by a stay from nowSeconds, and returns the stay's length, which [MaxLatenessSeconds] limits.
func (l *Lateness) AddStay(nowSeconds, staySeconds float64) float64 {
	if staySeconds = min(staySeconds, math.Floor(MaxLatenessSeconds-l.GetSeconds(nowSeconds))); staySeconds <= 0 {
		return 0
	}
	l.seconds, l.updatedSeconds = l.GetSeconds(nowSeconds)+staySeconds, nowSeconds+staySeconds
	return staySeconds
}

// DelayContact returns contact as it happens in s if its ends are late by the given seconds. It moves as a whole, because a late
// vehicle meets others as often as a punctual one. With HasFixedMeetings it may become empty.
func (o Operations) DelayContact(s *Scenario, contact Contact, secondsA, secondsB float64) Contact {
	earlier, later := min(secondsA, secondsB), max(secondsA, secondsB)
	if !o.HasFixedMeetings || !s.Nodes[contact.NodeA].IsVehicle() || !s.Nodes[contact.NodeB].IsVehicle() {
		earlier = later
	}
	contact.StartSeconds, contact.EndSeconds = contact.StartSeconds+later, contact.EndSeconds+earlier
	return contact
}
