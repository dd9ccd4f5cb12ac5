package cli

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/identity"
	"courier/internal/station/store/snapshot"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// sourceBatch is some regular files.
type sourceBatch struct {
	sources []api.Source
	sizes   []int64
	// excluded has the paths that are skipped or that cannot be sent.
	excluded []api.File
	// marker, unless nil, describes the only source.
	marker *api.MarkerRequest
}

// sourceList expands the arguments of send into regular files.
type sourceList struct {
	sourceBatch
	totalBytes int64
	// visit, unless it is nil, takes each batch of sendBatchSize sources.
	visit func(sourceBatch)
	// newestModTime is that of any file or directory.
	newestModTime time.Time
	// sidecars are the files that SQLite keeps beside a database.
	sidecars []api.Source

	ownDirectories config.OwnDirectories
	secretFiles    []fs.FileInfo
	// sourceByPath has the arguments that are files, the databases of sidecars, and the files below overlapping arguments.
	// No other file can collide, so the memory of a walk does not grow with its tree.
	sourceByPath  map[string]string
	isOverlapping bool // of the present argument
	// physicalDirectories caches [filepath.EvalSymlinks] for the parents of arguments.
	physicalDirectories map[string]string
	// sourceByDirectory has one of the sources below each ancestor of a path.
	sourceByDirectory map[string]string
}

// listSources walks arguments. It follows a symbolic link only if it is an argument itself.
func listSources(ctx context.Context, arguments []string, root, nodeDirectory string) (*sourceList, error) {
	list := &sourceList{}
	return list, list.addArguments(ctx, arguments, root, nodeDirectory)
}

// walkSources is listSources in batches. After a usage error it has visited none.
func walkSources(ctx context.Context, arguments []string, root, nodeDirectory string, visit func(sourceBatch)) error {
	list := &sourceList{visit: visit}
	err := list.addArguments(ctx, arguments, root, nodeDirectory)
	if err == nil {
		visit(list.sourceBatch)
	}
	return err
}

func (l *sourceList) addArguments(ctx context.Context, arguments []string, root, nodeDirectory string) (err error) {
	l.sourceByPath, l.sourceByDirectory, l.physicalDirectories = map[string]string{}, map[string]string{}, map[string]string{}
	l.ownDirectories, _ = config.FindOwnDirectories(vfs.OS, nodeDirectory) // The request to the daemon reports a missing directory.
	for _, name := range []string{identity.FileName, api.AccessFileName} {
		if info, err := os.Stat(filepath.Join(nodeDirectory, name)); err == nil {
			l.secretFiles = append(l.secretFiles, info)
		}
	}
	absolutePaths, paths := make([]string, len(arguments)), make([]string, len(arguments))
	for index, argument := range arguments {
		if absolutePaths[index], paths[index], err = resolveArgument(argument, root); err != nil {
			return err
		}
	}
	isOverlapping := findOverlappingPaths(paths)
	for index, argument := range arguments {
		path := paths[index]
		l.isOverlapping = isOverlapping[path]
		if sourcePath, info, err := l.locateSource(argument, absolutePaths[index]); err != nil {
			l.excludePath(path, fleet.FileFailed, err.Error())
		} else {
			l.addTree(ctx, sourcePath, path, info, fleet.FileFailed)
		}
	}
	l.excludeSidecars()
	return context.Cause(ctx)
}

// findOverlappingPaths returns those of paths that occur twice, or above or below another.
func findOverlappingPaths(paths []string) (isOverlapping map[string]bool) {
	isOverlapping = make(map[string]bool, len(paths))
	for _, path := range paths {
		_, isOverlapping[path] = isOverlapping[path]
	}
	for _, path := range paths {
		for ancestor := path; ancestor != "."; {
			ancestor = filepath.Dir(ancestor)
			if _, isArgument := isOverlapping[ancestor]; isArgument {
				isOverlapping[path], isOverlapping[ancestor] = true, true
			}
		}
	}
	return isOverlapping
}

// excludeSidecars skips each sidecar whose database is sent, and fails the others.
func (l *sourceList) excludeSidecars() {
	for _, sidecar := range l.sidecars {
		databasePath, _ := snapshot.CutSidecarSuffix(string(sidecar.Path))
		databaseSourcePath, _ := snapshot.CutSidecarSuffix(string(sidecar.SourcePath))
		if l.sourceByPath[databasePath] == databaseSourcePath {
			l.excludePath(string(sidecar.Path), fleet.FileSkipped, "an SQLite sidecar, which travels as a part of its database")
		} else {
			l.excludePath(string(sidecar.Path), fleet.FileFailed, fmt.Sprintf("an SQLite sidecar; send its database %q, whose copy includes it", databaseSourcePath))
		}
	}
}

// locateSource returns the path without links of the file that argument names, and perhaps its attributes.
func (l *sourceList) locateSource(argument, absolutePath string) (string, fs.FileInfo, error) {
	if parent, name := filepath.Split(absolutePath); argument == filepath.Clean(argument) && !strings.Contains(argument, "..") {
		if _, isKnown := l.physicalDirectories[parent]; !isKnown {
			l.physicalDirectories[parent], _ = filepath.EvalSymlinks(parent) // The general case reports an error.
		}
		sourcePath := filepath.Join(l.physicalDirectories[parent], name)
		if info, err := os.Lstat(sourcePath); err == nil && info.Mode().IsRegular() && filepath.IsAbs(sourcePath) {
			return sourcePath, info, nil
		}
	}
	info, err := os.Stat(argument)
	if err == nil && info.IsDir() && !l.ownDirectories.Contains(info) { // addTree reports the others.
		err = l.ownDirectories.CheckSource(vfs.OS, argument)
	}
	if err != nil {
		return "", nil, err
	}
	sourcePath, err := filepath.EvalSymlinks(absolutePath)
	return sourcePath, nil, err
}

// makeAbsolute is [filepath.Abs], except that ".." after a symbolic link means what it means to the kernel.
func makeAbsolute(path string) (string, error) {
	index := strings.LastIndex("/"+path+"/", "/../")
	if index < 0 {
		return filepath.Abs(path)
	}
	parent, rest := path[:index+len("..")], path[index+len(".."):]
	if !filepath.IsAbs(parent) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		parent = workingDirectory + "/" + parent // filepath.Join would remove "..".
	}
	lexical, _ := filepath.EvalSymlinks(filepath.Clean(parent)) // It need not exist.
	if physical, err := filepath.EvalSymlinks(parent); err == nil && physical != lexical {
		parent = physical
	}
	return filepath.Join(parent, rest), nil
}

// resolveArgument returns the absolute path of argument and its path relative
// to root, which defaults to the parent of argument.
func resolveArgument(argument, root string) (absolutePath, path string, err error) {
	if argument == "" {
		// An unset shell variable must not select the working directory.
		return "", "", newUsageError("a PATH argument is empty")
	}
	if absolutePath, err = makeAbsolute(argument); err != nil {
		return "", "", err
	}
	absoluteRoot := filepath.Dir(absolutePath)
	if root != "" {
		if absoluteRoot, err = makeAbsolute(root); err != nil {
			return "", "", err
		}
	}
	if path, err = filepath.Rel(absoluteRoot, absolutePath); err == nil && !filepath.IsLocal(path) {
		// The root only names the files, so it may also be a parent of the link through which argument leads.
		if absoluteRoot, err = filepath.Abs(root); err == nil {
			path, err = filepath.Rel(absoluteRoot, absolutePath)
		}
	}
	if err != nil || !filepath.IsLocal(path) {
		return "", "", newUsageError("%q is outside --root %q", argument, root)
	}
	return absolutePath, path, nil
}

// addTree adds sourcePath and its descendants. specialState is the state of
// sourcePath if it is of a type that cannot be sent, which is a failure only for an argument. info may be nil.
func (l *sourceList) addTree(ctx context.Context, sourcePath, path string, info fs.FileInfo, specialState fleet.FileState) {
	var err error
	if info == nil {
		info, err = os.Lstat(sourcePath)
	}
	isArgument := specialState == fleet.FileFailed
	if err == nil && info.ModTime().After(l.newestModTime) {
		l.newestModTime = info.ModTime()
	}
	switch {
	case (err != nil || info.Mode().IsRegular()) && snapshot.IsSidecar(vfs.OS, sourcePath): // A journal can vanish at any time.
		l.sidecars = append(l.sidecars, api.Source{SourcePath: api.Path(sourcePath), Path: api.Path(path)})
		databasePath, _ := snapshot.CutSidecarSuffix(path)
		databaseSourcePath, _ := snapshot.CutSidecarSuffix(sourcePath)
		if database, err := os.Lstat(databaseSourcePath); err == nil && database.Mode().IsRegular() && !isArgument && !l.isOverlapping {
			l.sourceByPath[databasePath] = databaseSourcePath
		}
	case err != nil:
		l.excludePath(path, fleet.FileFailed, err.Error())
	case slices.ContainsFunc(l.secretFiles, func(secret fs.FileInfo) bool { return os.SameFile(info, secret) }):
		l.excludePath(path, specialState, "the node's own key")
	case info.Mode().IsRegular():
		l.addFile(sourcePath, path, info.Size(), isArgument || l.isOverlapping)
	case info.Mode()&fs.ModeSymlink != 0:
		l.excludePath(path, specialState, "symbolic link")
	case !info.IsDir():
		l.excludePath(path, specialState, "special file (pipe, socket or device)")
	case l.ownDirectories.Contains(info):
		l.excludePath(path, specialState, "the node's own directory")
	case ctx.Err() == nil:
		entries, err := os.ReadDir(sourcePath)
		if err != nil {
			l.excludePath(path, fleet.FileFailed, err.Error())
		}
		if config.IsNodeDirectory(entries) {
			l.excludePath(path, specialState, "a node directory or a copy of one")
			return
		}
		// Joining cleans the whole path for each file.
		sourcePrefix, prefix := strings.TrimSuffix(filepath.Join(sourcePath, "x"), "x"), strings.TrimSuffix(filepath.Join(path, "x"), "x")
		for _, entry := range entries {
			l.addTree(ctx, sourcePrefix+entry.Name(), prefix+entry.Name(), nil, fleet.FileSkipped)
		}
	}
}

// claimPath reports whether no earlier source conflicts with path.
func (l *sourceList) claimPath(sourcePath, path string) bool {
	if previous, found := l.sourceByPath[path]; found {
		if previous != sourcePath {
			l.excludePath(path, fleet.FileFailed, fmt.Sprintf("%q would get the same path as %q; pass a common --root", sourcePath, previous))
		}
		return false
	}
	rival := l.sourceByDirectory[path]
	for ancestor := range history.IterateAncestors(path) {
		rival = cmp.Or(rival, l.sourceByPath[ancestor])
	}
	if rival != "" {
		l.excludePath(path, fleet.FileFailed, fmt.Sprintf("%q and %q would need one path as a file and as a directory; pass a common --root", sourcePath, rival))
		return false
	}
	for ancestor := range history.IterateAncestors(path) {
		l.sourceByDirectory[ancestor] = sourcePath
	}
	l.sourceByPath[path] = sourcePath
	return true
}

func (l *sourceList) addFile(sourcePath, path string, sizeBytes int64, needsClaim bool) {
	if err := manifest.ValidatePath(path); err != nil {
		l.excludePath(path, fleet.FileFailed, err.Error())
		return
	} else if needsClaim && !l.claimPath(sourcePath, path) {
		return
	}
	l.sources = append(l.sources, api.Source{SourcePath: api.Path(sourcePath), Path: api.Path(path)})
	l.sizes = append(l.sizes, sizeBytes)
	l.totalBytes += sizeBytes
	if l.visit != nil && len(l.sources) == sendBatchSize {
		l.visit(l.sourceBatch)
		l.sourceBatch = sourceBatch{}
	}
}

func (l *sourceList) excludePath(path string, state fleet.FileState, reason string) {
	l.excluded = append(l.excluded, api.File{Path: api.Path(path), State: state, Reason: reason})
}
