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
	maxFileFetchCount    = 16
	maxSegmentFetchCount = 8
	// A member that is copying the directories fetches content ahead only if the leader has asked this often, and so needs it.
	urgentRequestCount = 3
)

// A commit needs a file only on a majority. The other followers leave a large file to those with the lowest IDs, and later
// fetch it from them, so that the leader of three sends it only once.
const (
	// A follower would lag too long behind the ack of a file above maxDeferredBytes.
	maxDeferredBytes = 1 << 30
	// It fetches the file after all if the others are slower than minDeferredBytesPerSecond after minDeferral.
	minDeferredBytesPerSecond = 32 << 20
	minDeferral               = 400 * time.Millisecond
)

type fetchKey struct{ term, number uint64 }

type fetch struct {
	requestCount                  int
	firstRequestedAt, requestedAt time.Time
	isRunning                     bool
	// fileBytes is the size of a file that is copied ahead, or 0 for a segment.
	fileBytes int64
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
			freeCountByIsCopyAhead[f.fileBytes > 0]--
		} else {
			deferredBytes += f.fileBytes
		}
	}
	mayDefer := r.hasPreferredFollowers()
	for _, request := range requests {
		key := fetchKey{request.Term, request.Number}
		f := cmp.Or(r.fetches[key], &fetch{firstRequestedAt: time.Now(), fileBytes: mirror.GetCopyAheadBytes(request.Description)})
		r.fetches[key], f.requestCount, f.requestedAt = f, f.requestCount+1, time.Now()
		deferral := minDeferral + time.Duration(max(deferredBytes, f.fileBytes))*(time.Second/minDeferredBytesPerSecond)
		isDeferred := mayDefer && f.fileBytes > 0 && f.fileBytes <= maxDeferredBytes && time.Since(f.firstRequestedAt) < deferral
		if f.isRunning || isDeferred || isCopying && f.requestCount < urgentRequestCount || freeCountByIsCopyAhead[f.fileBytes > 0] <= 0 {
			continue
		}
		f.isRunning = true
		freeCountByIsCopyAhead[f.fileBytes > 0]--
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
