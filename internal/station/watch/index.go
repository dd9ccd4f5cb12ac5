package watch

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/database"
)

// The index keeps the verifications of a large tree on disk, in one row for each directory or part of one. It is a cache like the state
// file: after any error, the files are compared again. docs/formats/station.md describes it.

var indexMigrations = []string{
	`CREATE TABLE directories (key INTEGER PRIMARY KEY, volume INTEGER NOT NULL, entries BLOB NOT NULL)`,
	`CREATE TABLE parts (key INTEGER PRIMARY KEY, directory INTEGER NOT NULL, first_name BLOB NOT NULL)`,
}

// An indexEntry is a verification, and the version that has the file's content.
type indexEntry struct {
	fingerprint fingerprint
	digest      uint64
	version     manifest.FileID
}

func compareEntries(a, b indexEntry) int { return cmp.Compare(a.fingerprint, b.fingerprint) }

func appendIndexEntry(b []byte, entry indexEntry) []byte {
	return manifest.AppendFileID(wire.AppendUint64(wire.AppendUint64(b, entry.fingerprint), entry.digest), entry.version)
}

func readIndexEntry(d *wire.Decoder) indexEntry {
	return indexEntry{fingerprint(d.ReadUint64()), d.ReadUint64(), manifest.ReadFileID(d)}
}

// A directoryKey is a hash of a relative path, and for a later [directoryPart] also of its first name.
type directoryKey uint64

func computeDirectoryKey(relativePath string) directoryKey {
	return directoryKey(shortenDigest(sha256.Sum256([]byte(relativePath))))
}

// indexedDirectory is what memory holds of a row.
type indexedDirectory struct {
	volumeID uint64 // [directory.volumeID]
	lastScan uint32
}

// index is guarded by Watcher.scanMutex.
type index struct {
	db          *database.DB // nil until the first row
	directories map[directoryKey]indexedDirectory
	parts       map[directoryKey]directoryPart // of the rows that are not the first of their directory
}

func (w *Watcher) getIndexPath() string { return strings.TrimSuffix(w.getStatePath(), ".log") + ".db" }

// loadIndex reads the keys of an existing index.
func (w *Watcher) loadIndex() {
	w.index.directories, w.index.parts = map[directoryKey]indexedDirectory{}, map[directoryKey]directoryPart{}
	if _, err := w.options.FS.Stat(w.getIndexPath()); errors.Is(err, fs.ErrNotExist) {
		return
	}
	w.useIndex(func(tx *database.Tx) {
		for row := range tx.Query("SELECT key, volume FROM directories") {
			w.index.directories[directoryKey(row.GetInt(0))] = indexedDirectory{volumeID: uint64(row.GetInt(1))}
		}
		for row := range tx.Query("SELECT key, directory, first_name FROM parts") {
			w.index.parts[directoryKey(row.GetInt(0))] = directoryPart{directoryKey(row.GetInt(1)), string(row.GetBytes(2))}
		}
	})
}

// useIndex runs body in a transaction, and reports whether that has succeeded. It discards a damaged index.
func (w *Watcher) useIndex(body func(*database.Tx)) (isDone bool) {
	var err error
	if w.index.db == nil {
		w.index.db, err = database.Open(w.options.FS, w.getIndexPath(), database.Options{Migrations: indexMigrations})
	}
	if err == nil {
		err = w.index.db.Transact(func(tx *database.Tx) error {
			body(tx)
			return nil
		})
	}
	if errors.Is(err, database.ErrDamaged) {
		w.closeIndex()
		clear(w.index.directories)
		clear(w.index.parts)
		w.options.Logger.Warn("the index of a watched directory is damaged; its files are compared again",
			"error", errors.Join(err, database.Remove(w.options.FS, w.getIndexPath())))
	}
	return err == nil
}

// readEntries returns the entries of a directory in the order of their fingerprints.
func (w *Watcher) readEntries(key directoryKey) (entries []indexEntry) {
	known, exists := w.index.directories[key]
	if !exists {
		return nil
	}
	known.lastScan = w.scanNumber
	w.index.directories[key] = known
	isRead := w.useIndex(func(tx *database.Tx) {
		for row := range tx.Query("SELECT entries FROM directories WHERE key = ?", key) {
			d := wire.NewDecoder(row.GetBytes(0))
			if entries = wire.ReadList(d, readIndexEntry); d.Finish() != nil {
				entries = nil
			}
		}
	})
	if !isRead {
		return nil
	}
	return entries
}

// writeEntries replaces the row of a directory, and reports whether it has.
func (w *Watcher) writeEntries(key directoryKey, part directoryPart, volumeID uint64, entries []indexEntry) (isDone bool) {
	if len(entries) == 0 {
		delete(w.index.directories, key)
		delete(w.index.parts, key)
		return w.useIndex(func(tx *database.Tx) {
			tx.Exec("DELETE FROM directories WHERE key = ?", key)
			tx.Exec("DELETE FROM parts WHERE key = ?", key)
		})
	}
	slices.SortFunc(entries, compareEntries)
	isDone = w.useIndex(func(tx *database.Tx) {
		tx.Exec("INSERT OR REPLACE INTO directories VALUES (?, ?, ?)", key, volumeID, wire.AppendList(nil, entries, appendIndexEntry))
		if part.firstName != "" {
			tx.Exec("INSERT OR IGNORE INTO parts VALUES (?, ?, ?)", key, part.directory, []byte(part.firstName))
		}
	})
	if isDone && part.firstName != "" {
		w.index.parts[key] = part
	}
	if isDone {
		w.index.directories[key] = indexedDirectory{volumeID, w.scanNumber}
	}
	return isDone
}

// forgetUnseenDirectories is forgetUnseenFiles for the index.
func (s *scan) forgetUnseenDirectories() {
	for key, known := range s.index.directories {
		unseenScans, isUnmounted := s.scanNumber-known.lastScan, known.volumeID != 0 && !s.seenVolumes[known.volumeID]
		if unseenScans > 0 && !s.isIncomplete && !isUnmounted || unseenScans > maxUnseenScans {
			s.writeEntries(key, directoryPart{}, 0, nil)
		}
	}
}

// syncIndex must precede a rewrite of the state file, which forgets what has moved to the index.
func (w *Watcher) syncIndex() error {
	if w.index.db == nil {
		return nil
	}
	return w.index.db.Sync()
}

func (w *Watcher) closeIndex() {
	if w.index.db != nil {
		_ = w.index.db.Close() // syncIndex has reported a failure.
		w.index.db = nil
	}
}
