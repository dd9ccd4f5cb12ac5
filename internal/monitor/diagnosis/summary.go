package diagnosis

import (
	"maps"
	"slices"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// Group counts files.
type Group struct {
	FileCount int
	SizeBytes int64
	// OldestID and OldestAcceptedAt describe the file that was accepted first.
	OldestID         manifest.FileID
	OldestAcceptedAt fleet.Time
}

func (g Group) addFile(file File) Group {
	if g.FileCount == 0 || file.AcceptedAt < g.OldestAcceptedAt {
		g.OldestID, g.OldestAcceptedAt = file.ID, file.AcceptedAt
	}
	g.FileCount += max(file.MemberCount, 1)
	g.SizeBytes += file.SizeBytes
	return g
}

// Summary groups a node's pending files by their diagnosis. The zero value is empty.
type Summary struct {
	Pending, Unprotected, Exposed, Stalled Group
	ByReason                               map[api.Reason]Group
}

// AddFile counts file, whose diagnosis is result.
func (s *Summary) AddFile(file File, result Result) {
	if s.ByReason == nil {
		s.ByReason = map[api.Reason]Group{}
	}
	s.ByReason[result.Reason] = s.ByReason[result.Reason].addFile(file)
	s.Pending = s.Pending.addFile(file)
	if !result.IsProtected {
		s.Unprotected = s.Unprotected.addFile(file)
	}
	if result.IsExposed {
		s.Exposed = s.Exposed.addFile(file)
	}
	if file.IsStalled {
		s.Stalled = s.Stalled.addFile(file)
	}
}

// ListReasonTotals returns s.ByReason in ascending order of the reason.
func (s *Summary) ListReasonTotals() []api.ReasonTotal {
	totals := []api.ReasonTotal{}
	for _, reason := range slices.Sorted(maps.Keys(s.ByReason)) {
		group := s.ByReason[reason]
		totals = append(totals, api.ReasonTotal{Reason: reason, FileCount: group.FileCount, SizeBytes: group.SizeBytes})
	}
	return totals
}
