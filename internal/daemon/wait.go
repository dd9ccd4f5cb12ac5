package daemon

import (
	"context"
	"fmt"

	"courier/internal/api"
)

func (d *daemon) Wait(ctx context.Context, condition api.Condition) error {
	switch condition {
	case api.ConditionReady:
		return nil
	case api.ConditionContactDone:
		return waitUntil(ctx, d.checkContactsDone)
	case api.ConditionDelivered:
		return waitUntil(ctx, d.CheckDelivered)
	}
	return fmt.Errorf("%w: unknown condition %q", api.ErrInvalidRequest, condition)
}

// waitUntil calls check until it reports true. check also returns a channel that is closed when its
// result may have changed.
func waitUntil(ctx context.Context, check func() (bool, <-chan struct{})) error {
	for {
		isMet, changed := check()
		if isMet {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (d *daemon) checkContactsDone() (bool, <-chan struct{}) {
	changed := d.contacts.watchChanges()
	contacts, _ := d.contacts.list()
	return len(contacts) > 0 && areAllDone(contacts), changed
}
