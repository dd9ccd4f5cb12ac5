package store

import (
	"context"
	"errors"

	"courier/internal/storage/history"
	"courier/internal/storage/recordlog"
)

// GetLatestFromSource returns the newest version of path that was read from sourcePath, or nil. It scans the history.
func (s *Station) GetLatestFromSource(ctx context.Context, path, sourcePath string) (latest *File, _ error) {
	err := s.ListFiles(ctx, history.Filter{SkipsVersionLookup: true}, func(file *File) error {
		if file.Path == path && file.GetSourcePath() == sourcePath && (latest == nil || file.Version > latest.Version) {
			latest = file
		}
		return nil
	})
	if errors.Is(err, recordlog.ErrDamaged) { // Maintain repairs and reports it.
		err = nil
	}
	return latest, err
}
