package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"syscall"
	"time"

	"courier/internal/storage/vfs"
)

// The bytes that SQLite locks on Unix; see https://sqlite.org/fileformat.html and https://sqlite.org/walformat.html.
const (
	reservedLockOffset = 1<<30 + 1
	sharedLockOffset   = 1<<30 + 2
	sharedLockBytes    = 510
	// A checkpoint needs an exclusive lock on this byte of the index to write to the database. A commit needs none.
	firstReadLockOffset = 123
	// A FULL, RESTART or TRUNCATE checkpoint holds both of these bytes while it waits for that lock, and so blocks commits.
	writeLockOffset, checkpointLockOffset = 120, 121
)

const (
	// headerBytes covers the salt of a log and the nonce of a journal, which change before any page in them is overwritten.
	headerBytes = 32
	// maxBufferedJournalBytes limits a journal that is read at once, because its transaction may end within milliseconds.
	maxBufferedJournalBytes = 1 << 20

	lockPollInterval = time.Millisecond
	maxLockPollCount = 2000
)

var (
	// ErrInTransaction reports a database that may have uncommitted pages which no file can undo.
	ErrInTransaction = errors.New("an SQLite writer has locked it and keeps no journal on disk, as with journal_mode=MEMORY or OFF")
	// ErrSidecarChanged reports a log or a journal that was reused before it was read. A later attempt may succeed.
	ErrSidecarChanged = errors.New("SQLite has restarted its log or journal during the copy")
)

// Source is the main file of what may be a database.
type Source struct {
	FS vfs.FS
	// Path has no symbolic link as its last element, because SQLite keeps the sidecars beside the target.
	Path string
	File vfs.File
}

// IsDatabase is [IsDatabase] for an open file.
func (s Source) IsDatabase() (bool, error) {
	magic, err := readStart(s.File, len(databaseMagic))
	return err == nil && len(magic) > 0 && hasDatabaseMagic(s.FS, s.Path, magic), err
}

// HoldCheckpoints keeps checkpoints from changing the main file until release is called, as a long query does. It only
// makes a copy more likely to succeed, so it does nothing if the database has no index or a checkpoint does not end,
// and it gives way to a checkpoint that blocks commits.
func (s Source) HoldCheckpoints(ctx context.Context) (release func()) {
	index, err := openRegular(s.FS, s.Path+indexSuffix)
	if err != nil {
		return func() {}
	}
	for range maxLockPollCount {
		if err := index.LockRangeShared(firstReadLockOffset, 1); !errors.Is(err, vfs.ErrLocked) || ctx.Err() != nil {
			break
		}
		time.Sleep(lockPollInterval)
	}
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	poller.Go(func() {
		defer index.Close() // That releases the lock.
		for ctx.Err() == nil && (!index.IsRangeWriteLocked(checkpointLockOffset, 1) || !index.IsRangeWriteLocked(writeLockOffset, 1)) {
			time.Sleep(lockPollInterval)
		}
	})
	return func() {
		cancel()
		poller.Wait()
	}
}

// Sidecars are the log and the journal of a database at one instant.
type Sidecars struct {
	source       Source
	log, journal *sidecar // nil if SQLite would not apply the file
	// hasWriter reports that a process was writing to the main file.
	hasWriter bool
}

// A sidecar keeps the content that it had at its capture for as long as its header stays the same. It may grow meanwhile.
type sidecar struct {
	file    vfs.File // nil if content is in memory
	content io.ReaderAt
	header  []byte
	info    fs.FileInfo
}

// Capture opens the sidecars of source. The main file must have one content from before the call until after it.
// It takes no lock. The error wraps [ErrInTransaction] or [ErrSidecarChanged] if the instant is unusable.
func Capture(source Source) (_ *Sidecars, err error) {
	s := &Sidecars{source: source, hasWriter: source.File.IsRangeWriteLocked(sharedLockOffset, sharedLockBytes)}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	// Such a writer has rolled back any earlier journal, and cannot write to the main file without the exclusive lock.
	isOnlyReserved := !s.hasWriter && source.File.IsRangeWriteLocked(reservedLockOffset, 1) && !source.File.IsRangeWriteLocked(sharedLockOffset, sharedLockBytes)
	var hasLog, hasJournal bool
	if s.log, hasLog, err = openSidecar(source.FS, source.Path+logSuffix); err != nil {
		return nil, err
	}
	if !isOnlyReserved {
		if s.journal, hasJournal, err = openSidecar(source.FS, source.Path+journalSuffix); err != nil {
			return nil, err
		}
	}
	if s.hasWriter && !hasLog && !hasJournal {
		return nil, ErrInTransaction
	}
	if s.journal != nil && s.journal.info.Size() <= maxBufferedJournalBytes {
		if err := s.journal.readIntoMemory(); err != nil {
			return nil, err
		}
	}
	return s, source.checkPath()
}

// checkPath fails if the sidecars at the path belong to another file.
func (s Source) checkPath() error {
	opened, openedErr := s.File.Stat()
	named, namedErr := s.FS.Stat(s.Path)
	if err := errors.Join(openedErr, namedErr); err != nil || vfs.IsSameFile(opened, named) {
		return err
	}
	return fmt.Errorf("%w: the database was replaced", ErrSidecarChanged)
}

// openSidecar returns no sidecar for a file that exists, but is empty or starts with a zero as an unused journal does.
func openSidecar(fileSystem vfs.FS, path string) (_ *sidecar, exists bool, _ error) {
	file, err := openRegular(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENAMETOOLONG) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	header, headerErr := readStart(file, headerBytes)
	info, statErr := file.Stat()
	if err := errors.Join(headerErr, statErr); err != nil || len(header) == 0 || header[0] == 0 {
		return nil, true, errors.Join(err, file.Close())
	}
	return &sidecar{file: file, content: file, header: header, info: info}, true, nil
}

func (s *sidecar) readIntoMemory() error {
	content, err := readStart(s.file, int(s.info.Size()))
	if err := errors.Join(err, s.checkHeader()); err != nil {
		return err
	}
	s.closeFile()
	s.content = bytes.NewReader(content)
	return nil
}

// checkHeader returns [ErrSidecarChanged] unless every read so far has returned the captured content.
func (s *sidecar) checkHeader() error {
	if s == nil || s.file == nil {
		return nil
	}
	header, err := readStart(s.file, headerBytes)
	if err == nil && !bytes.Equal(header, s.header) {
		return ErrSidecarChanged
	}
	return err
}

func (s *sidecar) closeFile() {
	if s != nil && s.file != nil {
		_ = s.file.Close() // Nothing was written.
		s.file = nil
	}
}

// IsIdle reports that the main file is the whole database, and that no process was writing to it.
func (s *Sidecars) IsIdle() bool { return s.log == nil && s.journal == nil && !s.hasWriter }

// Close releases the files. It does nothing if s is nil.
func (s *Sidecars) Close() {
	if s != nil {
		s.log.closeFile()
		s.journal.closeFile()
	}
}
