package custody

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// RelayState is what an operator has said about a relay. The values are part of the wire and disk formats.
type RelayState uint8

// The states. None of them makes a node delete data.
const (
	RelayActive  RelayState = iota // the default: forecasts decide
	RelayAway                      // delivers nothing before [Mark.Until]
	RelayLost                      // its pieces do not count, and it gets no new ones
	RelayRetired                   // hands over what it has and takes no new pieces
)

var relayStateNames = []string{"active", "away", "lost", "retired"}

func (s RelayState) String() string { return relayStateNames[s] }

// ParseRelayState reverses [RelayState.String], ignoring letter case.
func ParseRelayState(text string) (RelayState, error) {
	index := slices.Index(relayStateNames, strings.ToLower(text))
	if index < 0 {
		return 0, fmt.Errorf("unknown relay state %q: expected active, away, lost or retired", text)
	}
	return RelayState(index), nil
}

// Mark is an operator's statement about a relay, made at the base or at a station. It is a fact so
// that it outlives its author's restarts; of a relay's marks, the latest applies.
type Mark struct {
	Relay fleet.NodeID
	State RelayState
	// Until is when a relay that is away is expected back.
	Until fleet.Time
	// Sequence exceeds the Sequence and Time of every mark of Relay that the author had seen. It is at least Time, which
	// orders the marks of authors that have not heard from each other.
	Sequence uint64
	// Time orders only marks with equal sequences. It equals Sequence, except in the marks of earlier releases.
	Time fleet.Time
}

// Kind implements [Body].
func (*Mark) Kind() Kind { return KindMark }

// IsAuthorized implements [Body].
func (*Mark) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleBase || role == fleet.RoleStation
}

// GetReturnTime returns the time from which a relay that would be available at start can deliver.
func (m Mark) GetReturnTime(start fleet.Time) fleet.Time {
	if m.State == RelayAway {
		return max(start, m.Until)
	}
	return start
}

func (m *Mark) isLaterThan(other Mark) bool {
	return cmp.Or(cmp.Compare(m.Sequence, other.Sequence), cmp.Compare(m.Time, other.Time),
		cmp.Compare(m.State, other.State), cmp.Compare(m.Until, other.Until)) > 0
}

func (m *Mark) implies(other Body) bool {
	mark, ok := other.(*Mark)
	return ok && mark.Relay == m.Relay && m.isLaterThan(*mark)
}

func (m *Mark) appendTo(b []byte) []byte {
	b = append(wire.AppendUint32(b, m.Relay), byte(m.State))
	return wire.AppendVarint(wire.AppendUvarint(wire.AppendVarint(b, m.Until), m.Sequence), m.Time)
}

func readMark(d *wire.Decoder) Body {
	return &Mark{
		Relay:    readNodeID(d),
		State:    RelayState(d.ReadBounded(uint64(RelayRetired))),
		Until:    fleet.Time(d.ReadVarint()),
		Sequence: d.ReadBounded(math.MaxInt64),
		Time:     fleet.Time(d.ReadVarint()),
	}
}

// GetMark returns the mark that applies to relay: the zero value, which is [RelayActive], if none does.
func (l *Ledger) GetMark(relay fleet.NodeID) Mark { return l.marks[relay] }

// MarkRelay publishes a mark that overrides every mark of relay that this node knows.
func (l *Ledger) MarkRelay(relay fleet.NodeID, state RelayState, now, until fleet.Time) {
	sequence := l.chooseMarkSequence(relay, now)
	l.Merge(NewFact(l.self.id, &Mark{relay, state, until, sequence, fleet.Time(sequence)}, l.signer))
}

func (l *Ledger) chooseMarkSequence(relay fleet.NodeID, now fleet.Time) uint64 {
	sequence := uint64(max(now, 1))
	for _, record := range l.listFactsAbout(KindMark, relay) {
		known := record.Body.(*Mark)
		sequence = max(sequence, known.Sequence+1, uint64(max(known.Time, 0))+1)
	}
	return min(sequence, math.MaxInt64)
}

func (l *Ledger) applyMark(mark *Mark) {
	if mark.isLaterThan(l.marks[mark.Relay]) {
		l.marks[mark.Relay] = *mark
	}
}
