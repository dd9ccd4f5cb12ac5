package mirror

import (
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"courier/internal/storage/vfs"
)

// An Area is a replicated directory. Each member may have it at another path.
type Area struct {
	Name, Path string
	// IsContent marks an area of delivered files, which other programs may add to and remove from. In any other area
	// the members have the same files, except for those that end with [vfs.TemporarySuffix].
	IsContent bool
	// HasStateLinks marks a content area whose hard links to the other areas show their writes on every member. Such a link
	// must be removed before its target is removed or replaced.
	HasStateLinks bool
	// HasUniqueNames marks a content area in which no name is reused for another file.
	HasUniqueNames bool
	// IsRequired marks an area that is never created, because its absence means that its disk is not mounted.
	IsRequired bool
	// MayHaveOtherData marks an area that can be a disk with other uses. A copy removes nothing but the content of the
	// subdirectories that it lists, and skips what it may not read.
	MayHaveOtherData bool
}

// Layout names the directories of a member. All paths are absolute and clean.
type Layout struct {
	// Areas are copied in this order, so the areas with the targets of hard links come first.
	Areas []Area
	// LocalPaths are files and directories that are not replicated, even inside an area. One may end with "*".
	LocalPaths []string
	// Directory has the files of this package, and SetAsideDirectory receives what is in the way of a delivery. Both are on
	// the file system of the content areas.
	Directory, SetAsideDirectory string
	// IntentPath is the replicated file that has [vfs.RenameDescription.Intent].
	IntentPath string
}

// A name is the name of an area, followed by a path inside it. It is the same on all members.
type name string

func (n name) getParent() name { return name(filepath.Dir(string(n))) }

func (n name) isRoot() bool { return !strings.Contains(string(n), "/") }

func isInside(directory, path string) bool {
	return strings.HasPrefix(path, directory) && (len(path) == len(directory) || path[len(directory)] == '/')
}

// findName returns "" for a local path.
func (l *Layout) findName(path string) name {
	var found *Area
	for index := range l.Areas {
		if area := &l.Areas[index]; isInside(area.Path, path) && (found == nil || len(area.Path) > len(found.Path)) {
			found = area
		}
	}
	if found == nil || !found.IsContent && strings.HasSuffix(path, vfs.TemporarySuffix) ||
		slices.ContainsFunc(l.LocalPaths, func(local string) bool {
			prefix, isPattern := strings.CutSuffix(local, "*")
			return len(local) > len(found.Path) && (isInside(local, path) || isPattern && strings.HasPrefix(path, prefix))
		}) {
		return ""
	}
	return name(found.Name + path[len(found.Path):])
}

// findArea returns nil unless n is a valid name.
func (l *Layout) findArea(n name) *Area {
	for index := range l.Areas {
		if area := &l.Areas[index]; isInside(area.Name, string(n)) && filepath.Clean(string(n)) == string(n) {
			return area
		}
	}
	return nil
}

func (l *Layout) isContent(n name) bool { return l.findArea(n).IsContent }

// mayBeForeign reports whether another program may have made or taken n.
func (l *Layout) mayBeForeign(n name) bool {
	area := l.findArea(n)
	return area.IsContent || area.MayHaveOtherData && n.getParent().isRoot() && !n.isRoot()
}

// locate requires a valid name.
func (l *Layout) locate(n name) string {
	area := l.findArea(n)
	return area.Path + string(n[len(area.Name):])
}

func (l *Layout) getContentDirectory() string { return l.Directory + "/content" }

func (l *Layout) getChangeLogPath() string { return filepath.Join(l.Directory, "changes.log") }

func (l *Layout) getTermPath() string { return filepath.Join(l.Directory, "term") }

// The suffixes of the files in the content directory.
const (
	segmentSuffix = ".segment" // the operations of a command
	blobSuffix    = ".blob"    // the bytes of a large file
	stagedSuffix  = ".staged"  // a file that a command will rename into a content area
	markerSuffix  = ".marker"  // says that a segment's staged files exist, and at the leader where
	exportSuffix  = ".export"  // a file that a running export may need
	importSuffix  = ".import"  // a file that an import will rename into a content area
)

// placingSuffix follows the path of a state file while this package writes it.
const placingSuffix = ".group" + vfs.TemporarySuffix

// The kernel creates or renames one file of a directory at a time. Runs of staged and imported files therefore take turns in
// subdirectories of the content directory.
const (
	shardCount       = 8
	shardRunLength   = 256
	shardCycleLength = shardCount * shardRunLength
)

// listContentDirectories returns the content directory, and then its shards.
func (l *Layout) listContentDirectories() []string {
	paths := []string{l.getContentDirectory()}
	for index := range uint64(shardCount) {
		paths = append(paths, l.locateShard(index*shardRunLength))
	}
	return paths
}

func (l *Layout) locateShard(number uint64) string {
	return l.getContentDirectory() + "/" + strconv.FormatUint(number/shardRunLength%shardCount, 10)
}

func (l *Layout) locateContent(id serial, suffix string) string {
	if suffix == stagedSuffix || suffix == importSuffix {
		return l.locateShard(id.number) + "/" + id.String() + suffix
	}
	return l.getContentDirectory() + "/" + id.String() + suffix
}
