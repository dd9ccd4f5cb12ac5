package promises

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"courier/test/promises/rules"
)

// uplink moves most files out of the output tree, as a program that forwards them would. It only reads
// versions/ and the paths that end in 0, 1 or 2, so that the base also has to replace files.
type uplink struct {
	history                            *rules.History
	outputDirectory, versionsDirectory string
	growingDirectory, hookLogPath      string
	takenPath                          string // where a file is read after it has left the output tree

	mutex         sync.Mutex
	seenFiles     map[string]fs.FileInfo // what each path had when it was last read in place
	hookLogOffset int
}

// collectFiles records every file that was delivered before the call. It is safe for concurrent use.
func (u *uplink) collectFiles() error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	// A superseded file moves from the output tree to versions/, so this order cannot miss it.
	outputErr := walkFiles(u.outputDirectory, func(path string) error {
		if strings.ContainsAny(path[len(path)-1:], "012") {
			return u.recordIfNew(path, u.outputDirectory)
		}
		if err := os.Rename(path, u.takenPath); err != nil {
			return err
		}
		_, err := u.recordAppearance(u.takenPath, path, u.outputDirectory)
		return errors.Join(err, os.Remove(u.takenPath))
	})
	versionsErr := walkFiles(u.versionsDirectory, func(path string) error {
		if u.seenFiles[path] != nil {
			return nil
		}
		return u.recordIfNew(path, u.versionsDirectory)
	})
	return errors.Join(outputErr, versionsErr, walkFiles(u.growingDirectory, u.recordPrefix))
}

// recordPrefix records a file in growing/ whose size has changed.
func (u *uplink) recordPrefix(path string) error {
	info, err := os.Stat(path)
	if seen := u.seenFiles[path]; err != nil || seen != nil && seen.Size() == info.Size() {
		return err
	}
	content, err := os.ReadFile(path)
	if err == nil {
		u.seenFiles[path] = info
		u.history.RecordEvent(rules.PrefixEvent{FileKey: rules.NewFileKey(strings.TrimPrefix(path, u.growingDirectory+"/"), info.ModTime(), content)})
	}
	return err
}

// recordIfNew records the file at path, unless it was there at the previous call.
func (u *uplink) recordIfNew(path, root string) error {
	info, err := os.Stat(path)
	if seen := u.seenFiles[path]; err != nil || os.SameFile(info, seen) && info.ModTime().Equal(seen.ModTime()) {
		return err
	}
	u.seenFiles[path], err = u.recordAppearance(path, path, root)
	return err
}

// recordAppearance reads the file at currentPath, which was found at foundPath under root.
func (u *uplink) recordAppearance(currentPath, foundPath, root string) (fs.FileInfo, error) {
	file, err := os.Open(currentPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, readErr := io.ReadAll(file)
	info, statErr := file.Stat()
	if err := errors.Join(readErr, statErr); err != nil {
		return nil, err
	}
	key := rules.NewFileKey(strings.TrimPrefix(foundPath, root+"/"), info.ModTime(), content)
	u.history.RecordEvent(rules.AppearanceEvent{FileKey: key, InVersions: root == u.versionsDirectory, Inode: info.Sys().(*syscall.Stat_t).Ino})
	return info, nil
}

// formatHookSetting returns a delivery hook that appends the fields of a [rules.HookEvent] to the hook log.
func (u *uplink) formatHookSetting() string {
	const script = `echo "$COURIER_STATION|$COURIER_PATH|$COURIER_FILE_ID|$COURIER_IS_CURRENT|$COURIER_IS_FINISHED|$COURIER_SHA256|$(sha256sum <"$COURIER_DESTINATION")" >>"$0"`
	return fmt.Sprintf("delivery_hook = ['sh', '-c', %q, %q]\n", script, u.hookLogPath)
}

// recordHookRuns records the lines that the hook log has gained. Calls must not overlap.
func (u *uplink) recordHookRuns() {
	log, _ := os.ReadFile(u.hookLogPath) // It is absent until the first run.
	for line := range strings.Lines(string(log[u.hookLogOffset:])) {
		if strings.HasSuffix(line, "\n") {
			fields := strings.Split(strings.TrimRight(line, " -\n"), "|")
			u.history.RecordEvent(rules.HookEvent{
				Station: fields[0], Path: fields[1], ID: fields[2], IsCurrent: fields[3] == "true", IsFinished: fields[4] == "true",
				StatedSHA256: fields[5], ActualSHA256: fields[6],
			})
			u.hookLogOffset += len(line)
		}
	}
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
