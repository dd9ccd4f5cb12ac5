package push

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"courier/internal/custody"
	"courier/internal/node"
	"courier/internal/push/bundle"
	"courier/internal/push/desired"
)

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
	for index := 0; index < len(s.initial) && !s.state.HasTrial(); {
		push := s.initial[index]
		var isExpired, isReleased bool
		s.core.Node.WithState(func(state *node.State) {
			isExpired = state.Ledger.GetExpiredPushes().Contains(push.ID)
			isReleased = state.Ledger.GetSettledPushes().Contains(push.ID) ||
				slices.ContainsFunc(state.Ledger.ListPendingPushes(), func(pending *custody.Push) bool { return pending.ID == push.ID })
		})
		if push.IsSecondStage && !isReleased {
			index++
			continue
		}
		if !isExpired && !s.state.get().hasProcessed(push.ID) {
			if err := s.applyInitialPush(push); err != nil {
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

func (s *Service) applyInitialPush(push desired.Push) error {
	err := s.applyContent(content{push.ID, push.Kind, push.Timestamp, func(visit bundle.FileVisitor) error {
		return s.getInitialStore().ReadPayload(push.ID, func(payload io.Reader) error { return bundle.ReadArchive(payload, visit) })
	}})
	if refused, isRefused := errors.AsType[refusal](err); isRefused {
		return s.refusePush(push.ID, refused)
	} else if err != nil {
		return fmt.Errorf("apply push %d from the enrollment: %w", push.ID.Sequence, err)
	}
	return nil
}
