package store

import "courier/internal/format/manifest"

// SetUrgencyCheck sets the function that reports whether a watch makes a source path urgent.
func (s *Station) SetUrgencyCheck(isUrgent func(sourcePath string) bool) { s.isUrgent.Store(&isUrgent) }

// getReplacementPriority returns the priority of the payload that replaces old. An inquiry is bulk whatever its watch says.
func (s *Station) getReplacementPriority(old *source) manifest.Priority {
	if isUrgent := s.isUrgent.Load(); isUrgent != nil && old.isInquiry() {
		if file := old.describeFile(); (*isUrgent)(file.GetSourcePath()) {
			return manifest.PriorityUrgent
		}
	}
	return old.Priority
}
