package contact

// The versions of the contact protocol that this package implements. See docs/formats/protocol.md.
const (
	// Version2 is what releases up to 0.4.0 speak.
	Version2 = 2
	// Version3 is the newest.
	Version3 = 3
)

// ListVersions returns the protocol versions that [Options.Version] may have.
func ListVersions() []int { return []int{Version2, Version3} }
