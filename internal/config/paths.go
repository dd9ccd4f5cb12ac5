package config

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"courier/internal/fleet"
)

// ResolvePath interprets a configured path relative to nodeDirectory.
func ResolvePath(nodeDirectory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(nodeDirectory, path)
}

// CheckPaths returns a [*KeyError] for the first program or directory that a node of role cannot use.
func (c *Config) CheckPaths(nodeDirectory string, role fleet.Role) error {
	nodeDirectory, err := filepath.Abs(nodeDirectory)
	if err != nil {
		return err
	}
	if len(c.Watches) > 0 && role != fleet.RoleStation {
		return newKeyError("watch[0]", "only a station watches directories, and this node is a %s", role)
	}
	for index, watch := range c.Watches {
		if err := checkDirectory(nodeDirectory, watch.Directory); err != nil {
			return newKeyError(fmt.Sprintf("watch[%d].directory", index), "%v", err)
		}
	}
	if err := checkDirectory(nodeDirectory, c.OutputDirectory); err != nil && role == fleet.RoleBase {
		return newKeyError("output_directory", "%v: mount its disk, or create it with 'courier init store'", err)
	}
	return cmp.Or(checkHook("contact_hook", c.ContactHook, nodeDirectory), checkHook("delivery_hook", c.DeliveryHook, nodeDirectory),
		checkHook("inbox_hook", c.InboxHook, nodeDirectory))
}

func checkDirectory(nodeDirectory, path string) error {
	// The trailing "/." fails unless the path is a directory that this user can enter.
	_, err := os.Stat(ResolvePath(nodeDirectory, path) + "/.")
	return err
}
