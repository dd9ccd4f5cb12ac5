package api

import (
	"slices"
	"time"

	"courier/internal/format/display"
)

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
	HeldFiles int `json:"held_files"`
	// NeededFiles counts the pending files that lack pieces which this relay has, if it is overdue or marked lost.
	NeededFiles int `json:"needed_files,omitempty"`
	// LastPeer is the other node of a relay's last reported contact.
	LastPeer         string   `json:"last_peer,omitempty"`
	QuotaBytes       int64    `json:"quota_bytes"`
	DamagedPieces    int      `json:"damaged_pieces"`
	ClockSkewSeconds int64    `json:"clock_skew_s"`
	WarningCodes     []string `json:"warning_codes,omitempty"`
	// Applied is what the member has done with its pushes.
	Applied PushOutcome `json:"applied,omitzero"`
	// Backlog is set for a station.
	Backlog *Backlog `json:"backlog,omitempty"`
	// Delivery is set for a station, at the base.
	Delivery *Delivery `json:"delivery,omitempty"`
}

// Delivery is what the base knows of a station's files.
type Delivery struct {
	DeliveredFiles int   `json:"delivered_files"`
	DeliveredBytes int64 `json:"delivered_bytes"`
	// PendingFiles counts the undelivered files that the base can list.
	PendingFiles    int       `json:"pending_files"`
	PendingBytes    int64     `json:"pending_bytes"`
	OldestPendingAt time.Time `json:"oldest_pending_at,omitzero"`
	// UnnamedFiles counts further ones, of which it knows only the IDs. UnnamedBytes is an estimate.
	UnnamedFiles int   `json:"unnamed_files,omitempty"`
	UnnamedBytes int64 `json:"unnamed_bytes,omitempty"`
	// The latencies are the median and the 90th percentile of the last 30 days, or 0 without a delivery.
	MedianLatencySeconds int64 `json:"median_latency_s,omitempty"`
	SlowLatencySeconds   int64 `json:"p90_latency_s,omitempty"`
}

// CountUndelivered returns the named and the unnamed pending files.
func (d *Delivery) CountUndelivered() int { return d.PendingFiles + d.UnnamedFiles }

// SumUndeliveredBytes returns their size.
func (d *Delivery) SumUndeliveredBytes() int64 { return d.PendingBytes + d.UnnamedBytes }

// minNewsAge is the age from which the report of a station is too old to describe the present.
const minNewsAge = 10 * time.Minute

// DescribeNews returns a text such as "station reports are 6 h to 12 h old". It is empty unless this is the base and
// a station may have accepted files that it does not know.
func (s Status) DescribeNews() string {
	var ages []time.Duration
	for _, member := range s.Fleet {
		if member.Role == "station" && member.State != MemberRevoked && !member.ReportedAt.IsZero() && !s.isConnected(member.Name) {
			ages = append(ages, max(s.Time.Sub(member.ReportedAt), 0))
		}
	}
	if s.Role != "base" || len(ages) == 0 || slices.Max(ages) < minNewsAge {
		return ""
	}
	newest, oldest := display.FormatDuration(slices.Min(ages)), display.FormatDuration(slices.Max(ages))
	if newest == oldest {
		return "station reports are " + oldest + " old"
	}
	return "station reports are " + newest + " to " + oldest + " old"
}

func (s Status) isConnected(name string) bool {
	return slices.ContainsFunc(s.Contacts, func(contact Contact) bool { return contact.Peer == name && !contact.IsLimited })
}

// Visit is a contact that a relay has recorded. Both relays record a contact between them.
type Visit struct {
	Relay     string    `json:"relay"`
	Peer      string    `json:"peer"`
	PeerRole  string    `json:"peer_role"`
	StartedAt time.Time `json:"started_at"`
}
