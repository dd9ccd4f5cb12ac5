package base

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"courier/internal/api"
	"courier/internal/base/store/delivery"
	"courier/internal/base/store/tree"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func (s *Service) listExpectedFiles(ctx context.Context, query api.FileQuery, emit func(api.ExpectedFile) error) error {
	filter, err := s.parseArchiveQuery(query)
	if err == nil {
		err = s.reportUnverifiable(filter, func(gap api.Verification) error { return emit(api.ExpectedFile{IfMissing: gap}) })
	}
	if err != nil {
		return err
	}
	return s.history.Scan(ctx, filter, func(entry *history.Entry) (err error) {
		if !s.deliveries.HasFile(entry) {
			return nil
		}
		path, isVersion := s.deliveries.LocateRelative(entry)
		file := api.ExpectedFile{
			Path: api.Path(path), SizeBytes: entry.SizeBytes, SHA256: entry.SHA256[:], IsVersion: isVersion, HasStub: s.deliveries.HasStub(entry),
			IfMissing: api.Verification{
				ID: entry.ID.String(), Result: api.VerifyMissing, IsSuperseded: entry.IsSuperseded, MayBeUploaded: s.deliveries.MayBeUploadedByEarlierRelease(entry.ID),
			},
		}
		if entry.IsSuperseded {
			if file.IsRepeated, err = s.deliveries.HasLaterCopy(entry); err != nil {
				return err
			}
		}
		return emit(file)
	})
}

// A Follower is a member of a base group that has the delivered files, but does not run the base.
type Follower struct {
	FS     vfs.FS
	Layout tree.Layout
	// ListExpected streams [api.ExpectedFilesEndpoint] of the leader.
	ListExpected func(ctx context.Context, visit func(api.ExpectedFile) error) error
	// WaitForChanges returns once the follower has applied the changes that the leader has made so far.
	WaitForChanges func(context.Context)
}

// VerifyFollower serves [api.VerifyEndpoint] with the files of f. It reports a failure only if that occurs twice at one
// location, because the follower lags, and a delivery can move a file after the leader has listed it.
func VerifyFollower(ctx context.Context, f Follower, emit func(api.Verification) error) error {
	if err := f.Layout.CheckMounted(f.FS); err != nil {
		return err
	}
	failures, err := f.verifyFiles(ctx, nil, emit)
	for err == nil && len(failures) > 0 {
		f.WaitForChanges(ctx)
		failures, err = f.verifyFiles(ctx, failures, emit)
	}
	return err
}

// failureLocations has the [api.ExpectedFile.IsVersion] of each file that was not intact, by ID.
type failureLocations map[string]bool

// verifyFiles checks the files in previous, or all if that is nil, and returns those that need another check.
func (f Follower) verifyFiles(ctx context.Context, previous failureLocations, emit func(api.Verification) error) (failureLocations, error) {
	var mutex sync.Mutex
	failures := failureLocations{}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(delivery.MaxVerifiedFiles)
	listErr := f.ListExpected(ctx, func(file api.ExpectedFile) error {
		wasVersion, hasFailed := previous[file.IfMissing.ID]
		if previous != nil && !hasFailed {
			return nil
		} else if len(file.SHA256) != sha256.Size {
			return emit(file.IfMissing)
		}
		readers.Go(func() error {
			switch result := f.verifyFile(ctx, file); {
			case ctx.Err() != nil:
				return ctx.Err()
			case result.Result == api.VerifyMissing && file.IsRepeated:
				return nil
			case result.Result == api.VerifyIntact || hasFailed && wasVersion == file.IsVersion:
				return emit(result)
			}
			mutex.Lock()
			defer mutex.Unlock()
			failures[file.IfMissing.ID] = file.IsVersion
			return nil
		})
		return nil
	})
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	return failures, listErr
}

func (f Follower) verifyFile(ctx context.Context, file api.ExpectedFile) api.Verification {
	directory := f.Layout.OutputDirectory
	if file.IsVersion {
		directory = f.Layout.GetVersionsDirectory()
	}
	path := filepath.Join(directory, string(file.Path))
	result := api.Verification{ID: file.IfMissing.ID, Result: api.VerifyIntact}
	switch err := delivery.VerifyFile(ctx, f.FS, path, file.SizeBytes, [sha256.Size]byte(file.SHA256)); {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, delivery.ErrChanged) && file.HasStub:
		result = file.IfMissing
	case errors.Is(err, delivery.ErrChanged):
		result.Result, result.Reason = api.VerifyChanged, err.Error()
	case err != nil:
		result.Result, result.Reason = api.VerifyUnreadable, err.Error()
	}
	result.Destination = api.Path(path)
	return result
}
