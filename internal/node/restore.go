package node

// A store is restored if it may lack part of what the fleet has seen of it. Package lineage notices and
// records that. restore_base.go and restore_station.go have what each role does then.

// WasRestored reports whether the store has ever been found to be a copy or a replacement.
func (n *Node) WasRestored() bool { return !n.Lineage.GetRestoredAt().IsZero() }

// IsCatchingUp returns [lineage.State.IsCatchingUp].
func (n *Node) IsCatchingUp() bool { return n.Lineage.GetState().IsCatchingUp }
