package api

import "courier/internal/fleet"

// Reason is a stable code that says why a file is not delivered, or why a contact is done with work
// left. The command line, the pages and the metrics all use it. docs/monitoring.md lists each one.
type Reason string

// The reasons of files that were not accepted, or that no node works on.
const (
	ReasonIgnored     Reason = "ignored"
	ReasonChanging    Reason = "changing"
	ReasonFailed      Reason = "failed"
	ReasonStationFull Reason = "station_full"
	ReasonExpired     Reason = "expired"
)

// The reasons of pending files. The last two also apply to contacts.
const (
	ReasonAtStation      Reason = "at_station"
	ReasonLinkBudget     Reason = "link_budget"
	ReasonInTransit      Reason = "in_transit"
	ReasonAtBase         Reason = "at_base"
	ReasonAwaitsContent  Reason = "awaits_content"
	ReasonAwaitsMembers  Reason = "awaits_members"
	ReasonHoldersMissing Reason = "holders_missing"
	ReasonStationOverdue Reason = "station_overdue"
	ReasonSourceLost     Reason = "source_lost"
	ReasonRelaysTooSmall Reason = "relays_too_small"
	ReasonBaseFull       Reason = "base_full"
	ReasonBaseBlocked    Reason = "base_blocked"
)

// The reasons of contacts.
const (
	ReasonRelayFull    Reason = "relay_full"
	ReasonRelayFault   Reason = "relay_fault"
	ReasonRelayLost    Reason = "relay_lost"
	ReasonRelayRetired Reason = "relay_retired"
	ReasonDeclined     Reason = "declined"
	ReasonWithheld     Reason = "withheld"
	ReasonLinkLimits   Reason = "link_limits"
)

// ReasonMessages has the default text of every [Reason].
var ReasonMessages = map[Reason]string{
	ReasonIgnored:        "excluded from its watched directory",
	ReasonChanging:       "still being written",
	ReasonFailed:         "the station could not accept it",
	ReasonStationFull:    "the station has no space",
	ReasonExpired:        "expired by an operator, or sent again under another ID",
	ReasonAtStation:      "at the station, which has not sent enough pieces yet",
	ReasonLinkBudget:     "exceeds what is left of the link's budget, and waits for a relay or a refill",
	ReasonLinkLimits:     "the link's limits leave them to relays",
	ReasonInTransit:      "on relays, on the way to the base",
	ReasonAtBase:         "the base has enough pieces and is verifying them",
	ReasonAwaitsContent:  "at the base, waiting for earlier content that it refers to",
	ReasonAwaitsMembers:  "a marker that waits for members of its data set",
	ReasonHoldersMissing: "holders are overdue or lost; the station must send more pieces",
	ReasonStationOverdue: "waiting at a station that is overdue",
	ReasonSourceLost:     "the station has lost its copy, and what it had sent does not suffice",
	ReasonRelaysTooSmall: "larger than the relays can carry together",
	ReasonBaseFull:       "the base has no space",
	ReasonBaseBlocked:    "the base has enough pieces but does not deliver",
	ReasonRelayFull:      "the relay has no space",
	ReasonRelayFault:     "the relay has a disk error",
	ReasonRelayLost:      "the relay is marked lost and takes no data",
	ReasonRelayRetired:   "the relay is retired and takes no data",
	ReasonDeclined:       "the base declined the pieces",
	ReasonWithheld:       "the station keeps them for another contact",
}

var reasonsByState = map[fleet.FileState]Reason{
	fleet.FileIgnored: ReasonIgnored, fleet.FileChanging: ReasonChanging, fleet.FileFailed: ReasonFailed,
	fleet.FileRefused: ReasonStationFull, fleet.FileExpired: ReasonExpired, fleet.FileSourceLost: ReasonSourceLost,
	fleet.FileAccepted: ReasonAtStation, fleet.FileProtected: ReasonInTransit,
}

// CompleteReason derives an empty ReasonCode from f.State, and an empty Reason from ReasonCode.
// Afterwards every listed file that is not delivered has both.
func (f *File) CompleteReason() {
	if f.ReasonCode == "" {
		f.ReasonCode = reasonsByState[f.State]
	}
	if f.Reason == "" {
		f.Reason = ReasonMessages[f.ReasonCode]
	}
}

// ReasonTotal counts the files that wait for one reason.
type ReasonTotal struct {
	Reason    Reason `json:"reason_code"`
	FileCount int    `json:"files"`
	SizeBytes int64  `json:"bytes"`
}

// GetMessage returns the text of t.Reason.
func (t ReasonTotal) GetMessage() string { return ReasonMessages[t.Reason] }

// RemainingWork says why a contact is done although files are left that it could have moved.
type RemainingWork struct {
	ReasonCode     Reason `json:"reason_code,omitempty"`
	RemainingFiles int    `json:"remaining_files,omitempty"`
}

// ResentReason is the [File.Reason] of an expired or unrecorded file whose version a resend has delivered.
const ResentReason = "a resend has delivered it under another ID"
