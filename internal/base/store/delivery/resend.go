package delivery

import (
	"errors"
	"slices"

	"courier/internal/base/store/idfile"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

const (
	requestedFileName  = "resend-requested"
	repeatedFileName   = "resend-repeated"
	duplicatesFileName = "inquiry-duplicates"
)

// resendRequests is what operators have asked for. A [custody.Request] cannot say that: it also has the
// base's own requests, and does not change when a request is repeated.
type resendRequests struct {
	// requested has each requested file, and the copies of its version that the history had at the time.
	requested idfile.Set
	// repeated has the files that were requested more than once.
	repeated idfile.Set
	// duplicates has the inquiries whose content the base has asked for only so that their stations keep a copy.
	duplicates idfile.Set
}

func (r *Registry) loadResendRequests() error {
	return errors.Join(
		r.resends.requested.OpenFile(r.LocateIDFile(requestedFileName)),
		r.resends.repeated.OpenFile(r.LocateIDFile(repeatedFileName)),
		r.resends.duplicates.OpenFile(r.LocateIDFile(duplicatesFileName)))
}

// RecordResendRequest durably allows one more delivery of the version of each of ids.
func (r *Registry) RecordResendRequest(ids custody.IDSet) error {
	var copyIDs, repeatedIDs []manifest.FileID
	for id := range ids.All() {
		if r.resends.requested.Load().Contains(id) || r.options.Restore.IsResendRequested(id) {
			repeatedIDs = append(repeatedIDs, id)
		}
		copies, err := r.listCopiesByID(id)
		if err != nil {
			return err
		}
		for _, other := range copies {
			copyIDs = append(copyIDs, other.ID)
		}
	}
	if err := r.resends.requested.AddIDs(ids.Union(custody.NewIDSet(copyIDs...))); err != nil || len(repeatedIDs) == 0 {
		return err
	}
	return r.resends.repeated.AddIDs(custody.NewIDSet(repeatedIDs...))
}

// IsNewestVersion reports whether the base has delivered no later version of the path of id.
func (r *Registry) IsNewestVersion(id manifest.FileID) (bool, error) {
	entry, err := r.history.GetEntry(id)
	if entry == nil {
		return err == nil, err
	}
	latest, err := r.history.GetLatest(entry.PathKey())
	if latest == nil {
		return err == nil, err
	}
	// The base does not raise the number of a duplicate, which can come from a new store with an earlier clock.
	return latest.Version <= entry.Version || entry.Outcome == history.Duplicate && !entry.IsResend() && r.IsNewer(entry, latest), nil
}

// IsRequestFulfilled reports whether the path of id has a later version, or an operator's request has put a resend of id
// in the versions directory.
func (r *Registry) IsRequestFulfilled(id manifest.FileID) (bool, error) {
	if isNewest, err := r.IsNewestVersion(id); !isNewest || !r.WasRequested(id) {
		return !isNewest && err == nil, err
	}
	copies, err := r.listCopiesByID(id)
	return slices.ContainsFunc(copies, func(other *history.Entry) bool {
		return other.IsResend() && other.Outcome == history.Late && !r.WasRequested(other.ID)
	}), err
}

// WasRequested reports whether an operator has asked for the version of id again.
func (r *Registry) WasRequested(id manifest.FileID) bool {
	return r.resends.requested.Load().Contains(id)
}

// ListRepeatedRequests returns the files that an operator has asked for although they had been requested before.
func (r *Registry) ListRepeatedRequests() custody.IDSet { return *r.resends.repeated.Load() }

// ListAlternativeIDs returns the other IDs under which a station can answer an operator's request for id, unless
// that request has had its delivery.
func (r *Registry) ListAlternativeIDs(id manifest.FileID) (ids []manifest.FileID, err error) {
	copies, err := r.listCopiesByID(id)
	for _, other := range copies {
		switch {
		case other.ID == id:
		case r.WasRequested(other.ID): // The request allows for it, but need not have named it.
			ids = append(ids, other.ID)
		case other.Outcome != history.Duplicate:
			return nil, err
		case !other.IsResend():
			ids = append(ids, other.ID)
		}
	}
	return ids, err
}

// listCopiesByID omits abandoned growing files, for which no station answers a request.
func (r *Registry) listCopiesByID(id manifest.FileID) ([]*history.Entry, error) {
	entry, err := r.history.GetEntry(id)
	if entry == nil {
		return nil, err
	}
	copies, err := r.history.ListCopies(entry.ContentKey())
	return slices.DeleteFunc(copies, func(other *history.Entry) bool { return !other.ID.IsFile() }), err
}

// RecordDuplicateInquiry durably records that the replacement of the inquiry id is a duplicate.
func (r *Registry) RecordDuplicateInquiry(id manifest.FileID) error {
	if r.resends.duplicates.Load().Contains(id) {
		return nil
	}
	return r.resends.duplicates.AddIDs(custody.NewIDSet(id))
}
