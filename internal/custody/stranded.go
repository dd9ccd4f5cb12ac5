package custody

import (
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// Stranded describes a relay's pieces that no ack will free as the fleet stands. Admission subtracts
// their space from the relay's quota.
type Stranded struct {
	Files     IDSet
	SizeBytes int64
	// Largest is the file that takes the most of that space.
	Largest manifest.FileID
	// ExceedsBase is true if Largest exceeds the base's quota, and false if its station no longer sends it.
	ExceedsBase bool
}

// Kind implements [Body].
func (*Stranded) Kind() Kind { return KindStranded }

// IsAuthorized implements [Body].
func (*Stranded) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool { return role == fleet.RoleRelay }

// Subject implements [Hint]. The pieces take space from every station.
func (*Stranded) Subject() Chunk { return Chunk{} }

func (*Stranded) isObsolete(IDSet) bool { return false }

func (s *Stranded) appendTo(b []byte) []byte {
	b = manifest.AppendFileID(wire.AppendSize(appendLeadingIDs(b, s.Files), s.SizeBytes), s.Largest)
	if s.ExceedsBase {
		return append(b, 1)
	}
	return append(b, 0)
}

func readStranded(d *wire.Decoder) Body {
	return &Stranded{ReadIDSet(d), d.ReadSize(), manifest.ReadFileID(d), d.ReadBounded(1) == 1}
}

// GetStranded returns a relay's stranded pieces, or the zero value if it has reported none.
func (l *Ledger) GetStranded(relay fleet.NodeID) Stranded {
	if stranded, ok := l.GetHint(relay, KindStranded, Chunk{}).(*Stranded); ok {
		return *stranded
	}
	return Stranded{}
}
