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
	content, err := s.openContent(old.ID)
	if err != nil {
		return err
	}
	defer content.closeFiles()
	request := Request{
		SourcePath: file.GetSourcePath(), Path: file.Path, Priority: old.Priority, LossTolerance: old.LossTolerance,
		Again: true, ResendOf: old.getPosition(), IsUnfinished: file.IsUnfinished,
	}
	a := &acceptance{latest: file, replaced: old, isReissue: true, checkContent: old.checkDigest}
	if latest != nil && latest.ID != file.ID { // the copy must not take the path
		request.Again = false
		a.version = file.Version
	}
	a.input = newDerivedInput(ctx, request, content, content.sizeBytes, file.ModTime)
	_, err = s.storeFile(a)
	return err
}
