package station

import (
	"context"
	"time"

	"courier/internal/node"
	"courier/internal/station/store/effort"
)

// runPrecedence suspends the later copies of all contacts while acceptances need the disk or the memory.
func (s *Service) runPrecedence(ctx context.Context) {
	var precedence effort.Precedence
	var isSuspended bool
	repeatEverySecond(ctx, func() {
		if precedence.Update(time.Now(), s.store.GetLoad()) == isSuspended {
			return
		}
		isSuspended = !isSuspended
		s.Node.WithState(func(state *node.State) {
			state.Scheduler.Turns().SuspendSecondary(isSuspended)
			s.Node.UpdateTurns(state)
		})
	})
}
