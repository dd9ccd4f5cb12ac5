package push

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"courier/internal/api"
	"courier/internal/custody"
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
