package delivery

import (
	"errors"
	"path/filepath"

	"courier/internal/base/store/tree"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// RestoreState knows what other bases have done, or may have done, that the history lacks. It never calls the store.
type RestoreState interface {
	// IsHeld reports whether a file must not be delivered. [Registry.RemoveSettled] asks again.
	IsHeld(manifest.FileID) bool
	// ReportHistoryLoss makes IsHeld durably allow for deliveries that the history has lost.
	ReportHistoryLoss() error
	// WasRestored reports whether this base has ever taken over from another.
	WasRestored() bool
	// ListDelivered returns the files that have an ack from any base.
	ListDelivered() custody.IDSet
	// ListSettled returns those and the expired files.
	ListSettled() custody.IDSet
	// GetTakeoverAnswer returns the fields Answer and IsExportRequired of [placement.Knowledge].
	GetTakeoverAnswer(station fleet.NodeID) (answer custody.TakeoverAnswer, isRequired bool)
	// IsRunOrderAwaited is [custody.Ledger.IsRunOrderAwaited].
	IsRunOrderAwaited(station fleet.NodeID, a, b fleet.Epoch) bool
	// ChangeResendRequests changes the set of files that the stations are asked to send again.
	ChangeResendRequests(added, withdrawn custody.IDSet)
	// IsResendRequested reports whether that set has a file.
	IsResendRequested(manifest.FileID) bool
	// GetArchival returns what this base and the earlier ones have stated about their hooks.
	GetArchival() custody.Archival
}

// migrateSuspension reports a loss of the history that the first release recorded in marker files.
func (r *Registry) migrateSuspension() error {
	for _, directory := range r.layout.ListHistoryDirectories() {
		marker := filepath.Join(directory, "unconfirmed")
		if exists, err := tree.ExistsAny(r.fs, marker); err != nil {
			return err
		} else if !exists {
			continue
		}
		if err := r.options.Restore.ReportHistoryLoss(); err != nil {
			return err
		}
		if err := errors.Join(vfs.RemoveIfExists(r.fs, marker), r.fs.SyncDirectory(directory)); err != nil {
			return err
		}
	}
	return nil
}

// ListUnrecorded returns the files that have an ack and no entry in the history.
func (r *Registry) ListUnrecorded() custody.IDSet {
	acked := r.options.Restore.ListDelivered().SelectFiles()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return acked.Subtract(r.delivered)
}

func (r *Registry) openHistory() error {
	err := r.migrateSuspension()
	if err != nil {
		return err
	}
	r.history, err = history.Open(history.Options{FS: r.fs, Paths: r.layout.ListHistoryPaths(), ReportLoss: r.options.Restore.ReportHistoryLoss, Logger: r.options.Logger})
	return err
}
