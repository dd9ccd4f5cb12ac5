package push

import (
	"maps"
	"slices"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/node"
)

// The warning codes of the service's activities.
const (
	codeStoreFailed   = "push_store_failed"
	codeApplyFailed   = "push_blocked"
	codeConfigUnsaved = "push_config_unsaved"
	codeHookFailed    = "inbox_hook_failed"
)

// reportResult records the latest result of an activity, and logs the start of a series of failures.
func (s *Service) reportResult(code string, err error) {
	var previous error
	s.core.Node.WithState(func(*node.State) {
		previous = s.errorsByCode[code]
		s.errorsByCode[code] = err
	})
	if err != nil && previous == nil {
		s.core.Logger.Error("push activity failed", "code", code, "error", err)
	}
}

// AddStatus adds what this node has applied, and its warnings. It is fast.
func (s *Service) AddStatus(status *api.Status) {
	status.Applied = api.PushOutcome(s.state.get().getOutcome())
	if status.Applied.Failure != "" {
		status.AddWarning("push_failed", "push %d failed: %s", status.Applied.FailedSequence, status.Applied.Failure)
	}
	s.core.Node.WithState(func(state *node.State) {
		for _, code := range slices.Sorted(maps.Keys(s.errorsByCode)) {
			if err := s.errorsByCode[code]; err != nil {
				status.AddWarning(code, "%v", err)
			}
		}
		for _, push := range state.Ledger.ListPendingPushes() {
			if s.core.Identity.Role == fleet.RoleBase && s.needsPieces(push) {
				status.AddWarning("push_lost", "the base has lost pieces of push %d; unless a relay returns them, push it again and run 'courier expire' with %s",
					push.ID.Sequence, push.ID)
			}
		}
	})
}

// AddFleetStatus adds the pending pushes, and what each member of status.Fleet has applied.
func (s *Service) AddFleetStatus(status *api.Status) {
	s.core.Node.WithState(func(state *node.State) {
		for i, member := range status.Fleet {
			status.Fleet[i].Applied = api.PushOutcome(state.Ledger.GetPushReport(fleet.ComputeNodeID(member.Name)).PushOutcome)
		}
		for _, push := range state.Ledger.ListPendingPushes() {
			pending := api.Push{ID: push.ID.String(), Sequence: push.ID.Sequence, SizeBytes: push.SizeBytes, CreatedAt: push.AcceptedAt.UTC()}
			for _, recipient := range s.listUnacked(state.Ledger, push) {
				pending.AwaitedNodes = append(pending.AwaitedNodes, s.core.GetNodeName(recipient))
			}
			status.Pushes = append(status.Pushes, pending)
		}
	})
}
