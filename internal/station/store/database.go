package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/station/store/snapshot"
	"courier/internal/storage/vfs"
)

const (
	scratchFileName = "snapshot.tmp"
	// commitPollInterval lets a writer without a journal end its transaction within maxCaptureCount attempts.
	commitPollInterval = 4 * time.Millisecond
)

// ErrDatabaseBusy wraps [ErrChanged]. It can last although the file does not change, and each attempt reads all of it.
var ErrDatabaseBusy = fmt.Errorf("%w: no consistent copy of the database is possible now", ErrChanged)

func (in *input) getSource() snapshot.Source {
	return snapshot.Source{FS: in.FS, Path: in.SourcePath, File: in.file}
}

// useConsistent calls use with a content that the input has had at one instant. For an SQLite database, that is its last commit.
func (s *Station) useConsistent(in *input, use func(*input) error) (err error) {
	if in.isDatabase, err = in.getSource().IsDatabase(); err != nil {
		return err
	}
	if in.isDatabase {
		if in.isIdleDatabase() { // One read is enough, unless a writer opens it meanwhile.
			if err := in.useUnchanged(use); !errors.Is(err, ErrChanged) {
				return err
			}
		}
		if err := s.useDatabase(in, use); !errors.Is(err, errOnlyMagic) {
			return err
		}
	}
	if in.readBytes = 0; in.IsGrowing || in.IsUnfinished {
		return in.useFrozen(use)
	}
	return in.useUnchanged(use)
}

func (in *input) isIdleDatabase() bool {
	if in.IsGrowing || in.IsUnfinished {
		return false
	}
	lease, err := in.FS.AcquireLease(in.SourcePath)
	if err != nil {
		return false
	}
	lease.Close()
	sidecars, err := snapshot.Capture(in.getSource())
	if err != nil {
		return false
	}
	defer sidecars.Close()
	return sidecars.IsIdle()
}

// errOnlyMagic reports a file without sidecars that SQLite cannot open, such as one that is being copied. It travels like any other.
var errOnlyMagic = errors.New("the file only starts like a database")

// useDatabase is [input.useFrozen] for a database.
func (s *Station) useDatabase(in *input, use func(*input) error) error {
	var sidecars *snapshot.Sidecars
	defer func() { sidecars.Close() }()
	frozen := newFrozenFile(in.file)
	frozen.captureRelated = func() (err error) {
		sidecars.Close()
		if sidecars, err = snapshot.Capture(in.getSource()); errors.Is(err, snapshot.ErrInTransaction) {
			time.Sleep(commitPollInterval)
		}
		return markUnusableInstant(err)
	}
	releaseCheckpoints := func() {}
	defer func() { releaseCheckpoints() }()
	frozen.prepareRetry = func() { // Only a database that is too busy for one attempt has its checkpoints delayed.
		releaseCheckpoints()
		releaseCheckpoints = in.getSource().HoldCheckpoints(in.ctx)
	}
	if !in.isIncrement { // An increment is no delivery, and is the only way out for a large database that never pauses.
		frozen.startRead = func() (func() error, error) {
			mark, err := snapshot.NewMark(in.getSource())
			return mark.Check, err
		}
	}
	err := frozen.useInstants(in, 0, func(main *input) error {
		database, err := s.applySidecars(main, sidecars)
		if errors.Is(err, snapshot.ErrDamaged) && sidecars.IsIdle() {
			return errOnlyMagic
		} else if err != nil {
			return err
		}
		defer database.Close()
		if err := s.checkSize(main); err != nil {
			return err
		}
		return use(main)
	})
	if errors.Is(err, ErrChanged) {
		return busyDatabaseError{err}
	}
	return err
}

// markUnusableInstant makes a [frozenFile] repeat the attempt that has ended with err, if a later one may succeed.
func markUnusableInstant(err error) error {
	if errors.Is(err, snapshot.ErrInTransaction) || errors.Is(err, snapshot.ErrSidecarChanged) {
		return unusableInstantError{err}
	}
	return err
}

// busyDatabaseError matches [ErrDatabaseBusy], and has the text of its cause.
type busyDatabaseError struct{ error }

func (e busyDatabaseError) Unwrap() []error { return []error{e.error, ErrDatabaseBusy} }

// applySidecars replaces the content of in with the snapshot that it returns.
func (s *Station) applySidecars(in *input, sidecars *snapshot.Sidecars) (*snapshot.Snapshot, error) {
	database, err := sidecars.Apply(in.ctx, in.file, in.info, s.options.FS, filepath.Join(s.options.Directory, scratchFileName))
	if err != nil {
		return nil, markUnusableInstant(err)
	}
	in.file, in.info = snapshotFile{in.file, database}, database.GetInfo()
	return database, nil
}

// snapshotFile reads a snapshot in the place of its main file. Close closes both.
type snapshotFile struct {
	vfs.File
	database *snapshot.Snapshot
}

func (f snapshotFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.database.ReadAt(data, offset)
}
func (f snapshotFile) Stat() (fs.FileInfo, error) { return f.database.GetInfo(), nil }

func (f snapshotFile) Close() error {
	f.database.Close()
	return f.File.Close()
}

// openAcceptedContent is openInput for a caller that compares the content with the hash of a version. It gives a database
// the content that an acceptance would, without protecting it against changes.
func (s *Station) openAcceptedContent(ctx context.Context, request Request) (*input, error) {
	in, err := openInput(ctx, s.options.FS, request)
	if err != nil {
		return nil, err
	}
	if err := s.includeSidecars(in); err != nil {
		return nil, errors.Join(err, in.file.Close())
	}
	return in, nil
}

// useAcceptedContent is [Station.useSource] with the content of openAcceptedContent.
func (s *Station) useAcceptedContent(ctx context.Context, request Request, use func(*input) error) error {
	return s.useSource(ctx, request, func(in *input) error {
		if err := s.includeSidecars(in); err != nil {
			return err
		}
		return use(in)
	})
}

// includeSidecars completes an open input for openAcceptedContent.
func (s *Station) includeSidecars(in *input) error {
	if snapshot.GetState(in.FS, in.SourcePath).IsSelfContained() {
		return nil
	}
	sidecars, err := snapshot.Capture(in.getSource())
	if err != nil {
		return markUnusableInstant(err)
	}
	defer sidecars.Close()
	main := *in
	if _, err = s.applySidecars(in, sidecars); err == nil {
		in.unfrozen = &main
	}
	return err
}

// An Acceptor is the part of a [Station] that [ClearSidecars] uses.
type Acceptor interface {
	Accept(ctx context.Context, request Request) (Result, error)
	GetLatest(path string) (*File, error)
}

// ClearSidecars follows the acceptance of database, a version of the source of request. It adds an empty version of each
// sidecar that has been accepted, as by release 0.4.0, because SQLite would apply it to this version at the base.
// Those are urgent: if the database arrives first, a program that opens it damages it.
func ClearSidecars(ctx context.Context, station Acceptor, request Request, database *File) error {
	for _, suffix := range snapshot.SidecarSuffixes {
		latest, err := station.GetLatest(request.Path + suffix)
		if err != nil {
			return err
		}
		if latest == nil || latest.SizeBytes == 0 && !latest.IsUnfinished && latest.State != fleet.FileExpired {
			continue
		}
		empty := Request{
			FS: vfs.NewMemory(), SourcePath: request.SourcePath + suffix, Path: request.Path + suffix, Priority: manifest.PriorityUrgent,
			LossTolerance: request.LossTolerance, PrecedesRestore: request.PrecedesRestore,
		}
		err = errors.Join(vfs.MkdirAllSynced(empty.FS, filepath.Dir(empty.SourcePath), 0o700),
			vfs.WriteFileAtomic(empty.FS, empty.SourcePath, nil, 0o600), empty.FS.Chtimes(empty.SourcePath, database.ModTime))
		if err != nil {
			return err
		}
		if empty.Expected, err = empty.FS.Stat(empty.SourcePath); err != nil {
			return err
		}
		if _, err := station.Accept(ctx, empty); err != nil {
			return fmt.Errorf("replace the obsolete sidecar of %q: %w", request.Path, err)
		}
	}
	return nil
}
