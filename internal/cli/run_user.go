package cli

import (
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
)

// serviceUserName is the user as which the package runs a node.
const serviceUserName = "courier"

// checkRunningUser keeps root from running a node that the package's user controls. That user selects
// the node's hooks and its binary, and would thus become root.
func checkRunningUser(directory string) error {
	serviceUser, err := user.Lookup(serviceUserName)
	if err != nil || os.Geteuid() != 0 {
		return nil
	}
	if path := findOwnedAncestor(directory, serviceUser.Uid); path != "" {
		return addHint(fmt.Errorf("root does not run a node in %q, which belongs to the user %s", path, serviceUserName),
			"use 'systemctl start courier', or 'sudo -u %s courier run'", serviceUserName)
	}
	return nil
}

// findOwnedAncestor returns path, one of its ancestors or the target of one of them, if it belongs to userID.
// Otherwise it returns "".
func findOwnedAncestor(path, userID string) string {
	absolutePath, _ := filepath.Abs(path) // After either error, the node cannot open path.
	resolvedPath, _ := filepath.EvalSymlinks(absolutePath)
	for _, path := range []string{absolutePath, resolvedPath} {
		for ; path != filepath.Dir(path); path = filepath.Dir(path) {
			info, err := os.Lstat(path)
			if err == nil && strconv.FormatUint(uint64(info.Sys().(*syscall.Stat_t).Uid), 10) == userID {
				return path
			}
		}
	}
	return ""
}
