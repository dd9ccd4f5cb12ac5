package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// initialPIDNamespace is the target of /proc/self/ns/pid outside any container (PROC_PID_INIT_INO).
const initialPIDNamespace = "pid:[4026531836]"

// checkUnmapped returns [ErrHasWriter] if a process has a shared mapping of file, and another error unless it
// has read the mappings of every process that can reach the file. Only overlayfs needs it: a mapping holds the
// underlying file open, so it does not prevent a lease on the overlay's.
func checkUnmapped(file *os.File) error {
	info, statErr := file.Stat()
	entries, listErr := os.ReadDir("/proc")
	if err := errors.Join(statErr, listErr); err != nil {
		return err
	}
	_, hiddenErr := os.Stat("/proc/1") // the mount option hidepid hides other users' processes
	for _, entry := range entries {
		if _, err := strconv.Atoi(entry.Name()); err != nil {
			continue
		}
		mappings, err := os.ReadFile(filepath.Join("/proc", entry.Name(), "maps"))
		if hasSharedMapping(string(mappings), info) {
			return ErrHasWriter
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ESRCH) {
			hiddenErr = err
		}
	}
	if hiddenErr != nil {
		return fmt.Errorf("on overlayfs a lease does not cover mappings: %w", hiddenErr)
	}
	if namespace, _ := os.Readlink("/proc/self/ns/pid"); namespace != initialPIDNamespace && !isOnRootFileSystem(filepath.Dir(file.Name())) {
		return errors.New("on overlayfs a lease does not cover mappings, and processes outside this container may share the mount")
	}
	return nil
}

// hasSharedMapping searches the text of /proc/PID/maps. It also compares names, because older kernels list
// the inode of the underlying file. A read-only mapping counts, because mprotect may make it writable.
func hasSharedMapping(mappings string, info fs.FileInfo) bool {
	const permissionsField, inodeField = 1, 4
	inode := strconv.FormatUint(GetStamp(info).Inode, 10)
	suffix := "/" + strings.ReplaceAll(info.Name(), "\n", `\012`) + "\n"
	for line := range strings.Lines(mappings) {
		fields := strings.Fields(line)
		if len(fields) > inodeField && strings.HasSuffix(fields[permissionsField], "s") && (fields[inodeField] == inode || strings.HasSuffix(line, suffix)) {
			return true
		}
	}
	return false
}

func isOnRootFileSystem(directory string) bool {
	info, err := os.Stat(directory)
	root, rootErr := os.Stat("/")
	return err == nil && rootErr == nil && IsSameDevice(info, root)
}
