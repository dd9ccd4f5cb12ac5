package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/store/quota"
)

const (
	// maxConcurrentReplacements lets small replacements share commits.
	maxConcurrentReplacements = 16
	// maxReplacementsPerReview keeps a whole archive from delaying the expiries.
	maxReplacementsPerReview = 4096
)

// News is what the fleet has told the station about its files.
type News struct {
	IsDelivered func(manifest.FileID) bool
	// IsUnusable reports a delta that the base cannot apply, or that blocks the bytes which it waits for.
	IsUnusable func(manifest.FileID) bool
	// IsGivenUp reports a file that an operator has expired with the fleet key.
	IsGivenUp func(manifest.FileID) bool
	// IsSpreading reports a replacement that is not protected yet, and for which every relay has room.
	IsSpreading func(manifest.Header) bool
	IsProtected func(manifest.Header) bool
	// CanArrive reports a payload that reaches the base without the station, and without space that an expiry frees.
	CanArrive func(manifest.Header) bool
	// MayArrive reports a payload of which the base and the relays, overdue ones included, have enough pieces.
	MayArrive func(manifest.Header) bool
	// HasFullHolder reports that a relay which is not missing has pieces of the ID, no room for SizeBytes more, and
	// noticeably more room once freedBytes are expired.
	HasFullHolder func(payload manifest.Header, freedBytes int64) bool
	// ExceedsRelays, if not nil, reports a payload that the relays which are not missing could not hold even if they were empty.
	ExceedsRelays func(manifest.Header) bool
	// MayHaveLostSuccessor, if not nil, reports a payload to which a version that the store has lost may refer.
	MayHaveLostSuccessor func(manifest.FileID) bool
	// IsCatchingUp reports a restored store that has yet to hear what it has lost, and what the relays have.
	IsCatchingUp bool
	// HasUnheardRelays reports a restored store that does not know yet what some relay has.
	HasUnheardRelays bool
	// LacksBasis reports the basis ID of a delta that the base has tried and failed to apply.
	LacksBasis func(manifest.FileID) bool
}

// Review is the result of [Station.ReviewDeltas].
type Review struct {
	// Expired has the IDs that the station must now expire. A version that is expired only so that it can
	// travel whole comes with its [manifest.MarkUnusable], and stays pending.
	Expired []manifest.FileID
	// HasWorkLeft reports a version that still awaits its replacement.
	HasWorkLeft bool
}

// ReviewDeltas replaces the versions whose deltas are unusable, and lists what should no longer travel.
// Calls must not overlap.
func (s *Station) ReviewDeltas(ctx context.Context, news News) Review {
	hasLostVersions := s.restoreOlderVersions(ctx)
	review := s.replaceUnusable(ctx, news)
	review.HasWorkLeft = review.HasWorkLeft || hasLostVersions || news.IsCatchingUp || news.HasUnheardRelays && len(review.Expired) > 0
	review.Expired = s.SelectExpirable(review.Expired, news)
	s.rewindTips(ctx, review.Expired, news)
	return review
}

func (s *Station) replaceUnusable(ctx context.Context, news News) Review {
	unusable, expired := s.classifyDeltas(news)
	if len(unusable) == 0 {
		return Review{Expired: expired}
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentReplacements)
	for _, version := range s.selectReplaceable(unusable) {
		group.Go(func() error {
			if err := s.replaceVersion(ctx, version); !errors.Is(err, piece.ErrQuotaExceeded) {
				return err
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil && ctx.Err() == nil {
		s.options.Logger.Warn("cannot send content that the base lacks", "error", err)
	}

	unusable, expired = s.classifyDeltas(news)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, version := range unusable {
		switch {
		case version.isInquiry() && version.replacementLoss != nil:
			expired = append(expired, version.ID)
		case version.status == statusPending && !version.isInquiry() && version.getLoss() == nil:
			// Its layers have every byte, and freeing the relays lets the replacements before it make room.
			expired = append(expired, version.ID, manifest.MarkUnusable(version.ID))
		}
	}
	return Review{expired, len(unusable) > 0}
}

// classifyDeltas returns the versions that need a replacement, and the IDs to expire in any case.
func (s *Station) classifyDeltas(news News) (unusable []*source, expired []manifest.FileID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	results := map[*source]bool{}
	var isUnusable func(*source) bool
	isUnusable = func(src *source) bool {
		result, isKnown := results[src]
		if isKnown {
			return result
		}
		result = src.status == statusWithdrawn || news.IsUnusable(src.ID) && !s.awaitsVersion(src, news) ||
			!src.isVersion() && src.loss != nil && !s.precedesVersion(src)
		if !result && src.hasPrevious() && !src.isInquiry() && !news.IsDelivered(src.secret.Delta.Previous) {
			previous := s.findPrevious(src)
			result = !previous.isUnsettled() || !previous.isVersion() && isUnusable(previous)
		}
		results[src] = result
		return result
	}

	for _, src := range s.deltas.sources {
		if src.isVersion() && src.status != statusPending && src.hasPrevious() {
			expired = append(expired, s.listIncrements(src.secret.Delta.Previous)...)
		}
		switch {
		case src.status == statusRetained && s.awaitsExpiry(src):
			expired = append(expired, src.ID, src.getFileID())
		case src.status == statusRetained || news.IsDelivered(src.ID):
		case src.status == statusObsolete && src.ID.IsFile():
			expired = append(expired, src.ID, manifest.MarkUnusable(src.ID))
		case src.status == statusObsolete || news.IsDelivered(src.getFileID()):
			expired = append(expired, src.ID)
		case src.isExpiryRequested || news.IsGivenUp(src.getFileID()):
			src.isExpiryRequested = true
			expired = append(expired, src.ID)
		case !isUnusable(src):
		case !src.isVersion():
			expired = append(expired, src.ID)
		case src.secret.Delta.HasReference() || src.status == statusWithdrawn:
			unusable = append(unusable, src)
		}
	}
	return unusable, expired
}

// precedesVersion reports whether an unsettled version needs the increment src. The caller holds s.mutex.
func (s *Station) precedesVersion(src *source) bool { return s.findNextVersion(src).isUnsettled() }

// findNextVersion returns the first version of the chain from src on, or nil. The caller holds s.mutex.
func (s *Station) findNextVersion(src *source) *source {
	for src != nil && !src.isVersion() {
		src = s.deltas.successors[src.ID]
	}
	return src
}

// selectReplaceable returns the versions to attempt now, the most urgent and oldest first. Of those that
// may not fit it selects one, so that waiting for space reads little.
func (s *Station) selectReplaceable(versions []*source) (selected []*source) {
	slices.SortFunc(versions, func(a, b *source) int {
		return cmp.Or(slices.Index(quota.PrioritiesByRank, a.Priority)-slices.Index(quota.PrioritiesByRank, b.Priority),
			cmp.Compare(a.AcceptedAt, b.AcceptedAt), a.ID.Compare(b.ID))
	})
	now, availableBytes, hasOversize := s.options.Now(), s.GetStatistics().AvailableBytes, false
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, version := range versions {
		delay := version.retryAt.Sub(now)
		isOversize := version.getContentBytes() > availableBytes && (version.isInquiry() || !s.mayExceedQuota())
		if (delay <= 0 || delay > lostContentRetryDelay) && (!isOversize || !hasOversize) && len(selected) < maxReplacementsPerReview {
			selected = append(selected, version)
			hasOversize = hasOversize || isOversize
			availableBytes -= version.getContentBytes()
		}
	}
	return selected
}

// GiveUp prepares an operator's expiry of the file id. It returns the IDs under which the file's own bytes travel.
func (s *Station) GiveUp(id manifest.FileID) []manifest.FileID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ids := []manifest.FileID{id}
	if src := s.findSource(id); src != nil {
		src.isExpiryRequested = true
		ids = append(ids, src.ID)
		if src.isVersion() && src.hasPrevious() {
			ids = append(ids, s.listIncrements(src.secret.Delta.Previous)...)
		}
	}
	return ids
}

// GetRevision returns a number that changes whenever a source, a member or a bundle is added, settled or lost.
func (s *Station) GetRevision() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.deltas.revision + s.backlog.GetRevision()
}
