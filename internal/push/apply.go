package push

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/push/bundle"
	"courier/internal/push/desired"
	"courier/internal/storage/vfs"
)

// orderTimeoutSeconds is how long an incomplete push blocks a complete one. It may never
// arrive, for example because it is too large for every relay. After the same wait, a push that still
// lacks disk space is refused.
const orderTimeoutSeconds = 14 * 24 * 3600

const reasonTooLarge = "it is too large for this node's disk"

// refusal is the error of a push that the node will never apply. Every relay can read its reason.
type refusal struct {
	reason string
	cause  error // only for the node's own log
}

func (r refusal) Error() string { return fmt.Sprintf("%s: %v", r.reason, r.cause) }

// applyCompletePushes processes this node's pushes in the order of [Service.findNextPush].
func (s *Service) applyCompletePushes() {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	if time.Now().Before(s.retryAt) {
		return
	}
	if !time.Now().Before(s.deferredUntil) {
		s.deferred, s.deferredErr = custody.IDSet{}, nil
	}
	err := errors.Join(s.state.loadErr, s.finishInstall(), s.pinFailure())
	if err == nil && s.deferredErr == nil {
		// After an error, later pushes overtake these too.
		if s.deferredErr = s.applyInitialPushes(); s.deferredErr != nil {
			s.deferredUntil = time.Now().Add(retryInterval)
			err = s.finishInstall()
		}
	}
	for push := s.findNextPush(); push != nil && err == nil; push = s.findNextPush() {
		err = s.applyPush(push, s)
		if refused, isRefused := errors.AsType[refusal](err); isRefused {
			err = s.refusePush(push.ID, refused)
		} else if vfs.IsNoSpace(err) && !s.state.get().hasProcessed(push.ID) {
			err = s.deferPush(push, err)
		}
	}
	if err == nil {
		err = errors.Join(s.applyFallbackSettings(), s.answerLogRequests())
	}
	if err != nil {
		s.retryAt = time.Now().Add(retryInterval)
	}
	s.reportResult(codeApplyFailed, errors.Join(err, s.deferredErr))
	s.core.Node.WithState(s.PublishReport)
}

// answerLogRequests answers the requests that an incomplete push blocks. They change nothing, and so need no order.
func (s *Service) answerLogRequests() error {
	if s.awaitsResult(s.state.get()) {
		return nil
	}
	for _, push := range s.listQueuedPushes() {
		if s.inspected.Contains(push.ID) {
			continue
		}
		if opened, err := s.openPush(push, s); err == nil && opened.GetKind() == bundle.KindLog { // applyPush reports an error later.
			if err := s.replyWithLog(push.ID); err != nil {
				return err
			}
		}
		s.inspected = s.inspected.Union(custody.NewIDSet(push.ID))
	}
	return nil
}

// deferPush schedules a retry of a push that lacked disk space, or refuses it once the node has waited for orderTimeoutSeconds.
func (s *Service) deferPush(push *custody.Push, cause error) error {
	var now fleet.Time
	s.core.Node.WithState(func(state *node.State) { now = state.Now() })
	if s.advanceWait(waitForSpace, push, now) {
		return s.refusePush(push.ID, refusal{"this node's disk has too little free space", cause})
	}
	s.deferred = s.deferred.Union(custody.NewIDSet(push.ID))
	s.deferredErr = cause
	s.deferredUntil = time.Now().Add(retryInterval)
	return nil
}

// refusePush durably records that the node will never apply a push.
func (s *Service) refusePush(id manifest.FileID, refused refusal) error {
	s.core.Logger.Error("push refused", "push", id.String(), "error", refused)
	err := s.state.update(func(state *savedState) {
		state.markProcessed(id)
		state.markFailed(origin{Push: id.String(), Sequence: id.Sequence}, refused.reason)
	})
	return errors.Join(err, s.pinFailure())
}

// pinFailure records which pushes are queued behind a new failure, so that they do not end its warning.
func (s *Service) pinFailure() error {
	saved := s.state.get()
	if saved.Failure == "" || saved.NewestSequenceAtFailure != 0 {
		return nil
	}
	newestSequence := saved.FailedSequence
	s.core.Node.WithState(func(state *node.State) {
		for _, pending := range s.listPending(state.Ledger) {
			newestSequence = max(newestSequence, pending.ID.Sequence)
		}
	})
	return s.state.update(func(state *savedState) { state.NewestSequenceAtFailure = newestSequence })
}

// listUnprocessed returns the pending pushes that this node has neither processed nor deferred. It omits those of the
// enrollment, of which only that copy is sealed to this node's key. It requires applyMutex and the node's mutex.
func (s *Service) listUnprocessed(ledger *custody.Ledger) []*custody.Push {
	return slices.DeleteFunc(s.listPending(ledger), func(push *custody.Push) bool {
		return push.FindRecipient(s.core.Identity.ID) == nil || s.state.get().hasProcessed(push.ID) || s.deferred.Contains(push.ID) ||
			slices.ContainsFunc(s.initial, func(initial desired.Push) bool { return initial.ID == push.ID })
	})
}

// findNextPush returns the oldest unprocessed push for this node that is complete or too large, unless an
// earlier one blocks it. Replayed settings also wait for the later ones, which may make them obsolete. Nothing
// follows a push that still awaits its result.
func (s *Service) findNextPush() (next *custody.Push) {
	if s.awaitsResult(s.state.get()) {
		return nil
	}
	var now fleet.Time
	var expected []*custody.Push
	s.core.Node.WithState(func(state *node.State) {
		now = state.Now()
		// The base stores all pieces before it announces a push, so it has lost any that it misses.
		lost := state.Ledger.GetPushReport(s.findBase(state.Ledger)).Missing
		settled := state.Ledger.GetSettledPushes()
		mayBeReplayedSettings := func(push *custody.Push) bool {
			return (settled.Contains(push.ID) || s.predatesRestore(push.AcceptedAt)) && push.SizeBytes <= maxSettingsPushBytes
		}
		for _, push := range s.listUnprocessed(state.Ledger) {
			switch {
			case s.isComplete(push) || push.SizeBytes > s.maxPushBytes:
				next = cmp.Or(next, push)
			case lost.Contains(push.ID):
			case next == nil, mayBeReplayedSettings(next) && mayBeReplayedSettings(push):
				expected = append(expected, push)
			}
		}
	})
	if next == nil || s.blocksLaterPushes(expected, now) {
		return nil
	}
	return next
}

// blocksLaterPushes reports whether a complete push still waits for one of the incomplete pushes. Otherwise
// those stay pending, and are applied out of order if a relay completes them.
func (s *Service) blocksLaterPushes(incomplete []*custody.Push, now fleet.Time) (isBlocking bool) {
	for _, push := range incomplete {
		isBlocking = !s.advanceWait(waitForOrder, push, now) || isBlocking
	}
	return isBlocking
}

// pieceSource has the unverified manifest and pieces of a push.
type pieceSource interface {
	GetManifest(id manifest.FileID) (*manifest.Manifest, error)
	ReadPieces(id manifest.FileID, ranges []piece.Range, open func(piece.Range) piece.Writer) error
}

// applyPush verifies and applies a push of which this node is a recipient. Every push passes through it.
func (s *Service) applyPush(push *custody.Push, source pieceSource) error {
	opened, err := s.openPush(push, source)
	if err == nil {
		err = s.applyContent(content{push.ID, opened.GetKind(), push.AcceptedAt, opened.GetTimestamp(), func(visit bundle.FileVisitor) error {
			return opened.ReadFiles(source.ReadPieces, visit)
		}})
	}
	if errors.Is(err, bundle.ErrInvalid) {
		return refusal{"its content is invalid", err}
	}
	return err
}

// openPush checks the fleet key's signature of the manifest, and unseals it.
func (s *Service) openPush(push *custody.Push, source pieceSource) (*bundle.Opened, error) {
	if push.SizeBytes > s.maxPushBytes {
		return nil, refusal{reasonTooLarge, fmt.Errorf("%d bytes exceed %d", push.SizeBytes, s.maxPushBytes)}
	}
	m, err := source.GetManifest(push.ID)
	if err != nil {
		return nil, err
	}
	if err := m.Verify(s.core.Node.Keyring); err != nil {
		return nil, refusal{"its stored manifest is forged", err}
	}
	opened, err := bundle.Open(m, push.FindRecipient(s.core.Identity.ID).SealedKey, s.core.Identity)
	if err != nil {
		return nil, refusal{"it was sealed to another key of this node", err}
	}
	return opened, nil
}

// content is a push that the node can read.
type content struct {
	id        manifest.FileID
	kind      bundle.Kind
	createdAt fleet.Time
	timestamp int64
	readFiles func(bundle.FileVisitor) error
}

func (c content) getOrigin() origin { return origin{c.id.String(), c.id.Sequence, c.timestamp} }

func (s *Service) applyContent(push content) error {
	if s.state.isShared {
		return refusal{GroupRefusal, errors.ErrUnsupported}
	}
	switch push.kind {
	case bundle.KindFiles, bundle.KindUpgrade:
		return s.installFiles(push)
	case bundle.KindConfig, bundle.KindWatches:
		return s.stageConfig(push)
	case bundle.KindLog:
		return s.replyWithLog(push.id)
	}
	return refusal{"it needs a newer version of courier", fmt.Errorf("unknown kind %q", push.kind)}
}
