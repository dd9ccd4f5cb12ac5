package config

import (
	"cmp"
	"fmt"
	"path"
	"path/filepath"
	"strings"
	"time"

	"courier/internal/format/manifest"
)

// Watch is a directory whose files a station accepts by itself. A nil or empty field selects the
// default, which its getter returns.
type Watch struct {
	Directory string `toml:"directory"`
	// Prefix precedes the delivered paths. "." adds nothing.
	Prefix      string    `toml:"prefix,omitempty"`
	SettleTime  *Duration `toml:"settle_time"`
	MaxDelay    *Duration `toml:"max_delay"`
	MaxIdleTime *Duration `toml:"max_idle_time"`
	Ignore      []string  `toml:"ignore,omitempty"`
	// NoDefaultIgnore also accepts hidden files and the usual temporary names.
	NoDefaultIgnore bool   `toml:"no_default_ignore,omitempty"`
	RemoveWhen      string `toml:"remove_when,omitempty"`
	// RemoveAfter delays a removal that RemoveWhen permits.
	RemoveAfter   *Duration `toml:"remove_after"`
	Priority      string    `toml:"priority,omitempty"`
	LossTolerance *int      `toml:"loss_tolerance"`
	// SetMarker is the name of the files that are delivered only after all others in their directories.
	SetMarker string      `toml:"set_marker,omitempty"`
	Rules     []WatchRule `toml:"rule,omitempty"`
}

// WatchRule overrides settings of a [Watch] for the files that match Pattern.
type WatchRule struct {
	Pattern       string `toml:"pattern"`
	Priority      string `toml:"priority,omitempty"`
	LossTolerance *int   `toml:"loss_tolerance"`
}

// MaxIncrementInterval is the longest time between two increments of a growing file during a contact.
const MaxIncrementInterval = 45 * time.Second

// The values of Watch.RemoveWhen.
const (
	RemoveNever         = "never"
	RemoveWhenAccepted  = "accepted"
	RemoveWhenDelivered = "delivered"
	RemoveWhenArchived  = "archived"
)

// GetPrefix returns the prefix, by default the directory's name, as with "courier send".
func (w *Watch) GetPrefix() string {
	return path.Clean(cmp.Or(w.Prefix, filepath.Base(filepath.Clean(w.Directory))))
}

// GetSettleTime returns how long a file must stay unchanged before it is accepted.
func (w *Watch) GetSettleTime() time.Duration {
	return cmp.Or(w.SettleTime, &Duration{time.Minute}).Duration
}

// GetMaxDelay returns the time after which a file that keeps changing is accepted as it is. The
// default lets a day file finish first.
func (w *Watch) GetMaxDelay() time.Duration {
	return cmp.Or(w.MaxDelay, &Duration{25*time.Hour + w.GetSettleTime()}).Duration
}

// GetMaxIdleTime returns the time without new data after which the directory raises a warning, or 0 if
// it never does. The default allows for an instrument that writes once a day.
func (w *Watch) GetMaxIdleTime() time.Duration {
	return cmp.Or(w.MaxIdleTime, &Duration{26 * time.Hour}).Duration
}

// ListIgnorePatterns returns the patterns of the files that are never accepted.
func (w *Watch) ListIgnorePatterns() []string {
	if w.NoDefaultIgnore {
		return w.Ignore
	}
	return append([]string{".*", "*.tmp", "*.TMP", "*.part", "*.partial", "*.filepart", "lost+found"}, w.Ignore...)
}

// IsFileName reports whether name can be the last component of a delivered path.
func IsFileName(name string) bool {
	return manifest.ValidatePath(name) == nil && !strings.Contains(name, "/")
}

func validateWatches(watches []Watch) error {
	for i, watch := range watches {
		key := fmt.Sprintf("watch[%d]", i)
		if err := watch.validateSettings(key); err != nil {
			return err
		}
		// Two files with one delivered path would supersede each other without end.
		for _, other := range watches[:i] {
			first, second := min(watch.GetPrefix(), other.GetPrefix()), max(watch.GetPrefix(), other.GetPrefix())
			if first == "." || second == "." || strings.HasPrefix(second+"/", first+"/") {
				return newKeyError(key+".prefix", "%q overlaps the prefix %q of directory %q: give each its own prefix",
					watch.GetPrefix(), other.GetPrefix(), other.Directory)
			}
		}
	}
	return nil
}

func (w *Watch) validateSettings(key string) error {
	switch removeWhen := cmp.Or(w.RemoveWhen, RemoveNever); {
	case w.Directory == "":
		return newKeyError(key+".directory", "the path is missing")
	case w.GetPrefix() != "." && manifest.ValidatePath(w.GetPrefix()) != nil:
		return newKeyError(key+".prefix", "%q is not a relative path without \"..\"", w.GetPrefix())
	case w.GetMaxDelay() < w.GetSettleTime():
		return newKeyError(key+".max_delay", "%s is shorter than settle_time=%s", w.GetMaxDelay(), w.GetSettleTime())
	case removeWhen != RemoveNever && removeWhen != RemoveWhenAccepted && removeWhen != RemoveWhenDelivered && removeWhen != RemoveWhenArchived:
		return newKeyError(key+".remove_when", "unknown value %q: expected never, accepted, delivered or archived", removeWhen)
	case w.SetMarker != "" && (!IsFileName(w.SetMarker) || strings.ContainsAny(w.SetMarker, "*?")):
		return newKeyError(key+".set_marker", "%q is not one exact file name, without a slash or a wildcard", w.SetMarker)
	case w.RemoveAfter != nil && removeWhen == RemoveNever:
		return newKeyError(key+".remove_after", "it only delays a removal: also set remove_when to accepted, delivered or archived")
	}
	for _, pattern := range w.Ignore {
		if err := w.validatePattern(key+".ignore", pattern); err != nil {
			return err
		}
	}
	for i, rule := range w.Rules {
		ruleKey := fmt.Sprintf("%s.rule[%d]", key, i)
		err := cmp.Or(w.validatePattern(ruleKey+".pattern", rule.Pattern), validateSendOptions(ruleKey, rule.Priority, rule.LossTolerance))
		if err != nil {
			return err
		}
	}
	return validateSendOptions(key, w.Priority, w.LossTolerance)
}

func (w *Watch) validatePattern(key, pattern string) error {
	if _, err := w.ParsePattern(pattern); err != nil {
		return newKeyError(key, "%v", err)
	}
	return nil
}

func validateSendOptions(key, priority string, lossTolerance *int) error {
	if _, err := manifest.ParsePriority(priority); err != nil && priority != "" {
		return newKeyError(key+".priority", "%v", err)
	}
	if lossTolerance != nil && (*lossTolerance < 0 || *lossTolerance > MaxLossTolerance) {
		return newKeyError(key+".loss_tolerance", "%d is outside the range 0 to %d", *lossTolerance, MaxLossTolerance)
	}
	return nil
}
