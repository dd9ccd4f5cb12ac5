package fleet

// The kinds of relay that do not move. Any other kind is a vehicle's.
const (
	KindDepot = "depot"
	KindHut   = "hut"
	// KindGateway has a permanent link to the base.
	KindGateway = "gateway"
)

// IsFixedKind reports whether the operator's label of a relay says that it does not move.
func IsFixedKind(kind string) bool {
	return kind == KindDepot || kind == KindHut || kind == KindGateway
}
