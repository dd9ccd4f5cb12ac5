package store

import (
	"cmp"
	"context"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// maxReissueBytes limits the copies of one call, which may exceed the quota until their originals expire.
const maxReissueBytes = 64 << 20

// ReissueLight accepts some of the pending files with the light JPEG model again without it, for a base that has returned to
// release 0.4.0. Each copy is a resend with a new ID. The result lists the originals whose copies no longer spread.
// Calls must not overlap with each other or with [Station.ReviewDeltas].
func (s *Station) ReissueLight(ctx context.Context, news News) Review {
	recoded, _ := s.classifyRecoded(news)
	var reissuedBytes int64
	var redundant []manifest.FileID
	for _, old := range s.selectReplaceable(recoded) {
		if reissuedBytes >= maxReissueBytes || ctx.Err() != nil {
			break
		}
		if s.hasDeliveredCopy(old, news) {
			redundant = append(redundant, old.ID)
			continue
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
	return Review{Expired: append(expired, redundant...), HasWorkLeft: len(recoded) > 0}
}

// hasDeliveredCopy reports whether a copy of old was settled by an ack before old expired.
func (s *Station) hasDeliveredCopy(old *source, news News) bool {
	file := old.describeFile()
	copies, _ := s.history.ListCopies(file.ContentKey()) // After an error, the base drops the second copy.
	return slices.ContainsFunc(copies, func(other *history.Entry) bool { return file.IsSameAcceptance(other) && news.IsDelivered(other.ID) })
}

// classifyRecoded returns the recoded versions that still need a copy, and the IDs to expire.
func (s *Station) classifyRecoded(news News) (versions []*source, expired []manifest.FileID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var recoded []*source
	copies := map[manifest.FileID]*source{}
	for _, src := range s.sources.All {
		if src.isOffered() && !src.secret.Encoding.HasLightModel {
			copies[src.secret.ResendOf] = src
		}
	}
	for _, src := range s.sources.All {
		if src.isOffered() && src.isVersion() && src.secret.Encoding.HasLightModel &&
			!news.IsDelivered(src.getFileID()) && !news.IsGivenUp(src.getFileID()) && !src.isExpiryRequested {
			recoded = append(recoded, src)
		}
	}
	for _, src := range recoded {
		if reissued := copies[src.getPosition()]; reissued == nil {
			versions = append(versions, src)
		} else if !s.shouldDeferExpiry(reissued, news) {
			expired = append(expired, src.ID)
		}
	}
	return versions, expired
}

// getPosition is [history.Entry.GetPosition].
func (src *source) getPosition() manifest.FileID { return cmp.Or(src.secret.ResendOf, src.getFileID()) }

func (s *Station) reissueVersion(ctx context.Context, old *source) error {
	file := old.describeFile()
	unlockPath, err := s.lockedPaths.Lock(ctx, file.Path)
	if err != nil {
		return err
	}
	defer unlockPath()
	latest, err := s.GetLatest(file.Path)
	if err != nil {
		return err
	}
	request := Request{SourcePath: file.GetSourcePath(), Path: file.Path, Priority: old.Priority, LossTolerance: old.LossTolerance, ResendOf: old.getPosition()}
	plan := &resendPlan{File: file, isNewest: latest == nil || latest.ID == file.ID}
	_, err = s.resendFromSpool(ctx, &acceptance{replaced: old, isReissue: true}, request, plan)
	return err
}
