// Package store rebuilds files from their pieces and delivers each exactly once.
//
// A file passes through these steps, each in a source file of its own:
//
//	receive    authenticate each block and write it to staging, a data block at its final offset
//	commit     fsync the blocks of incomplete files, record them in the journal, report their pieces
//	assemble   once every stripe has k blocks, decode what is missing and fsync the file
//	read back  check the SHA-256 of what the device holds
//	deliver    log an intent, rename into the output tree, log the delivery, report it
//	notify     run the delivery hook
//
// Contacts drive the first two steps. Each of the others has its own goroutines, and a [fileState]
// says which of them owns a file.
//
// docs/formats/base.md describes the directories and the journal.
package store

import (
	"cmp"
	"context"
	"crypto/hpke"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/compression"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/history"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// Observer learns of the changes to the base's store.
type Observer interface {
	piece.Observer
	// MarkDelivered reports files that the base has durably delivered, or recognized as duplicates.
	MarkDelivered(custody.IDSet)
	// EvictFile reports that the base has given up all its pieces of a file.
	EvictFile(id manifest.FileID)
	// SetHeld reports that a file has begun or ceased to wait for something other than pieces.
	SetHeld(id manifest.FileID, isHeld bool)
}

// Options configures [Open].
type Options struct {
	FS     vfs.FS
	Layout Layout
	// QuotaBytes is reported by GetUsage. Admission enforces it, since it may exceed it to complete a file.
	QuotaBytes int64
	// FileMode is the mode of delivered files; zero selects 0644. Directories add search permission.
	FileMode fs.FileMode
	// Key opens manifests.
	Key hpke.PrivateKey
	// Keys, if not nil, has the revocations of stations.
	Keys StationKeys
	// GetStationName returns a station's name, which is a valid file name, if its certificate is known.
	GetStationName func(fleet.NodeID) (string, bool)
	// CompareRuns is [custody.Ledger.CompareRuns].
	CompareRuns func(station fleet.NodeID, a, b fleet.Epoch) int
	Now         func() fleet.Time
	Restore     RestoreState
	Observer    Observer
	Logger      *slog.Logger
	// GetRestoredAt, if not nil, returns when the base last noticed a restore.
	GetRestoredAt func() time.Time
	// ReportUnusable, if not nil, receives [manifest.MarkUnusable] of all deltas that the stations should replace,
	// and the ID of each basis that lacks the bytes of one, whenever those may have changed.
	ReportUnusable func(custody.IDSet)
	// ReportBasisFiles, if not nil, receives the IDs of the contents of a station's basis files before their acks,
	// and the unused part of the budget for basis files. The station is zero if only that may have changed.
	ReportBasisFiles func(station fleet.NodeID, contents custody.IDSet, unusedBytes int64)
	// IsReferenced, if not nil, reports whether a pending delta may refer to a version of a path.
	IsReferenced func(history.PathKey) bool
	// ReportArchival, if not nil, receives the results of Notify at the start and whenever they may have changed.
	ReportArchival func(custody.Archival)
	// IsArchivalRequired is [custody.Archival.IsRequired], which a replaced base learns from the fleet.
	IsArchivalRequired bool
	// Notify, if not nil, is called for one durably delivered file at a time, and for each until it
	// succeeds, also across restarts. It delays only a delivery that would move or replace that file.
	Notify func(context.Context, Notification) error
}

// Store is the base's [piece.Sink].
type Store struct {
	options Options
	fs      vfs.FS
	output  vfs.Tree // fs, confined to the output directory
	layout  Layout
	history *history.History
	journal *recordlog.Log
	codec   *compression.Codec
	chains  *chainTable

	lifetime             context.Context // ends at Close
	endLifetime          context.CancelFunc
	runs                 *taskGroup     // the writes of received blocks
	workers              sync.WaitGroup // all other goroutines
	queueMemory          *semaphore.Weighted
	creationSlots        concurrency.Semaphore
	smallPool, largePool *assemblyPool
	deliveryRequests     concurrency.Signal // wakes the deliverer
	deliveryEvents       concurrency.Signal // wakes the notifier

	maintenance        maintenanceState
	space              diskSpace
	writeErr           atomic.Pointer[error] // of a run, for the next Commit to return
	displaced          durableIDSet
	pruned             durableIDSet
	prunedAbsent       durableIDSet // versions that were absent during a pruning
	redundant          durableIDSet // files that a newer one contained before their hook had run
	movedBeforeUpgrade durableIDSet // see [Store.MayBeUploadedByEarlierRelease]
	onEarlierDisk      durableIDSet // files that were delivered before the present output disk was installed
	stubs              stubLog
	unconfirmed        unconfirmedState
	resends            resendRequests

	expandingBytes atomic.Int64 // the disk space that running expansions have yet to take

	// Locks are taken in the order of their declaration, after offerWriter.mutex. Appending to the
	// journal requires either of the first two, and rewriting it requires both.
	deliveryMutex sync.Mutex // held while the output tree, the history or the intents change
	commitMutex   sync.Mutex // held during a commit
	mutex         sync.Mutex // guards the fields below and the metadata of every staged file

	stateChanged sync.Cond // on mutex; also signalled when an access to an assembling file ends
	files        fileSet
	filesByState [stateRemoved]fileSet // an index of files, which setState maintains
	uncommitted  fileSet               // the files that the next commit must examine
	unflushed    map[*offerWriter]bool // the writers that have an open run
	// intents holds the undelivered files of which the journal may have an intent, whether or not it
	// has their blocks. Recovery takes an intent without a data file as proof of delivery, so their
	// data files must not be removed.
	intents         map[manifest.FileID]bool
	delivered       custody.IDSet // what the observer has been told
	pin             *pin          // nil unless the hook is running
	dataBytes       int64
	parityBytes     int64
	dependencies    *dependencyIndex
	incomingBytes   int64         // of the pieces that have a writer
	notified        custody.IDSet // a copy of the notifier's
	uploaded        custody.IDSet // the files that the hook has taken, including those not yet reported as archived
	uploadCopies    custody.IDSet // the files that have an upload copy
	conflictCount   int
	unnotifiedCount int
	notifyErr       error
	isSettled       func(manifest.FileID) bool
	needsCompaction bool
}

var _ piece.Sink = (*Store)(nil)

// Open recovers the store, and reports its pieces and all past deliveries to the observer.
// It fails if a directory of the layout is not mounted.
func Open(options Options) (*Store, error) {
	options.FileMode = cmp.Or(options.FileMode, 0o644)
	s := &Store{
		options:          options,
		fs:               options.FS,
		output:           options.FS.Confine(options.Layout.OutputDirectory),
		codec:            compression.NewCodec(),
		layout:           options.Layout,
		runs:             newTaskGroup(maxRunCount),
		queueMemory:      semaphore.NewWeighted(maxQueuedBytes),
		creationSlots:    concurrency.NewSemaphore(maxConcurrentCreations),
		deliveryRequests: concurrency.NewSignal(),
		deliveryEvents:   concurrency.NewSignal(),
		files:            fileSet{},
		uncommitted:      fileSet{},
		unflushed:        map[*offerWriter]bool{},
		intents:          map[manifest.FileID]bool{},
		isSettled:        func(manifest.FileID) bool { return false },
	}
	s.stateChanged.L = &s.mutex
	s.chains = newChainTable(s)
	s.dependencies = newDependencyIndex(s)
	for state := range s.filesByState {
		s.filesByState[state] = fileSet{}
	}
	s.smallPool, s.largePool = newAssemblyPools()
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	if err := s.recoverState(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the base store: %w", err), s.Close())
	}
	return s, nil
}

// RemoveSettled implements [piece.Store].
func (s *Store) RemoveSettled(isSettled func(manifest.FileID) bool) error {
	s.mutex.Lock()
	s.isSettled = isSettled
	s.unconfirmed.needsReview = true
	s.mutex.Unlock()
	_ = s.reviewUnconfirmed() // Maintain retries and reports a failure.
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	defer s.retryFiles(stateHeld)
	return s.removeSettledFiles()
}

// removeSettledFiles requires deliveryMutex.
func (s *Store) removeSettledFiles() error {
	var settled []*stagedFile
	s.mutex.Lock()
	for id, file := range s.files {
		if file.state.hasBlocks() && !file.isAbandoned() && !s.intents[id] && (s.isSettled(id) || s.dependencies.acknowledgeIfReplaced(id, file.getFileID())) {
			s.setState(file, stateRemoved)
			settled = append(settled, file)
		}
	}
	s.mutex.Unlock()
	var err error
	for _, file := range settled {
		err = cmp.Or(err, file.removePayloads())
	}
	return err
}

// Close implements [piece.Store]. It abandons what was not committed. Every writer must have ended.
func (s *Store) Close() (err error) {
	s.endLifetime()
	s.runs.waitForStarted()
	s.workers.Wait()
	s.mutex.Lock()
	for _, file := range s.files {
		s.setState(file, stateRemoved)
	}
	s.mutex.Unlock()
	if s.journal != nil {
		err = s.journal.Close()
	}
	if s.history != nil {
		err = errors.Join(err, s.history.Close())
	}
	return errors.Join(err, s.stubs.closeReplicas())
}
