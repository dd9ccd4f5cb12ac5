package fleet

import "time"

// ClampTime returns t in UTC, limited to the range of [Time.UTC]. Some file systems store times outside it.
func ClampTime(t time.Time) time.Time {
	if clamped := ConvertTime(t).UTC(); clamped.Unix() != t.Unix() {
		return clamped
	}
	return t.UTC()
}
