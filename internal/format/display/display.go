// Package display formats quantities for operators, identically on the command line and the status page.
package display

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
)

// FormatBytes returns a rounded size in decimal units, such as "1.2 GB".
func FormatBytes(byteCount int64) string { return humanize.Bytes(uint64(max(byteCount, 0))) }

// FormatCount returns count followed by noun or its regular plural, such as "1,200 files".
func FormatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(count)) + " " + noun
}

// FormatDuration returns a duration rounded to one unit, such as "3 min" or "5.5 h".
func FormatDuration(duration time.Duration) string {
	switch {
	case duration < 90*time.Second:
		return fmt.Sprintf("%.0f s", max(duration, 0).Seconds())
	case duration < 90*time.Minute:
		return fmt.Sprintf("%.0f min", duration.Minutes())
	case duration < 48*time.Hour:
		return fmt.Sprintf("%.2g h", duration.Hours())
	case duration < 240*time.Hour:
		return fmt.Sprintf("%.2g days", duration.Hours()/24)
	default:
		return fmt.Sprintf("%.0f days", duration.Hours()/24)
	}
}

// FormatDays formats a forecast, which is meaningless beyond a year.
func FormatDays(days float64) string {
	if days >= 365 {
		return "over a year"
	}
	return FormatDuration(time.Duration(days * 24 * float64(time.Hour)))
}

// FormatAge returns how long before now an event happened, or "never" for the zero time.
func FormatAge(now, event time.Time) string {
	if event.IsZero() {
		return "never"
	}
	return FormatDuration(now.Sub(event)) + " ago"
}

// EscapeControl replaces control characters with Go escapes, so that a message that
// quotes a file name stays on one line and cannot drive the terminal.
func EscapeControl(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl) {
		return text
	}
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsControl(character) {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}
