package push

import (
	"maps"
	"slices"
	"strings"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
)

// The warning codes of the service's activities.
const (
	codeStoreFailed   = "push_store_failed"
	codeApplyFailed   = "push_blocked"
	codeConfigUnsaved = "push_config_unsaved"
	codeHookFailed    = "inbox_hook_failed"
)

// recentPushCount is the number of the newest pushes whose results the status always has.
const recentPushCount = 10

var apiStates = [...]api.PushState{
	custody.PushApplied: api.PushApplied, custody.PushOnTrial: api.PushOnTrial,
	custody.PushHookPending: api.PushHookPending, custody.PushFailed: api.PushFailed,
}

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
	if strings.HasSuffix(status.Applied.Failure, binaryFailureSuffix) {
		status.AddWarning(codeHookFailed, "the binary that the inbox hook took from push %d does not work", status.Applied.FailedSequence)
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
		if len(s.unreplayable) > 0 {
			push := s.unreplayable[0]
			status.AddWarning("push_lost", "%s lacks push %d, which the base no longer has; push it again and run 'courier expire' with %s",
				s.core.GetNodeName(push.Recipients[0].Node), push.ID.Sequence, push.ID)
		}
	})
}

// AddFleetStatus adds the pending pushes, the base's history, and what each member of status.Fleet has applied.
func (s *Service) AddFleetStatus(status *api.Status) {
	s.core.Node.WithState(func(state *node.State) {
		for i, member := range status.Fleet {
			status.Fleet[i].Applied = api.PushOutcome(state.Ledger.GetPushReport(fleet.ComputeNodeID(member.Name)).PushOutcome)
		}
		for _, push := range s.listPending(state.Ledger) {
			pending := describePush(push)
			for _, recipient := range s.listUnacked(state.Ledger, push) {
				pending.AwaitedNodes = append(pending.AwaitedNodes, s.core.GetNodeName(recipient))
			}
			status.Pushes = append(status.Pushes, pending)
		}
		status.PushHistory = s.describeHistory(state.Ledger, status.Fleet)
	})
}

func describePush(push *custody.Push) api.Push {
	return api.Push{ID: push.ID.String(), Sequence: push.ID.Sequence, SizeBytes: push.SizeBytes, CreatedAt: push.AcceptedAt.UTC()}
}

// describeHistory returns the newest pushes of s.history with their results, and the older ones that have
// failed, are lost or are still under way.
func (s *Service) describeHistory(ledger *custody.Ledger, members []api.Member) (history []api.Push) {
	pending := s.listPending(ledger)
	memberResults := make([]*custody.PushResults, len(members))
	for index, member := range members {
		memberResults[index] = ledger.GetPushResults(fleet.ComputeNodeID(member.Name))
	}
	isUnresolved := func(result api.PushResult) bool {
		return result.State != api.PushApplied && result.State != api.PushReceived && result.State != api.PushAbandoned && result.State != api.PushRevoked
	}
	for position, sent := range s.history {
		isSent := func(push *custody.Push) bool { return push.ID == sent.push.ID }
		var awaited []fleet.NodeID
		if index := slices.IndexFunc(pending, isSent); index >= 0 {
			awaited = s.listUnacked(ledger, pending[index])
		}
		described := s.describeSentPush(ledger, sent, awaited)
		described.Results = appendLaterResults(described.Results, sent.push.ID, members, memberResults)
		isRecent := position >= len(s.history)-recentPushCount && len(described.Results) > 0
		if isRecent || slices.ContainsFunc(described.Results, isUnresolved) || slices.ContainsFunc(s.unreplayable, isSent) {
			history = append(history, described)
		}
	}
	return history
}

// describeSentPush returns sent with the result at each of its recipients. awaited are those without an ack.
func (s *Service) describeSentPush(ledger *custody.Ledger, sent *sentPush, awaited []fleet.NodeID) api.Push {
	described := describePush(sent.push)
	described.Label = sent.label
	for index, recipient := range sent.push.Recipients {
		result := api.PushResult{Node: s.core.GetNodeName(recipient.Node), State: api.PushPending}
		if slices.Contains(awaited, recipient.Node) {
			described.AwaitedNodes = append(described.AwaitedNodes, result.Node)
		} else if sent.stage != nil && !ledger.GetExpiredPushes().Contains(sent.push.ID) {
			result.State, described.FirstStageSequence = api.PushHeld, sent.stage.FirstStage.Sequence
			_, result.HoldReason = s.decideStage(ledger, sent.stage)
		} else {
			result.State, result.Failure = s.getResult(ledger, sent, index)
		}
		// A push that release 0.2.0 has processed has no result, but the node reports the settings that are in effect.
		if result.State == api.PushReceived && ledger.GetPushReport(recipient.Node).ConfigSequence == sent.push.ID.Sequence {
			result.State = api.PushApplied
		}
		described.Results = append(described.Results, result)
	}
	return described
}

// appendLaterResults adds the results of the members that got the push id from their enrollment. memberResults
// has the report of each member, or nil.
func appendLaterResults(results []api.PushResult, id manifest.FileID, members []api.Member, memberResults []*custody.PushResults) []api.PushResult {
	isRecipient := map[string]bool{}
	for _, result := range results {
		isRecipient[result.Node] = true
	}
	for index, member := range members {
		if memberResults[index] == nil || isRecipient[member.Name] {
			continue
		}
		if result, isFound := memberResults[index].FindResult(id); isFound {
			results = append(results, api.PushResult{Node: member.Name, State: apiStates[result.State], Failure: result.Failure})
		}
	}
	return results
}

// getResult returns the result of sent at its recipient index, which the push does not await.
func (s *Service) getResult(ledger *custody.Ledger, sent *sentPush, index int) (_ api.PushState, failure string) {
	id, recipient := sent.push.ID, sent.push.Recipients[index].Node
	results, report := ledger.GetPushResults(recipient), ledger.GetPushReport(recipient)
	if results != nil {
		if result, isFound := results.FindResult(id); isFound {
			return apiStates[result.State], result.Failure
		}
	}
	switch {
	case report.FailedSequence == id.Sequence:
		return api.PushFailed, report.Failure
	case s.core.Node.Keyring.IsRevoked(recipient):
		return api.PushRevoked, ""
	case results != nil && results.LacksPush(id), !s.isActive(ledger, recipient), ledger.GetExpiredPushes().Contains(id):
		return api.PushAbandoned, ""
	}
	return api.PushReceived, ""
}
