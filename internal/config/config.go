// Package config defines, reads and validates a node's courier.toml.
package config

import (
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"time"

	"courier/internal/scheduler/policy"
)

// FileName is the name of the configuration file in a node directory.
const FileName = "courier.toml"

// MaxLossTolerance is the largest accepted loss tolerance.
const MaxLossTolerance = 15

// The values of [Config.BacklogOrder]. An empty one is BacklogOldest.
const BacklogOldest, BacklogNewest = "oldest", "newest"

// DefaultContactTimeout is the default of [Config.ContactTimeout].
const DefaultContactTimeout = 10 * time.Second

// Config holds a node's settings. Start from [Default]. The comment tags
// become the comments of the file that [Write] creates.
type Config struct {
	Listen         string   `toml:"listen" comment:"HOST:PORT on which the node accepts contacts."`
	Peers          []string `toml:"peers" comment:"HOST:PORT addresses to dial, in addition to discovered nodes."`
	Discovery      bool     `toml:"discovery" comment:"Find nodes of the fleet by multicast on the local networks."`
	ContactTimeout Duration `toml:"contact_timeout" comment:"A contact ends when the peer has been silent for this long."`

	Quota  Size   `toml:"quota" comment:"Disk space for undelivered data."`
	Policy string `toml:"policy" comment:"Scheduling policy; empty selects the default."`
	// These two are not written if they are empty, because release 0.4.0 refuses their keys.
	BacklogOrder      string  `toml:"backlog_order,omitempty" comment:"Station: oldest or newest; which files travel first."`
	StayBudgetPercent float64 `toml:"stay_budget_percent,omitempty" comment:"Relay: the driver may be advised to stay longer for this share of the contact time."`

	LossTolerance int  `toml:"loss_tolerance" comment:"Station: number of lost relays that a protected file survives."`
	MaxFileBytes  Size `toml:"max_file_bytes" comment:"Station: larger files are refused."`
	MinPieceBytes Size `toml:"min_piece_bytes" comment:"Station: small files are split into fewer pieces of at least this size."`
	MinFreeSpace  Size `toml:"min_free_space" comment:"Station: disk space that is left to other programs. 0 selects 5% of the disk, up to 1GB."`

	OutputDirectory     string   `toml:"output_directory" comment:"Base: files are delivered to OUTPUT_DIRECTORY/STATION/PATH."`
	WorkDirectory       string   `toml:"work_directory" comment:"Base: holds staging/, versions/ and delivery-log/, on the file system of output_directory. Empty selects its parent."`
	FileMode            FileMode `toml:"file_mode" comment:"Base: octal permissions of delivered files."`
	DeliveryHook        []string `toml:"delivery_hook" comment:"Base: program and arguments to run after each delivery."`
	DeliveryHookTimeout Duration `toml:"delivery_hook_timeout" comment:"Base: a delivery hook that runs longer is killed and retried."`
	// DeliveryHookConcurrency is not written if it is 0, which selects 1, because release 0.4.0 refuses the key.
	DeliveryHookConcurrency int      `toml:"delivery_hook_concurrency,omitempty" comment:"Base: how many files the delivery hook gets at once."`
	GrowingUploadInterval   Duration `toml:"growing_upload_interval,omitempty" comment:"Base: how often the delivery hook gets each growing file that has changed."`
	// GroupListen is not written if it is empty, because release 0.4.0 refuses the key.
	GroupListen string `toml:"group_listen,omitempty" comment:"Base: HOST:PORT on which a member of a base group accepts the other members."`

	StatusListen string     `toml:"status_listen" comment:"HOST:PORT of the status page and metrics. Port 0 selects a free port; empty disables them."`
	ContactHook  []string   `toml:"contact_hook" comment:"Program and arguments to run when the contact state changes."`
	InboxHook    []string   `toml:"inbox_hook" comment:"Program and arguments to run for each pushed file that arrives in inbox/."`
	LogLevel     slog.Level `toml:"log_level" comment:"debug, info, warn or error."`
	LogFormat    string     `toml:"log_format" comment:"text (key=value) or json."`

	Upload  *Upload `toml:"upload,omitempty"`
	Links   []Link  `toml:"link,omitempty"`
	Watches []Watch `toml:"watch,omitempty"`
}

// Default returns the settings that apply to keys absent from the file.
func Default() Config {
	return Config{
		Listen:              ":7420",
		Discovery:           true,
		ContactTimeout:      Duration{DefaultContactTimeout},
		Quota:               2e12,
		LossTolerance:       2,
		MaxFileBytes:        64e9,
		MinPieceBytes:       256 << 10,
		OutputDirectory:     "delivered",
		FileMode:            FileMode{0o644},
		DeliveryHookTimeout: Duration{time.Minute},
		StatusListen:        "127.0.0.1:0",
		LogFormat:           "text",
	}
}

// KeyError reports an invalid value. Key is the dotted TOML key, with a
// zero-based index after each array of tables: "watch[1].directory".
type KeyError struct {
	Key     string
	Message string
}

func (e *KeyError) Error() string { return e.Key + ": " + e.Message }

func newKeyError(key, format string, arguments ...any) error {
	return &KeyError{Key: key, Message: fmt.Sprintf(format, arguments...)}
}

// Validate returns a [*KeyError] for the first invalid setting.
func (c *Config) Validate() error {
	if err := validateAddress("listen", c.Listen, 0); err != nil {
		return err
	}
	for _, peer := range c.Peers {
		if err := validateAddress("peers", peer, 1); err != nil {
			return err
		}
	}
	if c.GroupListen != "" {
		if err := validateAddress("group_listen", c.GroupListen, 1); err != nil {
			return err
		}
	}
	if c.StatusListen != "" {
		if err := validateAddress("status_listen", c.StatusListen, 0); err != nil {
			return err
		}
	}
	switch {
	case c.ContactTimeout.Duration < time.Second:
		return newKeyError("contact_timeout", "%s is shorter than 1s", c.ContactTimeout)
	case c.Quota <= 0:
		return newKeyError("quota", "size %s is not positive", c.Quota)
	case c.MaxFileBytes <= 0:
		return newKeyError("max_file_bytes", "size %s is not positive", c.MaxFileBytes)
	case c.MinPieceBytes <= 0:
		return newKeyError("min_piece_bytes", "size %s is not positive", c.MinPieceBytes)
	case c.LossTolerance < 0 || c.LossTolerance > MaxLossTolerance:
		return newKeyError("loss_tolerance", "%d is outside the range 0 to %d", c.LossTolerance, MaxLossTolerance)
	case c.BacklogOrder != "" && c.BacklogOrder != BacklogOldest && c.BacklogOrder != BacklogNewest:
		return newKeyError("backlog_order", "unknown order %q: expected oldest or newest", c.BacklogOrder)
	case !(c.StayBudgetPercent >= 0 && c.StayBudgetPercent <= 100):
		return newKeyError("stay_budget_percent", "%g is outside the range 0 to 100", c.StayBudgetPercent)
	case c.LogFormat != "text" && c.LogFormat != "json":
		return newKeyError("log_format", "unknown format %q: expected text or json", c.LogFormat)
	}
	if _, err := policy.Find(c.Policy); err != nil {
		return newKeyError("policy", "%v", err)
	}
	if err := c.validateDelivery(); err != nil {
		return err
	}
	if err := c.validateUpload(); err != nil {
		return err
	}
	if err := validateLinks(c.Links); err != nil {
		return err
	}
	return validateWatches(c.Watches)
}

func validateAddress(key, address string, minPort uint64) error {
	_, portText, err := net.SplitHostPort(address)
	if err != nil {
		return newKeyError(key, "invalid address %q: expected HOST:PORT", address)
	}
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port < minPort {
		return newKeyError(key, "invalid address %q: expected a port from %d to 65535", address, minPort)
	}
	return nil
}
