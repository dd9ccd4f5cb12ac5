package custody

import (
	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// MaxTripCount limits the announcements in [Trips].
const MaxTripCount = 16

// Trips is a vehicle's latest announcements, oldest first. Only the last can be current. The others, compared
// with the vehicle's visits, show how far to trust it.
type Trips struct{ Trips []Trip }

// Trip announces the next fixed node at which a vehicle will call.
type Trip struct {
	// Next is 0 if the announcement withdraws the previous one.
	Next        fleet.NodeID
	AnnouncedAt fleet.Time
	// Departure and Arrival are 0 if they were not announced.
	Departure, Arrival fleet.Time
}

// Kind implements [Body].
func (*Trips) Kind() Kind { return KindTrips }

// IsAuthorized implements [Body].
func (*Trips) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool { return role == fleet.RoleRelay }

// Subject implements [Hint].
func (*Trips) Subject() Chunk { return Chunk{} }

func (*Trips) isObsolete(IDSet) bool { return false }

func (t *Trips) appendTo(b []byte) []byte {
	return wire.AppendList(b, t.Trips, func(b []byte, trip Trip) []byte {
		b = wire.AppendVarint(wire.AppendUint32(b, trip.Next), trip.AnnouncedAt)
		return wire.AppendVarint(wire.AppendVarint(b, trip.Departure), trip.Arrival)
	})
}

func readTrips(d *wire.Decoder) Body {
	return &Trips{wire.ReadBoundedList(d, MaxTripCount, func(d *wire.Decoder) Trip {
		return Trip{readNodeID(d), readTime(d), readTime(d), readTime(d)}
	})}
}

func readTime(d *wire.Decoder) fleet.Time { return fleet.Time(d.ReadVarint()) }

// ListTrips returns a relay's announcements, oldest first. The caller must not modify them.
func (l *Ledger) ListTrips(relay fleet.NodeID) []Trip {
	if trips, ok := l.GetHint(relay, KindTrips, Chunk{}).(*Trips); ok {
		return trips.Trips
	}
	return nil
}

// StayAccount is what a vehicle has left of its budget for advised stays.
type StayAccount struct {
	CreditSeconds int
	// ShortestStopSeconds is the shortest time after which the driver has been ready to leave a fixed node, or 0.
	ShortestStopSeconds int
	// SignalledAt is when the driver last reported being ready to leave, or 0.
	SignalledAt fleet.Time
}

// Kind implements [Body].
func (*StayAccount) Kind() Kind { return KindStayAccount }

// IsAuthorized implements [Body].
func (*StayAccount) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleRelay
}

// Subject implements [Hint].
func (*StayAccount) Subject() Chunk { return Chunk{} }

func (*StayAccount) isObsolete(IDSet) bool { return false }

func (a *StayAccount) appendTo(b []byte) []byte {
	return wire.AppendVarint(wire.AppendUvarint(wire.AppendUvarint(b, a.CreditSeconds), a.ShortestStopSeconds), a.SignalledAt)
}

func readStayAccount(d *wire.Decoder) Body {
	return &StayAccount{d.ReadInt(), d.ReadInt(), readTime(d)}
}

// GetStayAccount returns a relay's account, or the zero value if it has published none.
func (l *Ledger) GetStayAccount(relay fleet.NodeID) StayAccount {
	if account, ok := l.GetHint(relay, KindStayAccount, Chunk{}).(*StayAccount); ok {
		return *account
	}
	return StayAccount{}
}

// BacklogOrder says in which order a station's files are to travel.
type BacklogOrder struct {
	IsNewestFirst bool
	// BacklogEnd is the time up to which the accepted files are a backlog, which yields to later files.
	BacklogEnd fleet.Time
}

// Kind implements [Body].
func (*BacklogOrder) Kind() Kind { return KindBacklogOrder }

// IsAuthorized implements [Body].
func (*BacklogOrder) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleStation
}

// Subject implements [Hint]. The order travels with the station's profile.
func (*BacklogOrder) Subject() Chunk { return Chunk{} }

func (*BacklogOrder) isObsolete(IDSet) bool { return false }

func (o *BacklogOrder) appendTo(b []byte) []byte {
	return wire.AppendVarint(wire.AppendBool(b, o.IsNewestFirst), o.BacklogEnd)
}

func readBacklogOrder(d *wire.Decoder) Body { return &BacklogOrder{d.ReadBool(), readTime(d)} }

// GetBacklogOrder returns a station's order, or the zero value, which is oldest first.
func (l *Ledger) GetBacklogOrder(station fleet.NodeID) BacklogOrder {
	if order, ok := l.GetHint(station, KindBacklogOrder, Chunk{}).(*BacklogOrder); ok {
		return *order
	}
	return BacklogOrder{}
}

// Uplink is what a gateway has measured of its link to the base.
type Uplink struct {
	// BytesPerSecond is the rate while the link is busy, or 0 if it has not been measured.
	BytesPerSecond int64
	// IsUp is the link's state since ChangedAt.
	IsUp      bool
	ChangedAt fleet.Time
}

// Kind implements [Body].
func (*Uplink) Kind() Kind { return KindUplink }

// IsAuthorized implements [Body].
func (*Uplink) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool { return role == fleet.RoleRelay }

// Subject implements [Hint].
func (*Uplink) Subject() Chunk { return Chunk{} }

func (*Uplink) isObsolete(IDSet) bool { return false }

func (u *Uplink) appendTo(b []byte) []byte {
	return wire.AppendVarint(wire.AppendBool(wire.AppendSize(b, u.BytesPerSecond), u.IsUp), u.ChangedAt)
}

func readUplink(d *wire.Decoder) Body {
	return &Uplink{d.ReadSize(), d.ReadBool(), readTime(d)}
}

// GetUplink returns a gateway's measurements, or nil if relay is not known to be one.
func (l *Ledger) GetUplink(relay fleet.NodeID) *Uplink {
	uplink, _ := l.GetHint(relay, KindUplink, Chunk{}).(*Uplink)
	return uplink
}
