package store

import (
	"cmp"
	"context"

	"courier/internal/format/manifest"
)

// maxReissueBytes limits the copies that wait beside their originals for the expiry of those.
const maxReissueBytes = 64 << 20

// ReissueRecoded accepts some of the pending files with recoded JPEG scans again without recoding, for a base
// that has been rolled back. Such a base cannot open a replacement either, so each copy is a resend with a new
// ID. The result lists the originals. Calls must not overlap with each other or with [Station.ReviewDeltas].
func (s *Station) ReissueRecoded(ctx context.Context, news News) Review {
	recoded, _ := s.classifyRecoded(news)
	var reissuedBytes int64
	for _, old := range s.selectReplaceable(recoded) {
		if reissuedBytes >= maxReissueBytes || ctx.Err() != nil {
			break
		}
		reissuedBytes += old.getContentBytes()
		if err := s.reissueVersion(ctx, old); err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("cannot convert a recoded file for the base's older release; upgrade the base", "path", old.secret.Path, "error", err)
			s.mutex.Lock()
			old.retryAt = s.options.Now().Add(lostContentRetryDelay)
			s.mutex.Unlock()
		}
	}
	recoded, expired := s.classifyRecoded(news)
	return Review{Expired: expired, HasWorkLeft: len(recoded) > 0}
}

// classifyRecoded returns the recoded versions that still need a copy, and the IDs of the other recoded sources.
func (s *Station) classifyRecoded(news News) (versions []*source, expired []manifest.FileID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var recoded []*source
	hasCopy := map[manifest.FileID]bool{}
	for _, src := range s.sources.All {
		switch {
		case !src.isOffered():
		case src.secret.Encoding.RecodedChunkCount == 0:
			hasCopy[src.secret.ResendOf] = true
		case !news.IsDelivered(src.getFileID()) && !news.IsGivenUp(src.getFileID()) && !src.isGivenUp:
			recoded = append(recoded, src)
		}
	}
	for _, src := range recoded {
		if src.isVersion() && !hasCopy[src.getPosition()] {
			versions = append(versions, src)
		} else {
			expired = append(expired, src.ID)
		}
	}
	return versions, expired
}

// getPosition is [history.Entry.GetPosition].
func (src *source) getPosition() manifest.FileID { return cmp.Or(src.secret.ResendOf, src.getFileID()) }

func (s *Station) reissueVersion(ctx context.Context, old *source) error {
	file := old.describeFile()
	unlockPath, err := s.lockPath(ctx, file.Path)
	if err != nil {
		return err
	}
	defer unlockPath()
	latest, err := s.GetLatest(file.Path)
	if err != nil {
		return err
	}
	request := Request{
		SourcePath: file.GetSourcePath(), Path: file.Path, Priority: old.Priority, LossTolerance: old.LossTolerance,
		Again: true, ResendOf: old.getPosition(),
	}
	_, err = s.storeResend(ctx, &acceptance{replaced: old, isReissue: true}, request, &file, latest == nil || latest.ID == file.ID)
	return err
}

// storeResend completes a, and stores the spool's content of file under a new ID. Unless isLatest, the resend keeps
// its version number and lacks [manifest.Secret.Again], so that the base puts it in the versions directory.
func (s *Station) storeResend(ctx context.Context, a *acceptance, request Request, file *File, isLatest bool) (*source, error) {
	a.latest = *file
	request.IsUnfinished = file.IsUnfinished
	if !isLatest {
		request.Again = false
		a.version = file.Version
	}
	content, err := s.openContent(file.ID)
	if err != nil {
		return nil, err
	}
	defer content.closeFiles()
	a.input = newDerivedInput(ctx, request, content, content.sizeBytes, file.ModTime)
	a.checkContent = expectDigest(file.SHA256)
	return s.storeFile(a)
}
