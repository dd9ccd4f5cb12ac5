package concurrency

import "golang.org/x/sys/unix"

// lowerThreadPriority does nothing, because niceness applies to the whole process on macOS.
func lowerThreadPriority() {}

// GetMemoryBytes returns the size of the computer's memory, or 0 if it is unknown.
func GetMemoryBytes() int64 {
	sizeBytes, _ := unix.SysctlUint64("hw.memsize")
	return int64(sizeBytes)
}
