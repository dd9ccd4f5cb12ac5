package config

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Size is a byte count written as "2TB", "512 MiB" or a plain integer. It is
// usable as a TOML value and as a command-line flag.
type Size int64

// Set parses text. A comma is rejected, because "1,500 GB" has two readings.
func (s *Size) Set(text string) error {
	if strings.Contains(text, ",") {
		return fmt.Errorf("invalid size %q: a comma is ambiguous; write 1.5TB or 1500GB", text)
	}
	// TOML integers may contain underscores between digits.
	byteCount, err := humanize.ParseBytes(strings.ReplaceAll(strings.TrimSpace(text), "_", ""))
	if err != nil || byteCount > math.MaxInt64 {
		return fmt.Errorf("invalid size %q: expected a byte count such as 2TB, 512MiB or 4096", text)
	}
	*s = Size(byteCount)
	return nil
}

// String returns the exact size in the largest unit that divides it.
func (s Size) String() string {
	for _, unit := range []struct {
		name string
		size Size
	}{
		{"TiB", 1 << 40}, {"TB", 1e12}, {"GiB", 1 << 30}, {"GB", 1e9},
		{"MiB", 1 << 20}, {"MB", 1e6}, {"KiB", 1 << 10}, {"kB", 1e3},
	} {
		if s != 0 && s%unit.size == 0 {
			return strconv.FormatInt(int64(s/unit.size), 10) + unit.name
		}
	}
	return strconv.FormatInt(int64(s), 10)
}

// Type names the value in flag help.
func (*Size) Type() string { return "SIZE" }

// MarshalText implements [encoding.TextMarshaler].
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// Duration is a non-negative time span written as "90s", "1h30m" or "7d". It is
// usable as a TOML value and as a command-line flag. It is a struct so that a
// bare TOML integer is rejected instead of being read as nanoseconds.
type Duration struct{ time.Duration }

// Set parses text.
func (d *Duration) Set(text string) error {
	compact, multiplier := strings.ReplaceAll(text, " ", ""), time.Duration(1)
	if days, found := strings.CutSuffix(compact, "d"); found && strings.Trim(days, "0123456789.") == "" {
		compact, multiplier = days+"h", 24
	}
	parsed, err := time.ParseDuration(compact)
	if err != nil || parsed < 0 || parsed > math.MaxInt64/multiplier {
		return fmt.Errorf("invalid duration %q: expected a number with a unit, such as 90s, 1h30m or 7d", text)
	}
	d.Duration = parsed * multiplier
	return nil
}

// Type names the value in flag help.
func (*Duration) Type() string { return "DURATION" }

// MarshalText implements [encoding.TextMarshaler].
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (d *Duration) UnmarshalText(text []byte) error { return d.Set(string(text)) }
