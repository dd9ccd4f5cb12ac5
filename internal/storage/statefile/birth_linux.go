package statefile

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// readBirthTime returns nanoseconds since 1970, or 0 if the kernel or the file system has no birth times.
func readBirthTime(path string, _ *syscall.Stat_t) (int64, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat)
	if errors.Is(err, errors.ErrUnsupported) || err == nil && stat.Mask&unix.STATX_BTIME == 0 {
		return 0, nil
	}
	return stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec), os.NewSyscallError("statx", err)
}
