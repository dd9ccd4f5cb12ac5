//go:build linux && (386 || arm)

package vfs

// Packages os and unix use the system calls with 32-bit seconds on these architectures, which report a time
// after January 2038 as one from 1901. Linux 5.1 has both calls that replace them.

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// setTimes clamps modTime to 32 bits on a kernel or in a sandbox without utimensat_time64.
func setTimes(path string, modTime time.Time) error {
	pathPointer, err := unix.BytePtrFromString(path)
	if err != nil {
		return err
	}
	directory, timespec := unix.AT_FDCWD, [2]int64{modTime.Unix(), int64(modTime.Nanosecond())}
	_, _, errno := unix.Syscall6(unix.SYS_UTIMENSAT_TIME64, uintptr(directory), uintptr(unsafe.Pointer(pathPointer)),
		uintptr(unsafe.Pointer(&[2][2]int64{timespec, timespec})), 0, 0, 0)
	if errno == 0 {
		return nil
	}
	if !errors.Is(errno, unix.ENOSYS) && !errors.Is(errno, unix.EPERM) {
		return errno
	}
	clamped := unix.Timespec{Sec: int32(min(max(modTime.Unix(), math.MinInt32), math.MaxInt32)), Nsec: int32(modTime.Nanosecond())}
	return unix.UtimesNano(path, []unix.Timespec{clamped, clamped})
}

type widenedInfo struct {
	fs.FileInfo
	modTime time.Time
}

func (i widenedInfo) ModTime() time.Time { return i.modTime }

// widenModTime adds the multiple of 2^32 seconds that info has lost. It takes nothing else from statx, so
// the result still describes one instant if the file has been written since.
func widenModTime(info fs.FileInfo, file entry, flags int) fs.FileInfo {
	var stat unix.Statx_t
	if info == nil || retryInterrupted(func() error { return unix.Statx(file.directory, file.name, flags, unix.STATX_MTIME, &stat) }) != nil {
		return info
	}
	seconds := info.ModTime().Unix()
	lostSeconds := (stat.Mtime.Sec - seconds + 1<<31) &^ (1<<32 - 1)
	return widenedInfo{info, time.Unix(seconds+lostSeconds, int64(info.ModTime().Nanosecond()))}
}

func (osFS) Stat(path string) (fs.FileInfo, error) {
	info, err := os.Stat(path)
	return widenModTime(info, entry{unix.AT_FDCWD, path}, unix.AT_NO_AUTOMOUNT), err
}

func (osFS) Lstat(path string) (fs.FileInfo, error) {
	info, err := os.Lstat(path)
	return widenModTime(info, entry{unix.AT_FDCWD, path}, unix.AT_NO_AUTOMOUNT|unix.AT_SYMLINK_NOFOLLOW), err
}

func statFile(file *os.File) (fs.FileInfo, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	conn, err := file.SyscallConn()
	if err == nil {
		err = conn.Control(func(descriptor uintptr) { info = widenModTime(info, entry{int(descriptor), ""}, unix.AT_EMPTY_PATH) })
	}
	return info, err
}

type widenedDirEntry struct {
	fs.DirEntry
	directory string
}

func (e widenedDirEntry) String() string { return fs.FormatDirEntry(e) }

func (e widenedDirEntry) Info() (fs.FileInfo, error) {
	return osFS{}.Lstat(e.directory + string(filepath.Separator) + e.Name())
}

func (osFS) ReadDir(path string) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(path)
	return widenEntries(entries, path), err
}

func widenEntries(entries []fs.DirEntry, directory string) []fs.DirEntry {
	for index, dirEntry := range entries {
		entries[index] = widenedDirEntry{dirEntry, directory}
	}
	return entries
}
