package base

import (
	"errors"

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
	renewed, err := s.findExpiredResends()
	s.Node.ChangeResendRequests(renewed, custody.IDSet{})
	if err := errors.Join(err, s.redirectUnavailableRequests()); err != nil {
		s.Logger.Warn("cannot renew the requests for resends", "error", err)
	}
}

// redirectUnavailableRequests asks for a version by the ID that a station gave it after the loss of its store.
func (s *Service) redirectUnavailableRequests() error {
	var open custody.IDSet
	var records []*custody.Record
	s.Node.WithState(func(state *node.State) {
		if open = state.Ledger.ResendRequested().SelectFiles(); !open.IsEmpty() {
			records = state.Ledger.ListCatalogueRecords()
		}
	})
	if open.IsEmpty() {
		return nil
	}
	for _, entry := range s.catalogue.ListEntries(records, history.Filter{}) {
		if entry.State != catalogue.StateUnavailable || !open.Contains(entry.ID) {
			continue
		}
		if ids, err := s.store.ListLaterIDs(entry.ID); err != nil {
			return err
		} else if !ids.IsEmpty() {
			s.Node.ChangeResendRequests(ids, custody.NewIDSet(entry.ID))
		}
	}
	return nil
}

// findExpiredResends returns the expired IDs of each version whose open requests have all been repeated. An
// expiry ends a request, but the repetition may have followed it. No ID of the result has a repeated request, so each
// repetition causes at most one resend.
func (s *Service) findExpiredResends() (renewed custody.IDSet, err error) {
	var open custody.IDSet
	s.Node.WithState(func(state *node.State) { open = state.Ledger.ResendRequested() })
	requestedOnce := open.Subtract(s.store.ListRepeatedRequests())
	repeated := open.Subtract(requestedOnce)
	if repeated.IsEmpty() {
		return renewed, nil
	}
	keysByID, expiredByKey := map[manifest.FileID]versionKey{}, map[versionKey]custody.IDSet{}
	for _, file := range s.collectUndelivered(history.Filter{}) {
		if file.state == fleet.FileExpired && file.ID.IsFile() {
			key := versionKey{getPathKey(file.Entry), file.SizeBytes, file.ModTime}
			keysByID[file.ID] = key
			expiredByKey[key] = expiredByKey[key].Union(custody.NewIDSet(file.ID))
		}
	}
	for id := range repeated.All() {
		key := keysByID[id]
		if entry, err := s.store.History().GetEntry(id); err != nil {
			return renewed, err
		} else if entry != nil && (entry.Outcome != history.Delivered || !entry.IsSuperseded) {
			key = versionKey{entry.PathKey(), entry.SizeBytes, fleet.ConvertTime(entry.ModTime)}
		}
		if expired := expiredByKey[key]; expired.Subtract(requestedOnce).Len() == expired.Len() {
			renewed = renewed.Union(expired)
		}
	}
	return renewed, nil
}
