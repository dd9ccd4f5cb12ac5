package config

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"time"
	"unicode"

	"courier/internal/scheduler"
	"courier/internal/transport/link"
)

// Link is a peer that the node dials under limits.
type Link struct {
	Address     string      `toml:"address"`
	MinPriority MinPriority `toml:"min_priority"`
	// MaxBytesPerDay is nil without a budget.
	MaxBytesPerDay *Size `toml:"max_bytes_per_day"`
	// DialInterval is nil if the node stays connected.
	DialInterval *Duration `toml:"dial_interval"`
}

// MinPriority is "bulk", "normal", "urgent" or "none". It is usable as a TOML value and as a command-line flag. It
// is a struct so that a bare TOML integer is rejected.
type MinPriority struct{ scheduler.MinPriority }

// Set parses text.
func (m *MinPriority) Set(text string) error { return m.UnmarshalText([]byte(text)) }

// Type names the value in flag help.
func (*MinPriority) Type() string { return "NAME" }

// GetOptions returns the link as the transport takes it.
func (l Link) GetOptions() link.Options {
	options := link.Options{Address: l.Address, Limits: link.Limits{MinPriority: l.MinPriority.MinPriority}}
	if l.MaxBytesPerDay != nil {
		options.MaxBytesPerDay = int64(*l.MaxBytesPerDay)
	}
	if l.DialInterval != nil {
		options.DialInterval = l.DialInterval.Duration
	}
	return options
}

// ListLinkOptions returns the options of each link.
func (c *Config) ListLinkOptions() (options []link.Options) {
	for _, l := range c.Links {
		options = append(options, l.GetOptions())
	}
	return options
}

// ValidateBudget returns an error for a daily budget that no contact fits in. That includes 0, which could mean nothing or everything.
func ValidateBudget(size Size) error {
	if size < link.MinBytesPerDay {
		return fmt.Errorf("size %s is too small for one contact: expected at least %s, or omit it for no limit", size, Size(link.MinBytesPerDay))
	}
	return nil
}

func validateLinks(links []Link) error {
	for index, l := range links {
		key := fmt.Sprintf("link[%d]", index)
		if l.Address == "" {
			return newKeyError(key, "address is required")
		} else if err := validateAddress(key+".address", l.Address, 1); err != nil {
			return err
		}
		if host, _, _ := net.SplitHostPort(l.Address); host == "" || strings.ContainsFunc(host, unicode.IsSpace) {
			return newKeyError(key+".address", "invalid address %q: expected HOST:PORT with a host and without spaces", l.Address)
		}
		if slices.ContainsFunc(links[:index], func(other Link) bool { return strings.EqualFold(other.Address, l.Address) }) {
			return newKeyError(key+".address", "another link has the address %q", l.Address)
		}
		if l.MaxBytesPerDay != nil {
			if err := ValidateBudget(*l.MaxBytesPerDay); err != nil {
				return newKeyError(key+".max_bytes_per_day", "%v", err)
			}
		}
		if l.DialInterval != nil && l.DialInterval.Duration < time.Second {
			return newKeyError(key+".dial_interval", "%s is shorter than 1s: omit it to stay connected", l.DialInterval)
		}
	}
	return nil
}
