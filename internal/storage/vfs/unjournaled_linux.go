package vfs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func (osFS) FindUnjournaledMount(path string) *UnjournaledMount {
	var file, attribute unix.Stat_t
	var uptime unix.Timespec
	if unix.Stat(path, &file) != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) != nil {
		return nil
	}
	device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(file.Dev), unix.Minor(file.Dev)))
	if err != nil {
		return nil
	}
	attributePath := filepath.Join("/sys/fs/ext4", filepath.Base(device), "journal_task") // Other file systems lack it.
	if task, _ := os.ReadFile(attributePath); strings.TrimSpace(string(task)) != "<none>" || unix.Stat(attributePath, &attribute) != nil {
		return nil
	}
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return &UnjournaledMount{
		// ext4 creates the attribute at each mount, and sysfs does not reuse inode numbers. A mount ID would change with the namespace.
		ID:            fmt.Sprintf("%s/%d", strings.TrimSpace(string(bootID)), attribute.Ino),
		DevicePath:    "/dev/" + filepath.Base(device),
		LostDirectory: filepath.Join(findMountPoint(path, &file), "lost+found"),
		BootTime:      time.Now().Add(-time.Duration(uptime.Nano())),
	}
}

// findMountPoint returns the highest ancestor of path on the device of file.
func findMountPoint(path string, file *unix.Stat_t) string {
	path, _ = filepath.Abs(path)
	path, _ = filepath.EvalSymlinks(path)
	for parent := (unix.Stat_t{}); path != filepath.Dir(path) && unix.Stat(filepath.Dir(path), &parent) == nil && parent.Dev == file.Dev; {
		path = filepath.Dir(path)
	}
	return path
}
