package api

import "courier/internal/fleet"

// Day counts the files that were accepted on one day. A file that was never accepted belongs to the
// day of its modification.
type Day struct {
	// Date is in UTC, such as "2027-01-05". It is empty for the files whose times are unknown.
	Date           string `json:"date"`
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
		d.PendingFiles++
		d.PendingBytes += file.SizeBytes
	default:
		d.ProblemFiles++
	}
}

// DaysEndpoint counts the files that match a query by day, in ascending order of date.
var DaysEndpoint = Endpoint[FileQuery, []Day]{Name: "days"}
