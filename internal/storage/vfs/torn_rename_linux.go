package vfs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// MayHaveTornRenames reports whether path is on ext4 without a journal, and was last written before the machine booted.
func (osFS) MayHaveTornRenames(path string) bool {
	var stat unix.Stat_t
	var uptime unix.Timespec
	if unix.Stat(path, &stat) != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) != nil ||
		time.Since(time.Unix(stat.Mtim.Unix())) < time.Duration(uptime.Nano()) {
		return false
	}
	device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	if err != nil {
		return false
	}
	task, _ := os.ReadFile(filepath.Join("/sys/fs/ext4", filepath.Base(device), "journal_task")) // Other file systems lack it.
	return strings.TrimSpace(string(task)) == "<none>"
}
