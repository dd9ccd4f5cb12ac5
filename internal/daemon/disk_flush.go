package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// findUnflushedDisk returns the name of a disk under directory to which fsync sends no flush, or "".
func findUnflushedDisk(directory string) string {
	var info unix.Stat_t
	if unix.Stat(directory, &info) != nil {
		return ""
	}
	device := uint64(info.Dev) //nolint:unconvert // Its type depends on the system.
	return findUnflushedDevice(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device)))
}

// findUnflushedDevice examines a block device's directory in sysfs. Linux sends no flush to a disk
// that reports no write cache, which many USB bridges do although the disk behind them has one.
func findUnflushedDevice(path string) string {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return ""
	}
	if _, err := os.Stat(filepath.Join(path, "partition")); err == nil {
		path = filepath.Dir(path)
	}
	lowerDevices, _ := os.ReadDir(filepath.Join(path, "slaves")) // of LVM, dm-crypt or RAID
	for _, lower := range lowerDevices {
		if name := findUnflushedDevice(filepath.Join(path, "slaves", lower.Name())); name != "" {
			return name
		}
	}
	cacheMode, _ := os.ReadFile(filepath.Join(path, "queue", "write_cache"))
	if strings.Contains(path, "/usb") && strings.TrimSpace(string(cacheMode)) == "write through" {
		return filepath.Base(path)
	}
	return ""
}
