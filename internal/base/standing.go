package base

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/identity"
	"courier/internal/node"
)

// standingPattern is an opened [custody.StandingPattern] of the base's own list.
type standingPattern struct {
	custody.StandingPattern
	catalogue.Selector
}

// isSelectedBy reports whether each field that query sets equals that of p. The pattern "*" selects all.
func (p standingPattern) isSelectedBy(query api.FileQuery) bool {
	return (query.Pattern == "" || query.Pattern == "*" || string(query.Pattern) == p.Pattern) &&
		(query.Station == "" || fleet.ComputeNodeID(query.Station) == p.Station) &&
		(query.Since.IsZero() || query.Since.Equal(p.Since)) && (query.Until.IsZero() || query.Until.Equal(p.Until))
}

func (p standingPattern) isEqualTo(other standingPattern) bool {
	return p.Station == other.Station && p.Pattern == other.Pattern && p.Since.Equal(other.Since) && p.Until.Equal(other.Until)
}

func (s *Service) listStandingPatterns() (patterns []standingPattern, err error) {
	var own custody.StandingPatterns
	s.Node.WithState(func(state *node.State) { own = state.Ledger.GetStandingPatterns(0) })
	for _, sealed := range own.Patterns {
		selector, err := catalogue.OpenSelector(sealed.Sealed, s.Identity.BasePrivateKey)
		if err != nil {
			return nil, fmt.Errorf("open a standing pattern: %w", err)
		}
		patterns = append(patterns, standingPattern{sealed, selector})
	}
	return patterns, nil
}

// changeStandingPatterns applies request to the standing patterns, and returns one row for each that
// it concerns. The caller holds requestMutex.
func (s *Service) changeStandingPatterns(request api.FileRequest) (rows []api.RequestedFile, err error) {
	patterns, err := s.listStandingPatterns()
	if err != nil {
		return nil, err
	}
	if request.IsStanding && request.Action == api.RequestExpedite {
		return s.addStandingPattern(patterns, request.FileQuery)
	}
	var kept []standingPattern
	for _, pattern := range patterns {
		switch {
		case request.Action == api.RequestList && pattern.isSelectedBy(request.FileQuery):
			rows = append(rows, s.describePattern(pattern, api.RequestExpedite))
		case request.Action == api.RequestCancel && pattern.isSelectedBy(request.FileQuery):
			rows = append(rows, s.describePattern(pattern, api.RequestCancel))
		default:
			kept = append(kept, pattern)
		}
	}
	if request.Action == api.RequestCancel && len(rows) > 0 {
		s.publishOwnPatterns(kept)
	}
	return rows, nil
}

func (s *Service) addStandingPattern(patterns []standingPattern, query api.FileQuery) (rows []api.RequestedFile, err error) {
	added := standingPattern{Selector: catalogue.Selector{Pattern: string(query.Pattern), Since: query.Since, Until: query.Until}}
	if query.Station != "" {
		added.Station = fleet.ComputeNodeID(query.Station)
	}
	if added.Sealed, err = added.Seal(s.Identity.BasePublicKey); err != nil {
		return nil, err
	}
	patterns = slices.DeleteFunc(patterns, added.isEqualTo)
	if len(patterns) == custody.MaxStandingPatternCount {
		return nil, fmt.Errorf("the base has %d standing patterns, which is the limit: cancel one", len(patterns))
	}
	s.publishOwnPatterns(append(patterns, added))
	return []api.RequestedFile{s.describePattern(added, api.RequestExpedite)}, nil
}

func (s *Service) publishOwnPatterns(patterns []standingPattern) {
	own := &custody.StandingPatterns{}
	for _, pattern := range patterns {
		own.Patterns = append(own.Patterns, pattern.StandingPattern)
	}
	s.Node.WithState(func(state *node.State) { state.Ledger.Publish(own) })
}

func (s *Service) describePattern(pattern standingPattern, action api.RequestAction) api.RequestedFile {
	row := api.RequestedFile{Request: action, IsStanding: true, File: api.File{Path: api.Path(pattern.Pattern), Station: "*", Reason: "standing pattern"}}
	if pattern.Station != 0 {
		row.Station = s.GetNodeName(pattern.Station)
	}
	if !pattern.Since.IsZero() {
		row.Reason += ", since " + pattern.Since.UTC().Format(time.RFC3339)
	}
	if !pattern.Until.IsZero() {
		row.Reason += ", until " + pattern.Until.UTC().Format(time.RFC3339)
	}
	return row
}

// applyStandingPatterns gives each station its patterns, and requests the known matches by ID, which
// also reaches the nodes of a release without patterns. It returns those matches. The caller holds
// requestMutex.
func (s *Service) applyStandingPatterns() (custody.IDSet, error) {
	patterns, err := s.listStandingPatterns()
	if err != nil {
		return custody.IDSet{}, err
	}
	var ids []manifest.FileID
	for _, pattern := range patterns {
		filter, err := pattern.ParseFilter()
		if err != nil {
			return custody.IDSet{}, err
		}
		filter.Station = pattern.Station
		for _, file := range s.collectUndelivered(filter) {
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
		for _, station := range matches.Subtract(state.Ledger.ExpediteRequested()).ListStations() {
			record := state.Ledger.GetRequest(station)
			record.Expedite = record.Expedite.Subtract(state.Ledger.Settled()).Union(matches.SelectStation(station))
			state.Ledger.Publish(&record)
		}
	})
	for _, station := range stations {
		if certificate, isKnown := s.Node.Keyring.GetCertificate(station); isKnown {
			err = errors.Join(err, s.publishStationPatterns(certificate, patterns))
		}
	}
	return matches, err
}

// publishStationPatterns does nothing unless the station's patterns or its key have changed.
func (s *Service) publishStationPatterns(station *identity.Certificate, patterns []standingPattern) error {
	patterns = slices.DeleteFunc(slices.Clone(patterns), func(p standingPattern) bool { return p.Station != 0 && p.Station != station.ID })
	digest := sha256.New()
	digest.Write(station.PublicKey)
	for _, pattern := range patterns {
		digest.Write(pattern.Sealed)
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
		record.Patterns = append(record.Patterns, custody.StandingPattern{Station: pattern.Station, Sealed: sealed})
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
