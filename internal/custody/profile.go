package custody

import (
	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
)

const (
	// MaxVisitCount limits the contact history in a [Profile], and so the weight of one relay in a
	// forecast. It is about two weeks of contacts in the reference deployment.
	MaxVisitCount = 128
	// MaxStationCount limits the stations that one node serves or has hints about.
	MaxStationCount = 1024

	maxVehicleKindBytes = 64
)

// Profile is what a node says about itself.
type Profile struct {
	Role fleet.Role
	// VehicleKind is the operator's label, such as "drone".
	VehicleKind string
	// Time is the author's clock when it published the profile.
	Time  fleet.Time
	Usage piece.Usage
	// Stations are those whose files the author handles. Empty means all.
	Stations []fleet.NodeID
	// Visits are the author's recent contacts, oldest first.
	Visits []Visit
}

// Visit is one contact. DurationSeconds and LinkBytes are zero until it ends.
type Visit struct {
	Peer            fleet.NodeID
	PeerRole        fleet.Role
	Start           fleet.Time
	DurationSeconds int
	LinkBytes       int64
	// IsCut is true if the contact ended during a transfer. Otherwise the link had idle time, and
	// LinkBytes is only a lower bound of its capacity.
	IsCut bool
}

// End returns when the contact ended, or its start while it lasts.
func (v Visit) End() fleet.Time { return v.Start + fleet.Time(v.DurationSeconds) }

// ComputeSilenceTimeout returns the seconds without a contact after which a node with these visits is
// unusually silent: twice the longest gap between them, limited to the range minSeconds to maxSeconds.
func ComputeSilenceTimeout(visits []Visit, minSeconds, maxSeconds fleet.Time) fleet.Time {
	var longestGap fleet.Time
	for index := 1; index < len(visits); index++ {
		longestGap = max(longestGap, visits[index].Start-visits[index-1].End())
	}
	if longestGap > maxSeconds/2 {
		return maxSeconds
	}
	return max(2*longestGap, minSeconds)
}

// Kind implements [Body].
func (*Profile) Kind() Kind { return KindProfile }

// IsAuthorized implements [Body].
func (p *Profile) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool { return role == p.Role }

// Subject implements [Hint].
func (*Profile) Subject() Chunk { return Chunk{} }

func (*Profile) isObsolete(IDSet) bool { return false }

func (p *Profile) appendTo(b []byte) []byte {
	b = wire.AppendBytes(append(b, byte(p.Role)), p.VehicleKind)
	b = wire.AppendVarint(b, p.Time)
	b = piece.AppendUsage(b, p.Usage)
	b = wire.AppendList(b, p.Stations, wire.AppendUint32)
	return wire.AppendList(b, p.Visits, func(b []byte, visit Visit) []byte {
		b = append(wire.AppendUint32(b, visit.Peer), byte(visit.PeerRole))
		b = wire.AppendVarint(b, p.Time-visit.Start)
		b = wire.AppendUvarint(wire.AppendUvarint(b, max(visit.DurationSeconds, 0)), visit.LinkBytes)
		return wire.AppendBool(b, visit.IsCut)
	})
}

func readProfile(d *wire.Decoder) Body {
	p := &Profile{
		Role:        readRole(d),
		VehicleKind: string(d.ReadFixed(d.ReadBoundedCount(maxVehicleKindBytes))),
		Time:        fleet.Time(d.ReadVarint()),
		Usage:       piece.ReadUsage(d),
		Stations:    wire.ReadBoundedList(d, MaxStationCount, readNodeID),
	}
	p.Visits = wire.ReadBoundedList(d, MaxVisitCount, func(d *wire.Decoder) Visit {
		return Visit{readNodeID(d), readRole(d), p.Time - fleet.Time(d.ReadVarint()), d.ReadInt(), d.ReadSize(), d.ReadBool()}
	})
	return p
}

func readNodeID(d *wire.Decoder) fleet.NodeID { return fleet.NodeID(d.ReadUint32()) }

func readRole(d *wire.Decoder) fleet.Role { return fleet.Role(d.ReadBounded(uint64(fleet.RoleBase))) }
