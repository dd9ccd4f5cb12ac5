package delivery

import (
	"context"
	"errors"
	"io/fs"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

const (
	prunedFileName       = "pruned"
	prunedAbsentFileName = "pruned-absent"
	// pruneBatchLength versions share one update of the set of pruned files.
	pruneBatchLength = 4096
)

// PruneOptions configures [Registry.PruneVersions].
type PruneOptions struct {
	// IsDryRun only reports the files.
	IsDryRun bool
	// IgnoresMissing accepts a newest version that is absent, unless it awaits the hook.
	IgnoresMissing bool
	// Archival is the fleet's present statement. A replaced base can learn only from it that files await a hook.
	Archival custody.Archival
}

// PruneVersions deletes the files in the versions directory that match filter and that an intact or archived
// version of the same path has superseded, and calls report for each. It keeps a file that was edited
// or awaits the hook. An absent version counts as pruned until it returns, and is not reported.
func (r *Registry) PruneVersions(ctx context.Context, filter history.Filter, options PruneOptions, report func(*history.Entry) error) error {
	notified, hasHook, err := r.LocateIDFile(NotifiedFileName).LoadIDs()
	if err := errors.Join(err, r.layout.CheckMounted(r.fs)); err != nil {
		return err
	}
	var batch, absent []*history.Entry
	flushBatch := func() error {
		entries, absentEntries := batch, absent
		batch, absent = nil, nil
		if err := r.removeVersions(entries, report); err != nil || len(absentEntries) == 0 {
			return err
		}
		return r.prunedAbsent.AddEntries(absentEntries)
	}
	check := pruneCheck{registry: r, options: options, isSafeByID: map[manifest.FileID]bool{}}
	filter.OmitsSoleVersions = true
	err = r.history.Scan(ctx, filter, func(entry *history.Entry) error {
		if hasHook && !notified.Contains(entry.ID) || options.Archival.IsAwaited(entry.ID) || !r.HasFile(entry) && !check.hasVersionFile(entry) {
			return nil
		}
		switch isPrunable, err := check.isPrunable(entry); {
		case errors.Is(err, fs.ErrNotExist) && options.IsDryRun:
		case errors.Is(err, fs.ErrNotExist):
			absent = append(absent, entry)
		case !isPrunable:
			return err
		case options.IsDryRun:
			return report(entry)
		default:
			batch = append(batch, entry)
		}
		if len(batch)+len(absent) < pruneBatchLength {
			return nil
		}
		return flushBatch()
	})
	if err != nil {
		return err
	}
	return flushBatch()
}

// A pruneCheck reads the newest version of each path once.
type pruneCheck struct {
	registry   *Registry
	options    PruneOptions
	isSafeByID map[manifest.FileID]bool
}

// hasVersionFile finds a pruned file whose removal was interrupted.
func (c pruneCheck) hasVersionFile(entry *history.Entry) bool {
	_, err := c.registry.fs.Lstat(c.registry.layout.GetVersionPath(entry).String())
	return err == nil
}

// isPrunable returns an error wrapping [fs.ErrNotExist] for a superseded version that is absent.
func (c pruneCheck) isPrunable(entry *history.Entry) (bool, error) {
	r := c.registry
	if !entry.IsSuperseded && entry.Outcome != history.Late || !entry.ID.IsFile() { // No version has the bytes of an abandoned file.
		return false, nil
	}
	// A late file may have no successor of its own path, or one whose order is unknown.
	latest, err := r.history.GetLatest(entry.PathKey())
	if latest == nil || !r.IsNewer(latest, entry) {
		return false, err
	}
	isIntact, err := r.tree.HasContent(r.layout.GetVersionPath(entry).String(), entry, true) // An edit can keep the size and the time.
	return isIntact && c.isSafe(latest), err
}

// isSafe reports whether latest is archived, or intact at the base.
func (c pruneCheck) isSafe(latest *history.Entry) bool {
	if c.options.Archival.Archived.Contains(latest.ID) {
		return true
	}
	isSafe, isKnown := c.isSafeByID[latest.ID]
	if isKnown {
		return isSafe
	}
	err := VerifyFile(c.registry.lifetime, c.registry.fs, c.registry.LocateFile(latest), latest.SizeBytes, latest.SHA256)
	isSafe = err == nil || errors.Is(err, fs.ErrNotExist) && c.options.IgnoresMissing && !c.options.Archival.IsAwaited(latest.ID)
	c.isSafeByID[latest.ID] = isSafe
	return isSafe
}

// removeVersions records the removals first, so that an interruption leaves no file that counts as missing.
func (r *Registry) removeVersions(entries []*history.Entry, report func(*history.Entry) error) error {
	if len(entries) == 0 {
		return nil
	}
	recordErr := r.pruned.AddEntries(entries)
	if recordErr != nil && !vfs.IsNoSpace(recordErr) {
		return recordErr
	}
	for _, entry := range entries {
		if err := vfs.RemoveIfExists(r.fs, r.layout.GetVersionPath(entry).String()); err != nil {
			return err
		}
		if err := report(entry); err != nil {
			return err
		}
	}
	if recordErr != nil { // If the removals have made no room, Maintain repeats the save.
		r.pruned.AddUnsaved(entries)
		return r.pruned.SaveChanges()
	}
	return nil
}
