package statefile

import (
	"errors"
	"os"
	"syscall"

	"github.com/cespare/xxhash/v2"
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

// hashFileHandle returns 0 if the file has no handle. A handle contains the inode's generation, which
// changes when the file system reuses the inode number.
func hashFileHandle(path string) uint64 {
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
	if err != nil {
		return 0
	}
	return xxhash.Sum64(handle.Bytes())
}
