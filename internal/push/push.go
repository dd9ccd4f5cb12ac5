// Package push carries files and settings from the base to other nodes, and applies those for this node.
//
// A push is one file that the fleet key has signed. The base and every relay keep its pieces until it is
// settled, and offer them to each peer that asks. A recipient processes its pushes in the order of their
// sequence numbers, records that in its [StateFile], and acks them in its [custody.PushReport]. The base
// settles a push once all recipients have acked it. It retains the newest settled pushes, and replays those
// that a recipient's [custody.PushResults] lack, as after a restore.
//
// Settings and binaries take effect on trial: see [StateFile.BeginStart] and [Service.RunTrial].
package push

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/contact"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/push/desired"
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
	*pieceStore
	// mirror has a second copy of every piece. Only the base has one.
	mirror      *pieceStore
	mirrorMutex sync.Mutex // serializes syncMirror
	// maxPushBytes keeps a push from taking a small disk away from data.
	maxPushBytes int64
	// maxRetainedBytes limits the settled pushes that the base keeps.
	maxRetainedBytes int64
	// hasSkippedTrial is set if the node has started without a trial that was due.
	hasSkippedTrial bool
	// isHookHanging is set if the last run of the inbox hook has timed out.
	isHookHanging atomic.Bool

	// applyMutex serializes the processing of complete pushes, and guards the fields up to deferredUntil.
	applyMutex sync.Mutex
	retryAt    time.Time
	// initial has the pushes from the enrollment that are still to be processed.
	initial          []desired.Push
	hasListedInitial bool
	// awaitingProgram has those of them that wait for an earlier one, because a hook of their settings is missing.
	awaitingProgram custody.IDSet
	// inspected has the pushes that answerLogRequests has opened.
	inspected custody.IDSet
	// waitTimers is ahead of savedState.WaitTimers.
	waitTimers map[string]waitTimer
	// deferred has the pushes that lacked disk space. Until deferredUntil, later pushes overtake them.
	deferred      custody.IDSet
	deferredErr   error
	deferredUntil time.Time

	saveMutex sync.Mutex // serializes saveHistory and saveLogs

	// The node's mutex guards the remaining fields.
	// errorsByCode has the latest error of each activity, under its warning code.
	errorsByCode map[string]error
	// results is the result of resultsSource.listResults.
	results       *custody.PushResults
	resultsSource *savedState
	base          fleet.NodeID // the result of findBase

	// Only the base has a history. isHistoryCurrent is cleared by each change on which it, a settlement or
	// the replay depends.
	history          []*sentPush // replaced, never modified
	isHistoryCurrent bool
	// preparedGenerations has the generation of each key to which `courier push` has last sealed. It is ahead of
	// the keyring while a replacement is not in service.
	preparedGenerations map[fleet.NodeID]uint64
	// retained are the settled pushes whose pieces the base keeps.
	retained custody.IDSet
	// unreplayable are the other settled pushes that a recipient lacks, each with only those recipients.
	unreplayable []*custody.Push
	// unsavedLogs has the newest log of each node, until saveLogs has stored it.
	unsavedLogs map[fleet.NodeID]*custody.Record
}

var _ contact.Pushes = (*Service)(nil)

// Open returns the service of the node in core. It cannot fail, because a node must carry data even if
// pushes do not work. Errors appear as warnings instead.
func Open(core *role.Core, state *StateFile) *Service {
	s := &Service{core: core, state: state, errorsByCode: map[string]error{}, preparedGenerations: map[fleet.NodeID]uint64{}}
	s.waitTimers = map[string]waitTimer{}
	previous, fingerprint := state.get(), core.Identity.GetFleetFingerprint().String()
	state.bindFleet(fingerprint)
	if previous.Fleet != fingerprint && len(previous.Processed)+len(previous.History) > 0 {
		s.reportResult(codeApplyFailed, state.update(func(*savedState) {}))
	}
	s.pieceStore = s.newPieceStore("push")
	err := s.openIfPresent()
	if core.Identity.Role == fleet.RoleBase {
		s.mirror = s.newPieceStore("push-mirror")
		err = errors.Join(err, s.mirror.openIfPresent())
	}
	s.reportResult(codeStoreFailed, err)
	s.maxPushBytes = storeQuotaBytes
	s.maxRetainedBytes = maxRetainedBytes
	if space, err := core.FS.GetSpace(filepath.Dir(s.directory)); err == nil && core.Identity.Role == fleet.RoleBase {
		s.maxRetainedBytes = min(maxRetainedBytes, space.TotalBytes/retainedShareDivisor)
	} else if err == nil {
		s.maxPushBytes = space.TotalBytes / diskShareDivisor
	}
	if core.Identity.Role == fleet.RoleBase {
		s.loadHistory()
		s.removeUnannounced()
	}
	return s
}

func (s *Service) loadHistory() {
	s.core.Node.WithState(func(state *node.State) {
		s.base, s.history = s.core.Identity.ID, s.state.get().History
		s.unsavedLogs = map[fleet.NodeID]*custody.Record{}
		state.Ledger.Watch(func(removed, added *custody.Record) {
			switch cmp.Or(added, removed).Body.Kind() {
			case custody.KindPush, custody.KindPushSettlement, custody.KindPushReport, custody.KindPushResults, custody.KindPushReplay,
				custody.KindCertificate, custody.KindRevocation, custody.KindMark:
				s.isHistoryCurrent = false
			case custody.KindLog:
				if added != nil && len(added.Body.(*custody.Readback).Sealed) > 0 {
					s.unsavedLogs[added.Author] = added
				}
			}
		})
	})
}

// removeUnannounced deletes the pieces of a `courier push` that was interrupted before its record.
func (s *Service) removeUnannounced() {
	var unannounced custody.IDSet
	s.core.Node.WithState(func(state *node.State) {
		unannounced = s.listHeld().Subtract(state.Ledger.GetSettledPushes())
		for _, push := range state.Ledger.ListPendingPushes() {
			unannounced = unannounced.Subtract(custody.NewIDSet(push.ID))
		}
		for _, sent := range s.history {
			unannounced = unannounced.Subtract(custody.NewIDSet(sent.push.ID))
		}
	})
	if !unannounced.IsEmpty() {
		s.reportResult(codeStoreFailed, errors.Join(s.mirror.removePushes(unannounced), s.removePushes(unannounced)))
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

// maintainStore deletes the settled pushes that are neither retained nor replayed, and verifies the others.
func (s *Service) maintainStore(ctx context.Context) {
	s.restoreAnnouncements()
	var unneeded custody.IDSet
	var pending []*custody.Push
	s.core.Node.WithState(func(state *node.State) {
		s.PublishReport(state)
		pending = s.listPending(state.Ledger)
		unneeded = state.Ledger.GetSettledPushes().Subtract(s.retained)
	})
	for _, push := range pending {
		unneeded = unneeded.Subtract(custody.NewIDSet(push.ID))
	}
	err := errors.Join(s.releaseStages(), s.saveHistory(), s.saveLogs())
	for _, store := range s.listStores() {
		err = errors.Join(err, store.maintainPieces(ctx, unneeded))
	}
	err = errors.Join(err, s.syncMirror())
	if err != nil || len(pending) == 0 {
		s.reportResult(codeStoreFailed, err)
	}
}

// GetManifest implements [contact.Pushes]. It precedes every offer, so it saves the history, which lets the
// contact that brings the last ack leave with the settlement.
func (s *Service) GetManifest(id manifest.FileID) (*manifest.Manifest, error) {
	_ = s.saveHistory() // maintainStore repeats it, and reports the error.
	return s.pieceStore.GetManifest(id)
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
func (s *Service) Close() (err error) {
	s.maintainStore(context.Background()) // a disk that is synced runs for less than one interval
	for _, store := range s.listStores() {
		err = errors.Join(err, store.closeStore())
	}
	return err
}
