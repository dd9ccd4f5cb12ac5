package custody

import (
	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// maxReadbackBytes limits [Readback.Sealed].
const maxReadbackBytes = 256 << 10

// Readback is a text about its author that only the base can open.
type Readback struct {
	// Content is [KindSettings] or [KindLog].
	Content Kind
	Sealed  []byte
}

// Kind implements [Body].
func (r *Readback) Kind() Kind { return r.Content }

// IsAuthorized implements [Body].
func (*Readback) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role != fleet.RoleAuthority
}

// Subject implements [Hint].
func (*Readback) Subject() Chunk { return Chunk{} }

func (*Readback) isObsolete(IDSet) bool { return false }

func (r *Readback) appendTo(b []byte) []byte { return wire.AppendBytes(b, r.Sealed) }

func newReadbackReader(kind Kind) func(*wire.Decoder) Body {
	return func(d *wire.Decoder) Body { return &Readback{kind, d.ReadFixed(d.ReadBoundedCount(maxReadbackBytes))} }
}

// GetReadback returns the sealed text of a node's [Readback], or nil.
func (l *Ledger) GetReadback(node fleet.NodeID, kind Kind) []byte {
	if readback, ok := l.GetHint(node, kind, Chunk{}).(*Readback); ok {
		return readback.Sealed
	}
	return nil
}
