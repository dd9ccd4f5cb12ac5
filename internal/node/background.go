package node

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"courier/internal/custody"
	"courier/internal/custody/archive"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

const (
	maintenanceInterval = time.Second
	// hintFlushInterval bounds the hints that a power loss during a long contact discards.
	hintFlushInterval  = time.Minute
	flushRetryInterval = time.Second
)

// The operations whose last error [State.ListErrors] reports.
const (
	OperationFlush    = "flush"
	OperationMaintain = "maintain"
	OperationReceive  = "receive"
)

// Run saves new facts, frees the space of settled files and maintains the store until ctx ends.
// isIdle reports that no contact is transferring.
func (n *Node) Run(ctx context.Context, isIdle func() bool) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		var err error
		repeatUntilDone(ctx, n.flushRequests, func(isRequested bool) time.Duration {
			if isRequested || err != nil || !n.hasOnlyDerivedHints() {
				err = n.Flush()
			}
			if err != nil {
				return flushRetryInterval
			}
			return hintFlushInterval
		})
	})
	repeatUntilDone(ctx, nil, func(bool) time.Duration {
		n.maintainStore(ctx, isIdle())
		if isIdle() {
			n.saveUnoffered()
		}
		return maintenanceInterval
	})
}

// A noSpaceError is the ENOSPC of [OperationReceive], with the free space of the store at that time.
type noSpaceError struct {
	error
	freeBytes int64
}

func (e noSpaceError) Unwrap() error { return e.error }

// maintainStore also clears a noSpaceError once the store has more space, because no further piece may arrive.
func (n *Node) maintainStore(ctx context.Context, isIdle bool) {
	if err := n.Store.Maintain(ctx, isIdle); ctx.Err() == nil {
		n.ReportResult(OperationMaintain, err)
	}
	var receiveErr error
	n.WithState(func(s *State) { receiveErr = s.errorsByOperation[OperationReceive] })
	if failure, isNoSpace := errors.AsType[noSpaceError](receiveErr); isNoSpace && isIdle && n.Store.GetUsage().FreeBytes() > failure.freeBytes {
		n.ReportResult(OperationReceive, nil)
	}
}

// hasOnlyDerivedHints reports whether the node is a station without contacts. Its new hints then describe
// its store and watched directories, and the next start derives them again, so they are not worth a write.
func (n *Node) hasOnlyDerivedHints() (isDerived bool) {
	n.WithState(func(s *State) { isDerived = n.Identity.Role == fleet.RoleStation && !s.Scheduler.HasContacts() })
	return isDerived
}

// repeatUntilDone calls step, then again after the delay that it returns or on a request.
func repeatUntilDone(ctx context.Context, requests <-chan struct{}, step func(isRequested bool) time.Duration) {
	for isRequested := false; ctx.Err() == nil; {
		delay := step(isRequested)
		select {
		case <-ctx.Done():
		case <-requests:
			isRequested = true
		case <-time.After(delay):
			isRequested = false
		}
	}
}

// countFact is a watcher of the ledger.
func (n *Node) countFact(_, added *custody.Record) {
	if added == nil || !added.IsFact() {
		return
	}
	n.state.factCount++
	switch added.Body.(type) {
	case *custody.Ack, *custody.Expiry, *custody.Archival, *custody.Revocation,
		*custody.Clearance, *custody.RunOrder: // A restored base awaits these.
		n.state.needsRemoval = true
	case *custody.Takeover, *custody.Recorded:
		n.Takeovers.Notify()
	}
	n.RequestFlush()
}

// FlushStart saves what [Open] has changed, so that a daemon is not ready before that is durable.
// [Node.Run] retries a failure.
func (n *Node) FlushStart() {
	select {
	case <-n.flushRequests:
	default:
	}
	if n.Flush() != nil {
		n.RequestFlush()
	}
}

// RequestFlush makes [Node.Run] call [Node.Flush]. It does not block.
func (n *Node) RequestFlush() {
	n.flushRequests.Notify()
}

// Flush makes the ledger durable, then removes the settled files from the store. It removes them
// even if saving fails, because on a full disk that is what makes room for the ack.
func (n *Node) Flush() error {
	n.flushMutex.Lock()
	defer n.flushMutex.Unlock()

	var (
		batch        archive.Batch
		settled      custody.IDSet
		overtaken    []manifest.FileID
		factCount    uint64
		needsRemoval bool

		prerequisiteCount, savedPrerequisiteCount uint64
	)
	n.WithState(func(s *State) {
		batch, settled, factCount = n.archive.CollectChanges(s.Ledger), s.Ledger.Settled(), s.factCount
		needsRemoval, s.needsRemoval = s.needsRemoval, false
		if count := s.Ledger.CountUnsettlings(); count != n.unsettlingCount { // The store must accept those files, and remove them again.
			n.removed, n.unsettlingCount, needsRemoval = custody.IDSet{}, count, true
		}
		overtaken, s.overtaken = s.overtaken, nil
		prerequisiteCount, savedPrerequisiteCount = s.prerequisiteCount, s.savedPrerequisiteCount
	})
	err := errors.Join(n.Lineage.Save(), n.saveBatch(batch))
	if savedPrerequisiteCount != prerequisiteCount {
		if err = errors.Join(err, n.saveFactReplica()); err == nil {
			n.WithState(func(s *State) { s.savedPrerequisiteCount = prerequisiteCount })
		}
	}
	if n.Identity.Role != fleet.RoleRelay {
		err = errors.Join(err, n.archiveTimes.addStatement(n.GetArchival()))
	}
	if needsRemoval {
		err = errors.Join(err, n.removeSettled(settled, overtaken))
	}
	n.ReportResult(OperationFlush, err)
	n.WithState(func(s *State) {
		s.flushedFactCount = factCount
		s.needsRemoval = s.needsRemoval || needsRemoval && err != nil
		s.NotifyChange()
	})
	return err
}

// saveBatch uses the reserve while the disk is full, so that an ack is durable before the store deletes its files.
func (n *Node) saveBatch(batch archive.Batch) error {
	err := n.archive.Save(batch)
	if n.reserve == nil || err != nil && !vfs.IsNoSpace(err) {
		return err
	}
	var unsaved []*custody.Record
	if err != nil {
		n.WithState(func(s *State) { unsaved = archive.ListReserved(s.Ledger) })
	}
	if reserveErr := n.reserve.SaveRecords(unsaved); err != nil { // Otherwise nothing depends on the reserve.
		return errors.Join(err, reserveErr)
	}
	return nil
}

// IsFlushed reports whether [Node.Flush] has run since the newest fact arrived. If it failed,
// [State.ListErrors] says so.
func (s *State) IsFlushed() bool { return s.HasFlushed(s.factCount) }

// CountFacts returns the number of facts that the ledger has gained so far.
func (s *State) CountFacts() uint64 { return s.factCount }

// HasFlushed is [State.IsFlushed] for the facts up to an earlier result of [State.CountFacts].
func (s *State) HasFlushed(factCount uint64) bool { return s.flushedFactCount >= factCount }

// ReportResult records the result of an operation on the store, and logs the start and the end of a
// series of failures.
func (n *Node) ReportResult(operation string, err error) {
	if operation == OperationReceive && vfs.IsNoSpace(err) {
		err = noSpaceError{err, n.Store.GetUsage().FreeBytes()}
	}
	var previous error
	n.WithState(func(s *State) {
		previous = s.errorsByOperation[operation]
		if s.errorsByOperation[operation] = err; err == nil {
			delete(s.errorsByOperation, operation)
		}
	})
	switch {
	case err != nil && previous == nil:
		n.Logger.Error("store operation failed", "operation", operation, "error", err)
	case err == nil && previous != nil:
		n.Logger.Info("store operation recovered", "operation", operation)
	}
}

// ListErrors returns the error of each operation whose last attempt failed.
func (s *State) ListErrors() map[string]error { return maps.Clone(s.errorsByOperation) }
