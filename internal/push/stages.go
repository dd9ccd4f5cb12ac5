package push

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/node"
)

// holdPush durably adds the second stage of a push to the base's history, without announcing it.
func (s *Service) holdPush(_ context.Context, stage api.SecondStage) (api.Empty, error) {
	record, err := custody.DecodeRecord(stage.Announcement)
	if err != nil {
		return api.Empty{}, api.MarkError(err, api.ErrInvalidRequest)
	}
	push, isPush := record.Body.(*custody.Push)
	if !isPush {
		return api.Empty{}, api.MarkError(errors.New("the announcement is not a push"), api.ErrInvalidRequest)
	}
	s.core.Node.WithState(func(state *node.State) {
		s.PublishReport(state)
		s.extendHistory(state.Ledger, []*custody.Push{push})
		s.updateSentPush(push.ID, func(sent *sentPush) { sent.stage = &stage })
	})
	return api.Empty{}, errors.Join(s.state.loadErr, s.saveHistory())
}

// decideStage returns the record that releases stage or gives it up. While its first stage has no result, it
// returns only holdReason. It requires the node's mutex.
func (s *Service) decideStage(ledger *custody.Ledger, stage *api.SecondStage) (record []byte, holdReason string) {
	index := slices.IndexFunc(s.history, func(sent *sentPush) bool { return sent.push.ID == stage.FirstStage })
	if index < 0 || ledger.GetExpiredPushes().Contains(stage.FirstStage) {
		return stage.Expiry, ""
	}
	first := s.history[index]
	recipient, progress := first.push.Recipients[0].Node, "which has not reported a result"
	switch state, _ := s.getResult(ledger, first, 0); {
	case state == api.PushApplied:
		return stage.Announcement, ""
	case state == api.PushFailed, !s.isActive(ledger, recipient), s.isReplaced(first, 0):
		return stage.Expiry, ""
	case state == api.PushHookPending:
		progress = "whose inbox_hook has not succeeded"
	case state == api.PushOnTrial:
		progress = "which has not reported a contact with the new binary"
	}
	return nil, fmt.Sprintf("awaits push %d at %s, %s", stage.FirstStage.Sequence, s.core.GetNodeName(recipient), progress)
}

// listHeldPushes returns the pushes that are held, or were held and are not settled yet, because a hint can overtake
// an announcement. It omits a recipient whose hook keeps an earlier stage undecided, since a later push may repair
// that hook. It requires the node's mutex.
func (s *Service) listHeldPushes(ledger *custody.Ledger) (held []*custody.Push) {
	settled, published := ledger.GetSettledPushes(), ledger.GetPushReplay(s.core.Identity.ID).Pushes
	var firstStages []manifest.FileID
	hasPendingHook := func(recipient custody.PushRecipient) bool {
		results := ledger.GetPushResults(recipient.Node)
		return results != nil && slices.ContainsFunc(results.Results, func(result custody.PushResult) bool {
			return result.State == custody.PushHookPending && slices.Contains(firstStages, result.Push)
		})
	}
	for _, sent := range s.history {
		wasHeld := sent.stage != nil || slices.ContainsFunc(published, func(push *custody.Push) bool { return push.ID == sent.push.ID })
		if !wasHeld || settled.Contains(sent.push.ID) {
			continue
		}
		if sent.stage != nil {
			firstStages = append(firstStages, sent.stage.FirstStage)
		}
		if recipients := slices.DeleteFunc(slices.Clone(sent.push.Recipients), hasPendingHook); len(recipients) > 0 {
			held = append(held, &custody.Push{Header: sent.push.Header, Recipients: recipients})
		}
	}
	return held
}

// releaseStages publishes the announcement or the expiry of each held push whose first stage has a result.
func (s *Service) releaseStages() error {
	var history []*sentPush
	s.core.Node.WithState(func(*node.State) { history = s.history })
	for _, sent := range history {
		var encoded []byte
		if sent.stage != nil {
			s.core.Node.WithState(func(state *node.State) { encoded, _ = s.decideStage(state.Ledger, sent.stage) })
		}
		if encoded == nil {
			continue
		}
		if err := errors.Join(s.mergeRecord(encoded), s.core.Node.Flush()); err != nil {
			return err
		}
		s.core.Node.WithState(func(state *node.State) {
			s.updateSentPush(sent.push.ID, func(sent *sentPush) {
				sent.stage = nil
				sent.announcement = findAnnouncement(state.Ledger, sent.push.ID)
			})
		})
	}
	return nil
}

// mergeRecord verifies a signed record, and adds it to the ledger.
func (s *Service) mergeRecord(encoded []byte) error {
	record, err := custody.DecodeRecord(encoded)
	if err == nil {
		_, err = s.core.Node.MergeRecords(record)
	}
	return err
}
