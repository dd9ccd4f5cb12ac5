package custody

import (
	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// Request is everything that the base's operator currently asks of one station.
type Request struct {
	Station fleet.NodeID
	// Expedite lists undelivered files that every node ranks as urgent.
	Expedite IDSet
	// Resend lists settled files that the station accepts again from their sources, each for as
	// long as it is the newest version of its path. It also lists the bases that the base lacks.
	Resend IDSet
}

// Kind implements [Body].
func (*Request) Kind() Kind { return KindRequest }

// IsAuthorized implements [Body].
func (*Request) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool { return role == fleet.RoleBase }

// Subject implements [Hint].
func (r *Request) Subject() Chunk { return Chunk{Station: r.Station} }

// isObsolete is false even for an empty request, which withdraws the previous one.
func (*Request) isObsolete(IDSet) bool { return false }

func (r *Request) appendTo(b []byte) []byte {
	return AppendIDSet(AppendIDSet(wire.AppendUint32(b, r.Station), r.Expedite), r.Resend)
}

func readRequest(d *wire.Decoder) Body {
	return &Request{fleet.NodeID(d.ReadUint32()), ReadIDSet(d), ReadIDSet(d)}
}

// GetRequest returns the base's request to station, which is empty if there is none.
func (l *Ledger) GetRequest(station fleet.NodeID) Request {
	return Request{station, l.requested.Expedite.SelectStation(station), l.requested.Resend.SelectStation(station)}
}

// ExpediteRequested returns the files of all stations that the base has asked to expedite by ID.
func (l *Ledger) ExpediteRequested() IDSet { return l.requested.Expedite }

// Expedited returns those files and the ones that match a standing pattern.
func (l *Ledger) Expedited() IDSet { return l.expedited }

// ResendRequested returns the files of all stations that the base has asked to send again.
func (l *Ledger) ResendRequested() IDSet { return l.requested.Resend }

// indexRequest replaces removed with added, either of which may be nil, in l.requested.
func (l *Ledger) indexRequest(removed, added *Record) {
	all := &l.requested
	if removed != nil {
		request := removed.Body.(*Request)
		all.Expedite, all.Resend = all.Expedite.Subtract(request.Expedite), all.Resend.Subtract(request.Resend)
	}
	if added != nil {
		request := added.Body.(*Request)
		all.Expedite, all.Resend = all.Expedite.Union(request.Expedite), all.Resend.Union(request.Resend)
	}
	l.expedited = all.Expedite.Union(l.patternMatches)
}
