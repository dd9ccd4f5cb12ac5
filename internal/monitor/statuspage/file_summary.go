package statuspage

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
)

const (
	maxListedFiles = 12
	// maxChartedLatency bounds the history that is scanned: a file that was delivered within the
	// charts' window is omitted if it was accepted more than this before the window.
	maxChartedLatency = 45 * 24 * time.Hour
	// A scan of more than maxUncachedFiles is reused for cacheFactor times as long as it took, up to
	// maxCacheTime, because the process may have been paused during the scan.
	maxUncachedFiles = 2000
	cacheFactor      = 30
	maxCacheTime     = 2 * time.Minute
)

// fileSpan is the time that a file spent in transit, in Unix seconds. deliveredAt is 0 while it is pending.
type fileSpan struct{ acceptedAt, deliveredAt, sizeBytes int64 }

// fileSummary is what the dashboard needs from the file list.
type fileSummary struct {
	spans []fileSpan
	// AtRisk has the oldest of the AtRiskCount undelivered files that are not protected.
	AtRisk                      []api.File
	AtRiskCount, InTransitCount int
	AtRiskBytes, InTransitBytes int64
	// Err is the reason why the summary is incomplete, if it is.
	Err error
}

func (s *fileSummary) addFile(file api.File, windowStart time.Time) {
	switch {
	case file.State == fleet.FileExpired:
	case file.State == fleet.FileDelivered:
		if file.DeliveredAt.After(windowStart) {
			s.spans = append(s.spans, fileSpan{file.AcceptedAt.Unix(), file.DeliveredAt.Unix(), file.SizeBytes})
		}
	case file.ID != "":
		s.addPendingSpan(file)
		s.InTransitCount += 1 + file.OtherFileCount
		s.InTransitBytes += file.SizeBytes
		if file.State != fleet.FileProtected {
			s.addFileAtRisk(file)
		}
	case file.State == fleet.FileRefused, file.State == fleet.FileFailed, file.State == fleet.FileChanging:
		s.addFileAtRisk(file)
	}
}

// addPendingSpan joins consecutive files that no chart can separate.
func (s *fileSummary) addPendingSpan(file api.File) {
	acceptedAt := file.AcceptedAt.Truncate(minBucketSeconds * time.Second).Unix()
	if last := len(s.spans) - 1; last >= 0 && s.spans[last].acceptedAt == acceptedAt && s.spans[last].deliveredAt == 0 {
		s.spans[last].sizeBytes += file.SizeBytes
	} else {
		s.spans = append(s.spans, fileSpan{acceptedAt: acceptedAt, sizeBytes: file.SizeBytes})
	}
}

func (s *fileSummary) addFileAtRisk(file api.File) {
	s.AtRiskCount += 1 + file.OtherFileCount
	s.AtRiskBytes += file.SizeBytes
	index, _ := slices.BinarySearchFunc(s.AtRisk, file, func(a, b api.File) int {
		return cmp.Or(a.AcceptedAt.Compare(b.AcceptedAt), cmp.Compare(a.Path, b.Path))
	})
	if index < maxListedFiles && file.OtherFileCount == 0 {
		s.AtRisk = slices.Insert(s.AtRisk[:min(len(s.AtRisk), maxListedFiles-1)], index, file)
	}
}

// fileSummaryCache keeps open dashboards from taking more than a small share of one core.
type fileSummaryCache struct {
	mutex     sync.Mutex
	summary   *fileSummary
	expiresAt time.Time
}

func (c *fileSummaryCache) getSummary(ctx context.Context, source Source, status api.Status) *fileSummary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	startedAt := time.Now()
	if startedAt.Before(c.expiresAt) {
		return c.summary
	}
	summary, fileCount, windowStart := &fileSummary{}, 0, status.Time.Add(-maxWindow)
	refusedCounts := map[string]int{}
	query := api.FileQuery{Since: findScanStart(status), SkipsVersionLookup: true, Grouping: api.GroupByAcceptance}
	summary.Err = source.ListFiles(ctx, query, func(file api.File) error {
		fileCount++
		summary.addFile(file, windowStart)
		if file.State == fleet.FileRefused {
			refusedCounts[file.Station]++
		}
		return nil
	})
	for _, member := range status.Fleet { // A station names only its oldest refused files.
		if member.Backlog != nil && status.Role == fleet.RoleBase.String() {
			summary.AtRiskCount += max(member.Backlog.RefusedFiles-refusedCounts[member.Name], 0)
		}
	}
	if fileCount > maxUncachedFiles && ctx.Err() == nil {
		c.summary, c.expiresAt = summary, time.Now().Add(min(cacheFactor*time.Since(startedAt), maxCacheTime))
	}
	return summary
}

// findScanStart returns an acceptance time that precedes every pending and every charted file.
func findScanStart(status api.Status) time.Time {
	times := []time.Time{status.Time.Add(-maxWindow - maxChartedLatency), status.OldestPendingAt}
	for _, member := range status.Fleet {
		if member.Backlog != nil {
			times = append(times, member.Backlog.OldestPendingAt)
		}
	}
	return slices.MinFunc(slices.DeleteFunc(times, time.Time.IsZero), time.Time.Compare)
}
