package api

import "slices"

// IsCheckingStore reports whether a relay has yet to find out which pieces it can send. Its contacts
// may then be idle although work is left.
func (s Status) IsCheckingStore() bool {
	return slices.ContainsFunc(s.Warnings, func(warning Warning) bool {
		return warning.Code == "index_rebuilding" || warning.Code == "pieces_unreadable"
	})
}
