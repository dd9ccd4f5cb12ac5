package station

import (
	"context"
	"time"

	"courier/internal/node"
	"courier/internal/station/store/effort"
)

// runPrecedence suspends the later copies of all contacts while acceptances need the disk.
func (s *Service) runPrecedence(ctx context.Context) {
	var precedence effort.Precedence
	var isSuspended bool
	repeatEverySecond(ctx, func() {
		writeTime, isAccepting := s.store.GetWriteLoad()
		if precedence.Update(time.Now(), writeTime, isAccepting) == isSuspended {
			return
		}
		isSuspended = !isSuspended
		s.Node.WithState(func(state *node.State) {
			state.Scheduler.Turns().SuspendSecondary(isSuspended)
			s.Node.UpdateTurns(state)
		})
	})
}
