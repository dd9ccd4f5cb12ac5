package store

import "courier/internal/storage/history"

// ListUnfinished returns the settled unfinished versions that have no later settled version.
func (s *Station) ListUnfinished() ([]*history.Entry, error) { return s.history.ListUnfinished() }
