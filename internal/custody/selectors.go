package custody

import (
	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// MaxSelectorCount limits the selectors in one record. Package catalogue seals each, because it may contain a path.
const MaxSelectorCount = 64

// StandingPatterns selects files to expedite, including those that do not exist yet. The record
// whose Recipient is 0 is the base's own list. The base derives one for each station from it.
type StandingPatterns struct {
	baseRequest
	Recipient fleet.NodeID
	// SourceDigest identifies the list and the station's key from which the record was derived.
	SourceDigest []byte
	Patterns     []StandingPattern
}

// StandingPattern is a selector that is sealed to the recipient.
type StandingPattern struct {
	// Station is 0 if the pattern applies to every station.
	Station fleet.NodeID
	Sealed  []byte
}

// Kind implements [Body].
func (*StandingPatterns) Kind() Kind { return KindStandingPatterns }

// Subject implements [Hint].
func (p *StandingPatterns) Subject() Chunk { return Chunk{Station: p.Recipient} }

func (p *StandingPatterns) appendTo(b []byte) []byte {
	b = wire.AppendBytes(wire.AppendUint32(b, p.Recipient), p.SourceDigest)
	return wire.AppendList(b, p.Patterns, func(b []byte, pattern StandingPattern) []byte {
		return wire.AppendBytes(wire.AppendUint32(b, pattern.Station), pattern.Sealed)
	})
}

func readStandingPatterns(d *wire.Decoder) Body {
	readPattern := func(d *wire.Decoder) StandingPattern { return StandingPattern{readNodeID(d), d.ReadBytes()} }
	return &StandingPatterns{Recipient: readNodeID(d), SourceDigest: d.ReadBytes(), Patterns: wire.ReadBoundedList(d, MaxSelectorCount, readPattern)}
}

// GetStandingPatterns returns the base's record for recipient, which is empty if there is none.
func (l *Ledger) GetStandingPatterns(recipient fleet.NodeID) StandingPatterns {
	return findBaseRequest[StandingPatterns](l, recipient)
}

// ResendQueries asks a station to send files again that the base can describe but not identify, because
// its history lacks them.
type ResendQueries struct {
	baseRequest
	Station fleet.NodeID
	Queries []ResendQuery
}

// ResendQuery is a selector that applies only to Files.
type ResendQuery struct {
	Files                         IDSet
	SealedToStation, SealedToBase []byte
}

// Kind implements [Body].
func (*ResendQueries) Kind() Kind { return KindResendQueries }

// Subject implements [Hint].
func (r *ResendQueries) Subject() Chunk { return Chunk{Station: r.Station} }

func (r *ResendQueries) appendTo(b []byte) []byte {
	return wire.AppendList(wire.AppendUint32(b, r.Station), r.Queries, func(b []byte, query ResendQuery) []byte {
		return wire.AppendBytes(wire.AppendBytes(AppendIDSet(b, query.Files), query.SealedToStation), query.SealedToBase)
	})
}

func readResendQueries(d *wire.Decoder) Body {
	readQuery := func(d *wire.Decoder) ResendQuery { return ResendQuery{ReadIDSet(d), d.ReadBytes(), d.ReadBytes()} }
	return &ResendQueries{Station: readNodeID(d), Queries: wire.ReadBoundedList(d, MaxSelectorCount, readQuery)}
}

// ListResendQueries returns the base's queries to station. The slice is immutable.
func (l *Ledger) ListResendQueries(station fleet.NodeID) []ResendQuery {
	return findBaseRequest[ResendQueries](l, station).Queries
}
