package store

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"

	"courier/internal/station/store/ingest"
)

// restoreOlderVersions restores the lost versions that a later one of their path has superseded, if their source still
// starts with their bytes. Nobody offers such a version again. It reports whether any remains lost.
func (s *Station) restoreOlderVersions(ctx context.Context) (hasWorkLeft bool) {
	now := s.options.Now()
	s.mutex.Lock()
	lost := slices.DeleteFunc(slices.Collect(maps.Values(s.lostSources)), func(src *source) bool {
		return !src.isListed() || src.isInquiry() || src.loss == nil && src.layerLoss == nil
	})
	s.mutex.Unlock()
	for _, old := range lost {
		s.mutex.Lock()
		delay := old.retryAt.Sub(now)
		s.mutex.Unlock()
		if delay > 0 && delay <= lostContentRetryDelay {
			hasWorkLeft = true
			continue
		}
		if latest, err := s.GetLatest(old.secret.Path); err != nil || latest == nil || latest.Version <= old.secret.Version {
			continue
		}
		if err := s.restoreFromSource(ctx, old); err != nil {
			s.options.Logger.Debug("cannot restore a lost version from its source", "path", old.secret.Path, "file_id", old.ID, "error", err)
			hasWorkLeft = true
			s.mutex.Lock()
			old.retryAt = now.Add(replacementRetryDelay)
			if isContentLost(err) {
				old.retryAt = now.Add(lostContentRetryDelay)
			}
			s.mutex.Unlock()
		}
	}
	return hasWorkLeft
}

// restoreFromSource keeps the ID and the position of old among the versions of its path, or fails.
func (s *Station) restoreFromSource(ctx context.Context, old *source) error {
	file := old.describeFile()
	request := Request{FS: s.options.SourceFS, SourcePath: file.GetSourcePath(), Path: file.Path, Priority: old.Priority, LossTolerance: old.LossTolerance}
	unlockPath, err := s.lockedPaths.Lock(ctx, file.Path)
	if err != nil {
		return err
	}
	defer unlockPath()
	s.mutex.Lock()
	isLost := s.lostSources[old.ID] == old && old.isListed()
	s.mutex.Unlock()
	if !isLost {
		return nil
	}
	if old.secret.Delta != nil {
		return s.replaceFromSource(ctx, request, old)
	}
	return s.inputs.UseAcceptedContent(ctx, request, func(in *ingest.Input) error {
		a := &acceptance{Input: ingest.NewDerivedInput(ctx, request, in.File, old.getContentBytes(), old.secret.ModTime), lost: old}
		a.checkContent = func(digest [sha256.Size]byte) error {
			if a.encoded.Encoding != old.secret.Encoding || a.encoded.PayloadBytes != old.SizeBytes {
				return errContentDiffers
			}
			return expectDigest(old.secret.SHA256)(digest)
		}
		_, err := s.storeFile(a)
		return err
	})
}
