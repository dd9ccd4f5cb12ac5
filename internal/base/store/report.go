package store

import (
	"cmp"
	"errors"

	"courier/internal/base/store/delivery"
	"courier/internal/custody"
	"courier/internal/format/manifest"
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
	// HeldFiles counts the complete files that the [delivery.RestoreState] holds back.
	HeldFiles int
	// UnconfirmedFiles counts the files whose delivery or hook waits, because they may not be the newest versions.
	// UndecidedFiles counts those that do not wait for an import.
	UnconfirmedFiles, UndecidedFiles int
	// DamagedGrowingFiles are the paths of the abandoned growing files that failed their checksums.
	DamagedGrowingFiles []string
	// NotifyErr is the latest unresolved error of [upload.Hook.Notify], or nil, and UnnotifiedFiles
	// counts the deliveries that were pending after the latest attempt.
	NotifyErr       error
	UnnotifiedFiles int
}

// ListRefusedUploads returns the files that the uploader has archived under another name, because the remote refuses their paths.
func (s *Store) ListRefusedUploads() custody.IDSet { return s.notifier.ListRefused() }

// GetSummary examines only the files that are on their way to delivery.
func (s *Store) GetSummary() Summary {
	total := s.history.GetTotal(history.Delivered, history.Duplicate, history.Late, history.Conflict, history.Unconfirmed)
	summary := Summary{
		DeliveredBytes: total.SizeBytes,
		SavedBytes:     total.SavedBytes,
		DeliveryErr:    s.layout.CheckMounted(s.fs),
	}
	summary.DamagedGrowingFiles = s.chains.listDamagedPaths()
	hook := s.notifier.GetStatus()
	summary.ConflictFiles, summary.NotifyErr, summary.UnnotifiedFiles = s.deliveries.CountConflicts(), hook.Err, hook.PendingCount
	s.mutex.Lock()
	defer s.mutex.Unlock()
	summary.DeliveryErr = cmp.Or(summary.DeliveryErr, s.findDeliveryError())
	summary.MismatchedFiles = len(s.filesByState[stateMismatched])
	for _, file := range s.filesByState[stateHeld] {
		if errors.Is(file.err, errHeld) {
			summary.HeldFiles += max(len(file.waitingMembers), 1)
		} else if errors.Is(file.err, errAwaitsImport) {
			summary.UnconfirmedFiles += max(len(file.waitingMembers), 1)
		}
	}
	repeats := s.deliveries.ListHeldRepeats()
	summary.HeldFiles += int(repeats.Len())
	for first, last := range s.deliveries.ListUndecided().Subtract(repeats).Ranges() {
		count := int(last.Sequence-first.Sequence) + 1
		if summary.UnconfirmedFiles += count; !s.deliveries.AwaitsImport(first) {
			summary.UndecidedFiles += count
		}
	}
	return summary
}

// findDeliveryError returns the error of a file whose latest delivery failed, or nil. It requires mutex.
func (s *Store) findDeliveryError() error {
	for _, state := range []fileState{stateRenamed, statePostponed, stateVerified, stateAssembling, stateHeld} {
		for _, file := range s.filesByState[state] {
			if file.err != nil && (state != stateHeld || errors.Is(file.err, errNoExpansionSpace)) {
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
	// ManifestID differs from Entry.ID for a replacement.
	ManifestID       manifest.FileID
	K, LossTolerance uint8
	Indexes          piece.IndexSet
	HasReference     bool
	// Err is why a file that has enough pieces is not delivered, or nil.
	Err error
	// IsInquiry reports that the pieces have only the hash of a file that its station has not stored.
	IsInquiry bool
}

// ListPending returns the staged files that match filter, in no particular order.
func (s *Store) ListPending(filter history.Filter) []PendingFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var pending []PendingFile
	for id, file := range s.files {
		if file.secret.IsBundle() {
			pending = append(pending, s.listWaitingMembers(file, filter)...)
			continue
		}
		if !file.state.hasBlocks() || file.isAbandoned() || file.secret.IsExport || !filter.Matches(file.getFileID(), file.AcceptedAt, file.secret.Path) {
			continue
		}
		described := PendingFile{history.NewEntry(file.Header, file.secret), id, file.K, file.LossTolerance, file.reported, file.secret.Delta.HasReference(), file.err,
			file.secret.Delta != nil && file.secret.Delta.Kind == manifest.DeltaInquiry}
		if errors.As(file.err, new(dependencyError)) {
			described.Err = nil
		} else if errors.Is(file.err, delivery.ErrUndecided) && s.deliveries.ListHeldRepeats().Contains(file.getFileID()) {
			described.Err = errHeld
		}
		pending = append(pending, described)
	}
	return pending
}

// Deliveries returns the delivered files.
func (s *Store) Deliveries() *delivery.Registry { return s.deliveries }

// GetStagingDirectory returns the directory of the undelivered files, which is on the output disk.
func (s *Store) GetStagingDirectory() string { return s.layout.GetStagingDirectory() }
