// Package push carries files and settings from the base to other nodes, and applies those for this node.
//
// A push is one file that the fleet key has signed. The base and every relay keep its pieces until it is
// settled, and offer them to each peer that asks. A recipient processes its pushes in the order of their
// sequence numbers, records that in its [StateFile], and acks them in its [custody.PushReport]. The base
// settles a push once all recipients have acked it.
package push

import (
	"context"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"courier/internal/contact"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/role"
)

const (
	maintenanceInterval = time.Second
	// retryInterval separates the attempts to apply a push after an error of the disk.
	retryInterval = time.Minute
	// diskShareDivisor sets the largest push that a station or a relay takes, as a share of its disk.
	diskShareDivisor = 8
)

// Service is the part of a node that handles pushes. It is safe for concurrent use.
type Service struct {
	core  *role.Core
	state *StateFile
	pieceStore
	// maxPushBytes keeps a push from taking a small disk away from data.
	maxPushBytes int64

	// applyMutex serializes the processing of complete pushes, and guards the fields up to deferredUntil.
	applyMutex sync.Mutex
	retryAt    time.Time
	// deferred has the pushes that lacked disk space. Until deferredUntil, later pushes overtake them.
	deferred      custody.IDSet
	deferredErr   error
	deferredUntil time.Time

	// The node's mutex guards the remaining fields.
	held map[manifest.FileID]piece.IndexSet
	// errorsByCode has the latest error of each activity, under its warning code.
	errorsByCode map[string]error
}

var _ contact.Pushes = (*Service)(nil)

// Open returns the service of the node in core. It cannot fail, because a node must carry data even if
// pushes do not work. Errors appear as warnings instead.
func Open(core *role.Core, state *StateFile) *Service {
	s := &Service{core: core, state: state, held: map[manifest.FileID]piece.IndexSet{}, errorsByCode: map[string]error{}}
	s.pieceStore = pieceStore{core: core, directory: filepath.Join(core.Directory, role.StoreDirectoryName, "push"), observer: heldObserver{service: s}}
	s.reportResult(codeStoreFailed, s.openIfPresent())
	s.maxPushBytes = storeQuotaBytes
	if core.Identity.Role == fleet.RoleBase {
		s.removeUnannounced()
	} else if space, err := core.FS.GetSpace(filepath.Dir(s.directory)); err == nil {
		s.maxPushBytes = space.TotalBytes / diskShareDivisor
	}
	return s
}

// removeUnannounced deletes the pieces of a `courier push` that was interrupted before its record.
func (s *Service) removeUnannounced() {
	var unannounced custody.IDSet
	s.core.Node.WithState(func(state *node.State) {
		unannounced = s.listHeld()
		for _, push := range state.Ledger.ListPendingPushes() {
			unannounced = unannounced.Subtract(custody.NewIDSet(push.ID))
		}
	})
	if !unannounced.IsEmpty() {
		s.reportResult(codeStoreFailed, s.removePushes(unannounced))
	}
}

// Run applies complete pushes, deletes settled ones and runs the inbox hook until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var hooks sync.WaitGroup
	defer hooks.Wait()
	hooks.Go(func() { s.runHooks(ctx) })
	for ticks := time.Tick(maintenanceInterval); ; {
		s.applyCompletePushes()
		s.maintainStore(ctx)
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (s *Service) maintainStore(ctx context.Context) {
	var settled, held custody.IDSet
	s.core.Node.WithState(func(state *node.State) { settled, held = state.Ledger.GetSettledPushes(), s.listHeld() })
	if err := s.maintain(ctx, settled, held); err != nil {
		s.reportResult(codeStoreFailed, err)
		return
	}
	s.core.Node.WithState(func(state *node.State) {
		maps.DeleteFunc(s.held, func(id manifest.FileID, _ piece.IndexSet) bool { return settled.Contains(id) && held.Contains(id) })
		if len(state.Ledger.ListPendingPushes()) == 0 {
			delete(s.errorsByCode, codeStoreFailed)
		}
	})
}

// Commit implements [contact.Pushes]. A push that the pieces complete is applied before it returns,
// so that the peer leaves with the ack.
func (s *Service) Commit(...manifest.FileID) error {
	err := s.commitPieces()
	s.reportResult(codeStoreFailed, err)
	s.applyCompletePushes()
	return err
}

// Close closes the store. Contacts and Run must have ended.
func (s *Service) Close() error {
	s.maintainStore(context.Background()) // a disk that is synced runs for less than one interval
	return s.closeStore()
}
