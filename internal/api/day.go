package api

import (
	"cmp"
	"slices"
	"time"

	"courier/internal/fleet"
)

const (
	// ClosingTime is how long after midnight a recorder may still write the file of the day that has ended.
	ClosingTime = time.Hour
	// MaxSpanDays limits a list of consecutive dates, which a wrong clock could make span decades.
	MaxSpanDays = 366
)

// DayState says whether all data of a day is delivered.
type DayState string

// The states of a [Day].
const (
	// DayComplete: every station has reported since the day ended, and none of its data is undelivered.
	DayComplete DayState = "complete"
	// DayIncomplete: a file with data of the day is undelivered or unfinished.
	DayIncomplete DayState = "incomplete"
	// DayUnknown: nothing is known to be missing, but a station may have more.
	DayUnknown DayState = "unknown"
)

// Day describes one UTC date. A file counts on each of its [File.ListDates].
type Day struct {
	// Date is such as "2027-01-05". It is empty for the files whose times are unknown.
	Date  string   `json:"date"`
	State DayState `json:"state"`
	// Reason explains State in one line of English.
	Reason         string `json:"reason"`
	DeliveredFiles int    `json:"delivered_files"`
	DeliveredBytes int64  `json:"delivered_bytes"`
	// PendingFiles counts the files that are expected to arrive without an operator.
	PendingFiles int   `json:"pending_files"`
	PendingBytes int64 `json:"pending_bytes"`
	// ProblemFiles counts the files that are refused, failed, expired or source-lost.
	ProblemFiles int `json:"problem_files"`
}

// AddFile counts file, unless it is ignored.
func (d *Day) AddFile(file File) {
	switch file.State {
	case fleet.FileIgnored:
	case fleet.FileDelivered:
		d.DeliveredFiles++
		d.DeliveredBytes += file.SizeBytes
	case fleet.FileChanging, fleet.FilePartial, fleet.FileReconciling, fleet.FileAccepted, fleet.FileProtected:
		d.PendingFiles += 1 + file.OtherFileCount
		d.PendingBytes += file.SizeBytes
	default:
		d.ProblemFiles++
	}
}

// GetStart returns the acceptance of f, or else since when it has had data.
func (f File) GetStart() time.Time { return cmp.Or(f.AcceptedAt, f.GrowingSince, f.ModifiedAt) }

// ListDates returns the dates on which f counts, in ascending order. A delivered file counts on the date
// of its acceptance. Any other also counts on the dates of which it is known to hold undelivered data: from
// GrowingSince to its last modification, including a day that ended less than [ClosingTime] before either.
func (f File) ListDates() []string {
	dates := []string{FormatDate(cmp.Or(f.AcceptedAt, f.ModifiedAt))}
	if f.State == fleet.FileDelivered || f.ModifiedAt.IsZero() {
		return dates
	}
	start := f.ModifiedAt
	if !f.GrowingSince.IsZero() && f.GrowingSince.Before(start) {
		start = f.GrowingSince
	}
	dates = append(dates, ListDatesBetween(start.Add(-ClosingTime), f.ModifiedAt)...)
	slices.Sort(dates)
	return slices.Compact(dates)
}

// CountsOnOtherDay reports whether f counts on the date of instant, and was not accepted on it.
func (f File) CountsOnOtherDay(instant time.Time) bool {
	date := FormatDate(instant)
	return FormatDate(f.AcceptedAt) != date && slices.Contains(f.ListDates(), date)
}

// FormatDate returns the [Day.Date] of instant.
func FormatDate(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.UTC().Format(time.DateOnly)
}

// ListDatesBetween returns the dates from that of end back to that of start, at most [MaxSpanDays].
func ListDatesBetween(start, end time.Time) (dates []string) {
	const day = 24 * time.Hour
	for start = start.Truncate(day); !end.Before(start) && len(dates) < MaxSpanDays; end = end.Add(-day) {
		dates = append(dates, FormatDate(end))
	}
	return dates
}

// DaysEndpoint describes the files that match a query by day, in ascending order of date.
var DaysEndpoint = Endpoint[FileQuery, []Day]{Name: "days"}

// DayGrid has the states of the last [MaxSpanDays] days of each station.
type DayGrid struct {
	// Dates starts with today, and descends.
	Dates []string
	// States has, by the name of a station, its state on each of Dates back to its first data.
	States map[string][]DayState
}
