package push

import (
	"context"
	"errors"
	"slices"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/identity"
	"courier/internal/node"
	"courier/internal/push/bundle"
)

// RegisterEndpoints registers the base's operations that take a push and that read a node back.
func (s *Service) RegisterEndpoints(server *api.Server) {
	if s.core.Identity.Role == fleet.RoleBase {
		api.PreparePushEndpoint.Handle(server, s.preparePush)
		api.HoldPushEndpoint.Handle(server, s.holdPush)
		api.LabelPushEndpoint.Handle(server, s.labelPush)
		api.SettingsEndpoint.Handle(server, s.getSettings)
		api.LogEndpoint.Handle(server, s.getLog)
		api.PushPieceEndpoint.Handle(server, func(_ context.Context, uploaded bundle.Piece) (api.Empty, error) {
			return api.Empty{}, s.AddPiece(uploaded)
		})
	}
}

func (s *Service) preparePush(_ context.Context, certificates [][]byte) (plan api.PushPlan, err error) {
	for _, der := range certificates {
		// A revoked node that has a replacement is thus active again, even if the base has yet to hear from it.
		certificate, err := s.core.Node.Keyring.AddUnlessSuperseding(der)
		if err != nil {
			return plan, errors.Join(errors.New("the fleet directory is not that of this base"), err)
		}
		s.core.Node.WithState(func(*node.State) { s.preparedGenerations[certificate.ID] = certificate.Generation })
		if errors.Is(s.core.Node.Keyring.CheckPeer(certificate), identity.ErrRevoked) {
			plan.RevokedNodes = append(plan.RevokedNodes, certificate.Name)
		}
	}
	plan.IsGroup = s.state.isShared
	s.core.Node.WithState(func(state *node.State) {
		for id := range state.Ledger.GetSettledPushes().All() {
			plan.LastSequence = max(plan.LastSequence, id.Sequence)
		}
		expired := state.Ledger.GetExpiredPushes()
		plan.ExpiredPushes = slices.Collect(expired.All())
		plan.ReleasedPushes = slices.Collect(state.Ledger.GetSettledPushes().Subtract(expired).All())
		for _, push := range state.Ledger.ListPendingPushes() {
			plan.ReleasedPushes = append(plan.ReleasedPushes, push.ID)
		}
		s.PublishReport(state)
		for _, sent := range s.history {
			plan.LastSequence = max(plan.LastSequence, sent.push.ID.Sequence)
			plan.LastTimestamp = max(plan.LastTimestamp, sent.push.AcceptedAt.UTC().UnixMilli())
		}
		for id := range state.Ledger.Profiles() {
			if results := state.Ledger.GetPushResults(id); results != nil {
				plan.LastTimestamp = max(plan.LastTimestamp, results.NewestTimestamp)
			}
		}
	})
	return plan, nil
}

// AddPiece durably stores a piece of a push, ahead of the record that announces the push.
func (s *Service) AddPiece(uploaded bundle.Piece) error {
	m, err := manifest.Decode(uploaded.Manifest)
	if err == nil {
		err = m.Verify(s.core.Node.Keyring)
	}
	if err == nil && (!m.ID.IsPush() || uploaded.Index >= m.K) {
		err = errors.New("the piece does not belong to a push")
	}
	if err != nil {
		return api.MarkError(err, api.ErrInvalidRequest)
	}
	writer, err := s.PrepareFile(m)(piece.Range{Index: uploaded.Index})
	if err != nil {
		return err
	}
	for _, block := range uploaded.Blocks {
		if err := writer.WriteBlock(block); err != nil {
			writer.Abort()
			return err
		}
	}
	return errors.Join(writer.Finish(uploaded.Signature), s.commitPieces(), s.syncMirror())
}
