package store

import (
	"context"
	"errors"
	"io/fs"

	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

const (
	prunedFileName = "pruned"
	// pruneBatchLength versions share one update of the set of pruned files.
	pruneBatchLength = 4096
)

// PruneVersions deletes the files in the versions directory that match filter and that a delivered
// version of the same path has superseded, and calls report for each. It keeps a file that was edited
// or whose hook is pending. If isDryRun, it only reports.
func (s *Store) PruneVersions(ctx context.Context, filter history.Filter, isDryRun bool, report func(*history.Entry) error) error {
	notified, hasHook, err := s.newIDSetFile(notifiedFileName).loadIDs()
	if err := errors.Join(err, s.layout.checkMounted(s.fs)); err != nil {
		return err
	}
	var batch []*history.Entry
	flushBatch := func() error {
		entries := batch
		batch = nil
		return s.removeVersions(entries, report)
	}
	err = s.history.Scan(ctx, filter, func(entry *history.Entry) error {
		switch isPrunable, err := s.isPrunable(entry); {
		case !isPrunable || hasHook && !notified.Contains(entry.ID):
			return err
		case isDryRun:
			return report(entry)
		}
		batch = append(batch, entry)
		if len(batch) < pruneBatchLength {
			return nil
		}
		return flushBatch()
	})
	if err != nil {
		return err
	}
	return flushBatch()
}

func (s *Store) isPrunable(entry *history.Entry) (bool, error) {
	if !entry.IsSuperseded && entry.Outcome != history.Late || !entry.ID.IsFile() { // No version has the bytes of an abandoned file.
		return false, nil
	}
	// A late file may have no successor of its own path, or one whose order is unknown.
	latest, err := s.history.GetLatest(entry.PathKey())
	if latest == nil || !s.isNewer(latest, entry) {
		return false, err
	}
	isIntact, err := s.hasContent(s.layout.versionPath(entry).String(), entry, true) // An edit can keep the size and the time.
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return isIntact, err
}

// removeVersions records the removals first, so that an interruption leaves no file that counts as missing.
func (s *Store) removeVersions(entries []*history.Entry, report func(*history.Entry) error) error {
	if len(entries) == 0 {
		return nil
	}
	recordErr := s.pruned.addEntries(entries)
	if recordErr != nil && !vfs.IsNoSpace(recordErr) {
		return recordErr
	}
	for _, entry := range entries {
		if err := vfs.RemoveIfExists(s.fs, s.layout.versionPath(entry).String()); err != nil {
			return err
		}
		if err := report(entry); err != nil {
			return err
		}
	}
	if recordErr != nil { // the removals have made room
		return s.pruned.addEntries(entries)
	}
	return nil
}
