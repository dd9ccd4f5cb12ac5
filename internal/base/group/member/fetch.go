package member

import (
	"cmp"
	"errors"
	"maps"
	"time"

	"courier/internal/base/group"
	"courier/internal/base/group/mirror"
)

const (
	// A member fetches only so many large files and segments ahead of their commits. A segment takes many descriptors, and a
	// slow member would otherwise have all that the others have committed meanwhile.
	maxFileFetchCount    = mirror.MaxCopyAheadCount
	maxSegmentFetchCount = 8
	// A member that is copying the directories fetches content ahead only if the leader has asked this often, and so needs it.
	urgentRequestCount = 3
)

// A commit needs content only on a majority. The other followers leave large content to those with the lowest IDs, and later
// fetch it from them, so that the leader of three sends it only once.
const (
	// A follower would lag too long behind the ack of a file above maxDeferredBytes.
	minDeferredBytes = 1 << 20
	maxDeferredBytes = 1 << 30
	// It fetches the content after all if the others are slower than minDeferredBytesPerSecond after minDeferral. Every ack
	// waits for the segments before it, so it then defers none for segmentDeferralPause.
	segmentDeferralPause      = 30 * time.Second
	minDeferredBytesPerSecond = 32 << 20
	minDeferral               = 400 * time.Millisecond
)

type fetchKey struct{ term, number uint64 }

type fetch struct {
	requestCount                  int
	firstRequestedAt, requestedAt time.Time
	isRunning                     bool
	sizeBytes                     int64
	// isCopiedAhead distinguishes a large file from a segment.
	isCopiedAhead bool
}

func (r *replicaRun) startFetches(requests []group.ContentRequest, isCopying bool) {
	if len(requests) == 0 {
		return
	}
	maps.DeleteFunc(r.fetches, func(_ fetchKey, f *fetch) bool { return !f.isRunning && time.Since(f.requestedAt) > handoverTimeout })
	freeCountByIsCopyAhead := map[bool]int{true: maxFileFetchCount, false: maxSegmentFetchCount}
	var deferredBytes int64
	for _, f := range r.fetches {
		if f.isRunning {
			freeCountByIsCopyAhead[f.isCopiedAhead]--
		} else if f.isCopiedAhead {
			deferredBytes += f.sizeBytes
		}
	}
	mayDefer := r.hasPreferredFollowers()
	for _, request := range requests {
		key := fetchKey{request.Term, request.Number}
		f := cmp.Or(r.fetches[key], &fetch{firstRequestedAt: time.Now()})
		f.sizeBytes, f.isCopiedAhead = mirror.MeasureContent(request.Description)
		r.fetches[key], f.requestCount, f.requestedAt = f, f.requestCount+1, time.Now()
		if f.isRunning || isCopying && f.requestCount < urgentRequestCount || freeCountByIsCopyAhead[f.isCopiedAhead] <= 0 || mayDefer && r.deferFetch(f, deferredBytes) {
			continue
		}
		f.isRunning = true
		freeCountByIsCopyAhead[f.isCopiedAhead]--
		r.tasks.Go(func() {
			err := r.mirror.FetchContent(r.Member.lifetime, request.Description)
			r.reportFetch(request, err)
			_ = r.callReplica(r.lifetime, func(replica *group.Replica) error {
				if f.isRunning = false; err == nil {
					replica.ConfirmContent(request)
				}
				return nil
			})
		})
	}
}

// deferFetch reports whether the preferred followers still have time for f, beside files of deferredBytes.
func (r *replicaRun) deferFetch(f *fetch, deferredBytes int64) bool {
	if f.sizeBytes < minDeferredBytes || f.sizeBytes > maxDeferredBytes || !f.isCopiedAhead && time.Since(r.deferralExpiredAt) < segmentDeferralPause {
		return false
	}
	isExpired := time.Since(f.firstRequestedAt) >= minDeferral+time.Duration(max(deferredBytes, f.sizeBytes))*(time.Second/minDeferredBytesPerSecond)
	if isExpired {
		r.deferralExpiredAt = time.Now()
	}
	return !isExpired
}

func (r *replicaRun) reportFetch(request group.ContentRequest, err error) {
	if errors.Is(err, mirror.ErrDamagedContent) {
		r.logger.Warn("the leader has sent damaged content", "error", err)
		r.mirror.ReportDamage(r.lifetime, request.From, request.Description)
	} else if err != nil && r.lifetime.Err() == nil {
		r.logger.Debug("cannot fetch content ahead of its commit", "error", err)
	}
}

// hasPreferredFollowers reports whether enough followers for a majority precede this member, and seem healthy.
func (m *Member) hasPreferredFollowers() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	spaces, majorityCount := m.listVoterSpaces()
	own, _ := m.view.findMember(func(member group.Member) bool { return member.ID == m.id })
	var preferredCount int
	for _, voter := range spaces {
		if voter.ID != m.view.Leader && (voter.ID < m.id || !own.IsVoter) && voter.IsCaughtUp && m.peers[voter.ID].isResponsive() {
			preferredCount++
		}
	}
	return preferredCount >= majorityCount-1 && preferredCount > 0
}
