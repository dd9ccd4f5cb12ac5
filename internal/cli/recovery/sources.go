package recovery

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"courier/internal/config"
	"courier/internal/storage/vfs"
)

// damagedSuffix ends the name under which the runbook keeps the node directory that a backup replaces.
const damagedSuffix = ".damaged"

// listInnerWatches returns the outermost watched directories below nodeDirectory, relative to it.
func listInnerWatches(nodeDirectory string, watches []config.Watch) []string {
	root, err := resolveRealPath(nodeDirectory)
	if err != nil {
		return nil
	}
	var paths []string
	for _, watch := range watches {
		path, err := resolveRealPath(config.ResolvePath(nodeDirectory, watch.Directory))
		if relative, isInner := strings.CutPrefix(path, root+"/"); err == nil && isInner {
			paths = append(paths, relative)
		}
	}
	slices.Sort(paths)
	var outermost []string
	for _, path := range paths {
		if !slices.ContainsFunc(outermost, func(parent string) bool { return strings.HasPrefix(path+"/", parent+"/") }) {
			outermost = append(outermost, path)
		}
	}
	return outermost
}

func resolveRealPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// salvageSources replaces the watched directories at paths, which a backup has restored with the store. The station
// would send their files as the newest versions. isCopy states that the store is known to be a copy.
func (r *recovery) salvageSources(paths []string, isCopy bool) error {
	directory, err := filepath.Abs(r.Directory)
	if err != nil {
		return err
	}
	previous := cmp.Or(r.SalvageDirectory, directory+damagedSuffix)
	if r.SalvageDirectory != "" {
		if _, err := os.ReadDir(previous); err != nil {
			return err
		}
	}
	if !pathExists(previous) && isCopy {
		return r.emptySources(paths)
	}
	paths = slices.DeleteFunc(paths, func(path string) bool {
		return !pathExists(filepath.Join(previous, path)) || isSameFile(filepath.Join(previous, path), filepath.Join(directory, path))
	})
	if len(paths) == 0 {
		return nil
	}
	r.printLine("found", "the backup has replaced the watched directories %q, and those in %s have survived", paths, previous)
	if !r.proposeStep(StepSalvage, "move those directories here, and keep the backup's under other names. They must be from the station that ran last.") {
		return ErrUnfinished
	}
	for _, path := range paths {
		if err := r.replaceDirectory(filepath.Join(previous, path), filepath.Join(directory, path)); err != nil {
			return err
		}
	}
	return nil
}

// emptySources keeps each watched directory at paths under another name, and creates an empty one.
func (r *recovery) emptySources(paths []string) error {
	r.printLine("found", "the watched directories %q are copies, whose files may be older than the delivered ones", paths)
	if !r.proposeStep(StepSalvage, "keep them under other names, and watch empty directories; move back the files that are current. "+
		"If the previous node directory has survived, pass it as --salvage instead. If the station was only moved, start it without this step.") {
		return ErrUnfinished
	}
	for _, path := range paths {
		path = filepath.Join(r.Directory, path)
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if err := r.movePath(path, path+"."+formatReplacedName()); err != nil {
			return err
		}
		if err := vfs.MkdirAllSynced(vfs.OS, path, info.Mode().Perm()); err != nil {
			return err
		}
	}
	return nil
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
