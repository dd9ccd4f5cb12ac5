package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// findUnflushedDisk returns the name of a disk of the node to which fsync sends no flush, or "".
func (d *daemon) findUnflushedDisk() string {
	listDevices := d.listDevices
	if listDevices == nil {
		mounts, _ := procfs.GetMounts() // Only Linux has them, like sysfs.
		listDevices = func(directory string) []string { return listBlockDevices("/sys", mounts, directory) }
	}
	for _, directory := range append(d.listStoreDirectories(), d.Directory) {
		for _, device := range listDevices(directory) {
			if name := findUnflushedDevice(device); name != "" {
				return name
			}
		}
	}
	return ""
}

// listBlockDevices returns the directories in sysfs of the devices that may hold directory. Some need not exist.
func listBlockDevices(sysfs string, mounts []*procfs.MountInfo, directory string) []string {
	locateDevice := func(device uint64) string {
		return fmt.Sprintf("%s/dev/block/%d:%d", sysfs, unix.Major(device), unix.Minor(device))
	}
	var info, source unix.Stat_t
	if unix.Stat(directory, &info) != nil {
		return nil
	}
	devices := []string{locateDevice(uint64(info.Dev))} //nolint:unconvert // Its type depends on the system.
	// Btrfs gives its files an anonymous device, and can span other devices beside the source of its mount.
	if unix.Stat(findMountSource(mounts, directory), &source) != nil {
		return devices
	}
	sourceDevice, err := filepath.EvalSymlinks(locateDevice(uint64(source.Rdev))) //nolint:unconvert // Likewise.
	if err != nil {
		return devices
	}
	members, _ := filepath.Glob(sysfs + "/fs/btrfs/*/devices/*")
	isUnrelated := func(member string) bool {
		return !slices.Contains(members, filepath.Join(filepath.Dir(member), filepath.Base(sourceDevice)))
	}
	return slices.Concat(devices, []string{sourceDevice}, slices.DeleteFunc(slices.Clone(members), isUnrelated))
}

// findMountSource returns the source of the last of the deepest mounts that contain directory.
func findMountSource(mounts []*procfs.MountInfo, directory string) (source string) {
	directory, _ = filepath.Abs(directory)
	directory, _ = filepath.EvalSymlinks(directory)
	escaped := strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`).Replace(directory) + "/"
	var longestPrefix string
	for _, mount := range mounts {
		if prefix := strings.TrimSuffix(mount.MountPoint, "/") + "/"; strings.HasPrefix(escaped, prefix) && len(prefix) >= len(longestPrefix) {
			longestPrefix, source = prefix, mount.Source
		}
	}
	return source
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
