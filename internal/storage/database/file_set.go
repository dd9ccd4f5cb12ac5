package database

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"

	sqlitevfs "github.com/ncruces/go-sqlite3/vfs"

	"courier/internal/storage/vfs"
)

const (
	// sqliteName is what SQLite calls the main file. The real path would need escaping.
	sqliteName    = "database"
	logSuffix     = "-wal"
	reserveSuffix = "-reserve"
	fileMode      = 0o600
)

// fileSet is the SQLite file system of one database: its main file and its write-ahead log.
type fileSet struct {
	fileSystem   vfs.FS
	path         string
	main, log    *bufferedFile
	reserveBytes int64
	hasReserve   bool
	// lastErr is the newest error that was returned to SQLite.
	lastErr error
}

// openFileSet reads emptyDatabase in place of a missing main file.
func openFileSet(fileSystem vfs.FS, path string, reserveBytes int64, emptyDatabase []byte) (*fileSet, error) {
	s := &fileSet{fileSystem: fileSystem, path: path, reserveBytes: reserveBytes}
	s.main, s.log = &bufferedFile{set: s, path: path}, &bufferedFile{set: s, path: path + logSuffix}
	err := errors.Join(s.main.open(), s.log.open())
	if err == nil && s.main.sizeBytes == 0 {
		if s.main.file != nil || s.log.file != nil {
			err = errors.Join(s.close(), Remove(fileSystem, path))
		}
		s.main.initialContent, s.main.sizeBytes, s.main.storedBytes = emptyDatabase, int64(len(emptyDatabase)), int64(len(emptyDatabase))
		s.log.sizeBytes, s.log.storedBytes = 0, 0
	}
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	// An earlier process may have left a write whose fsync failed.
	s.log.inheritedBytes = s.log.sizeBytes
	info, err := fileSystem.Stat(path + reserveSuffix)
	s.hasReserve = err == nil && info.Size() >= reserveBytes
	return s, nil
}

func (s *fileSet) close() error { return errors.Join(s.main.closeFile(), s.log.closeFile()) }

// writeWithReserve runs write, and on a full disk runs it again without the reserve.
func (s *fileSet) writeWithReserve(write func() error) error {
	err := write()
	if vfs.IsNoSpace(err) && s.fileSystem.Remove(s.path+reserveSuffix) == nil {
		s.hasReserve = false
		return write()
	}
	return err
}

// restoreReserve creates a missing reserve if that takes at most half of the free space. The next call repeats a failed attempt.
func (s *fileSet) restoreReserve() {
	if s.hasReserve || s.reserveBytes == 0 {
		return
	}
	if space, err := s.fileSystem.GetSpace(filepath.Dir(s.path)); err != nil || space.FreeBytes < 2*s.reserveBytes {
		return
	}
	s.hasReserve = nil == vfs.FillFileAtomic(s.fileSystem, s.path+reserveSuffix, fileMode, func(file vfs.File) error {
		// A file system that compresses would not allocate zeros.
		_, err := io.CopyN(io.NewOffsetWriter(file, 0), rand.NewChaCha8([32]byte{}), s.reserveBytes)
		return err
	})
}

// Open implements [sqlitevfs.VFS]. SQLite keeps its other files in memory.
func (s *fileSet) Open(name string, flags sqlitevfs.OpenFlag) (sqlitevfs.File, sqlitevfs.OpenFlag, error) {
	switch {
	case flags&sqlitevfs.OPEN_MAIN_DB != 0:
		return s.main, flags, nil
	case flags&sqlitevfs.OPEN_WAL != 0:
		return s.log, flags, nil
	default:
		return nil, flags, fmt.Errorf("%w: file %q with the flags %#x is neither the database nor its log", ErrDamaged, name, flags)
	}
}

// Delete implements [sqlitevfs.VFS]. SQLite deletes the log once all of it is durable in the main file, so it may return after a crash.
func (s *fileSet) Delete(name string, _ bool) error {
	if name != sqliteName+logSuffix || s.log.file == nil {
		return nil
	}
	return errors.Join(s.log.closeFile(), s.fileSystem.Remove(s.log.path))
}

// Access implements [sqlitevfs.VFS].
func (s *fileSet) Access(name string, _ sqlitevfs.AccessFlag) (bool, error) {
	return name == sqliteName+logSuffix && s.log.sizeBytes > 0, nil
}

// FullPathname implements [sqlitevfs.VFS].
func (s *fileSet) FullPathname(name string) (string, error) { return name, nil }
