package vfs

import (
	"math"
	"syscall"
)

// GetDescriptorShare returns RLIMIT_NOFILE divided by divisor, and at least 1.
func GetDescriptorShare(divisor uint64) int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only on an invalid resource.
	return int(min(max(limit.Cur/divisor, 1), math.MaxInt32))
}

// MaxConcurrentSyncs is the number of fsyncs that can share one commit of the file system's journal.
var MaxConcurrentSyncs = min(GetDescriptorShare(16), 64)
