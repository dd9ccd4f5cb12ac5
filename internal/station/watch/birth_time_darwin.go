package watch

import (
	"io/fs"
	"syscall"

	"courier/internal/fleet"
)

// getBirthTime returns when the file that info describes was created, or 0 if its file system does not say.
func (w *Watcher) getBirthTime(_ string, info fs.FileInfo) fleet.Time {
	if stat, isOSFile := info.Sys().(*syscall.Stat_t); isOSFile {
		return fleet.Time(stat.Birthtimespec.Sec)
	}
	return 0
}
