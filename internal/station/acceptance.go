package station

import (
	"context"
	"sync/atomic"
	"time"

	"courier/internal/api"
	"courier/internal/contact"
	"courier/internal/node"
)

// sendActivity counts the work of `courier send`, so that no contact is done before it.
type sendActivity struct {
	// commandCount is the number of open calls of [api.AnnounceSendEndpoint].
	commandCount atomic.Int32
	// acceptingCount is the number of calls of AcceptFile that have not returned.
	acceptingCount atomic.Int32
	newFileCount   atomic.Uint64
	// renewedAt is the latest start of a command or a contact, or end of an acceptance.
	renewedAt atomic.Pointer[time.Time]
}

func (a *sendActivity) renewWait() { a.renewedAt.Store(new(time.Now())) }

// isExpected is false for a command that is stopped or hangs. The contact's own limit does not end that wait while a watch
// adds files or increments, because each offer restarts it.
func (a *sendActivity) isExpected() bool {
	return a.commandCount.Load() > 0 && time.Since(*a.renewedAt.Load()) < contact.MaxPreparationDelay
}

// GetAcceptance implements [role.Service].
func (s *Service) GetAcceptance() contact.Acceptance {
	acceptance := contact.Acceptance{
		IsActive: s.sends.acceptingCount.Load() > 0, IsExpected: s.sends.isExpected(), FileCount: s.sends.newFileCount.Load(),
	}
	for _, watcher := range s.watchers {
		activity := watcher.GetActivity()
		acceptance.IsActive = acceptance.IsActive || activity.IsAccepting
		acceptance.IsExpected = acceptance.IsExpected || activity.ExpectsFiles
		acceptance.FileCount += activity.NewFileCount
	}
	return acceptance
}

// notifyContacts makes every contact call GetAcceptance again.
func (s *Service) notifyContacts() { s.Node.WithState((*node.State).NotifyChange) }

// startActivity increments count until the returned function is called.
func (s *Service) startActivity(count *atomic.Int32) (finish func()) {
	s.sends.renewWait()
	if count.Add(1) == 1 {
		s.notifyContacts()
	}
	return func() {
		s.sends.renewWait()
		if count.Add(-1) == 0 {
			s.notifyContacts()
		}
	}
}

// announceSend implements [api.AnnounceSendEndpoint].
func (s *Service) announceSend(ctx context.Context, _ api.Empty) (api.Empty, error) {
	defer s.startActivity(&s.sends.commandCount)()
	<-ctx.Done()
	return api.Empty{}, nil
}
