// Package events numbers what happens to the files at the base, so that a consumer can resume after any event.
//
// The feed is not on the path of a delivery. It compares sets of files that are durable elsewhere with the sets
// that it has recorded, and appends the difference to its log. So a crash at any point neither loses nor repeats
// an event. docs/formats/events.md describes the files.
package events

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

const (
	defaultSegmentBytes = 1 << 20
	// maxObservationCount bounds the memory while the log cannot be written. Each observation includes the earlier ones.
	maxObservationCount = 256
	// maxNameWait bounds the wait for the names of expired files.
	maxNameWait = 5 * time.Second
)

// ErrInvalidCursor reports a cursor whose event the feed does not have.
var ErrInvalidCursor = errors.New("the base was restored from a backup without that event, or the cursor is from another base")

// Options configures [New].
type Options struct {
	FS vfs.FS
	// Directories are those of the replicas of the history.
	Directories []string
	// GetSets returns the present sets. They may only grow, and the history must durably have the [Delivered] files.
	GetSets func() Sets
	// VisitDelivered visits delivered files in the order of the history.
	VisitDelivered func(ids custody.IDSet, visit func(id manifest.FileID, completesSet bool)) error
	// NameExpired returns those of the files that need an [Expired] event now, with their paths or "".
	NameExpired func(custody.IDSet) map[manifest.FileID]string
	// MayGetNames reports whether a contact may still bring the name of an expired file, which gossip sends after the expiry.
	MayGetNames func() bool
	Now         func() fleet.Time
	Logger      *slog.Logger

	// segmentBytes is set only by tests.
	segmentBytes int
}

// A Feed is safe for concurrent use.
type Feed struct {
	options  Options
	replicas []replica

	logMutex  sync.Mutex // guards the next three fields; taken before mutex
	log       *eventLog  // nil until the first use, and after an error
	isDamaged bool
	// nameWaitStart is zero unless an expired file waits for its name.
	nameWaitStart time.Time

	mutex        sync.Mutex
	latest       Sets
	observations []observation // not yet in the log
	observed     chan struct{} // closed at the next observation
}

type observation struct {
	sets Sets
	time fleet.Time
}

// New does no I/O, so a full or damaged disk of the feed cannot stop the base.
func New(options Options) *Feed {
	options.segmentBytes = cmp.Or(options.segmentBytes, defaultSegmentBytes)
	f := &Feed{options: options, observed: make(chan struct{})}
	for _, directory := range options.Directories {
		f.replicas = append(f.replicas, replica{options.FS, filepath.Join(directory, DirectoryName)})
	}
	return f
}

// Observe fixes the order between the events so far and all later ones. It does no I/O, and returns a
// channel that is closed once a later call has found a change.
func (f *Feed) Observe() (changed <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if sets := f.options.GetSets(); !slices.EqualFunc(sets[:], f.latest[:], custody.IDSet.Equal) {
		f.latest = sets
		f.observations = append(f.observations[:min(len(f.observations), maxObservationCount-1)], observation{sets, f.options.Now()})
		close(f.observed)
		f.observed = make(chan struct{})
	}
	return f.observed
}

// Record makes the observed events durable. Without any, it does no I/O.
func (f *Feed) Record() error {
	f.mutex.Lock()
	isEmpty := len(f.observations) == 0
	f.mutex.Unlock()
	if isEmpty {
		return nil
	}
	return f.useLog(f.recordObservations)
}

// useLog opens the log if necessary, and closes it if use fails.
func (f *Feed) useLog(use func(*eventLog) error) (err error) {
	f.logMutex.Lock()
	defer f.logMutex.Unlock()
	if f.log == nil {
		if f.log, err = openLog(f.replicas, f.options.segmentBytes, f.isDamaged, f.options.Logger); err != nil {
			return fmt.Errorf("open the event feed: %w", err)
		}
		f.isDamaged, err = false, f.log.openTail()
	}
	if err == nil {
		err = use(f.log)
	}
	if err != nil {
		_ = f.log.close() // Its records are either synced or not yet visible.
		f.log = nil
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.latest = Sets{} // The next opening may find fewer events.
	}
	return err
}

func (f *Feed) recordObservations(l *eventLog) error {
	f.mutex.Lock()
	observations := f.observations
	f.observations = nil
	f.mutex.Unlock()
	batches, err := f.buildBatches(l.checkpoint, observations)
	if err == nil {
		err = l.appendBatches(batches)
	}
	if err != nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.observations = append(observations, f.observations...)
		return fmt.Errorf("record events: %w", err)
	}
	if !f.nameWaitStart.IsZero() { // A new observation makes the callers try again after their pauses.
		f.mutex.Lock()
		f.latest = Sets{}
		f.mutex.Unlock()
		f.Observe()
	}
	return nil
}

// buildBatches returns the events of observations that state lacks.
func (f *Feed) buildBatches(state checkpoint, observations []observation) (batches []*batch, err error) {
	var examinedExpiries custody.IDSet
	waitStart := cmp.Or(f.nameWaitStart, time.Now())
	f.nameWaitStart = time.Time{}
	for _, o := range observations {
		builder := batchBuilder{end: state.end, time: o.time}
		err := f.options.VisitDelivered(o.sets[Delivered].Subtract(state.recorded[Delivered]), func(id manifest.FileID, completesSet bool) {
			b := builder.getBatch(false)
			if b.addEvent(Delivered, id); completesSet {
				b.addEvent(SetCompleted, id)
			}
		})
		if err != nil {
			return nil, err
		}
		for id := range o.sets[Archived].Subtract(state.recorded[Archived]).Intersect(o.sets[Delivered]).All() {
			builder.getBatch(false).addEvent(Archived, id)
		}
		if expired := o.sets[Expired].Subtract(state.recorded[Expired]); !expired.IsEmpty() && !expired.Equal(examinedExpiries) {
			mayWait := time.Since(waitStart) < maxNameWait && f.options.MayGetNames() // first, so that an ended contact's names are seen
			paths := f.options.NameExpired(expired)
			for _, id := range slices.SortedFunc(maps.Keys(paths), manifest.FileID.Compare) {
				if paths[id] == "" && mayWait {
					f.nameWaitStart = waitStart
				} else {
					builder.addExpiry(id, paths[id])
				}
			}
			examinedExpiries = expired
		}
		state.addBatches(builder.batches)
		batches = append(batches, builder.batches...)
	}
	return batches, nil
}

// Read visits the events that follow after, in groups, up to at least the last one that preceded the call. It returns
// the cursor of the last visited event, or after. If the disk refuses new events, it fails once it has visited the others.
func (f *Feed) Read(ctx context.Context, after Cursor, visit func([]Event) error) (Cursor, error) {
	f.Observe()
	recordErr := f.Record()
	for isLast := false; !isLast && ctx.Err() == nil; {
		var batches []*batch
		var err error
		if batches, isLast, err = f.readBatches(after); err != nil {
			return after, err
		}
		var group []Event
		for index, b := range batches {
			for event := range b.iterateEvents() {
				if event.Cursor.Number > after.Number {
					group = append(group, event)
				}
			}
			if len(group) >= maxBatchEvents || len(group) > 0 && index == len(batches)-1 {
				if err := visit(group); err != nil {
					return after, err
				}
				after, group = group[len(group)-1].Cursor, nil
			}
		}
	}
	return after, cmp.Or(ctx.Err(), recordErr)
}

// errDamagedSegment makes useLog close the log, whose next opening repairs it.
var errDamagedSegment = errors.New("a segment of the event feed is damaged")

// readBatches returns the rest of the segment that has the event after the cursor, and whether that is the last segment.
func (f *Feed) readBatches(after Cursor) (batches []*batch, isLast bool, err error) {
	readSegment := func(l *eventLog) error {
		index := sort.Search(len(l.starts), func(index int) bool { return l.starts[index] > after.Number }) - 1
		if batches, isLast = l.tail, index == len(l.starts)-1; isLast {
			return nil
		}
		segments, err := l.readSegments(l.starts[index])
		if err != nil {
			return err
		}
		batches = segments[0].batches
		if f.isDamaged = len(batches) == 0 || batches[len(batches)-1].end.Number != l.starts[index+1] ||
			slices.ContainsFunc(segments, func(s segment) bool { return !s.hasChain(batches[0].start, batches) }); f.isDamaged {
			return errDamagedSegment
		}
		return nil
	}
	if err = f.useLog(readSegment); errors.Is(err, errDamagedSegment) {
		if err = f.useLog(func(*eventLog) error { return nil }); err == nil {
			f.Observe()
			err = cmp.Or(f.Record(), f.useLog(readSegment))
		}
	}
	if err != nil || after == (Cursor{}) || len(batches) > 0 && batches[0].start == after {
		return batches, isLast, err
	}
	index := sort.Search(len(batches), func(index int) bool { return batches[index].end.Number >= after.Number })
	if index == len(batches) || batches[index].end.Tag != after.Tag || batches[index].start.Number >= after.Number {
		return nil, false, fmt.Errorf("cursor %s is invalid: %w", after, ErrInvalidCursor)
	}
	return batches[index:], isLast, nil
}

// Close closes the files. A later call of another method opens them again.
func (f *Feed) Close() (err error) {
	f.logMutex.Lock()
	defer f.logMutex.Unlock()
	if f.log != nil {
		err, f.log = f.log.close(), nil
	}
	return err
}
