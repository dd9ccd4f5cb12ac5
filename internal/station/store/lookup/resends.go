package lookup

import (
	"cmp"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// HasResendIn reports whether files has a settled resend of id, or of one of its resends.
func (f *Finder) HasResendIn(id manifest.FileID, files custody.IDSet) bool {
	entry, _ := f.options.History.GetEntry(id) // Maintain reports a damaged history.
	if entry == nil {
		return false
	}
	copies, _ := f.options.History.ListCopies(entry.ContentKey())
	return slices.ContainsFunc(copies, func(other *history.Entry) bool {
		return files.Contains(other.ID) && slices.Contains(f.ListOriginals(other.ID), id)
	})
}

// FindResend returns the last delivered resend that has repeated the version of the settled file id since that file.
func (f *Finder) FindResend(id manifest.FileID) (resendID manifest.FileID, isFound bool) {
	entry, _ := f.options.History.GetEntry(id) // Maintain reports a damaged history.
	if entry == nil {
		return resendID, false
	}
	copies, _ := f.options.History.ListCopies(entry.ContentKey())
	copies = slices.DeleteFunc(copies, func(other *history.Entry) bool {
		return !other.IsResend() || other.Version <= entry.Version && !slices.Contains(f.ListOriginals(other.ID), id)
	})
	if len(copies) == 0 {
		return resendID, false
	}
	return slices.MaxFunc(copies, func(a, b *history.Entry) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.AcceptedAt, b.AcceptedAt))
	}).ID, true
}

// ListOriginals returns the file that the settled file id resends, the one that that resends, and so on.
func (f *Finder) ListOriginals(id manifest.FileID) (ids []manifest.FileID) {
	for {
		entry, _ := f.options.History.GetEntry(id)
		if entry == nil || !entry.IsResend() || slices.Contains(ids, entry.ResendOf) {
			return ids
		}
		id = entry.ResendOf
		ids = append(ids, id)
	}
}
