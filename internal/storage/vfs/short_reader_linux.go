package vfs

import (
	"errors"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const emptyPathFlag = unix.AT_EMPTY_PATH

func getModTime(stat *syscall.Stat_t) *syscall.Timespec { return &stat.Mtim }

// leaseProbe remembers a device on which a lease alone shows a writer.
type leaseProbe struct {
	device    uint64
	hasDevice bool
}

func (p *leaseProbe) hasWriter(file *rawFile) bool {
	if !p.hasDevice || p.device != file.device {
		var stat unix.Statfs_t
		if unix.Fstatfs(file.descriptor, &stat) != nil || !slices.Contains(localFileSystems, uint32(stat.Type)) {
			return false
		} else if stat.Type == unix.OVERLAYFS_SUPER_MAGIC {
			return hasWriter(OS, file.path)
		}
		p.device, p.hasDevice = file.device, true
	}
	_, err := unix.FcntlInt(uintptr(file.descriptor), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil { // A writer must not wait for the read.
		_, _ = unix.FcntlInt(uintptr(file.descriptor), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return errors.Is(err, unix.EAGAIN)
}
