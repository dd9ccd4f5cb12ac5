package watch

import (
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// Beyond limits.maxWaitingCount paths that a scan skips, it only counts further ones. Beyond as many files that have failed,
// a further one becomes an entry of the index without a version, and is counted like a file that waits behind refusals. It is
// tried again when it changes, when fewer files have failed, and otherwise in its turn.

// skipLeaf is markSkipped for a path that is not a directory.
func (s *scan) skipLeaf(relativePath string, state fleet.FileState, reason string) {
	s.mutex.Lock()
	isTracked := s.files[relativePath] != nil
	s.mutex.Unlock()
	switch {
	case isTracked || s.skippedCounts[state] < s.overflow.maxWaitingCount || state == fleet.FileFailed && s.options.SetMarker != "": // A marker waits for it.
		if !isTracked {
			s.skippedCounts[state]++
		}
		s.markSkipped(relativePath, state, reason)
	case state == fleet.FileFailed:
		s.total.unreachableCount++
	default:
		s.total.ignoredCount++
	}
}

func (entry indexEntry) isFailure() bool {
	return entry.version == manifest.FileID{} && entry.digest == 0
}

// isRetryDue reports whether this scan tries a failed file of the index again.
func (s *scan) isRetryDue(key fingerprint) bool {
	return s.failedCount < s.overflow.maxWaitingCount || (uint64(key)+uint64(s.scanNumber))%s.overflow.retryScanCount == 0
}

// indexFailure moves a tracked file to the index of l if it has failed under the fingerprint key, and enough others stay. It
// requires w.mutex.
func (s *scan) indexFailure(l *listing, relativePath string, key fingerprint, stamp vfs.Stamp) (isMoved bool) {
	tracked := s.files[relativePath]
	if s.failedCount <= s.overflow.maxWaitingCount || tracked == nil || !tracked.hasFailed() || tracked.isBusy || tracked.action != actionNone || tracked.fingerprint != key {
		return false
	}
	s.forgetFile(tracked)
	s.failedCount--
	l.added = append(l.added, indexEntry{fingerprint: key})
	s.countFailure(l, stamp)
	return true
}

// hasFailed reports a file that has no version, and that the station cannot accept although it has room.
func (tracked *trackedFile) hasFailed() bool {
	return tracked.state == fleet.FileFailed && tracked.isRefused() && tracked.latestAcceptedAt == 0
}

// countFailure counts a failed file of the index.
func (s *scan) countFailure(l *listing, stamp vfs.Stamp) {
	s.total.failedCount++
	s.addUnoffered(l, stamp)
	s.total.addFile(stamp)
}
