package base

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"time"

	"courier/internal/api"
	"courier/internal/storage/history"
)

// maxGrowingFailures ends a pass, so that a dead uplink does not cost a timeout for every growing file.
const maxGrowingFailures = 8

// uploadGrowingFiles gives the delivery hook the growing files that have changed, with a pause of
// growing_upload_interval before each pass, until ctx ends. Such a run is no delivery and frees nothing.
func (s *Service) uploadGrowingFiles(ctx context.Context) {
	for interval := s.Config.GrowingUploadInterval.Duration; s.hook != nil && interval > 0; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
			s.growingUploadErr.Store(new(s.announceGrowingFiles(ctx)))
		}
	}
}

// announceGrowingFiles takes the files in random order, so that some that always fail block no other.
func (s *Service) announceGrowingFiles(ctx context.Context) (lastErr error) {
	files, failureCount := s.store.ListGrowing(history.Filter{}), 0
	for _, index := range rand.Perm(len(files)) {
		file := files[index]
		err := s.hook.announceGrowth(ctx, file, func() bool {
			_, err := s.FS.Lstat(file.Location)
			return !errors.Is(err, fs.ErrNotExist)
		})
		if err != nil {
			lastErr = fmt.Errorf("%s: %w", api.Path(file.Path).Quote(), err)
			failureCount++
		}
		if failureCount == maxGrowingFailures || ctx.Err() != nil {
			break
		}
	}
	return lastErr
}
