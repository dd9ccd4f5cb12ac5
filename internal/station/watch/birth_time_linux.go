package watch

import (
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"

	"courier/internal/fleet"
)

// getBirthTime returns when the file that info describes was created, or 0 if its file system does not say.
func (w *Watcher) getBirthTime(relativePath string, info fs.FileInfo) fleet.Time {
	if _, isOSFile := info.Sys().(*syscall.Stat_t); !isOSFile {
		return 0
	}
	sourcePath := w.getSourcePath(relativePath)
	stat, err := callWithTimeout(w.source, sourcePath, func() (stat unix.Statx_t, err error) {
		err = unix.Statx(unix.AT_FDCWD, sourcePath, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &stat)
		return stat, err
	})
	if err != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return fleet.Time(stat.Btime.Sec)
}
