package custody

import (
	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// MaxResendQueryCount limits the queries to one station.
const MaxResendQueryCount = 64

// ResendQueries asks a station to send files again that the base can describe but not identify, because
// its history lacks them.
type ResendQueries struct {
	Station fleet.NodeID
	Queries []ResendQuery
}

// ResendQuery selects among Files. Package catalogue seals the selector, which may contain a path.
type ResendQuery struct {
	Files                         IDSet
	SealedToStation, SealedToBase []byte
}

// Kind implements [Body].
func (*ResendQueries) Kind() Kind { return KindResendQueries }

// IsAuthorized implements [Body].
func (*ResendQueries) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleBase
}

// Subject implements [Hint].
func (r *ResendQueries) Subject() Chunk { return Chunk{Station: r.Station} }

func (*ResendQueries) isObsolete(IDSet) bool { return false }

func (r *ResendQueries) appendTo(b []byte) []byte {
	return wire.AppendList(wire.AppendUint32(b, r.Station), r.Queries, func(b []byte, query ResendQuery) []byte {
		return wire.AppendBytes(wire.AppendBytes(AppendIDSet(b, query.Files), query.SealedToStation), query.SealedToBase)
	})
}

func readResendQueries(d *wire.Decoder) Body {
	return &ResendQueries{readNodeID(d), wire.ReadBoundedList(d, MaxResendQueryCount, func(d *wire.Decoder) ResendQuery {
		return ResendQuery{ReadIDSet(d), d.ReadBytes(), d.ReadBytes()}
	})}
}

// ListResendQueries returns the base's queries to station. The slice is immutable.
func (l *Ledger) ListResendQueries(station fleet.NodeID) []ResendQuery {
	for _, a := range l.authors {
		if hint, exists := l.GetHint(a.id, KindResendQueries, Chunk{Station: station}).(*ResendQueries); exists {
			return hint.Queries
		}
	}
	return nil
}
