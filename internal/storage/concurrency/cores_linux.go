package concurrency

import "golang.org/x/sys/unix"

// lowNiceness gives a thread a tenth of the share of an ordinary one. With less, it would delay the collector's pauses,
// which wait for every thread.
const lowNiceness = 10

// lowerThreadPriority fails only if the thread's priority is lower already. On Linux, each thread has its own.
func lowerThreadPriority() { _ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), lowNiceness) }

// GetMemoryBytes returns the size of the computer's memory, or 0 if it is unknown.
func GetMemoryBytes() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // It fails only for an invalid address.
	return int64(info.Totalram) * int64(info.Unit)
}
