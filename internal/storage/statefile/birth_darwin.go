package statefile

import "syscall"

// readBirthTime returns nanoseconds since 1970.
func readBirthTime(_ string, stat *syscall.Stat_t) (int64, error) {
	return stat.Birthtimespec.Nano(), nil
}
