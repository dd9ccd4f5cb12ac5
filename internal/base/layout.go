package base

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"courier/internal/history"
	"courier/internal/manifest"
	"courier/internal/vfs"
)

const (
	dataSuffix   = ".part"
	paritySuffix = ".parity"
	// maxVersionNameBytes limits the part of a name in versions/ that follows the file ID.
	maxVersionNameBytes = 100
)

// Layout names the directories of the base.
type Layout struct {
	// IndexDirectory holds the index. It may be on any file system.
	IndexDirectory string
	// OutputDirectory receives delivered files and nothing else.
	OutputDirectory string
	// WorkDirectory holds staging/, versions/ and delivery-log/. It must be on the file system of
	// OutputDirectory and outside it. Empty selects the parent of OutputDirectory.
	WorkDirectory string
}

func (l Layout) joinWorkPath(names ...string) string {
	directory := l.WorkDirectory
	if directory == "" {
		directory = filepath.Join(l.OutputDirectory, "..")
	}
	return filepath.Join(directory, filepath.Join(names...))
}

func (l Layout) stagingDirectory() string  { return l.joinWorkPath("staging") }
func (l Layout) versionsDirectory() string { return l.joinWorkPath("versions") }
func (l Layout) logDirectory() string      { return l.joinWorkPath("delivery-log") }
func (l Layout) journalPath() string       { return filepath.Join(l.stagingDirectory(), "journal.log") }

func (l Layout) stagedPath(id manifest.FileID, suffix string) string {
	return filepath.Join(l.stagingDirectory(), id.String()+suffix)
}

func (l Layout) historyPaths() []string {
	return []string{filepath.Join(l.IndexDirectory, "index.log"), filepath.Join(l.logDirectory(), "deliveries.log")}
}

// unconfirmedPaths returns the markers of which either suspends delivery.
func (l Layout) unconfirmedPaths() []string {
	return []string{filepath.Join(l.IndexDirectory, "unconfirmed"), filepath.Join(l.logDirectory(), "unconfirmed")}
}

// A treePath is a path below a directory that already exists and is trusted.
type treePath struct{ root, relative string }

func (p treePath) String() string { return filepath.Join(p.root, p.relative) }

func (p treePath) parent() treePath { return treePath{p.root, filepath.Dir(p.relative)} }

func (p treePath) isRoot() bool { return p.relative == "." }

func (l Layout) outputPath(entry *history.Entry) treePath {
	return treePath{l.OutputDirectory, filepath.Join(entry.StationName, entry.Path)}
}

// versionPath returns a name that is unique and valid on every file system.
func (l Layout) versionPath(entry *history.Entry) treePath {
	name := strings.Map(func(r rune) rune {
		if r == '.' || r == '-' || '0' <= r && r <= '9' || 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' {
			return r
		}
		return '_'
	}, path.Base(entry.Path))
	name = strings.TrimRight(name[max(0, len(name)-maxVersionNameBytes):], ".")
	return treePath{l.versionsDirectory(), filepath.Join(entry.StationName, entry.ID.String()+"-"+name)}
}

// deliveryPath returns the path to which entry is renamed from staging.
func (l Layout) deliveryPath(entry *history.Entry) treePath {
	if entry.Outcome == history.Delivered {
		return l.outputPath(entry)
	}
	return l.versionPath(entry)
}

func (l Layout) currentPath(entry *history.Entry) treePath {
	if entry.IsSuperseded {
		return l.versionPath(entry)
	}
	return l.deliveryPath(entry)
}

// LocateFile returns the path of a delivered file, unless another program has moved it.
// A duplicate has none.
func (l Layout) LocateFile(entry *history.Entry) string {
	if entry.Outcome == history.Duplicate {
		return ""
	}
	return l.currentPath(entry).String()
}

// LocateRelative is [Layout.LocateFile] relative to the output directory, or to the versions
// directory if isVersion.
func (l Layout) LocateRelative(entry *history.Entry) (path string, isVersion bool) {
	current := l.currentPath(entry)
	return current.relative, current.root != l.OutputDirectory
}

// Initialize creates whatever is missing of layout and changes nothing that exists. isFirstBase
// states that no base of the fleet has ever delivered a file. Without it, a base that has neither
// a delivery log nor an index waits for [Store.ConfirmHistoryLoss].
func Initialize(fileSystem vfs.FS, layout Layout, isFirstBase bool) error {
	if err := layout.checkSeparation(); err != nil {
		return err
	}
	for _, directory := range []string{layout.OutputDirectory, layout.IndexDirectory} {
		if err := vfs.MkdirAllSynced(fileSystem, directory, 0o755); err != nil {
			return err
		}
	}
	if err := layout.createWorkDirectories(fileSystem); err != nil {
		return err
	}
	if err := layout.checkSameMount(fileSystem); err != nil {
		return err
	}
	if err := createJournalIfMissing(fileSystem, layout); err != nil {
		return err
	}
	hasHistory, err := existsAny(fileSystem, layout.historyPaths()...)
	if err != nil || hasHistory || !isFirstBase {
		return err
	}
	for _, path := range layout.historyPaths() {
		if err := history.Create(fileSystem, path); err != nil {
			return err
		}
	}
	return nil
}

func (l Layout) createWorkDirectories(fileSystem vfs.FS) error {
	return errors.Join(
		vfs.MkdirAllSynced(fileSystem, l.versionsDirectory(), 0o755),
		vfs.MkdirAllSynced(fileSystem, l.logDirectory(), 0o755),
		vfs.MkdirAllSynced(fileSystem, l.stagingDirectory(), 0o700))
}

// checkSeparation refuses a layout in which an uplink that empties the output tree would take state.
func (l Layout) checkSeparation() error {
	output, err := filepath.Abs(l.OutputDirectory)
	if err != nil {
		return err
	}
	for _, directory := range []string{l.IndexDirectory, l.stagingDirectory(), l.versionsDirectory(), l.logDirectory()} {
		if directory, err = filepath.Abs(directory); err != nil {
			return err
		}
		if relative, err := filepath.Rel(output, directory); err == nil && filepath.IsLocal(relative) {
			return fmt.Errorf("output_directory %s contains %s: it must hold only delivered files", output, directory)
		}
	}
	return nil
}

// checkSameMount renames a name that does not exist, so nothing appears in the output tree. Linux
// compares the mounts before it looks up the name; elsewhere the first delivery reports the error.
func (l Layout) checkSameMount(fileSystem vfs.FS) error {
	const name = "absent"
	err := fileSystem.RenameNoReplace(filepath.Join(l.stagingDirectory(), name), filepath.Join(l.OutputDirectory, name))
	if errors.Is(err, syscall.EXDEV) {
		return fmt.Errorf("output_directory %s and work_directory %s are on different mounts: "+
			"set both to directories of the output disk, neither to its mount point", l.OutputDirectory, l.joinWorkPath())
	}
	return nil
}

// checkMounted returns an error wrapping [fs.ErrNotExist] unless every disk of the layout is present.
func (l Layout) checkMounted(fileSystem vfs.FS) error {
	for _, alternatives := range [][]string{{l.IndexDirectory}, {l.OutputDirectory}, {l.stagingDirectory(), l.logDirectory()}} {
		exists, err := existsAny(fileSystem, alternatives...)
		if err != nil {
			return err
		}
		if !exists {
			return fmt.Errorf("directory %s: %w: mount its disk, or run \"courier init store\" if the disk is new",
				alternatives[0], syscall.ENOENT)
		}
	}
	return nil
}

func existsAny(fileSystem vfs.FS, paths ...string) (bool, error) {
	for _, path := range paths {
		if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	return false, nil
}
