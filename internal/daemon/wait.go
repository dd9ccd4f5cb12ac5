package daemon

import (
	"context"
	"fmt"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/storage/vfs"
)

// waitPollInterval bounds the delay after a change that closes no channel, such as the end of a store error.
const waitPollInterval = time.Second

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
		case <-time.After(waitPollInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (d *daemon) checkContactsDone() (bool, <-chan struct{}) {
	changed := d.contacts.watchChanges()
	if d.identity.Role == fleet.RoleRelay && d.getStoreStatus().IsCheckingStore() || len(d.monitor.ListRebuildingPeers()) > 0 {
		return false, changed
	}
	contacts, _ := d.contacts.list()
	return (len(contacts) > 0 || d.contacts.hasLatestHungUp()) && areAllDone(contacts) && !d.hasWriteError(), changed
}

// hasWriteError reports whether the latest write of pieces or of the ledger failed, except for lack of space.
func (d *daemon) hasWriteError() (hasError bool) {
	d.node.WithState(func(s *node.State) {
		for operation, err := range s.ListErrors() {
			isWrite := operation == node.OperationReceive || operation == node.OperationFlush
			hasError = hasError || isWrite && !vfs.IsNoSpace(err)
		}
	})
	return hasError
}
