package config

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// ResolvePath interprets a configured path relative to nodeDirectory.
func ResolvePath(nodeDirectory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(nodeDirectory, path)
}

// checkPaths returns a [*KeyError] for the first hook program or watched directory that is unusable.
func (c *Config) checkPaths(nodeDirectory string) error {
	nodeDirectory, err := filepath.Abs(nodeDirectory)
	if err != nil {
		return err
	}
	for index, watch := range c.Watches {
		// The trailing "/." fails unless the path is a directory that this user can enter.
		if _, err := os.Stat(ResolvePath(nodeDirectory, watch.Directory) + "/."); err != nil {
			return newKeyError(fmt.Sprintf("watch[%d].directory", index), "%v", err)
		}
	}
	return cmp.Or(checkProgram("contact_hook", c.ContactHook, nodeDirectory), checkProgram("delivery_hook", c.DeliveryHook, nodeDirectory))
}

func checkProgram(key string, arguments []string, nodeDirectory string) error {
	if len(arguments) == 0 {
		return nil
	}
	program := arguments[0]
	if strings.Contains(program, "/") {
		program = ResolvePath(nodeDirectory, program)
	}
	if _, err := exec.LookPath(program); err != nil {
		return newKeyError(key, "%v", err)
	}
	return nil
}
