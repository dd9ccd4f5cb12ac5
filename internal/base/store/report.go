package store

import (
	"cmp"
	"errors"

	"courier/internal/format/piece"
	"courier/internal/storage/history"
)

// Summary is the state of the base that an operator monitors.
type Summary struct {
	// DeliveredBytes includes duplicates and the files that went to the versions directory.
	DeliveredBytes int64
	// SavedBytes is the part of DeliveredBytes that did not have to travel.
	SavedBytes int64
	// ConflictFiles counts the files that could not take their path since the store was opened.
	ConflictFiles int
	// MismatchedFiles counts the files that wait for extra pieces after a hash mismatch.
	MismatchedFiles int
	// DeliveryErr is a reason why the base currently cannot deliver, or nil.
	DeliveryErr error
	// HeldFiles counts the complete files that the [Guard] holds back.
	HeldFiles int
	// UnconfirmedFiles counts the delivered files of which the base cannot tell whether they are the newest versions.
	UnconfirmedFiles int
	// NotifyErr is the latest unresolved error of [Options.Notify], or nil, and UnnotifiedFiles
	// counts the deliveries that were pending after the latest attempt.
	NotifyErr       error
	UnnotifiedFiles int
}

// GetSummary examines only the files that are on their way to delivery.
func (s *Store) GetSummary() Summary {
	total := s.history.GetTotal(history.Delivered, history.Duplicate, history.Late, history.Conflict, history.Unconfirmed)
	summary := Summary{
		DeliveredBytes: total.SizeBytes,
		SavedBytes:     total.SavedBytes,
		DeliveryErr:    s.layout.checkMounted(s.fs),
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	summary.ConflictFiles, summary.NotifyErr, summary.UnnotifiedFiles = s.conflictCount, s.notifyErr, s.unnotifiedCount
	summary.DeliveryErr = cmp.Or(summary.DeliveryErr, s.findDeliveryError())
	summary.MismatchedFiles = len(s.filesByState[stateMismatched])
	summary.HeldFiles = s.countGuardedFiles()
	summary.UnconfirmedFiles = int(s.unconfirmed.files.Len())
	return summary
}

// findDeliveryError returns the error of a file whose latest delivery failed, or nil. It requires mutex.
func (s *Store) findDeliveryError() error {
	for _, state := range []fileState{stateRenamed, statePostponed, stateVerified, stateAssembling} {
		for _, file := range s.filesByState[state] {
			if file.err != nil {
				return file.err
			}
		}
	}
	return nil
}

// PendingFile describes an undelivered file of which the base has blocks.
type PendingFile struct {
	// Entry has only the fields that come from the manifest.
	history.Entry
	K, LossTolerance uint8
	Indexes          piece.IndexSet
	HasReference     bool
	// Err is why a file that has enough pieces is not delivered, or nil.
	Err error
}

// ListPending returns the staged files that match filter, in no particular order.
func (s *Store) ListPending(filter history.Filter) []PendingFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var pending []PendingFile
	for id, file := range s.files {
		if !file.state.hasBlocks() || !filter.Matches(id, file.AcceptedAt, file.secret.Path) {
			continue
		}
		described := PendingFile{history.NewEntry(file.Header, file.secret), file.K, file.LossTolerance, file.reported, file.secret.Delta.HasReference(), file.err}
		if errors.Is(file.err, errAwaitsPrevious) || errors.Is(file.err, errLacksBasis) { // no operator is needed
			described.Err = nil
		}
		pending = append(pending, described)
	}
	return pending
}

// History returns the record of deliveries, for reading.
func (s *Store) History() *history.History { return s.history }
