package scheduler

import "courier/internal/format/manifest"

// MemberCounts has the number of members of each bundle.
type MemberCounts map[manifest.FileID]int

// CountFiles is [manifest.Header.CountFiles] for the payload id. An unknown bundle counts as one file.
func (m MemberCounts) CountFiles(id manifest.FileID) int { return max(m[id], 1) }

// GetMemberCounts describes the bundles in the inventory. It takes time proportional to them and to the chunks.
func (s *Scheduler) GetMemberCounts() MemberCounts {
	counts := MemberCounts{}
	for chunk, files := range s.Chunks() {
		if !chunk.FileID(0).IsBundle() {
			continue
		}
		for _, f := range files.All() {
			counts[(*f).ID] = (*f).CountFiles()
		}
	}
	return counts
}
