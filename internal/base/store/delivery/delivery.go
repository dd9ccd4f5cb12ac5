package delivery

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"

	"courier/internal/base/store/placement"
	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

const (
	// Other programs change the output tree at any time, so a delivery whose plan turns out to be
	// outdated is planned again. After maxNameConflicts it goes to the versions directory.
	maxDeliveryAttempts = 32
	maxNameConflicts    = 3

	filesPerRenamer = 64
	// The kernel renames one file at a time, and threads spin on that lock. A second one checks its sources meanwhile.
	maxRenamerCount = 2
	// maxMergedPartCount renamed parts wait for the fsyncs of the history together.
	maxMergedPartCount = 32
)

// A Delivery is one verified file and the plan for it.
type Delivery struct {
	// StagedID differs from Entry.ID for a replacement, and is zero for the revision of an unconfirmed file.
	StagedID   manifest.FileID
	SourcePath string
	// VerifiedStamp is that of the file at SourcePath before its read-back, or zero.
	VerifiedStamp vfs.Stamp
	// Entry gets its outcome and its final version from the plan.
	Entry history.Entry
	// IsAgain is [manifest.Secret.Again], and HasReference is [manifest.Delta.HasReference].
	IsAgain, HasReference bool
	// IsAnsweredInquiry reports a duplicate that has no content at SourcePath.
	IsAnsweredInquiry bool
	// IsMember reports that SourcePath is in a subdirectory of the staging directory.
	IsMember bool
	// IsUnrelated reports that the plan has found no entry of the history for the path.
	IsUnrelated bool
	Err         error

	decision      placement.Decision
	mayBeLastCopy bool // see [Registry.mayBeLastCopy]
	// superseded is the earlier version that occupies the destination, if any.
	superseded       *history.Entry
	conflictingPaths conflictingPaths
	attemptCount     int
	conflictCount    int
}

// setDecision discards the previous plan.
func (d *Delivery) setDecision(decision placement.Decision) {
	d.decision = decision
	d.Entry.Outcome = decision.GetOutcome()
	d.superseded = nil
	d.conflictingPaths = conflictingPaths{}
}

// NeedsRename reports whether the plan takes the file at SourcePath.
func (d *Delivery) NeedsRename() bool {
	return d.decision != placement.DropDuplicate && d.decision != placement.AdoptOccupant
}

// CountAttempt reports whether a new plan may succeed where this one failed.
func (d *Delivery) CountAttempt() bool {
	d.attemptCount++
	if tree.IsNameConflict(d.Err) {
		d.conflictCount++
		return d.conflictCount <= maxNameConflicts
	}
	return errors.Is(d.Err, fs.ErrNotExist) && d.attemptCount < maxDeliveryAttempts
}

// PublishBatch renames the files of batch into place, or sets their errors, and passes each of them to finish on the calling
// goroutine. Before a rename, its intent and all ancestors of its destination are durable.
//
// The plans of a batch are independent, so it is split into parts of at least minPartLength files, which pass these steps as a pipeline.
// If it has such a part, extend runs on another goroutine, and may add results of [Registry.PlanExtension].
func (r *Registry) PublishBatch(batch []*Delivery, minPartLength int, extend func(publish func(part []*Delivery)), finish func(part []*Delivery)) {
	if len(batch) < minPartLength {
		r.prepareBatch(batch)
		r.beginRenames(batch)()
		finish(batch)
		return
	}
	planned, prepared, renamed := make(chan []*Delivery, 1), make(chan []*Delivery, 1), make(chan []*Delivery, maxMergedPartCount)
	go func() {
		defer close(planned)
		for _, part := range SplitBatch(batch, minPartLength) {
			planned <- part
		}
		extend(func(part []*Delivery) { planned <- part })
	}()
	go func() {
		defer close(prepared)
		for part := range planned {
			r.prepareBatch(part)
			prepared <- part
		}
	}()
	go func() {
		defer close(renamed)
		var waits sync.WaitGroup
		defer waits.Wait()
		for part := range prepared {
			waitForRenames := r.beginRenames(part)
			waits.Go(func() {
				waitForRenames()
				renamed <- part
			})
		}
	}()
	for part := range renamed {
		for len(renamed) > 0 { // The parts that have waited share their fsyncs.
			part = slices.Concat(part, <-renamed)
		}
		finish(part)
	}
}

// SplitBatch returns equal parts of batch, which have at least minPartLength files unless there is only one.
func SplitBatch(batch []*Delivery, minPartLength int) (parts [][]*Delivery) {
	partCount := max(len(batch)/minPartLength, 1)
	for index := range partCount {
		parts = append(parts, batch[index*len(batch)/partCount:(index+1)*len(batch)/partCount])
	}
	return parts
}

// selectRenames returns the deliveries of batch that need a rename and have not failed.
func selectRenames(batch []*Delivery) []*Delivery {
	return slices.DeleteFunc(slices.Clone(batch), func(d *Delivery) bool { return d.Err != nil || !d.NeedsRename() })
}

// runStep skips the deliveries that have failed.
func runStep(batch []*Delivery, step func(*Delivery) error) {
	for _, d := range batch {
		if d.Err == nil {
			d.Err = step(d)
		}
	}
}

func (r *Registry) prepareBatch(batch []*Delivery) {
	for _, d := range batch {
		if d.Err == nil && d.mayBeLastCopy {
			d.Err = r.retainDuplicate(d)
		} else if d.Err == nil && d.decision == placement.AdoptOccupant {
			d.Err = r.syncOccupant(&d.Entry)
		}
	}
	if batch = selectRenames(batch); len(batch) == 0 {
		return
	}
	r.options.Staging.LogIntents(batch)

	directories := tree.DirectorySet{}
	runStep(batch, func(d *Delivery) error { return r.prepareDestination(d, directories) })
	directoryErr := r.tree.SyncDirectories(directories)
	runStep(batch, func(*Delivery) error { return directoryErr })
}

// beginRenames returns the function that waits for them, which only those of a base group need.
func (r *Registry) beginRenames(batch []*Delivery) (waitForRenames func()) {
	batch, waitForRenames = selectRenames(batch), func() {}
	confined := r.tree.Confined
	if replicated, isGroup := r.fs.(vfs.Replicated); isGroup {
		renames := replicated.StartBatch(confined)
		confined, waitForRenames = renames, func() {
			errs := renames.Finish()
			runStep(batch, func(d *Delivery) error { return errs[d.SourcePath] })
		}
	}
	concurrency.RunEach(maxRenamerCount, slices.Collect(slices.Chunk(batch, filesPerRenamer)), func(run []*Delivery) error {
		vfs.ShareParents(confined, func(confined vfs.Tree) {
			runStep(run, func(d *Delivery) error { return r.publishFile(d, confined) })
		})
		return nil
	})
	return waitForRenames
}

// checkSource is the last step before the rename of d. It hashes a staged file again unless that has its VerifiedStamp,
// and returns an error wrapping [tree.ErrReadBack] if the content has changed.
func (r *Registry) checkSource(d *Delivery) error {
	info, err := r.fs.Lstat(d.SourcePath)
	if err != nil || d.Entry.IsRevision || vfs.GetStamp(info) == d.VerifiedStamp {
		return err
	}
	source, err := r.fs.OpenFile(d.SourcePath, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	if err := errors.Join(source.DropCache(), source.Close()); err != nil {
		return err
	}
	digest, err := tree.HashFile(r.lifetime, r.fs, d.SourcePath)
	if err := tree.ClassifyReadBackError(err, digest == d.Entry.SHA256); err != nil {
		return err
	}
	return r.fs.Chtimes(d.SourcePath, d.Entry.ModTime) // A write of equal bytes has changed it.
}
