package manifest

import (
	"errors"
	"fmt"
	"strings"
)

// MaxPathBytes limits the length of a file's path.
const MaxPathBytes = 4096

// ErrInvalidPath is wrapped by the errors of [ValidatePath].
var ErrInvalidPath = errors.New("invalid path")

// ValidatePath checks that path names a file below the directory that it is joined to. It checks
// by component, because "MN.VLC..LHN" is a valid name, and it does not require UTF-8.
func ValidatePath(path string) error {
	if len(path) > MaxPathBytes {
		return fmt.Errorf("%w: %d bytes exceed the limit %d", ErrInvalidPath, len(path), MaxPathBytes)
	}
	for component := range strings.SplitSeq(path, "/") {
		if component == "" || component == "." || component == ".." || strings.Contains(component, "\x00") {
			return fmt.Errorf("%w %q: component %q is not a file name", ErrInvalidPath, path, component)
		}
	}
	return nil
}
