package vfs

import "syscall"

const emptyPathFlag = 0

func getModTime(stat *syscall.Stat_t) *syscall.Timespec { return &stat.Mtimespec }

// leaseProbe finds no writer, because macOS has no file leases.
type leaseProbe struct{}

func (*leaseProbe) hasWriter(*rawFile) bool { return false }
