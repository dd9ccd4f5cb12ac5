package custody

import (
	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// MaxStandingPatternCount limits the base's standing patterns.
const MaxStandingPatternCount = 64

// StandingPatterns selects files to expedite, including those that do not exist yet. The record
// whose Recipient is 0 is the base's own list. The base derives one for each station from it.
type StandingPatterns struct {
	Recipient fleet.NodeID
	// SourceDigest identifies the list and the station's key from which the record was derived.
	SourceDigest []byte
	Patterns     []StandingPattern
}

// StandingPattern is a selector that package catalogue has sealed to the recipient.
type StandingPattern struct {
	// Station is 0 if the pattern applies to every station.
	Station fleet.NodeID
	Sealed  []byte
}

// Kind implements [Body].
func (*StandingPatterns) Kind() Kind { return KindStandingPatterns }

// IsAuthorized implements [Body].
func (*StandingPatterns) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleBase
}

// Subject implements [Hint].
func (p *StandingPatterns) Subject() Chunk { return Chunk{Station: p.Recipient} }

func (*StandingPatterns) isObsolete(IDSet) bool { return false }

func (p *StandingPatterns) appendTo(b []byte) []byte {
	b = wire.AppendBytes(wire.AppendUint32(b, p.Recipient), p.SourceDigest)
	return wire.AppendList(b, p.Patterns, func(b []byte, pattern StandingPattern) []byte {
		return wire.AppendBytes(wire.AppendUint32(b, pattern.Station), pattern.Sealed)
	})
}

func readStandingPatterns(d *wire.Decoder) Body {
	return &StandingPatterns{readNodeID(d), d.ReadBytes(), wire.ReadBoundedList(d, MaxStandingPatternCount, func(d *wire.Decoder) StandingPattern {
		return StandingPattern{readNodeID(d), d.ReadBytes()}
	})}
}

// GetStandingPatterns returns the base's record for recipient, which is empty if there is none.
func (l *Ledger) GetStandingPatterns(recipient fleet.NodeID) StandingPatterns {
	for _, a := range l.authors {
		if hint, exists := l.GetHint(a.id, KindStandingPatterns, Chunk{Station: recipient}).(*StandingPatterns); exists {
			return *hint
		}
	}
	return StandingPatterns{Recipient: recipient}
}

// PatternMatches lists a station's pending files that match a standing pattern. It lets relays
// expedite them before the base has heard of them.
type PatternMatches struct {
	Station fleet.NodeID
	Files   IDSet
}

// Kind implements [Body].
func (*PatternMatches) Kind() Kind { return KindPatternMatches }

// IsAuthorized implements [Body].
func (m *PatternMatches) IsAuthorized(author fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleStation && author == m.Station && m.Files.SelectStation(author).Len() == m.Files.Len()
}

// Subject implements [Hint].
func (m *PatternMatches) Subject() Chunk { return Chunk{Station: m.Station} }

// isObsolete is false even for an empty list, which withdraws the previous one.
func (*PatternMatches) isObsolete(IDSet) bool { return false }

func (m *PatternMatches) appendTo(b []byte) []byte {
	return AppendIDSet(wire.AppendUint32(b, m.Station), m.Files)
}

func readPatternMatches(d *wire.Decoder) Body { return &PatternMatches{readNodeID(d), ReadIDSet(d)} }

// GetPatternMatches returns the files in the [PatternMatches] of station.
func (l *Ledger) GetPatternMatches(station fleet.NodeID) IDSet {
	return l.patternMatches.SelectStation(station)
}

// indexPatternMatches replaces removed with added, either of which may be nil, in l.patternMatches.
func (l *Ledger) indexPatternMatches(removed, added *Record) {
	if removed != nil {
		l.patternMatches = l.patternMatches.Subtract(removed.Body.(*PatternMatches).Files)
	}
	if added != nil {
		l.patternMatches = l.patternMatches.Union(added.Body.(*PatternMatches).Files)
	}
	l.expedited = l.requested.Expedite.Union(l.patternMatches)
}
