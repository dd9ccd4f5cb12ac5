package tree

import (
	"path"
	"path/filepath"
	"strings"

	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// MaxVersionNameBytes limits the part of a name in versions/ that follows the file ID.
const MaxVersionNameBytes = 100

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

func (l Layout) JoinWorkPath(names ...string) string {
	directory := l.WorkDirectory
	if directory == "" {
		directory = filepath.Join(l.OutputDirectory, "..")
	}
	return filepath.Join(directory, filepath.Join(names...))
}

func (l Layout) GetStagingDirectory() string  { return l.JoinWorkPath("staging") }
func (l Layout) GetVersionsDirectory() string { return l.JoinWorkPath("versions") }
func (l Layout) GetLogDirectory() string      { return l.JoinWorkPath("delivery-log") }
func (l Layout) GetDeliveryLogPath() string {
	return filepath.Join(l.GetLogDirectory(), "deliveries.log")
}
func (l Layout) GetJournalPath() string { return filepath.Join(l.GetStagingDirectory(), "journal.log") }

// GetFactReplicaPath returns the file for the facts that the delivery of the staged files depends on.
func (l Layout) GetFactReplicaPath() string { return filepath.Join(l.GetStagingDirectory(), "facts") }

// ListContentDirectories returns the directories that have the bytes of files, as opposed to records about them.
func (l Layout) ListContentDirectories() []string {
	return []string{
		l.OutputDirectory, l.GetStagingDirectory(), l.GetVersionsDirectory(), l.GetUnconfirmedDirectory(), l.GetBasisDirectory(), l.JoinWorkPath(GrowingDirectoryName),
		l.GetUploadingDirectory(), l.GetDuplicatesDirectory(), l.GetOverwrittenDirectory(), l.GetGroupDirectory(), l.GetSetAsideDirectory(),
	}
}

// GetGroupDirectory returns where a member of a base group keeps the content that it has yet to apply or that others lack.
func (l Layout) GetGroupDirectory() string { return l.JoinWorkPath("group") }

// GetSetAsideDirectory returns where a member of a base group moves what is in the way of the leader's files.
func (l Layout) GetSetAsideDirectory() string { return l.JoinWorkPath("set-aside") }

// ListAckedDirectories returns the directories that have acked bytes or the intent of a delivery, and last the one with the delivery log.
func (l Layout) ListAckedDirectories() []string {
	return append(l.ListContentDirectories(), l.GetLogDirectory())
}

// GetIndexPath returns the replica of the history that is in IndexDirectory.
func (l Layout) GetIndexPath() string { return filepath.Join(l.IndexDirectory, "index.log") }

func (l Layout) ListHistoryPaths() []string {
	return []string{l.GetIndexPath(), l.GetDeliveryLogPath()}
}

// A Path is a path below a directory that already exists and is trusted.
type Path struct{ Root, Relative string }

func (p Path) String() string { return filepath.Join(p.Root, p.Relative) }

func (p Path) GetParent() Path { return Path{p.Root, filepath.Dir(p.Relative)} }

func (p Path) IsRoot() bool { return p.Relative == "." }

func (l Layout) GetOutputPath(entry *history.Entry) Path {
	return Path{l.OutputDirectory, filepath.Join(entry.StationName, entry.Path)}
}

// GetVersionPath returns a name that is unique and valid on every file system.
func (l Layout) GetVersionPath(entry *history.Entry) Path {
	name := strings.Map(func(r rune) rune {
		if r == '.' || r == '-' || '0' <= r && r <= '9' || 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' {
			return r
		}
		return '_'
	}, path.Base(entry.Path))
	name = strings.TrimRight(name[max(0, len(name)-MaxVersionNameBytes):], ".")
	return Path{l.GetVersionsDirectory(), filepath.Join(entry.StationName, entry.ID.String()+"-"+name)}
}

// GetDeliveryPath returns the path to which entry is renamed from staging.
func (l Layout) GetDeliveryPath(entry *history.Entry) Path {
	if entry.Outcome == history.Delivered {
		return l.GetOutputPath(entry)
	}
	return l.GetVersionPath(entry)
}

// ListWorkStateDirectories returns the directories of the work directory that have logs.
func (l Layout) ListWorkStateDirectories() []string {
	return []string{l.GetStagingDirectory(), l.GetLogDirectory()}
}

// ListHistoryDirectories returns the directories that each have a replica of the history.
func (l Layout) ListHistoryDirectories() []string {
	return []string{l.IndexDirectory, l.GetLogDirectory()}
}

func (l Layout) GetUploadingDirectory() string { return l.JoinWorkPath("uploading") }

func (l Layout) JoinUploadingPath(id manifest.FileID, names ...string) string {
	return filepath.Join(l.GetUploadingDirectory(), id.String(), filepath.Join(names...))
}

func (l Layout) GetBudgetPath() string { return filepath.Join(l.GetLogDirectory(), "basis-budget") }

func (l Layout) GetBasisDirectory() string { return l.JoinWorkPath("basis") }

func (l Layout) GetOverwrittenDirectory() string { return l.JoinWorkPath("overwritten") }

// GetUndoLogPath returns the file that keeps the acked bytes that the deltas of a chain have overwritten.
func (l Layout) GetUndoLogPath(stationName string, chainID manifest.FileID) string {
	return filepath.Join(l.GetOverwrittenDirectory(), stationName, chainID.String()+".undo")
}

const GrowingDirectoryName = "growing"

func (l Layout) GetGrowingPath(entry *history.Entry) Path {
	return Path{l.JoinWorkPath(), filepath.Join(GrowingDirectoryName, entry.StationName, entry.Path)}
}

func (l Layout) GetDuplicatesDirectory() string { return l.JoinWorkPath("duplicates") }

// ListRetentionPaths returns the location that mirrors the output tree, and a unique one in case that is unavailable.
func (l Layout) ListRetentionPaths(entry *history.Entry) (paths []string) {
	if manifest.ValidatePath(entry.Path) == nil {
		paths = append(paths, filepath.Join(l.GetDuplicatesDirectory(), l.GetOutputPath(entry).Relative))
	}
	return append(paths, filepath.Join(l.GetDuplicatesDirectory(), l.GetVersionPath(entry).Relative))
}

func (l Layout) GetUnconfirmedDirectory() string { return l.JoinWorkPath("unconfirmed") }

func (l Layout) GetUnconfirmedPath(id manifest.FileID) string {
	return filepath.Join(l.GetUnconfirmedDirectory(), id.String())
}

// ListRunNames returns the names that the file of a repeated run can have in the directory of its upload copy.
func (l Layout) ListRunNames(entry *history.Entry) []string {
	return []string{"run/" + filepath.Base(l.GetDeliveryPath(entry).String()), "run/" + filepath.Base(l.GetVersionPath(entry).String())}
}
