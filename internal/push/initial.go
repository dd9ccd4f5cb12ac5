package push

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/custody/archive"
	"courier/internal/node"
	"courier/internal/push/desired"
)

var errProgramHeld = errors.New("a hook of the settings may be in a push that is not released")

func (s *Service) getInitialStore() desired.Store {
	return desired.Store{FS: s.core.FS, Directory: s.core.Directory}
}

// applyInitialPushes processes the pushes that enrollment has stored in the node directory, until one begins a
// trial. It requires applyMutex.
func (s *Service) applyInitialPushes() (err error) {
	store := s.getInitialStore()
	if !s.hasListedInitial {
		if s.initial, err = store.ListPushes(); err != nil {
			return err
		}
		s.hasListedInitial = true
	}
	for index := 0; index < len(s.initial) && !s.awaitsResult(s.state.get()); {
		push := s.initial[index]
		var isExpired, isReleased bool
		s.core.Node.WithState(func(state *node.State) {
			isExpired = state.Ledger.GetExpiredPushes().Contains(push.ID)
			isReleased = state.Ledger.GetSettledPushes().Contains(push.ID) ||
				slices.ContainsFunc(state.Ledger.ListPendingPushes(), func(pending *custody.Push) bool { return pending.ID == push.ID })
		})
		if push.IsSecondStage && !isReleased || index > 0 && s.awaitingProgram.Contains(push.ID) {
			index++
			continue
		}
		if !isExpired && !s.state.get().hasProcessed(push.ID) {
			// A new node learns of a release only in its first contact, for which it may need the later settings.
			if err := s.applyInitialPush(push, index > 0); errors.Is(err, errProgramHeld) {
				s.awaitingProgram = s.awaitingProgram.Union(custody.NewIDSet(push.ID))
				continue
			} else if err != nil {
				return err
			}
		}
		if err := store.RemovePush(push.ID); err != nil {
			return err
		}
		s.initial = slices.Delete(s.initial, index, index+1)
	}
	return nil
}

// applyInitialPush returns errProgramHeld in place of the refusal of a hook, if followsHeldPush is set.
func (s *Service) applyInitialPush(push desired.Push, followsHeldPush bool) error {
	announced, err := s.verifyAnnouncement(push)
	if err == nil {
		err = s.applyPush(announced, s.getInitialStore())
	}
	if refused, isRefused := errors.AsType[refusal](err); isRefused {
		if invalid, ok := errors.AsType[*config.KeyError](refused.cause); ok && followsHeldPush && strings.HasSuffix(invalid.Key, "_hook") {
			return errProgramHeld
		}
		return s.refusePush(push.ID, refused)
	} else if err != nil {
		return fmt.Errorf("apply push %d from the enrollment: %w", push.ID.Sequence, err)
	}
	return nil
}

// verifyAnnouncement checks the record of push like one from a contact. The record stays out of the ledger,
// where the settlement of the original recipients would replace it.
func (s *Service) verifyAnnouncement(push desired.Push) (*custody.Push, error) {
	const reason = "the fleet key has not signed it for this node"
	record, err := custody.DecodeRecord(push.Announcement)
	if err == nil {
		err = archive.VerifyRecord(record, s.core.Node.Keyring)
	}
	if err != nil {
		return nil, refusal{reason, err}
	}
	announced, isPush := record.Body.(*custody.Push)
	if !isPush || announced.ID != push.ID || announced.FindRecipient(s.core.Identity.ID) == nil {
		return nil, refusal{reason, errors.New("the record is for another push or another node")}
	}
	return announced, nil
}
