package api

import "time"

// ContactLogEndpoint lists, at the base, the fleet's contacts that overlap a period, in order of their start.
var ContactLogEndpoint = Endpoint[Period, LoggedContact]{Name: "contact-log", isBulk: true}

// Period is the time from Since (inclusive) to Until (exclusive). A zero bound is open.
type Period struct {
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until,omitzero"`
}

// LoggedContact is a contact of any two nodes, as gossip has reported it to the base.
type LoggedContact struct {
	Nodes           [2]ContactEnd `json:"nodes"`
	StartedAt       time.Time     `json:"started_at"`
	DurationSeconds int           `json:"duration_s"`
	// LinkBytes is the total of both directions. It is 0 until the contact has ended.
	LinkBytes     int64      `json:"link_bytes"`
	MbitPerSecond float64    `json:"mbit_s"`
	RateSource    RateSource `json:"rate_source"`
}

// GetEnd returns when the contact ended.
func (c LoggedContact) GetEnd() time.Time {
	return c.StartedAt.Add(time.Duration(c.DurationSeconds) * time.Second)
}

// ContactEnd is one of the nodes of a [LoggedContact].
type ContactEnd struct {
	Name string `json:"name"`
	Role string `json:"role"`
	Kind string `json:"kind,omitempty"`
}

// RateSource says how the rate of a [LoggedContact] is known.
type RateSource string

// The sources of a rate. Nodes report only the bytes and the duration of a contact, so the rate of one that
// had idle time is not known directly.
const (
	// RateMeasured: the link was still busy when it was cut.
	RateMeasured RateSource = "measured"
	// RateEstimated: the rate is that of the measured contacts of the same nodes.
	RateEstimated RateSource = "estimated"
	// RateLowerBound: one of the nodes has no measured contact. The rate is the highest that both have averaged.
	RateLowerBound RateSource = "lower-bound"
)
