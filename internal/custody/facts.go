package custody

import (
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// Certificate carries a node's certificate to nodes that never meet it. The fleet key has signed
// DER, so the record's own signature is not used.
type Certificate struct {
	Node fleet.NodeID
	DER  []byte
}

// Kind implements [Body].
func (*Certificate) Kind() Kind { return KindCertificate }

// IsAuthorized implements [Body].
func (*Certificate) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleAuthority
}

func (*Certificate) implies(Body) bool { return false }

func (c *Certificate) appendTo(b []byte) []byte {
	return wire.AppendBytes(wire.AppendUint32(b, c.Node), c.DER)
}

func readCertificate(d *wire.Decoder) Body {
	return &Certificate{Node: fleet.NodeID(d.ReadUint32()), DER: d.ReadBytes()}
}

// Revocation permanently withdraws a key of Node. Package identity interprets Statement.
type Revocation struct {
	Node      fleet.NodeID
	Statement []byte
}

// Kind implements [Body].
func (*Revocation) Kind() Kind { return KindRevocation }

// IsAuthorized implements [Body].
func (*Revocation) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleAuthority
}

func (*Revocation) implies(Body) bool { return false }

func (r *Revocation) appendTo(b []byte) []byte {
	return wire.AppendBytes(wire.AppendUint32(b, r.Node), r.Statement)
}

func readRevocation(d *wire.Decoder) Body {
	return &Revocation{Node: fleet.NodeID(d.ReadUint32()), Statement: d.ReadBytes()}
}

// Ack lists files of one station that the base has delivered.
type Ack struct{ Files IDSet }

// Kind implements [Body].
func (*Ack) Kind() Kind { return KindAck }

// IsAuthorized implements [Body].
func (*Ack) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool { return role == fleet.RoleBase }

func (a *Ack) implies(other Body) bool {
	ack, ok := other.(*Ack)
	return ok && a.Files.ContainsAll(ack.Files)
}

func (a *Ack) appendTo(b []byte) []byte { return AppendIDSet(b, a.Files) }

func readAck(d *wire.Decoder) Body { return &Ack{ReadIDSet(d)} }

// Expiry lists files that an operator gave up. An ack overrides it.
type Expiry struct{ Files IDSet }

// Kind implements [Body].
func (*Expiry) Kind() Kind { return KindExpiry }

// IsAuthorized implements [Body]. A station may expire only its own files.
func (e *Expiry) IsAuthorized(author fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleAuthority ||
		role == fleet.RoleStation && slices.Equal(e.Files.ListStations(), []fleet.NodeID{author})
}

func (e *Expiry) implies(other Body) bool {
	expiry, ok := other.(*Expiry)
	return ok && e.Files.ContainsAll(expiry.Files)
}

func (e *Expiry) appendTo(b []byte) []byte { return AppendIDSet(b, e.Files) }

func readExpiry(d *wire.Decoder) Body { return &Expiry{ReadIDSet(d)} }
