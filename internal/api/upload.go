package api

import (
	"fmt"
	"time"

	"courier/internal/format/display"
)

// Upload is the progress of the base's built-in uploader. The rates are those of the last minute.
type Upload struct {
	URL string `json:"url"`
	// BacklogBytes is what the remote lacks of the unarchived files.
	BacklogBytes   int64   `json:"backlog_bytes"`
	BytesPerSecond float64 `json:"bytes_per_s"`
	FilesPerSecond float64 `json:"files_per_s"`
	// DrainSeconds assumes those rates and no further delivery. It is nil without progress.
	DrainSeconds *float64 `json:"drain_s,omitempty"`
}

// Describe returns one line for people.
func (u *Upload) Describe() string {
	rate := fmt.Sprintf("%s/s and %.1f files/s", display.FormatBytes(int64(u.BytesPerSecond)), u.FilesPerSecond)
	switch {
	case u.DrainSeconds == nil:
		return fmt.Sprintf("%s left for %s, no progress in the last minute", display.FormatBytes(u.BacklogBytes), u.URL)
	case *u.DrainSeconds == 0:
		return fmt.Sprintf("%s is up to date; %s", u.URL, rate)
	}
	drainTime := time.Duration(min(*u.DrainSeconds+1, 1e9)) * time.Second
	return fmt.Sprintf("%s left for %s at %s, drained in %s", display.FormatBytes(u.BacklogBytes), u.URL, rate, display.FormatDuration(drainTime))
}
