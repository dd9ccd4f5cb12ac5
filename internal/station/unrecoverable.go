package station

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/scheduler"
)

// lossEvidence is what applies to every source-lost file of one listing.
type lossEvidence struct {
	// unreportedRelays may have pieces that the ledger does not show.
	unreportedRelays []string
	// hasCompleteUnknownPart reports a part that the store lacks and that may replace any unknown file.
	hasCompleteUnknownPart bool
}

func (s *Service) collectLossEvidence() (evidence lossEvidence) {
	versions, parts := s.listUnknownIDs()
	lostAt := s.Node.Lineage.GetRestoredAt()
	if len(versions)+len(parts) > 0 { // A restored disk image has no RestoredAt.
		lostAt = cmp.Or(lostAt, s.Clock.Now().Add(-s.Clock.Uptime()))
	}
	s.Node.WithState(func(state *node.State) {
		evidence.hasCompleteUnknownPart = slices.ContainsFunc(parts, func(id manifest.FileID) bool { return hasEnoughPieces(state.Scheduler, id) })
		for _, relay := range role.ListCertificates(s.Node, state) {
			isInService := relay.Role == fleet.RoleRelay && !s.Node.Keyring.IsRevoked(relay.ID) && state.Ledger.GetMark(relay.ID).State != custody.RelayLost
			if isInService && !s.hasReportedSince(state.Ledger, relay.ID, fleet.ConvertTime(lostAt)) {
				evidence.unreportedRelays = append(evidence.unreportedRelays, relay.Name)
			}
		}
	})
	slices.Sort(evidence.unreportedRelays)
	evidence.unreportedRelays = slices.Compact(evidence.unreportedRelays)
	return evidence
}

// hasReportedSince also requires a report after each contact with this station that was cut during a transfer.
func (s *Service) hasReportedSince(ledger *custody.Ledger, relay fleet.NodeID, since fleet.Time) bool {
	if own := ledger.GetProfile(s.Identity.ID); own != nil {
		for _, visit := range own.Visits {
			if visit.Peer == relay && visit.IsCut {
				since = max(since, visit.End())
			}
		}
	}
	profile := ledger.GetProfile(relay)
	return profile != nil && profile.Time >= since
}

// hasEnoughPieces is mayArrive for a payload whose k only its holders know.
func hasEnoughPieces(s *scheduler.Scheduler, id manifest.FileID) bool {
	chunk, offset := custody.LocateFile(id)
	holdings := []custody.Holding{s.GetBaseHolding(id)}
	for holder := range s.Holders(id) {
		holdings = append(holdings, s.Ledger().GetHoldings(holder.ID, chunk).Find(offset))
	}
	return slices.ContainsFunc(holdings, func(holding custody.Holding) bool {
		return !holding.Indexes.IsEmpty() && mayArrive(s, manifest.Header{ID: id, K: holding.Outline.K})
	})
}

// listRecoverability implements [api.RecoverabilityEndpoint].
func (s *Service) listRecoverability(ctx context.Context, _ api.Empty, emit func(api.Recoverability) error) error {
	evidence := s.collectLossEvidence()
	return s.ListFiles(ctx, api.FileQuery{State: fleet.FileSourceLost}, func(file api.File) error {
		payloadID, err := manifest.ParseFileID(cmp.Or(file.ReplacementID, file.ID))
		if err != nil {
			return err
		}
		var hasPieces bool
		s.Node.WithState(func(state *node.State) { hasPieces = hasEnoughPieces(state.Scheduler, payloadID) })
		result := api.Recoverability{File: file}
		switch isUnknown := file.Path == ""; {
		case hasPieces:
			result.RecoveryNote = "other nodes have enough pieces"
		case isUnknown && evidence.hasCompleteUnknownPart:
			result.RecoveryNote = "other nodes have enough pieces of a payload that may replace it"
		case len(evidence.unreportedRelays) > 0:
			result.RecoveryNote = "its pieces may be on relays that have not reported since the loss: " + strings.Join(evidence.unreportedRelays, ", ")
		default:
			result.IsUnrecoverable = true
		}
		return emit(result)
	})
}
