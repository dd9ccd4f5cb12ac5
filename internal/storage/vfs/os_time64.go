//go:build !(linux && (386 || arm))

package vfs

import (
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// setTimes avoids [os.Chtimes], which overflows outside the years 1678 to 2262.
func setTimes(path string, modTime time.Time) error {
	timespec, err := unix.TimeToTimespec(modTime)
	if err != nil {
		return err
	}
	return unix.UtimesNano(path, []unix.Timespec{timespec, timespec})
}

func (osFS) Stat(path string) (fs.FileInfo, error)      { return os.Stat(path) }
func (osFS) Lstat(path string) (fs.FileInfo, error)     { return os.Lstat(path) }
func (osFS) ReadDir(path string) ([]fs.DirEntry, error) { return os.ReadDir(path) }

func widenEntries(entries []fs.DirEntry, _ string) []fs.DirEntry { return entries }

func statFile(file *os.File) (fs.FileInfo, error) { return file.Stat() }

func widenModTime(info fs.FileInfo, _ entry, _ int) fs.FileInfo { return info }
