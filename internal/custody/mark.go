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
	// orders the marks of authors that have not heard from each other. Releases up to 0.3.0 only count marks.
	Sequence uint64
	// Time orders only marks with equal sequences. It equals Sequence, except in a copy and up to release 0.3.0.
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

// publishCopy makes mark apply at every release, under this node's key.
func (l *Ledger) publishCopy(mark Mark) {
	mark.Sequence = l.chooseMarkSequence(mark.Relay, mark.Time)
	l.Merge(NewFact(l.self.id, &mark, l.signer))
}

// listMarks returns the marks of relay. own has this node's original mark, and then its copy of another, if any.
func (l *Ledger) listMarks(relay fleet.NodeID) (own, others []*Mark) {
	for _, record := range l.listFactsAbout(KindMark, relay) {
		if mark := record.Body.(*Mark); record.Author == l.self.id {
			own = append(own, mark)
		} else {
			others = append(others, mark)
		}
	}
	return own, others
}

// isOriginalMark reports whether known is the mark that this node keeps beside added, its copy of another mark.
func (l *Ledger) isOriginalMark(known, added *Record) bool {
	mark, isMark := added.Body.(*Mark)
	if !isMark || added.Author != l.self.id || fleet.Time(mark.Sequence) <= mark.Time {
		return false
	}
	own, _ := l.listMarks(mark.Relay)
	return len(own) > 0 && known.Body == Body(own[0])
}

// findUnseenMark returns the last of marks that current overrides although it was made earlier, or nil.
// The author of such a mark counts marks.
func findUnseenMark(current *Mark, marks []*Mark) (unseen *Mark) {
	if isCounted := fleet.Time(current.Sequence) < current.Time; isCounted {
		return nil
	}
	for _, mark := range marks {
		// The sequence of a copy must exceed its time.
		if mark.Time > fleet.Time(current.Sequence) && mark.Time < math.MaxInt64-1 && (unseen == nil || mark.isLaterThan(*unseen)) {
			unseen = mark
		}
	}
	return unseen
}

// republishLaterMark copies the mark of relay that this node's own mark overrides without knowledge of it.
func (l *Ledger) republishLaterMark(relay fleet.NodeID) {
	current := l.marks[relay]
	own, others := l.listMarks(relay)
	if unseen := findUnseenMark(&current, others); unseen != nil && len(own) > 0 && *own[len(own)-1] == current {
		l.publishCopy(*unseen)
	}
}

// correctCopiedMark is called after a mark of relay was purged. If this node's copy applies, it copies the
// mark that would apply without that.
func (l *Ledger) correctCopiedMark(relay fleet.NodeID) {
	current := l.marks[relay]
	own, others := l.listMarks(relay)
	if len(own) < 2 || *own[1] != current {
		return
	}
	expected := own[0]
	for _, mark := range others {
		if mark.isLaterThan(*expected) {
			expected = mark
		}
	}
	expected = cmp.Or(findUnseenMark(expected, others), expected)
	if expected.State != current.State || expected.Until != current.Until {
		l.publishCopy(*expected)
	}
}

func (l *Ledger) applyMark(mark *Mark) {
	if mark.isLaterThan(l.marks[mark.Relay]) {
		l.marks[mark.Relay] = *mark
	}
}
