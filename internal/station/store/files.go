package store

import (
	"context"
	"errors"
	"path/filepath"

	"courier/internal/fleet"
	"courier/internal/station/store/lookup"
	"courier/internal/station/store/quota"
	"courier/internal/storage/history"
	"courier/internal/storage/recordlog"
)

// File describes one accepted version of a path.
type File = lookup.File

func (s *Station) openHistory() (err error) {
	s.history, err = history.Open(history.Options{
		FS:     s.options.FS,
		Paths:  []string{filepath.Join(s.options.Directory, historyFileName)},
		Logger: s.options.Logger,
		ReportLoss: func() error {
			s.options.Logger.Warn("history lost entries; files that are offered again travel again, and the base discards them")
			return nil
		},
	})
	if err != nil {
		return err
	}
	err = s.history.Scan(context.Background(), history.Filter{Since: s.options.Now().Add(-quota.IntakeWindow), SkipsVersionLookup: true}, func(entry *history.Entry) error {
		s.intake.AddBytes(entry.AcceptedAt, entry.GetPayloadBytes(), entry.Priority)
		return nil
	})
	if errors.Is(err, recordlog.ErrDamaged) { // Maintain repairs and reports it
		return nil
	}
	return err
}

// describeFile returns the file of a source, without its loss.
func (src *source) describeFile() File {
	return lookup.DescribePending(src.Header, &src.secret, src.origin.Value())
}

// describeState is describeFile with the loss, or nil unless src is unsettled. The caller holds Station.mutex.
func (src *source) describeState() *File {
	if !src.isUnsettled() {
		return nil
	}
	file := src.describeFile()
	if lost := src.getLoss(); lost != nil {
		file.State, file.Reason = fleet.FileSourceLost, lost.reason
	}
	return &file
}
