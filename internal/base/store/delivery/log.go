package delivery

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"courier/internal/base/store/tree"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/history"
)

// reportIfConflict requires mutex.
func (r *Registry) reportIfConflict(entry *history.Entry) {
	if entry.Outcome == history.Conflict {
		r.conflictCount++
		r.options.Logger.Warn("path is unavailable, file delivered to the versions directory",
			"path", entry.Path, "destination", r.LocateFile(entry))
	}
}

// MarkRenamed records that the file of d has left staging, and must never be delivered again. It requires [Registry.LockTree].
func (r *Registry) MarkRenamed(d *Delivery) {
	r.renamed = append(r.renamed, d)
	if d.Entry.Outcome == history.Unconfirmed { // from an intent of release 0.4.0
		r.markUndecided(d.Entry.ID, nil)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reportIfConflict(&d.Entry)
}

// LogRenamed makes the renames durable, records them in the history and only then reports them.
// It requires [Registry.LockTree].
func (r *Registry) LogRenamed() error {
	batch := r.renamed
	if len(batch) == 0 {
		return nil
	}
	slices.SortFunc(batch, func(a, b *Delivery) int { return a.StagedID.Compare(b.StagedID) })
	ids, err := r.writeHistory(batch)
	if err == nil {
		r.renamed = nil
		r.dropRepeatedVersions(batch)
		r.reportDelivered(custody.NewIDSet(ids...))
	} else {
		err = fmt.Errorf("log %d deliveries: %w", len(batch), err)
	}
	r.options.Staging.FinishLogging(batch, err)
	r.Events.Notify()
	return err
}

func (r *Registry) writeHistory(batch []*Delivery) (ids []manifest.FileID, err error) {
	directories := tree.DirectorySet{}
	for _, d := range batch {
		if d.Entry.Outcome != history.Duplicate {
			directories[r.layout.GetDeliveryPath(&d.Entry).GetParent()] = true
		}
	}
	var group errgroup.Group // The fsyncs share one commit of the file system's journal.
	group.Go(func() error { return r.SyncSources(batch, true) })
	if err := errors.Join(r.tree.SyncDirectories(directories), group.Wait()); err != nil {
		return nil, err
	}
	for _, d := range batch {
		if err := r.history.Append(d.Entry); err != nil {
			return nil, err
		}
		ids = append(ids, d.Entry.ID)
	}
	return ids, r.history.Sync()
}

// SyncSources makes the staged names of batch durable, or their absence. After the renames a subdirectory may be missing.
func (r *Registry) SyncSources(batch []*Delivery, isRenamed bool) error {
	directories := []string{r.layout.GetStagingDirectory()}
	for _, d := range batch {
		if directory, _ := filepath.Split(d.SourcePath); d.IsMember && !slices.Contains(directories, directory) {
			directories = append(directories, directory)
		}
	}
	errs := concurrency.RunEach(len(directories), directories, func(directory string) error { return r.fs.SyncDirectory(filepath.Clean(directory)) })
	for index, err := range errs {
		if err != nil && (index == 0 || !isRenamed || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
	}
	return nil
}

func (r *Registry) reportDelivered(ids custody.IDSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.delivered = r.delivered.Union(ids)
}
