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

// applyStandingPatterns gives each station its patterns, and requests the known matches by ID, which
// also reaches the relays, which cannot read patterns. It returns those matches. The caller holds
// requestMutex.
func (s *Service) applyStandingPatterns() (custody.IDSet, error) {
	patterns, err := s.listSelectors()
	if err != nil {
		return custody.IDSet{}, err
	}
	patterns = slices.DeleteFunc(patterns, func(selector selectorRequest) bool { return !selector.isStanding() })
	var ids []manifest.FileID
	for _, pattern := range patterns {
		filter, err := pattern.ParseFilter()
		if err != nil {
			return custody.IDSet{}, err
		}
		filter.Station = pattern.station
		for file := range s.readUndelivered(filter).iterateAll {
			if file.isPending() {
				ids = append(ids, file.ID)
			}
		}
	}
	matches := custody.NewIDSet(ids...)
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
