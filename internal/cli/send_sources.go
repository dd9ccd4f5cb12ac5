package cli

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// sourceList expands the arguments of send into regular files.
type sourceList struct {
	sources    []api.Source
	sizes      []int64
	totalBytes int64
	// excluded has the paths that are skipped or that cannot be sent.
	excluded []api.File

	nodeDirectory fs.FileInfo
	sourceByPath  map[string]string
}

// listSources walks arguments. It follows a symbolic link only if it is an argument itself.
func listSources(ctx context.Context, arguments []string, root, nodeDirectory string) (*sourceList, error) {
	list := &sourceList{sourceByPath: map[string]string{}}
	list.nodeDirectory, _ = os.Stat(nodeDirectory) // The request to the daemon reports a missing directory.
	for _, argument := range arguments {
		absolutePath, path, err := resolveArgument(argument, root)
		if err != nil {
			return nil, err
		}
		if sourcePath, err := filepath.EvalSymlinks(absolutePath); err != nil {
			list.excludePath(path, fleet.FileFailed, err.Error())
		} else {
			list.addTree(ctx, sourcePath, path, fleet.FileFailed)
		}
	}
	return list, context.Cause(ctx)
}

// resolveArgument returns the absolute path of argument and its path relative
// to root, which defaults to the parent of argument.
func resolveArgument(argument, root string) (absolutePath, path string, err error) {
	if argument == "" {
		// An unset shell variable must not select the working directory.
		return "", "", newUsageError("a PATH argument is empty")
	}
	if absolutePath, err = filepath.Abs(argument); err != nil {
		return "", "", err
	}
	absoluteRoot := filepath.Dir(absolutePath)
	if root != "" {
		if absoluteRoot, err = filepath.Abs(root); err != nil {
			return "", "", err
		}
	}
	if path, err = filepath.Rel(absoluteRoot, absolutePath); err != nil || !filepath.IsLocal(path) {
		return "", "", newUsageError("%q is outside --root %q", argument, root)
	}
	return absolutePath, path, nil
}

// addTree adds sourcePath and its descendants. specialState is the state of
// sourcePath if it is of a type that cannot be sent.
func (l *sourceList) addTree(ctx context.Context, sourcePath, path string, specialState fleet.FileState) {
	info, err := os.Lstat(sourcePath)
	switch {
	case err != nil:
		l.excludePath(path, fleet.FileFailed, err.Error())
	case info.Mode().IsRegular():
		l.addFile(sourcePath, path, info.Size())
	case info.Mode()&fs.ModeSymlink != 0:
		l.excludePath(path, specialState, "symbolic link")
	case !info.IsDir():
		l.excludePath(path, specialState, "special file (pipe, socket or device)")
	case os.SameFile(info, l.nodeDirectory):
		l.excludePath(path, specialState, "the node's own directory")
	case ctx.Err() == nil:
		entries, err := os.ReadDir(sourcePath)
		if err != nil {
			l.excludePath(path, fleet.FileFailed, err.Error())
		}
		for _, entry := range entries {
			l.addTree(ctx, filepath.Join(sourcePath, entry.Name()), filepath.Join(path, entry.Name()), fleet.FileSkipped)
		}
	}
}

func (l *sourceList) addFile(sourcePath, path string, sizeBytes int64) {
	if previous, found := l.sourceByPath[path]; found {
		if previous != sourcePath {
			l.excludePath(path, fleet.FileFailed, fmt.Sprintf("%q would get the same path as %q; pass a common --root", sourcePath, previous))
		}
		return
	}
	if err := manifest.ValidatePath(path); err != nil {
		l.excludePath(path, fleet.FileFailed, err.Error())
		return
	}
	l.sourceByPath[path] = sourcePath
	l.sources = append(l.sources, api.Source{SourcePath: api.Path(sourcePath), Path: api.Path(path)})
	l.sizes = append(l.sizes, sizeBytes)
	l.totalBytes += sizeBytes
}

func (l *sourceList) excludePath(path string, state fleet.FileState, reason string) {
	l.excluded = append(l.excluded, api.File{Path: api.Path(path), State: state, Reason: reason})
}
