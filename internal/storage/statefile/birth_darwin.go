package statefile

import "syscall"

// readBirthTime returns nanoseconds since 1970.
func readBirthTime(_ string, stat *syscall.Stat_t) (int64, error) {
	return stat.Birthtimespec.Nano(), nil
}

// hashFileHandle returns 0, because only root can read a handle.
func hashFileHandle(string) uint64 { return 0 }
