package config

import (
	"fmt"
	"io/fs"
	"strconv"
	"time"
)

// FileMode is a set of permissions written as an octal string, such as "0640". It is a struct so
// that a bare TOML integer is read as that text, and not as a decimal number.
type FileMode struct{ fs.FileMode }

// MarshalText implements [encoding.TextMarshaler].
func (m FileMode) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%04o", uint32(m.FileMode)), nil
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (m *FileMode) UnmarshalText(text []byte) error {
	mode, err := strconv.ParseUint(string(text), 8, 9)
	if err != nil || mode&0o400 == 0 {
		return fmt.Errorf(`invalid mode %q: expected octal permissions that let the owner read, such as "0644"`, text)
	}
	m.FileMode = fs.FileMode(mode)
	return nil
}

// maxHookConcurrency is half of the inotify instances that Linux gives a user by default. Each run takes one.
const maxHookConcurrency = 64

func (c *Config) validateDelivery() error {
	switch {
	case c.OutputDirectory == "":
		return newKeyError("output_directory", "the path is empty")
	case len(c.DeliveryHook) > 0 && c.DeliveryHook[0] == "":
		return newKeyError("delivery_hook", "the program is empty")
	case c.DeliveryHookTimeout.Duration <= 0:
		return newKeyError("delivery_hook_timeout", "%s is not positive", c.DeliveryHookTimeout)
	case c.DeliveryHookConcurrency < 0 || c.DeliveryHookConcurrency > maxHookConcurrency:
		return newKeyError("delivery_hook_concurrency", "%d is not between 1 and %d", c.DeliveryHookConcurrency, maxHookConcurrency)
	case c.GrowingUploadInterval.Duration != 0 && c.GrowingUploadInterval.Duration < time.Second:
		return newKeyError("growing_upload_interval", "%s is neither 0s nor at least 1s", c.GrowingUploadInterval)
	}
	return nil
}
