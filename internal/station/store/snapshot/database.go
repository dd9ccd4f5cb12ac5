// Package snapshot turns an SQLite database and its sidecar files into one self-contained file.
//
// It never connects to the user's database, because even a read-only connection creates files beside it and takes locks
// that fail a writer's commits. The caller supplies the content that the main file had at one instant. [Capture] pairs that
// with the write-ahead log or the rollback journal, and [Sidecars.Apply] lets SQLite recover the pair as after a crash,
// on a private file system. journal/sqlite-snapshots.md has the reasons.
package snapshot

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"courier/internal/storage/vfs"
)

const (
	logSuffix     = "-wal"
	journalSuffix = "-journal"
	indexSuffix   = "-shm"

	databaseMagic = "SQLite format 3\x00"
	journalMagic  = "\xd9\xd5\x05\xf9\x20\xa1\x63\xd7"
	// logMagic is followed by a byte that gives the byte order of the checksums.
	logMagic = "\x37\x7f\x06"
)

// SidecarSuffixes name the files that SQLite keeps beside a database.
var SidecarSuffixes = []string{logSuffix, journalSuffix, indexSuffix}

// CutSidecarSuffix returns the path of the database to which path would belong.
func CutSidecarSuffix(path string) (databasePath string, hasSuffix bool) {
	for _, suffix := range SidecarSuffixes {
		if databasePath, hasSuffix = strings.CutSuffix(path, suffix); hasSuffix {
			return databasePath, true
		}
	}
	return "", false
}

// openRegular opens path for reading. The error is [fs.ErrNotExist] for another type of file, because a FIFO would block.
func openRegular(fileSystem vfs.FS, path string) (vfs.File, error) {
	if info, err := fileSystem.Stat(path); err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() {
		return nil, fs.ErrNotExist
	}
	return fileSystem.OpenFile(path, os.O_RDONLY, 0)
}

// readMagic returns the first bytes of the file at path, and false if it cannot be read.
func readMagic(fileSystem vfs.FS, path string) (magic []byte, isReadable bool) {
	file, err := openRegular(fileSystem, path)
	if err != nil {
		return nil, false
	}
	defer file.Close()
	magic, err = readStart(file, len(databaseMagic))
	return magic, err == nil
}

// readStart returns up to maxBytes from the start of file.
func readStart(file io.ReaderAt, maxBytes int) ([]byte, error) {
	start := make([]byte, maxBytes)
	readBytes, err := file.ReadAt(start, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return start[:readBytes], err
}

func isZero(data []byte) bool { return len(bytes.Trim(data, "\x00")) == 0 }

// HasMagic reports whether content starts like a database.
func HasMagic(content []byte) bool { return bytes.HasPrefix(content, []byte(databaseMagic)) }

// hasDatabaseMagic also recognizes a database within its first transaction, which writes the first page last.
func hasDatabaseMagic(fileSystem vfs.FS, path string, magic []byte) bool {
	if !isZero(magic) {
		return HasMagic(magic)
	}
	magic, hasJournal := readMagic(fileSystem, path+journalSuffix)
	return hasJournal && (isZero(magic[:min(len(magic), len(journalMagic))]) || bytes.HasPrefix(magic, []byte(journalMagic)))
}

// IsDatabase reports whether path is a readable SQLite database without encryption.
func IsDatabase(fileSystem vfs.FS, path string) bool {
	magic, isReadable := readMagic(fileSystem, path)
	return isReadable && hasDatabaseMagic(fileSystem, path, magic)
}

// IsSidecar reports whether path has the name of a sidecar of an existing database. Such a file must not travel:
// SQLite would apply it to whichever version of the database lies beside it.
func IsSidecar(fileSystem vfs.FS, path string) bool {
	databasePath, hasSuffix := CutSidecarSuffix(path)
	return hasSuffix && IsDatabase(fileSystem, databasePath)
}

// HasPages reports whether the file at path is a log or a journal that SQLite would apply to a database.
func HasPages(fileSystem vfs.FS, path string) bool {
	magic, _ := readMagic(fileSystem, path)
	return bytes.HasPrefix(magic, []byte(logMagic)) || bytes.HasPrefix(magic, []byte(journalMagic))
}

// State is what the sidecars add to the attributes of a database. The zero value is that of a self-contained file.
type State struct {
	// LogStamp is zero unless the write-ahead log has content. A commit changes it, and not the database.
	LogStamp vfs.Stamp
	// HasJournal reports a rollback journal with the pages of an unfinished transaction.
	HasJournal bool
}

// GetState describes the sidecars of the database at path. It returns the zero value for any other file.
func GetState(fileSystem vfs.FS, path string) (state State) {
	if info, err := fileSystem.Stat(path + logSuffix); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		state.LogStamp = vfs.GetStamp(info)
	}
	state.HasJournal = HasPages(fileSystem, path+journalSuffix)
	if state.IsSelfContained() || !IsDatabase(fileSystem, path) {
		return State{}
	}
	return state
}

// IsSelfContained reports that a snapshot has the bytes of the main file.
func (s State) IsSelfContained() bool { return s == State{} }

// AdjustInfo returns info, which describes the main file, with the modification time that a snapshot would have.
func (s State) AdjustInfo(info fs.FileInfo) fs.FileInfo {
	if s.LogStamp == (vfs.Stamp{}) || !s.LogStamp.ModTime.After(info.ModTime()) {
		return info
	}
	return adjustedInfo{info, info.Size(), s.LogStamp.ModTime}
}

type adjustedInfo struct {
	fs.FileInfo
	sizeBytes int64
	modTime   time.Time
}

func (i adjustedInfo) Size() int64        { return i.sizeBytes }
func (i adjustedInfo) ModTime() time.Time { return i.modTime }
