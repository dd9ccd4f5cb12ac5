package store

import (
	"path"
	"path/filepath"
	"strings"

	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

const (
	dataSuffix = ".part"
	// encodedSuffix replaces dataSuffix for the data pieces of a compressed file.
	encodedSuffix = ".encoded"
	paritySuffix  = ".parity"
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
func (l Layout) deliveryLogPath() string   { return filepath.Join(l.logDirectory(), "deliveries.log") }
func (l Layout) journalPath() string       { return filepath.Join(l.stagingDirectory(), "journal.log") }

// GetFactReplicaPath returns the file for the facts that the delivery of the staged files depends on.
func (l Layout) GetFactReplicaPath() string { return filepath.Join(l.stagingDirectory(), "facts") }

// ListContentDirectories returns the directories that have the bytes of files, as opposed to records about them.
func (l Layout) ListContentDirectories() []string {
	return []string{
		l.OutputDirectory, l.stagingDirectory(), l.versionsDirectory(), l.unconfirmedDirectory(), l.basisDirectory(), l.joinWorkPath(growingDirectoryName),
		l.uploadingDirectory(), l.duplicatesDirectory(),
	}
}

// ListAckedDirectories returns the directories that have acked bytes or the intent of a delivery, and last the one with the delivery log.
func (l Layout) ListAckedDirectories() []string {
	return append(l.ListContentDirectories(), l.logDirectory())
}

func (l Layout) stagedPath(id manifest.FileID, suffix string) string {
	return filepath.Join(l.stagingDirectory(), id.String()+suffix)
}

// GetIndexPath returns the replica of the history that is in IndexDirectory.
func (l Layout) GetIndexPath() string { return filepath.Join(l.IndexDirectory, "index.log") }

func (l Layout) historyPaths() []string {
	return []string{l.GetIndexPath(), l.deliveryLogPath()}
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
