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

// ReissueRecoded accepts some of the pending files with recoded JPEG scans or deltas again without those, for a base
// that has been rolled back. Such a base cannot open a replacement either, so each copy is a resend with a new
// ID. The result lists the originals whose copies no longer spread.
// Calls must not overlap with each other or with [Station.ReviewDeltas].
func (s *Station) ReissueRecoded(ctx context.Context, news News) Review {
	return s.reissueSources(ctx, news, s.needsNewBase)
}

// ReissueLight is [Station.ReissueRecoded] for the files with the light model, and a base that has returned to release 0.4.0.
func (s *Station) ReissueLight(ctx context.Context, news News) Review {
	return s.reissueSources(ctx, news, func(src *source) bool { return src.secret.Encoding.HasLightModel })
}

// reissueSources calls needsNewBase with s.mutex.
func (s *Station) reissueSources(ctx context.Context, news News, needsNewBase func(*source) bool) Review {
	recoded, _ := s.classifyRecoded(news, needsNewBase)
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
	recoded, expired := s.classifyRecoded(news, needsNewBase)
	return Review{Expired: append(expired, redundant...), HasWorkLeft: len(recoded) > 0}
}

// hasDeliveredCopy reports whether a copy of old was settled by an ack before old expired.
func (s *Station) hasDeliveredCopy(old *source, news News) bool {
	file := old.describeFile()
	copies, _ := s.history.ListCopies(file.ContentKey()) // After an error, the base drops the second copy.
	return slices.ContainsFunc(copies, func(other *history.Entry) bool { return file.IsSameAcceptance(other) && news.IsDelivered(other.ID) })
}

// classifyRecoded returns the recoded versions that still need a copy, and the IDs to expire.
func (s *Station) classifyRecoded(news News, needsNewBase func(*source) bool) (versions []*source, expired []manifest.FileID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var recoded []*source
	copies := map[manifest.FileID]*source{}
	for _, src := range s.sources.All {
		if src.isOffered() && !needsNewBase(src) {
			copies[src.secret.ResendOf] = src
		}
	}
	for _, src := range s.sources.All {
		reissued := copies[src.ID] // The successor that required it may have expired first.
		if src.isOffered() && (needsNewBase(src) || reissued != nil && reissued.AcceptedAt == src.AcceptedAt) &&
			!news.IsDelivered(src.getFileID()) && !news.IsGivenUp(src.getFileID()) && !src.isExpiryRequested {
			recoded = append(recoded, src)
		}
	}
	for _, src := range recoded {
		switch reissued := copies[src.getPosition()]; {
		case reissued == nil && src.isVersion():
			versions = append(versions, src)
		case !src.isVersion() && s.precedesVersion(src):
		case reissued == nil || !s.shouldDeferExpiry(reissued, news):
			expired = append(expired, src.ID)
		}
	}
	return versions, expired
}

// needsNewBase reports whether release 0.2.0 rejects the manifest of src. It requires s.mutex.
func (s *Station) needsNewBase(src *source) bool {
	isChained := func(other *source) bool {
		return other != nil && other.secret.Delta != nil && other.secret.Delta.IsChained
	}
	return src.secret.Encoding.RecodedChunkCount > 0 || src.isReplacement() || isChained(src) || isChained(s.deltas.successors[src.ID])
}

func (s *Station) isBaseOutdated() bool {
	return s.options.GetRecodingConditions != nil && s.options.GetRecodingConditions().IsBaseOutdated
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
