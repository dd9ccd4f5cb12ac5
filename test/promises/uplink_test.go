package promises

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
)

// uplink empties the output tree, as a program that forwards the files would, and reads versions/.
type uplink struct {
	history                            *history
	outputDirectory, versionsDirectory string
	takenPath                          string // where a file is read after it has left the output tree

	mutex        sync.Mutex
	seenVersions map[string]bool
}

// collectFiles records every file that was delivered before the call. It is safe for concurrent use.
func (u *uplink) collectFiles() error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	// A superseded file moves from the output tree to versions/, so this order cannot miss it.
	outputErr := walkFiles(u.outputDirectory, func(path string) error {
		if err := os.Rename(path, u.takenPath); err != nil {
			return err
		}
		return errors.Join(u.recordAppearance(u.takenPath, path, u.outputDirectory), os.Remove(u.takenPath))
	})
	return errors.Join(outputErr, walkFiles(u.versionsDirectory, func(path string) error {
		if u.seenVersions[path] {
			return nil
		}
		u.seenVersions[path] = true
		return u.recordAppearance(path, path, u.versionsDirectory)
	}))
}

// recordAppearance reads the file at currentPath, which was found at foundPath under root.
func (u *uplink) recordAppearance(currentPath, foundPath, root string) error {
	content, readErr := os.ReadFile(currentPath)
	info, statErr := os.Stat(currentPath)
	if err := errors.Join(readErr, statErr); err != nil {
		return err
	}
	station, path, _ := strings.Cut(strings.TrimPrefix(foundPath, root+"/"), "/")
	u.history.recordEvent(appearanceEvent{
		Station: station, Path: path, ModTimeNanos: info.ModTime().UnixNano(), SHA256: computeSHA256(content),
		InVersions: root == u.versionsDirectory, Inode: info.Sys().(*syscall.Stat_t).Ino,
	})
	return nil
}

// removeEmptyDirectories removes those below directory, which docs/base.md allows at any time.
func removeEmptyDirectories(directory string) {
	entries, _ := os.ReadDir(directory) // collectFiles reports an unreadable directory.
	for _, entry := range entries {
		if path := filepath.Join(directory, entry.Name()); entry.IsDir() {
			removeEmptyDirectories(path)
			_ = syscall.Rmdir(path) // Fails unless it is empty.
		}
	}
}

func computeSHA256(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// walkFiles calls visit for everything under root but directories, and skips what vanishes meanwhile.
func walkFiles(root string, visit func(path string) error) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			err = visit(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
