package base

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/storage/history"
)

// versionKey identifies a version as far as a catalogue entry can, which has no hash.
type versionKey struct {
	history.PathKey
	sizeBytes int64
	modTime   fleet.Time
}

// renewResendRequests extends the operator's requests to IDs that the base did not know when they were made.
// An operator asks for a version, but a station answers only to its own IDs, and to each of them once.
func (s *Service) renewResendRequests() {
	s.requestMutex.Lock()
	defer s.requestMutex.Unlock()
	var open custody.IDSet
	s.Node.WithState(func(state *node.State) { open = state.Ledger.ResendRequested().SelectFiles() })
	if open.IsEmpty() {
		return
	}
	unknown := s.selectUnknownToStations(open.Subtract(s.withdrawFulfilledRequests()))
	renewed, err := s.findExpiredResends(open, s.deliveries.ListRepeatedRequests().Union(unknown))
	s.Node.ChangeResendRequests(renewed, custody.IDSet{})
	if err := errors.Join(err, s.redirectRequests(unknown)); err != nil {
		s.Logger.Warn("cannot renew the requests for resends", "error", err)
	}
}

// withdrawFulfilledRequests ends the operator's requests whose paths have a newer version. A station of release 0.1.0
// does not record which file a resend repeats, so it would answer them again after its upgrade.
func (s *Service) withdrawFulfilledRequests() (withdrawn custody.IDSet) {
	fulfilled, err := s.findFulfilledResends()
	if err != nil {
		s.Logger.Warn("cannot find the fulfilled requests", "error", err)
		return withdrawn
	}
	ids := slices.DeleteFunc(slices.Collect(fulfilled.All()), func(id manifest.FileID) bool { return !s.deliveries.WasRequested(id) })
	withdrawn = custody.NewIDSet(ids...)
	s.Node.ChangeResendRequests(custody.IDSet{}, withdrawn)
	return withdrawn
}

// isExpiredFileResent reports whether the newest delivery of the path of an expired file is a resend of its version.
// It stands in for listResentFiles, which a station of release 0.3.0 does not supply.
func (s *Service) isExpiredFileResent(id manifest.FileID, file *api.File) (bool, error) {
	latest, err := s.history.GetLatest(history.PathKey{Station: id.Station, Path: string(file.Path)})
	if latest == nil || !latest.IsResend() {
		return false, err
	}
	hasAttributes := latest.SizeBytes == file.SizeBytes && fleet.ConvertTime(latest.ModTime) == fleet.ConvertTime(file.ModifiedAt)
	return latest.ResendOf == id || hasAttributes && latest.ID.Epoch == id.Epoch && latest.ResendOf.Epoch == id.Epoch && latest.ResendOf.Sequence > id.Sequence, nil
}

// redirectRequests extends the request for each of unknown to the other IDs of its version. The request for the
// unknown ID stays open until the delivery, or two such IDs would replace each other for ever.
func (s *Service) redirectRequests(unknown custody.IDSet) error {
	alternativeIDs, err := s.listAlternativeIDs(unknown)
	if err != nil {
		return err
	}
	added := custody.NewIDSet(alternativeIDs...)
	// A second record of an ID would count as a repeated request.
	if newIDs := slices.DeleteFunc(alternativeIDs, s.deliveries.WasRequested); len(newIDs) > 0 {
		if err := s.deliveries.RecordResendRequest(custody.NewIDSet(newIDs...)); err != nil {
			return err
		}
	}
	s.Node.ChangeResendRequests(added, custody.IDSet{})
	return nil
}

func (s *Service) listAlternativeIDs(unknown custody.IDSet) (alternativeIDs []manifest.FileID, _ error) {
	for id := range unknown.All() {
		ids, err := s.deliveries.ListAlternativeIDs(id)
		if err != nil {
			return nil, err
		}
		alternativeIDs = append(alternativeIDs, ids...)
	}
	return alternativeIDs, nil
}

// listResentFiles returns the files whose versions, according to their stations, have a resend that the history records.
// It omits the unarchived ones, because the base archives only the file that a resend names.
func (s *Service) listResentFiles() (resent custody.IDSet) {
	listRecorded := sync.OnceValue(s.history.CollectIDs)
	for _, entry := range s.listExceptions() {
		if files, resends := entry.DecodeResends(); !files.IsEmpty() && resends.Subtract(listRecorded()).IsEmpty() {
			resent = resent.Union(files)
		}
	}
	if resent.IsEmpty() {
		return resent
	}
	return resent.Subtract(s.Node.ListUnarchived())
}

// listFailures returns why a station cannot send each file again. The request for an ID that the station has lost has
// not failed while another ID of its version may still get an answer.
func (s *Service) listFailures() (map[manifest.FileID]string, error) {
	failures, settled, resent := map[manifest.FileID]string{}, s.Node.ListSettled(), s.listResentFiles()
	var unknownIDs, redirectedIDs []manifest.FileID
	for _, entry := range s.listExceptions() {
		for id := range entry.DecodeUnavailable().Intersect(settled).All() {
			failures[id] = cmp.Or(failures[id], "unavailable: see the station's log")
		}
		if entry.State == catalogue.StateUnavailable {
			failures[entry.ID] = "unavailable: " + entry.Reason
		}
		if strings.HasPrefix(entry.Reason, catalogue.ReasonUnknownFile) && s.deliveries.WasRequested(entry.ID) {
			unknownIDs = append(unknownIDs, entry.ID)
		}
	}
	for _, id := range unknownIDs {
		ids, err := s.deliveries.ListAlternativeIDs(id)
		if err != nil {
			return nil, err
		} else if slices.ContainsFunc(ids, func(other manifest.FileID) bool { return failures[other] == "" && !resent.Contains(other) }) {
			redirectedIDs = append(redirectedIDs, id)
		}
	}
	for _, id := range redirectedIDs {
		delete(failures, id)
	}
	return failures, nil
}

// selectUnknownToStations returns the operator's requests among open whose IDs a station has lost with its store.
func (s *Service) selectUnknownToStations(open custody.IDSet) custody.IDSet {
	var ids []manifest.FileID
	for _, entry := range s.listExceptions() {
		if strings.HasPrefix(entry.Reason, catalogue.ReasonUnknownFile) && open.Contains(entry.ID) && s.deliveries.WasRequested(entry.ID) {
			ids = append(ids, entry.ID)
		}
	}
	return custody.NewIDSet(ids...)
}

// findExpiredResends returns the expired IDs of each version whose open requests are all in renewable: those that
// the station may not have known when it expired the version. A new request is not, so each causes at most one resend.
func (s *Service) findExpiredResends(open, renewable custody.IDSet) (renewed custody.IDSet, err error) {
	final := open.Subtract(renewable)
	renewable = open.Intersect(renewable)
	if renewable.IsEmpty() {
		return renewed, nil
	}
	keysByID, expiredByKey := map[manifest.FileID]versionKey{}, map[versionKey]custody.IDSet{}
	for _, file := range s.readUndelivered(history.Filter{}).listWithExpired() {
		if file.state == fleet.FileExpired && file.ID.IsFile() {
			key := versionKey{getPathKey(file.Entry), file.SizeBytes, file.ModTime}
			keysByID[file.ID] = key
			expiredByKey[key] = expiredByKey[key].Union(custody.NewIDSet(file.ID))
		}
	}
	for id := range renewable.All() {
		key := keysByID[id]
		if entry, err := s.history.GetEntry(id); err != nil {
			return renewed, err
		} else if entry != nil && (entry.Outcome != history.Delivered || !entry.IsSuperseded) {
			key = versionKey{entry.PathKey(), entry.SizeBytes, fleet.ConvertTime(entry.ModTime)}
		}
		if expired := expiredByKey[key]; expired.Intersect(final).IsEmpty() {
			renewed = renewed.Union(expired)
		}
	}
	return renewed, nil
}
