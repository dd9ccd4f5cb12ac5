package daemon

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	stationstore "courier/internal/station/store"
	"courier/internal/station/watch"
	"courier/internal/storage/history"
)

const (
	// maxExceptionsPerList limits the named files that the base learns of each kind of exception.
	maxExceptionsPerList = 1000
	// exceptionPauseFactor keeps the search for exceptions to 0.5% of the time.
	exceptionPauseFactor = 200
	// catalogueTimeout limits how long a contact waits for the catalogue. The rest follows during it.
	catalogueTimeout = 100 * time.Millisecond
)

// cataloguePublisher is the store's observer. It notes the files that the catalogue may lack.
type cataloguePublisher struct {
	piece.Observer
	publishMutex sync.Mutex // keeps an older record of a range from replacing a newer one
	mutex        sync.Mutex
	addedIDs     []manifest.FileID
	exceptions   exceptionReport
}

func (p *cataloguePublisher) AddSource(header manifest.Header) {
	p.Observer.AddSource(header)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addedIDs = append(p.addedIDs, header.ID)
}

func (p *cataloguePublisher) countAddedIDs() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.addedIDs)
}

func (p *cataloguePublisher) takeAddedID() (id manifest.FileID, isFound bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.addedIDs) == 0 {
		p.addedIDs = nil // frees the array
		return id, false
	}
	id, p.addedIDs = p.addedIDs[0], p.addedIDs[1:]
	return id, true
}

// publishCatalogue adds the files accepted so far to the catalogue, until ctx ends. On another role
// there are none.
func (d *daemon) publishCatalogue(ctx context.Context) {
	// Files that arrive meanwhile wait for the next call, so that a range is not sealed for each.
	for range d.publisher.countAddedIDs() + 1 { // One more awaits a range that another call is sealing.
		if ctx.Err() != nil || !d.publishNextRange() {
			return
		}
	}
}

// publishNextRange makes the catalogue cover the next added file. It returns false if there is none.
func (d *daemon) publishNextRange() bool {
	d.publisher.publishMutex.Lock()
	defer d.publisher.publishMutex.Unlock()
	id, isFound := d.publisher.takeAddedID()
	if !isFound {
		return false
	}
	var isPublished bool
	d.node.WithState(func(s *node.State) { isPublished = catalogue.IsPublished(s.Ledger, id) })
	if isPublished {
		return true
	}
	var entries []catalogue.Entry
	for _, file := range d.station.ListRange(catalogue.LocateRange(id), catalogue.RangeSize) {
		entries = append(entries, newCatalogueEntry(file, catalogue.StatePending, ""))
	}
	if len(entries) > 0 {
		d.publishSealed(catalogue.SealRange(entries, d.identity.BasePublicKey))
	}
	return true
}

func (d *daemon) publishSealed(hint custody.Hint, sealErr error) {
	if sealErr != nil {
		d.Logger.Error("cannot seal a catalogue record", "error", sealErr)
		return
	}
	d.node.WithState(func(s *node.State) { s.Ledger.Publish(hint) })
}

func newCatalogueEntry(file *stationstore.File, state catalogue.State, reason string) catalogue.Entry {
	return catalogue.Entry{
		ID: file.ID, Path: file.Path, SizeBytes: file.SizeBytes, ModTime: fleet.ConvertTime(file.ModTime),
		AcceptedAt: file.AcceptedAt, K: file.K, LossTolerance: file.LossTolerance, Priority: file.Priority, State: state, Reason: reason,
	}
}

// exceptionReport is the state of publishExceptions between its calls.
type exceptionReport struct {
	mutex        sync.Mutex
	nextSearchAt time.Time
	published    []catalogue.Entry
	// expired is the newest part of the history's expiredCount expired files.
	expired      []catalogue.Entry
	expiredCount int
}

// publishExceptions tells the base about the files that are not on their way, if they have changed.
func (d *daemon) publishExceptions(ctx context.Context) {
	report := &d.publisher.exceptions
	report.mutex.Lock()
	defer report.mutex.Unlock()
	start := time.Now()
	if count := d.station.GetStatistics().Expired.FileCount; count != report.expiredCount {
		report.expired, report.expiredCount = d.listExpiredEntries(ctx), count
	} else if start.Before(report.nextSearchAt) {
		return
	}
	entries := slices.Concat(d.listUnavailableEntries(), d.listWatchEntries(), report.expired, d.listLostEntries())
	if !slices.Equal(entries, report.published) {
		report.published = entries
		d.publishSealed(catalogue.SealExceptions(d.identity.ID, entries, d.identity.BasePublicKey))
	}
	report.nextSearchAt = start.Add(min(exceptionPauseFactor*time.Since(start), time.Minute))
}

func (d *daemon) listExpiredEntries(ctx context.Context) []catalogue.Entry {
	var entries []catalogue.Entry
	err := d.station.ListFiles(ctx, history.Filter{}, func(file *stationstore.File) error {
		if file.State == stationstore.StateExpired {
			entries = append(entries[len(entries)/maxExceptionsPerList:], newCatalogueEntry(file, catalogue.StateExpired, ""))
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		d.Logger.Warn("the base may not learn the name of every expired file", "error", err)
	}
	return entries
}

func (d *daemon) listUnavailableEntries() []catalogue.Entry {
	var entries []catalogue.Entry
	for id, result := range d.resendResults.Range {
		if err, hasFailed := result.(error); hasFailed {
			entries = append(entries, catalogue.Entry{ID: id.(manifest.FileID), State: catalogue.StateUnavailable, Reason: err.Error()})
		}
	}
	slices.SortFunc(entries, func(a, b catalogue.Entry) int { return a.ID.Compare(b.ID) })
	return entries[:min(len(entries), maxExceptionsPerList)]
}

// listWatchEntries returns the oldest refused and failed files. It omits the reason of a refusal,
// which changes with every freed byte.
func (d *daemon) listWatchEntries() []catalogue.Entry {
	var entries []catalogue.Entry
	for _, watcher := range d.watchers {
		for _, file := range watcher.ListFiles() {
			modTime := fleet.ConvertTime(file.ModTime)
			entry := catalogue.Entry{
				ID: manifest.FileID{Station: d.identity.ID}, Path: file.Path, SizeBytes: file.SizeBytes,
				ModTime: modTime, AcceptedAt: modTime, State: catalogue.StateRefused,
			}
			if file.State == watch.StateFailed {
				entry.State, entry.Reason = catalogue.StateFailed, file.Reason
			} else if file.State != watch.StateRefused {
				continue
			}
			entries = append(entries, entry)
		}
	}
	slices.SortStableFunc(entries, func(a, b catalogue.Entry) int { return cmp.Compare(a.ModTime, b.ModTime) })
	return entries[:min(len(entries), maxExceptionsPerList)]
}

// listLostEntries returns only IDs, because the catalogue already has the names of pending files.
func (d *daemon) listLostEntries() []catalogue.Entry {
	ids := d.listUnknownFiles()
	for _, file := range d.station.ListLost() {
		ids = append(ids, file.ID)
	}
	entries := make([]catalogue.Entry, len(ids))
	for i, id := range ids {
		entries[i] = catalogue.Entry{ID: id, State: catalogue.StateSourceLost}
	}
	return entries
}

// listUnknownFiles returns the unsettled files of this station that gossip mentions and its store
// lacks, because the store was emptied or restored from a backup.
func (d *daemon) listUnknownFiles() []manifest.FileID {
	var mentioned iter.Seq[manifest.FileID]
	d.node.WithState(func(s *node.State) { mentioned = s.Ledger.IterateMentionedFiles(d.identity.ID) })
	ids := d.station.SelectUnknown(mentioned)
	d.unknownFileCount.Store(int64(len(ids)))
	return ids
}
