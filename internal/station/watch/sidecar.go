package watch

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	stationstore "courier/internal/station/store"
	"courier/internal/storage/vfs"
)

// clearDeletedSidecars accepts an empty version of each accepted sidecar that SQLite has deleted beside the task's file.
// At the base, SQLite would apply the obsolete log or journal to the next version of the database.
func (t *task) clearDeletedSidecars(ctx context.Context) error {
	for _, suffix := range sidecarSuffixes {
		request := t.newRequest(t.file.relativePath + suffix)
		latest, err := t.options.Station.GetLatest(request.Path)
		if err != nil {
			return err
		}
		// The database still needs a sidecar that remove_when has deleted.
		if latest == nil || !latest.IsUnfinished && (latest.SizeBytes == 0 || t.removesFiles()) {
			continue
		}
		_, err = t.source.Lstat(request.SourcePath)
		if !errors.Is(err, fs.ErrNotExist) || !stationstore.IsSQLiteDatabase(t.source, t.getSourcePath(t.file.relativePath)) {
			continue
		}
		request.FS, request.Priority = vfs.NewMemory(), t.file.priority
		err = errors.Join(vfs.MkdirAllSynced(request.FS, filepath.Dir(request.SourcePath), 0o700),
			vfs.WriteFileAtomic(request.FS, request.SourcePath, nil, 0o600), request.FS.Chtimes(request.SourcePath, t.file.modTime))
		if err != nil {
			return err
		}
		if request.Expected, err = request.FS.Stat(request.SourcePath); err != nil {
			return err
		}
		if _, err := t.options.Station.Accept(ctx, request); err != nil {
			return err
		}
	}
	return nil
}
