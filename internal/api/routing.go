package api

import (
	"fmt"
	"strings"
	"time"

	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/format/display"
)

// AnnounceTripEndpoint durably publishes a relay's next stop. It needs a relay.
var AnnounceTripEndpoint = Endpoint[TripRequest, TripResponse]{Name: "announce-trip"}

// SignalReadyEndpoint reports that the driver would leave now, and returns the resulting advice. It needs a relay.
var SignalReadyEndpoint = Endpoint[Empty, Departure]{Name: "signal-ready"}

// ImportPlanEndpoint durably replaces the contact plan that was imported at the node.
var ImportPlanEndpoint = Endpoint[PlanRequest, PlanResponse]{Name: "import-plan"}

// ListPlansEndpoint returns the contact plans that the node knows.
var ListPlansEndpoint = Endpoint[Empty, []Plan]{Name: "list-plans"}

// TripRequest has its times in the forms of [ParseMoment], because only the relay knows the fleet's time.
type TripRequest struct {
	// Next is empty to withdraw the trip.
	Next      string `json:"next"`
	Departure string `json:"depart,omitempty"`
	Arrival   string `json:"arrive,omitempty"`
}

// TripResponse is the published trip.
type TripResponse struct {
	Trip
	// Warning says why the trip may have no effect.
	Warning string `json:"warning,omitempty"`
}

// Trip is a relay's announcement of its next stop.
type Trip struct {
	Next        string    `json:"next"`
	AnnouncedAt time.Time `json:"announced_at"`
	DepartsAt   time.Time `json:"departs_at,omitzero"`
	ArrivesAt   time.Time `json:"arrives_at,omitzero"`
}

func (t Trip) String() string {
	const layout = "2006-01-02 15:04 UTC"
	text := "next stop " + t.Next
	if !t.DepartsAt.IsZero() {
		text += ", leaving " + t.DepartsAt.UTC().Format(layout)
	}
	if !t.ArrivesAt.IsZero() {
		text += ", arriving " + t.ArrivesAt.UTC().Format(layout)
	}
	return text
}

// ParseMoment reads "now", a duration from now, the next occurrence of a time of day, or a date with an optional
// time. A time without an offset is UTC.
func ParseMoment(text string, now time.Time) (time.Time, error) {
	// A time of day that has just passed does not mean tomorrow.
	const graceTime = time.Hour
	text = strings.ToUpper(strings.TrimSpace(text))
	if text == "NOW" {
		return now, nil
	}
	for _, layout := range []string{time.DateOnly, "2006-01-02T15:04", "2006-01-02T15:04:05", "2006-01-02T15:04Z07:00", time.RFC3339} {
		if parsed, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			return parsed, nil
		}
	}
	for _, layout := range []string{"15:04", "15:04:05", "15:04Z07:00"} {
		if parsed, err := time.Parse(layout, text); err == nil {
			earliest, day := now.Add(-graceTime), 24*time.Hour
			offset := parsed.UTC().Sub(parsed.UTC().Truncate(day)) - earliest.Sub(earliest.Truncate(day))
			return earliest.Add((offset + day) % day), nil
		}
	}
	var delay config.Duration
	if delay.Set(strings.TrimPrefix(strings.ToLower(text), "+")) != nil {
		return time.Time{}, MarkError(fmt.Errorf("the time %q is neither now, a duration (90m), a time of day (14:30) nor a date (2027-01-20T14:30)",
			strings.ToLower(text)), ErrInvalidRequest)
	}
	return now.Add(delay.Duration), nil
}

// PlanRequest is a contact plan. An empty one withdraws the node's plan.
type PlanRequest struct {
	// Start is the time from which the contacts count their seconds, in a form of [ParseMoment].
	Start    string                 `json:"start"`
	Contacts []fleet.PlannedContact `json:"contacts"`
}

// PlanResponse is the published plan.
type PlanResponse struct {
	Plan
	// UnknownNodes are the names of which the node has not heard.
	UnknownNodes []string `json:"unknown_nodes,omitempty"`
}

// Plan describes a contact plan, and how far this node trusts it.
type Plan struct {
	// ImportedBy is the node at which it was imported.
	ImportedBy   string    `json:"imported_by"`
	ImportedAt   time.Time `json:"imported_at"`
	StartsAt     time.Time `json:"starts_at,omitzero"`
	EndsAt       time.Time `json:"ends_at,omitzero"`
	ContactCount int       `json:"contact_count"`
	// KeptCalls of the JudgedCalls, which are each node's latest planned calls at fixed nodes, have happened.
	JudgedCalls int `json:"judged_calls"`
	KeptCalls   int `json:"kept_calls"`
	// Trust is the mean share of the forecasts in which a node follows the plan.
	Trust float64 `json:"trust"`
}

// Uplink is what a gateway has measured of its link to the base.
type Uplink struct {
	// IsUp is the link's state since ChangedAt.
	IsUp      bool      `json:"up"`
	ChangedAt time.Time `json:"changed_at"`
	// BytesPerSecond is 0 until the link has been busy for long enough, and an upper limit until its first confirmation.
	BytesPerSecond int64 `json:"bytes_per_s"`
}

// Describe returns one line of English.
func (u Uplink) Describe(now time.Time) string {
	text := "went down "
	if u.IsUp {
		text = "came up "
	}
	if text += display.FormatAge(now, u.ChangedAt); u.BytesPerSecond > 0 {
		text += fmt.Sprintf("; %s/s when busy", display.FormatBytes(u.BytesPerSecond))
	}
	return text
}

// Advice says whether the next minutes of a transfer are unusually valuable.
type Advice string

// The values of [Departure.Advice].
const (
	AdviceStay  Advice = "stay"
	AdviceLeave Advice = "leave"
)
