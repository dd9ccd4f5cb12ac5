package statuspage

import (
	"cmp"
	"context"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
)

const (
	maxListedFiles = 12
	// maxChartedLatency bounds the history that is scanned: a file that was delivered within the
	// charts' window is omitted if it was accepted more than this before the window.
	maxChartedLatency = 45 * 24 * time.Hour
)

// fileSpan is the time that a file spent in transit, in Unix seconds. deliveredAt is 0 while it is pending.
type fileSpan struct {
	acceptedAt, deliveredAt, sizeBytes int64
	// otherCount is [api.File.OtherFileCount] of a delivery.
	otherCount int
}

// fileSummary is what the dashboard needs from the file list.
type fileSummary struct {
	spans []fileSpan
	// AtRisk has some of the oldest of the AtRiskCount undelivered files that are not protected.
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
			s.spans = append(s.spans, fileSpan{file.AcceptedAt.Unix(), file.DeliveredAt.Unix(), file.SizeBytes, file.OtherFileCount})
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
		return cmp.Or(a.GetStart().Compare(b.GetStart()), cmp.Compare(a.Path, b.Path))
	})
	if index < maxListedFiles && (file.OtherFileCount == 0 || file.Path == "") { // A station also lists its oldest files singly.
		s.AtRisk = slices.Insert(s.AtRisk[:min(len(s.AtRisk), maxListedFiles-1)], index, file)
	}
}

func summarizeFiles(ctx context.Context, source Source, status api.Status) *fileSummary {
	summary, windowStart := &fileSummary{}, status.Time.Add(-maxWindow)
	refusedCounts := map[string]int{}
	query := api.FileQuery{Since: findScanStart(status), SkipsVersionLookup: true, Grouping: api.GroupByAcceptance}
	summary.Err = source.ListFiles(ctx, query, func(file api.File) error {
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
	for index, file := range summary.AtRisk {
		if file.Path == "" && file.ID != "" { // After an error the ID names it.
			_ = source.ListFiles(ctx, api.FileQuery{Pattern: api.Path(file.ID), Station: file.Station, OmitsHistory: true}, func(named api.File) error {
				summary.AtRisk[index] = named
				return nil
			})
		}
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
