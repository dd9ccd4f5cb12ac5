package api

import (
	"fmt"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/storage/history"
)

// ListedStates are the states that [Node.ListFiles] can report.
var ListedStates = []fleet.FileState{
	fleet.FileIgnored, fleet.FileChanging, fleet.FilePartial, fleet.FileReconciling, fleet.FileFailed, fleet.FileRefused,
	fleet.FileAccepted, fleet.FileProtected, fleet.FileDelivered, fleet.FileExpired, fleet.FileSourceLost,
}

// File describes one version of a path. A relay knows neither Path nor SHA256.
type File struct {
	ID        string `json:"id"`
	Path      Path   `json:"path"`
	SizeBytes int64  `json:"size_bytes"`
	// OtherFileCount is the number of further files that SizeBytes includes: in a bundle on a relay, or under a [Grouping].
	OtherFileCount int `json:"other_files,omitempty"`
	// SavedBytes is the part of SizeBytes that does not travel. The base knows it once it has a piece.
	SavedBytes int64 `json:"saved_bytes,omitempty"`
	// SHA256 is the hexadecimal hash of the content.
	SHA256 string          `json:"sha256"`
	State  fleet.FileState `json:"state"`
	// ReasonCode says why a listed file is not delivered.
	ReasonCode Reason `json:"reason_code,omitempty"`
	// Reason is the text of ReasonCode with any details, or a note about a delivery.
	Reason string `json:"reason,omitempty"`
	// StalledSince is set at the base if the file has made no progress since then, despite contacts.
	StalledSince time.Time `json:"stalled_since,omitzero"`
	// Unfinished reports a version that was taken while its source was still being written.
	Unfinished bool `json:"unfinished,omitempty"`
	// Duplicate reports that send found this version already accepted.
	Duplicate bool `json:"duplicate,omitempty"`

	Station     string    `json:"station,omitempty"`
	Priority    string    `json:"priority,omitempty"`
	ModifiedAt  time.Time `json:"modified_at,omitzero"`
	AcceptedAt  time.Time `json:"accepted_at,omitzero"`
	DeliveredAt time.Time `json:"delivered_at,omitzero"`
	// ArchivedAt is a time by which the base's delivery hook had succeeded for the file.
	ArchivedAt time.Time `json:"archived_at,omitzero"`
	// AwaitsArchive reports a delivered file for which that is still to come.
	AwaitsArchive bool `json:"awaits_archive,omitempty"`
	// ResendOf is, at the base, the ID of the file that this delivery repeats.
	ResendOf string `json:"resend_of,omitempty"`
	// BundleID is the ID under which relays carry a pending file together with others.
	BundleID string `json:"bundle_id,omitempty"`
	// ReplacementID is the ID under which relays carry a pending file whose delta was unusable.
	ReplacementID string `json:"replacement_id,omitempty"`
	// GrowingSince is the earliest time at which an undelivered file is known to have had undelivered data,
	// if it was growing then.
	GrowingSince time.Time `json:"growing_since,omitzero"`
	// Readable is set at the base on the newest undelivered row of a growing file.
	Readable *Readable `json:"readable,omitempty"`
	// Arrival is the base's estimate for a pending file, or nil if it has none.
	Arrival *Arrival `json:"arrival,omitempty"`
	// IsExpedited reports that a request makes every node rank the pending file as urgent.
	IsExpedited bool `json:"expedited,omitempty"`
	// IsHeld reports a pending file that a restored base will not deliver without an operator or its station's answer.
	IsHeld bool `json:"held,omitempty"`
	// Set describes the members, if the file is the marker of a data set. The base knows that once it has the marker.
	Set *DataSet `json:"set,omitempty"`
	// Destination is where the base wrote the file.
	Destination Path `json:"destination,omitempty"`

	// RequiredPieces is k, the number of distinct pieces that rebuild the file.
	RequiredPieces int `json:"required_pieces,omitempty"`
	// PieceCount counts the pieces in the store of this relay or base.
	PieceCount int `json:"piece_count,omitempty"`
	// PieceIndexes lists those pieces in ascending order.
	PieceIndexes []int `json:"piece_indexes,omitempty"`
	// BasePieces counts the distinct pieces known to be at the base.
	BasePieces int `json:"base_pieces,omitempty"`
	// DistinctPieces counts the distinct pieces at the base or on relays that are neither overdue nor lost.
	DistinctPieces int      `json:"distinct_pieces,omitempty"`
	Holders        []Holder `json:"holders,omitempty"`
}

// CountUsefulPieces returns DistinctPieces, or RequiredPieces if that is less.
func (f File) CountUsefulPieces() int { return min(f.DistinctPieces, f.RequiredPieces) }

// Readable describes the start of a growing file, which can be read at the base before its delivery.
type Readable struct {
	SizeBytes int64 `json:"size_bytes"`
	Location  Path  `json:"location"`
	// AsOf is when the station read those bytes.
	AsOf time.Time `json:"as_of"`
}

// Arrival is the median time of a delivery, and an interval that holds it with a probability of 80%.
type Arrival struct {
	EarliestAt time.Time `json:"earliest_at"`
	ExpectedAt time.Time `json:"expected_at"`
	LatestAt   time.Time `json:"latest_at"`
}

// FormatWait returns the time from now until the arrival, such as "expected in 9 h (80%: 3 h to 20 h)".
func (a *Arrival) FormatWait(now time.Time) string {
	return fmt.Sprintf("expected in %s (80%%: %s to %s)",
		display.FormatDuration(a.ExpectedAt.Sub(now)), display.FormatDuration(a.EarliestAt.Sub(now)), display.FormatDuration(a.LatestAt.Sub(now)))
}

// Holder is a relay that reported custody of pieces of a file.
type Holder struct {
	Name       string      `json:"name"`
	State      MemberState `json:"state"`
	PieceCount int         `json:"piece_count"`
	ReportedAt time.Time   `json:"reported_at,omitzero"`
}

// PatternMode says how strictly [FileQuery.Pattern] is read. The zero value also accepts STATION/PATH.
type PatternMode string

// The other values of [PatternMode].
const (
	// PatternPathOnly is for commands that delete data, where "north/*" must not select a whole station.
	PatternPathOnly PatternMode = "path"
	// PatternSearch also finds the pattern anywhere in a path.
	PatternSearch PatternMode = "search"
)

// Grouping lets a node list many files as one [File] that has [File.OtherFileCount], and may lack a path.
type Grouping int

// The values of [Grouping].
const (
	GroupNothing Grouping = iota
	// GroupByAcceptance joins files that have the same state, and were accepted at about the same time. The base
	// also replaces a large history with a sample of its last month.
	GroupByAcceptance
	// GroupByDates requires the same [File.ListDates]. Of the other fields, only the counts and whether a file is pending are reliable.
	GroupByDates
)

// FileQuery selects files. A zero field matches every file.
type FileQuery struct {
	// Pattern is a file ID, a path, a directory or a glob. At the base it can also be a destination.
	Pattern     Path            `json:"pattern,omitempty"`
	PatternMode PatternMode     `json:"pattern_mode,omitempty"`
	Station     string          `json:"station,omitempty"`
	State       fleet.FileState `json:"state,omitempty"`
	ReasonCode  Reason          `json:"reason_code,omitempty"`
	// IsStalled selects the files that have [File.StalledSince].
	IsStalled bool `json:"stalled,omitempty"`
	// IsMarker selects the files that have [File.Set].
	IsMarker bool `json:"marker,omitempty"`
	// OmitsHistory leaves out the files that the node has recorded as delivered or expired.
	OmitsHistory bool `json:"omits_history,omitempty"`
	// SkipsVersionLookup is faster, but a superseded file's Reason and Destination are then those of a current one.
	SkipsVersionLookup bool `json:"-"`
	// HasExpiry lets the node omit the files of its history that were never expired.
	HasExpiry bool `json:"-"`
	// IDs, unless nil, lets the base omit the other files.
	IDs *custody.IDSet `json:"-"`
	// Grouping is for a query that selects all pending files of a station, in any order.
	Grouping Grouping `json:"-"`
	// CountsOn, unless zero, lets the node omit the undelivered files for which [File.CountsOnOtherDay] is false.
	CountsOn time.Time `json:"-"`
	// Cursor, unless nil, lets a listing with IsNewestFirst stop within the history, or continue there.
	Cursor *history.Cursor `json:"-"`
	// IsNewestFirst reverses the order, which is otherwise the history and then the undelivered files.
	IsNewestFirst bool `json:"newest_first,omitempty"`
	// Since (inclusive) and Until (exclusive) bound the acceptance time.
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until,omitzero"`
}

// IsContinued reports whether an earlier listing has had the undelivered files.
func (q FileQuery) IsContinued() bool { return q.Cursor != nil && q.Cursor.Position != 0 }

// MatchesState reports whether file has the State, the ReasonCode and the stall that q selects. Only a
// query for [fleet.FilePartial] matches a part.
func (q FileQuery) MatchesState(file *File) bool {
	if file.State == fleet.FilePartial && q.State != fleet.FilePartial {
		return false
	}
	return (q.State == "" || q.State == file.State) && (q.ReasonCode == "" || q.ReasonCode == file.ReasonCode) &&
		(!q.IsStalled || !file.StalledSince.IsZero()) && (!q.IsMarker || file.Set != nil)
}
