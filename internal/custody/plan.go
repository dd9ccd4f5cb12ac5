package custody

import (
	"math"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

const (
	// MaxPlannedContactCount keeps a [Plan] within [MaxRecordBytes].
	MaxPlannedContactCount = 150_000
	// MaxPlannedNodeCount limits the nodes that a [Plan] names.
	MaxPlannedNodeCount = 1 << 14
	// MaxPlanSeconds limits the time from the start of a plan's first contact to the end of its last.
	MaxPlanSeconds = 10 * 365 * 24 * 3600
)

// Plan is the contacts that an operator expects. It may be partial, late or wrong.
type Plan struct {
	// ImportedAt is the author's time at the import.
	ImportedAt fleet.Time
	// Start is the time from which the contacts count their seconds.
	Start fleet.Time
	// Nodes are the ends of the contacts.
	Nodes []fleet.NodeID
	// Contacts ascend by StartSeconds. An empty list withdraws the author's plan.
	Contacts []PlannedContact
}

// PlannedContact is one contact of a [Plan].
type PlannedContact struct {
	StartSeconds, DurationSeconds int32
	// Ends are two different indexes into [Plan.Nodes].
	Ends [2]uint16
	// BytesPerSecond is the rate that both directions share.
	BytesPerSecond uint32
}

// Kind implements [Body].
func (*Plan) Kind() Kind { return KindPlan }

// IsAuthorized implements [Body].
func (*Plan) IsAuthorized(fleet.NodeID, fleet.Role) bool { return true }

// Subject implements [Hint].
func (*Plan) Subject() Chunk { return Chunk{} }

func (*Plan) isObsolete(IDSet) bool { return false }

func (p *Plan) appendTo(b []byte) []byte {
	b = wire.AppendList(wire.AppendVarint(wire.AppendVarint(b, p.ImportedAt), p.Start), p.Nodes, wire.AppendUint32)
	var previousSeconds int32
	return wire.AppendList(b, p.Contacts, func(b []byte, c PlannedContact) []byte {
		b = wire.AppendUvarint(wire.AppendUvarint(b, int(c.StartSeconds-previousSeconds)), int(c.DurationSeconds))
		previousSeconds = c.StartSeconds
		return wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(b, c.Ends[0]), c.Ends[1]), c.BytesPerSecond)
	})
}

func readPlan(d *wire.Decoder) Body {
	p := &Plan{ImportedAt: readTime(d), Start: readTime(d), Nodes: wire.ReadBoundedList(d, MaxPlannedNodeCount, readNodeID)}
	var startSeconds int32
	p.Contacts = wire.ReadBoundedList(d, MaxPlannedContactCount, func(d *wire.Decoder) PlannedContact {
		startSeconds += int32(d.ReadBounded(uint64(MaxPlanSeconds - startSeconds)))
		c := PlannedContact{StartSeconds: startSeconds, DurationSeconds: int32(d.ReadBounded(uint64(MaxPlanSeconds - startSeconds)))}
		c.Ends = [2]uint16{uint16(d.ReadBounded(math.MaxUint16)), uint16(d.ReadBounded(math.MaxUint16))}
		c.BytesPerSecond = uint32(d.ReadBounded(math.MaxUint32))
		if c.Ends[0] == c.Ends[1] || int(slices.Max(c.Ends[:])) >= len(p.Nodes) {
			d.Failf("a planned contact joins the indexes %v of %d nodes", c.Ends, len(p.Nodes))
		}
		return c
	})
	return p
}

// GetPlan returns the plan that was imported at node, or nil.
func (l *Ledger) GetPlan(node fleet.NodeID) *Plan {
	plan, _ := l.GetHint(node, KindPlan, Chunk{}).(*Plan)
	return plan
}
