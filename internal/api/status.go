package api

import (
	"fmt"
	"slices"
	"time"
)

// Status is a node's summary. The same value is rendered as text, JSON, HTML and metrics.
type Status struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Kind    string `json:"kind,omitempty"`
	Version string `json:"version"`
	// Time is the node's estimate of fleet time, which is the reference for the other times.
	Time time.Time `json:"time"`
	// ListenAddress is the bound address on which the node accepts contacts.
	ListenAddress string `json:"listen_address"`
	StatusURL     string `json:"status_url,omitempty"`
	// DriverURL is a relay's page with the key for its forms. No page shows it.
	DriverURL string `json:"driver_url,omitempty"`

	UsedBytes  int64 `json:"used_bytes"`
	QuotaBytes int64 `json:"quota_bytes"`
	// IsLimitedByDisk reports that QuotaBytes is below the configured quota, for lack of free space.
	IsLimitedByDisk bool `json:"limited_by_disk,omitempty"`
	PieceCount      int  `json:"piece_count"`
	Backlog
	// UnnamedFiles and UnnamedBytes sum those of [Delivery], which Backlog and Waiting lack.
	UnnamedFiles int   `json:"unnamed_files,omitempty"`
	UnnamedBytes int64 `json:"unnamed_bytes,omitempty"`
	// IsCounting reports that a base is still reading a large catalogue after its start. Its pending files and bytes are
	// then those that the stations have reported, and have no reasons.
	IsCounting bool `json:"counting,omitempty"`
	// Waiting divides the pending files by their reason.
	Waiting []ReasonTotal `json:"waiting"`
	// StalledFiles counts, at the base, the pending files that have stopped progressing despite contacts.
	StalledFiles int `json:"stalled_files"`
	// DeliveredFiles counts the files that this node knows to be acked; at a station, its own.
	DeliveredFiles int `json:"delivered_files"`
	// SavedBytes is the size of the files that a station has accepted, or the base has delivered, minus
	// the size of their payloads.
	SavedBytes int64 `json:"saved_bytes"`
	// MissingJournal has, at a base whose output disk is ext4 without a journal, the risk and its remedy.
	MissingJournal string `json:"missing_journal,omitempty"`
	// DeliveredBytes and ExpiredFiles are known at a station and at the base.
	DeliveredBytes int64 `json:"delivered_bytes"`
	ExpiredFiles   int   `json:"expired_files"`
	// DamagedPieces counts the stored pieces that failed verification since the daemon started.
	DamagedPieces int `json:"damaged_pieces"`
	// ClockSkewSeconds is the system clock minus Time.
	ClockSkewSeconds int64 `json:"clock_skew_s"`

	Departure Departure `json:"departure"`
	Contacts  []Contact `json:"contacts"`
	// Trip is a relay's announced next stop, until it has arrived there.
	Trip *Trip `json:"trip,omitempty"`
	// StayCreditSeconds is what a relay has left of its budget for advised stays, if it has one.
	StayCreditSeconds *int `json:"stay_credit_s,omitempty"`
	// Uplink is set for a gateway.
	Uplink *Uplink `json:"uplink,omitempty"`
	// Totals is the traffic of all contacts, open or ended, since the daemon started.
	Totals   Traffic   `json:"totals"`
	Warnings []Warning `json:"warnings"`
	Watches  []Watch   `json:"watches,omitempty"`
	Links    []Link    `json:"links,omitempty"`
	// Applied is what this node has done with its pushes, and Pushes are those of the fleet that are pending.
	Applied PushOutcome `json:"applied,omitzero"`
	Pushes  []Push      `json:"pushes,omitempty"`
	// PushHistory has the base's newest pushes and its older failed ones, with their results.
	PushHistory []Push `json:"push_history,omitempty"`
	// UnarchivedFiles counts the delivered files that the base's delivery hook has yet to archive.
	UnarchivedFiles int `json:"unarchived_files,omitempty"`
	// Upload is set at a base with [upload].
	Upload *Upload `json:"upload,omitempty"`
	// UndecidedFiles counts the files at the base that may not be the newest versions, although their stations have answered.
	UndecidedFiles int `json:"undecided_files,omitempty"`
	// RetainedBytes is the content that a station keeps in case the base lacks it. It lowers QuotaBytes.
	RetainedBytes int64 `json:"retained_bytes,omitempty"`
	// Instruments has the watched directories of this station, or at the base those of all stations.
	Instruments []Instrument `json:"instruments,omitempty"`
	// Group is set at a member of a base group.
	Group *Group `json:"group,omitempty"`
	// IsWithoutBase reports a member that reaches no leader. The status then has only its names, addresses, Group and warnings.
	IsWithoutBase bool `json:"without_base,omitempty"`
	// Fleet lists the other known nodes: the base, stations, then relays, each by name.
	Fleet []Member `json:"fleet"`
}

// Backlog describes the files in a node's store that are neither acked nor expired. At the base it also
// has those that stations have announced.
type Backlog struct {
	PendingFiles    int       `json:"pending_files"`
	PendingBytes    int64     `json:"pending_bytes"`
	OldestPendingAt time.Time `json:"oldest_pending_at,omitzero"`

	// The remaining fields are set only for a station.

	// UnprotectedFiles counts the pending files that are not in [fleet.FileProtected].
	UnprotectedFiles int   `json:"unprotected_files"`
	UnprotectedBytes int64 `json:"unprotected_bytes"`
	// ExposedFiles counts the pending files that would be lost with the station's disk.
	ExposedFiles int   `json:"exposed_files"`
	ExposedBytes int64 `json:"exposed_bytes"`
	// RefusedFiles counts the watched files that wait for space.
	RefusedFiles    int       `json:"refused_files"`
	OldestRefusedAt time.Time `json:"oldest_refused_at,omitzero"`
	// BaseNewsAt is the time of the newest report from the base. Acks issued after it have not arrived.
	BaseNewsAt time.Time `json:"base_news_at,omitzero"`
	// DaysUntilFull assumes the recent intake rate and no ack. It is nil without recent intake.
	DaysUntilFull *float64 `json:"days_until_full,omitempty"`
}

// DepartureState answers "Can I drive off?". Leaving never loses data; the state says whether staying helps.
type DepartureState string

// The states of a [Departure].
const (
	DepartureNoContact    DepartureState = "no-contact"
	DepartureTransferring DepartureState = "transferring"
	DepartureDone         DepartureState = "done"
	DepartureBlocked      DepartureState = "blocked"
	DepartureFault        DepartureState = "fault"
)

// Departure summarizes all contacts for a driver.
type Departure struct {
	State DepartureState `json:"state"`
	// ReasonCode is set if the contacts are done or blocked with work left.
	ReasonCode Reason `json:"reason_code,omitempty"`
	// Message is one line of English.
	Message string `json:"message"`
	// RemainingSeconds is a relay's upper estimate of the transfer time left, or 0 if unknown.
	RemainingSeconds int64 `json:"remaining_s,omitempty"`
	// IsUnloaded is set while the state is transferring only because the base's acks are outstanding. RemainingSeconds
	// is then the base's estimate for those.
	IsUnloaded bool `json:"unloaded,omitempty"`
	// Advice is set while a relay with a budget for stays is transferring at a fixed node. StaySeconds is the longest stay that it advises.
	Advice      Advice `json:"advice,omitempty"`
	StaySeconds int64  `json:"stay_s,omitempty"`
}

// Traffic counts bytes on links. Payload is piece data; control is everything else.
type Traffic struct {
	SentPayloadBytes     int64 `json:"sent_payload_bytes"`
	ReceivedPayloadBytes int64 `json:"received_payload_bytes"`
	SentControlBytes     int64 `json:"sent_control_bytes"`
	ReceivedControlBytes int64 `json:"received_control_bytes"`
}

// Contact is an open connection to another node.
type Contact struct {
	Peer      string    `json:"peer"`
	PeerRole  string    `json:"peer_role"`
	StartedAt time.Time `json:"started_at"`
	// Done reports that neither side has more that is worth sending and that all is fsynced.
	Done bool `json:"done"`
	// IsLimited reports a link with a budget or a minimum priority.
	IsLimited bool `json:"limited,omitempty"`
	// RemainingWork is zero unless Done is true.
	RemainingWork
	// IsBlocked reports that the remaining work is not part of normal operation.
	IsBlocked bool `json:"blocked,omitempty"`
	// Drained reports that every received byte has been processed, including
	// the commits, deliveries and replies that it has started.
	Drained bool `json:"drained"`
	// AwaitsReservation reports an idle link whose peer has offered pieces that another contact has reserved.
	AwaitsReservation bool `json:"awaits_reservation,omitempty"`
	// IsUnloaded reports that the base has received everything, and is verifying it. AckWaitSeconds is its estimate
	// of the time until the last ack, or 0 if unknown.
	IsUnloaded     bool  `json:"unloaded,omitempty"`
	AckWaitSeconds int64 `json:"ack_wait_s,omitempty"`
	// SentBytes and ReceivedBytes count all bytes of the contact protocol.
	SentBytes     int64 `json:"sent_bytes"`
	ReceivedBytes int64 `json:"received_bytes"`
	Traffic
}

// Severity orders warnings.
type Severity string

// The severities of a [Warning].
const (
	// SeverityWarning needs attention, but data still moves.
	SeverityWarning Severity = "warning"
	// SeverityFault stops this node from storing or delivering data.
	SeverityFault Severity = "fault"
)

// Warning is a condition that an operator should know about.
type Warning struct {
	// Code is a stable snake_case identifier.
	Code     string   `json:"code"`
	Severity Severity `json:"severity"`
	Message  string   `json:"message"`
}

// NewWarning returns a warning of [SeverityWarning] with a formatted message.
func NewWarning(code, format string, arguments ...any) Warning {
	return Warning{Code: code, Severity: SeverityWarning, Message: fmt.Sprintf(format, arguments...)}
}

// NewFault returns a warning of [SeverityFault] with a formatted message.
func NewFault(code, format string, arguments ...any) Warning {
	return Warning{Code: code, Severity: SeverityFault, Message: fmt.Sprintf(format, arguments...)}
}

// AddWarning appends the result of [NewWarning] to s.Warnings.
func (s *Status) AddWarning(code, format string, arguments ...any) {
	s.Warnings = append(s.Warnings, NewWarning(code, format, arguments...))
}

// AddFault appends the result of [NewFault] to s.Warnings.
func (s *Status) AddFault(code, format string, arguments ...any) {
	s.Warnings = append(s.Warnings, NewFault(code, format, arguments...))
}

// ListWarningCodes returns the distinct codes of warnings in ascending order.
func ListWarningCodes(warnings []Warning) (codes []string) {
	for _, warning := range warnings {
		codes = append(codes, warning.Code)
	}
	slices.Sort(codes)
	return slices.Compact(codes)
}
