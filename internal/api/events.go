package api

import (
	"errors"
	"time"
)

// ErrInvalidCursor reports an [EventQuery.After] that the base has not issued, or has lost in a restore.
var ErrInvalidCursor = errors.New("invalid cursor")

// EventsEndpoint streams the base's events in groups.
var EventsEndpoint = Endpoint[EventQuery, []Event]{Name: "events"}

// EventQuery is the request of [EventsEndpoint].
type EventQuery struct {
	// After is the cursor of the last event that the client has. If it is empty, the stream starts with the first.
	After string `json:"after,omitempty"`
	// Follows keeps the stream open for later events.
	Follows bool `json:"follows,omitempty"`
}

// Event is one line of 'courier events --json'. An expired file has nothing after Path, which may be empty.
type Event struct {
	Cursor  string    `json:"cursor"`
	Type    string    `json:"type"`
	Time    time.Time `json:"time"`
	ID      string    `json:"id"`
	Station string    `json:"station"`
	Path    Path      `json:"path"`

	SizeBytes *int64 `json:"size_bytes,omitempty"`
	SHA256    string `json:"sha256,omitempty"`
	// Destination is where the base has the file while the event is read, unless a program has moved it.
	Destination Path `json:"destination,omitempty"`
	Unfinished  bool `json:"unfinished,omitempty"`
	// Duplicate reports a file that the base has not written, because it had delivered an identical one.
	Duplicate bool `json:"duplicate,omitempty"`
	// Imported reports a file that an earlier base has delivered, and of which this one has learned from its station.
	Imported bool `json:"imported,omitempty"`
	// MemberCount is set if Path is the marker of a completed data set.
	MemberCount *int64 `json:"members,omitempty"`
}
