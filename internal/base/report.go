package base

import (
	"cmp"

	"courier/internal/history"
	"courier/internal/manifest"
)

// Summary is the state of the base that an operator monitors.
type Summary struct {
	PendingFiles int
	PendingBytes int64
	PieceCount   int
	// Delivered includes duplicates and the files that went to the versions directory.
	Delivered history.Total
	// ConflictFiles counts the files that could not take their path.
	ConflictFiles int
	// MismatchedFiles counts the files that wait for extra pieces after a hash mismatch.
	MismatchedFiles int
	// DamagedBlocks counts the staged blocks that were discarded since the store was opened.
	DamagedBlocks int
	// DeliveryErr is a reason why the base currently cannot deliver, or nil.
	DeliveryErr error
	// IsUnconfirmed reports that delivery waits for [Store.ConfirmHistoryLoss].
	IsUnconfirmed bool
}

// GetSummary takes time proportional to the staged files, and independent of the history.
func (s *Store) GetSummary() Summary {
	summary := Summary{
		Delivered:     s.history.GetTotal(history.Delivered, history.Duplicate, history.Late, history.Conflict),
		ConflictFiles: s.history.GetTotal(history.Conflict).FileCount,
		DeliveryErr:   s.layout.checkMounted(s.fs),
		IsUnconfirmed: s.isUnconfirmed.Load(),
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	summary.PendingFiles, summary.DamagedBlocks = len(s.files), s.damagedBlockCount
	summary.DeliveryErr = cmp.Or(summary.DeliveryErr, s.loggingErr)
	for id, file := range s.files {
		summary.PendingBytes += file.SizeBytes
		summary.PieceCount += file.reported.Len()
		summary.DeliveryErr = cmp.Or(summary.DeliveryErr, s.failures[id])
		if file.hasHashMismatch {
			summary.MismatchedFiles++
		}
	}
	return summary
}

// PendingFile describes an undelivered file of which the base has blocks.
type PendingFile struct {
	Header     manifest.Header
	Secret     manifest.Secret
	PieceCount int
	// Err is why a file that has enough pieces is not delivered, or nil.
	Err error
}

// ListPending returns the staged files in no particular order.
func (s *Store) ListPending() []PendingFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pending := make([]PendingFile, 0, len(s.files))
	for id, file := range s.files {
		err := s.failures[id]
		if file.hasHashMismatch {
			err = cmp.Or(err, errHashMismatch)
		}
		pending = append(pending, PendingFile{file.Header, file.secret, file.reported.Len(), err})
	}
	return pending
}

// History returns the record of deliveries, for reading.
func (s *Store) History() *history.History { return s.history }

// Layout returns the store's directories.
func (s *Store) Layout() Layout { return s.layout }
