package store

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/station/store/snapshot"
	"courier/internal/storage/vfs"
)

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
