package config

import (
	"cmp"
	"fmt"
	"path/filepath"

	"courier/internal/fleet"
	"courier/internal/storage/vfs"
)

// ResolvePath interprets a configured path relative to nodeDirectory.
func ResolvePath(nodeDirectory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(nodeDirectory, path)
}

// CheckPaths returns a [*KeyError] for the first program or directory that a node of role cannot use.
// It looks for directories in fileSystem, and for programs in the operating system's.
func (c *Config) CheckPaths(fileSystem vfs.FS, nodeDirectory string, role fleet.Role) error {
	nodeDirectory, err := filepath.Abs(nodeDirectory)
	if err != nil {
		return err
	}
	if c.MinFreeSpace < 0 { // Validate accepts it, so that a node which has this setting still starts.
		return newKeyError("min_free_space", "size %s is negative", c.MinFreeSpace)
	}
	if len(c.Watches) > 0 && role != fleet.RoleStation {
		return newKeyError("watch[0]", "only a station watches directories, and this node is a %s", role)
	}
	if c.Upload != nil && role != fleet.RoleBase {
		return newKeyError("upload", "only the base uploads files, and this node is a %s", role)
	}
	if c.Upload != nil {
		if err := c.Upload.ResolvePaths(nodeDirectory).checkFiles(fileSystem); err != nil {
			return err
		}
	}
	for index, watch := range c.Watches {
		if err := checkWatchedDirectory(fileSystem, nodeDirectory, watch.Directory); err != nil {
			return newKeyError(fmt.Sprintf("watch[%d].directory", index), "%v", err)
		}
	}
	if err := checkDirectory(fileSystem, nodeDirectory, c.OutputDirectory); err != nil && role == fleet.RoleBase {
		return newKeyError("output_directory", "%v: mount its disk, or create it with 'courier init store'", err)
	}
	return cmp.Or(checkHook("contact_hook", c.ContactHook, nodeDirectory), checkHook("delivery_hook", c.DeliveryHook, nodeDirectory),
		checkHook("inbox_hook", c.InboxHook, nodeDirectory))
}

func checkDirectory(fileSystem vfs.FS, nodeDirectory, path string) error {
	// The trailing "/." fails unless the path is a directory that this user can enter.
	_, err := fileSystem.Stat(ResolvePath(nodeDirectory, path) + "/.")
	return err
}

func checkWatchedDirectory(fileSystem vfs.FS, nodeDirectory, path string) error {
	own, err := FindOwnDirectories(fileSystem, nodeDirectory)
	if err := cmp.Or(checkDirectory(fileSystem, nodeDirectory, path), err); err != nil {
		return err
	}
	return own.CheckSource(fileSystem, ResolvePath(nodeDirectory, path))
}
