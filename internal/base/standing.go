package base

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/identity"
	"courier/internal/node"
)

// A standingSearch is the last result for one pattern. With it, the search after a contact opens only new catalogue records.
type standingSearch struct {
	// examined are the files that were ordinary and pending. Their paths and times never change.
	examined custody.IDSet
	// matches are pending, and include files that are not in examined.
	matches custody.IDSet
}

// repeat returns the result for l, which must have the filter of the previous search.
func (previous standingSearch) repeat(l *undeliveredList) standingSearch {
	usual := l.view.CollectOrdinaryIDs().Subtract(l.omitted).Subtract(l.collectUnusualIDs())
	known := previous.examined.Intersect(usual)
	l.omitted = l.omitted.Union(known)
	var ids []manifest.FileID
	for file := range l.iterateAll {
		if file.isPending() {
			ids = append(ids, file.ID)
		}
	}
	return standingSearch{usual, previous.matches.Intersect(known).Union(custody.NewIDSet(ids...))}
}

// applyStandingPatterns gives each station its patterns, and requests the known matches by ID, which
// also reaches the relays, which cannot read patterns. It returns those matches. The caller holds
// requestMutex.
func (s *Service) applyStandingPatterns() (custody.IDSet, error) {
	patterns, err := s.listSelectors()
	if err != nil {
		return custody.IDSet{}, err
	}
	patterns = slices.DeleteFunc(patterns, func(selector selectorRequest) bool { return !selector.isStanding() })
	var matches custody.IDSet
	searches := map[string]standingSearch{}
	for _, pattern := range patterns {
		filter, err := pattern.ParseFilter()
		if err != nil {
			return custody.IDSet{}, err
		}
		filter.Station = pattern.station
		key := string(pattern.sealed.SealedToBase)
		searches[key] = s.standingSearches[key].repeat(s.readUndelivered(filter))
		matches = matches.Union(searches[key].matches)
	}
	s.standingSearches = searches
	var stations []fleet.NodeID
	s.Node.WithState(func(state *node.State) {
		for id, profile := range state.Ledger.Profiles() {
			if profile.Role == fleet.RoleStation {
				stations = append(stations, id)
			}
		}
		state.Ledger.ChangeRequests(func(all *custody.Request) {
			if !matches.Subtract(all.Expedite).IsEmpty() {
				all.Expedite = all.Expedite.Subtract(state.Ledger.Settled()).Union(matches)
			}
		})
	})
	for _, station := range stations {
		if certificate, isKnown := s.Node.Keyring.GetCertificate(station); isKnown {
			err = errors.Join(err, s.publishStationPatterns(certificate, patterns))
		}
	}
	return matches, err
}

// publishStationPatterns does nothing unless the station's patterns or its key have changed.
func (s *Service) publishStationPatterns(station *identity.Certificate, patterns []selectorRequest) error {
	patterns = slices.DeleteFunc(slices.Clone(patterns), func(p selectorRequest) bool { return p.station != 0 && p.station != station.ID })
	digest := sha256.New()
	digest.Write(station.PublicKey)
	for _, pattern := range patterns {
		digest.Write(pattern.sealed.SealedToBase)
	}
	var published custody.StandingPatterns
	s.Node.WithState(func(state *node.State) { published = state.Ledger.GetStandingPatterns(station.ID) })
	record := &custody.StandingPatterns{Recipient: station.ID, SourceDigest: digest.Sum(nil)}
	if len(patterns)+len(published.Patterns) == 0 || bytes.Equal(record.SourceDigest, published.SourceDigest) {
		return nil
	}
	key, err := station.GetSealingKey()
	if err != nil {
		return err
	}
	for _, pattern := range patterns {
		sealed, err := pattern.Seal(key)
		if err != nil {
			return err
		}
		record.Patterns = append(record.Patterns, custody.StandingPattern{Station: pattern.station, Sealed: sealed})
	}
	s.Node.WithState(func(state *node.State) { state.Ledger.Publish(record) })
	return nil
}

// refreshStandingPatterns applies the patterns to the stations and the files that a contact has announced.
func (s *Service) refreshStandingPatterns() {
	s.requestMutex.Lock()
	defer s.requestMutex.Unlock()
	if _, err := s.applyStandingPatterns(); err != nil {
		s.Logger.Warn("cannot apply the standing patterns", "error", err)
	}
}
