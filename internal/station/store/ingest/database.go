package ingest

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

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

func (in *Input) getSource() snapshot.Source {
	return snapshot.Source{FS: in.FS, Path: in.SourcePath, File: in.File}
}

// useConsistent calls use with a content that the input has had at one instant. For an SQLite database, that is its last commit.
func (o *Opener) useConsistent(in *Input, use func(*Input) error) (err error) {
	if in.IsDatabase, err = in.getSource().IsDatabase(); err != nil {
		return err
	}
	if in.IsDatabase {
		if in.isIdleDatabase() { // One read is enough, unless a writer opens it meanwhile.
			if err := in.UseUnchanged(use); !errors.Is(err, ErrChanged) {
				return err
			}
		}
		if err := o.useDatabase(in, use); !errors.Is(err, errOnlyMagic) {
			return err
		}
	}
	if in.ReadBytes = 0; in.IsGrowing || in.IsUnfinished {
		return in.useFrozen(use)
	}
	return in.UseUnchanged(use)
}

func (in *Input) isIdleDatabase() bool {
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
func (o *Opener) useDatabase(in *Input, use func(*Input) error) error {
	var sidecars *snapshot.Sidecars
	defer func() { sidecars.Close() }()
	frozen := newFrozenFile(in.File)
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
		releaseCheckpoints = in.getSource().HoldCheckpoints(in.Context)
	}
	if !in.IsIncrement { // An increment is no delivery, and is the only way out for a large database that never pauses.
		frozen.startRead = func() (func() error, error) {
			mark, err := snapshot.NewMark(in.getSource())
			return mark.Check, err
		}
	}
	err := frozen.useInstants(in, 0, func(main *Input) error {
		database, err := o.applySidecars(main, sidecars)
		if errors.Is(err, snapshot.ErrDamaged) && sidecars.IsIdle() {
			return errOnlyMagic
		} else if err != nil {
			return err
		}
		defer database.Close()
		if err := o.checkSize(main); err != nil {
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
func (o *Opener) applySidecars(in *Input, sidecars *snapshot.Sidecars) (*snapshot.Snapshot, error) {
	database, err := sidecars.Apply(in.Context, in.File, in.Info, o.fileSystem, filepath.Join(o.directory, scratchFileName))
	if err != nil {
		return nil, markUnusableInstant(err)
	}
	in.File, in.Info = snapshotFile{in.File, database}, database.GetInfo()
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

// OpenAcceptedContent is openInput for a caller that compares the content with the hash of a version. It gives a database
// the content that an acceptance would, without protecting it against changes.
func (o *Opener) OpenAcceptedContent(ctx context.Context, request Request) (*Input, error) {
	in, err := OpenInput(ctx, o.fileSystem, request)
	if err != nil {
		return nil, err
	}
	if err := o.includeSidecars(in); err != nil {
		return nil, errors.Join(err, in.File.Close())
	}
	return in, nil
}

// UseAcceptedContent is [Opener.useSource] with the content of openAcceptedContent.
func (o *Opener) UseAcceptedContent(ctx context.Context, request Request, use func(*Input) error) error {
	return o.useSource(ctx, request, func(in *Input) error {
		if err := o.includeSidecars(in); err != nil {
			return err
		}
		return use(in)
	})
}

// includeSidecars completes an open input for openAcceptedContent.
func (o *Opener) includeSidecars(in *Input) error {
	if snapshot.GetState(in.FS, in.SourcePath).IsSelfContained() {
		return nil
	}
	sidecars, err := snapshot.Capture(in.getSource())
	if err != nil {
		return markUnusableInstant(err)
	}
	defer sidecars.Close()
	main := *in
	if _, err = o.applySidecars(in, sidecars); err == nil {
		in.unfrozen = &main
	}
	return err
}
