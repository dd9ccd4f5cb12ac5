package api

import "time"

// MemberState is "active", "away", "lost" or "retired" as marked by an operator, or one of the constants.
type MemberState string

// The states of a [Member] that need no mark.
const (
	MemberActive MemberState = "active"
	// MemberOverdue: the node has been silent for much longer than is usual for it.
	MemberOverdue MemberState = "overdue"
	// MemberNeverSeen: the node is enrolled, and no contact of it is known.
	MemberNeverSeen MemberState = "never-seen"
	MemberRevoked   MemberState = "revoked"
)

// Member is what gossip has told this node about another node.
type Member struct {
	Name    string      `json:"name"`
	Role    string      `json:"role"`
	Kind    string      `json:"kind,omitempty"`
	Version string      `json:"version,omitempty"`
	State   MemberState `json:"state"`
	// LastSeenAt is the member's newest known contact with any node.
	LastSeenAt time.Time `json:"last_seen_at,omitzero"`
	// ReportedAt is when the member stated the fields below.
	ReportedAt time.Time `json:"reported_at,omitzero"`
	UsedBytes  int64     `json:"used_bytes"`
	// HeldFiles counts the pending files of which a relay has reported pieces.
	HeldFiles        int      `json:"held_files"`
	QuotaBytes       int64    `json:"quota_bytes"`
	DamagedPieces    int      `json:"damaged_pieces"`
	ClockSkewSeconds int64    `json:"clock_skew_s"`
	WarningCodes     []string `json:"warning_codes,omitempty"`
	// Applied is what the member has done with its pushes.
	Applied PushOutcome `json:"applied,omitzero"`
	// Backlog is set for a station.
	Backlog *Backlog `json:"backlog,omitempty"`
}

// Visit is a contact that a relay has recorded. Both relays record a contact between them.
type Visit struct {
	Relay     string    `json:"relay"`
	Peer      string    `json:"peer"`
	PeerRole  string    `json:"peer_role"`
	StartedAt time.Time `json:"started_at"`
}
