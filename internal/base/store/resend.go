package store

import (
	"errors"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

const (
	requestedFileName  = "resend-requested"
	repeatedFileName   = "resend-repeated"
	confirmingFileName = "resend-confirming"
	duplicatesFileName = "inquiry-duplicates"
)

// resendRequests is what operators have asked for. A [custody.Request] cannot say that: it also has the
// base's own requests, and does not change when a request is repeated.
type resendRequests struct {
	// requested has each requested file, and the copies of its version that the history had at the time.
	requested durableIDSet
	// repeated has the files that were requested more than once.
	repeated durableIDSet
	// confirming has the files that the base itself has asked for, so that their hooks can call them current.
	confirming durableIDSet
	// duplicates has the inquiries whose content the base has asked for only so that their stations keep a copy.
	duplicates durableIDSet
}

func (s *Store) loadResendRequests() error {
	return errors.Join(
		s.resends.requested.openFile(s.newIDSetFile(requestedFileName)),
		s.resends.repeated.openFile(s.newIDSetFile(repeatedFileName)),
		s.resends.duplicates.openFile(s.newIDSetFile(duplicatesFileName)),
		s.resends.confirming.openFile(s.newIDSetFile(confirmingFileName)))
}

// RecordResendRequest durably allows one more delivery of the version of each of ids.
func (s *Store) RecordResendRequest(ids custody.IDSet) error {
	var copyIDs, repeatedIDs []manifest.FileID
	for id := range ids.All() {
		if s.resends.requested.Load().Contains(id) || s.options.Restore.IsResendRequested(id) {
			repeatedIDs = append(repeatedIDs, id)
		}
		copies, err := s.listCopiesByID(id)
		if err != nil {
			return err
		}
		for _, other := range copies {
			copyIDs = append(copyIDs, other.ID)
		}
	}
	if err := s.resends.requested.addIDs(ids.Union(custody.NewIDSet(copyIDs...))); err != nil || len(repeatedIDs) == 0 {
		return err
	}
	return s.resends.repeated.addIDs(custody.NewIDSet(repeatedIDs...))
}

// IsNewestVersion reports whether the base has delivered no later version of the path of id.
func (s *Store) IsNewestVersion(id manifest.FileID) (bool, error) {
	entry, err := s.history.GetEntry(id)
	if entry == nil {
		return err == nil, err
	}
	latest, err := s.history.GetLatest(entry.PathKey())
	if latest == nil {
		return err == nil, err
	}
	// The base does not raise the number of a duplicate, which can come from a new store with an earlier clock.
	return latest.Version <= entry.Version || entry.Outcome == history.Duplicate && !entry.IsResend() && s.isNewer(entry, latest), nil
}

// IsRequestFulfilled reports whether the path of id has a later version, or an operator's request has put a resend of id
// in the versions directory.
func (s *Store) IsRequestFulfilled(id manifest.FileID) (bool, error) {
	if isNewest, err := s.IsNewestVersion(id); !isNewest || !s.WasRequested(id) {
		return !isNewest && err == nil, err
	}
	copies, err := s.listCopiesByID(id)
	return slices.ContainsFunc(copies, func(other *history.Entry) bool {
		return other.IsResend() && other.Outcome == history.Late && !s.WasRequested(other.ID)
	}), err
}

// WasRequested reports whether an operator has asked for the version of id again.
func (s *Store) WasRequested(id manifest.FileID) bool { return s.resends.requested.Load().Contains(id) }

// ListRepeatedRequests returns the files that an operator has asked for although they had been requested before.
func (s *Store) ListRepeatedRequests() custody.IDSet { return *s.resends.repeated.Load() }

// ListAlternativeIDs returns the other IDs under which a station can answer an operator's request for id, unless
// that request has had its delivery.
func (s *Store) ListAlternativeIDs(id manifest.FileID) (ids []manifest.FileID, err error) {
	copies, err := s.listCopiesByID(id)
	for _, other := range copies {
		switch {
		case other.ID == id:
		case s.WasRequested(other.ID): // The request allows for it, but need not have named it.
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
func (s *Store) listCopiesByID(id manifest.FileID) ([]*history.Entry, error) {
	entry, err := s.history.GetEntry(id)
	if entry == nil {
		return nil, err
	}
	copies, err := s.history.ListCopies(entry.ContentKey())
	return slices.DeleteFunc(copies, func(other *history.Entry) bool { return !other.ID.IsFile() }), err
}
