// Package store rebuilds files from their pieces and delivers each exactly once.
//
// A file passes through these steps:
//
//	receive    authenticate each block and write it to staging, a data block at its final offset
//	           and expand the beginning of a large compressed payload
//	commit     fsync the blocks of incomplete files, record them in the journal, report their pieces
//	assemble   once every stripe has k blocks, decode what is missing and write the content
//	unpack     of a bundle, stage each member as a file whose payload is a section of the bundle's
//	read back  fsync the content, and check the SHA-256 of what the device holds
//	deliver    log an intent, rename into the output tree, log the delivery, report it
//	notify     run the delivery hook
//
// This package has the life cycle of a staged file, its journal, the disk space and the deltas. Package staging has the
// blocks, delivery the last but one step and all delivered files, upload the hook, and tree the directories.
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
	"iter"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"courier/internal/base/store/delivery"
	"courier/internal/base/store/staging"
	"courier/internal/base/store/tree"
	"courier/internal/base/store/upload"
	"courier/internal/custody"
	"courier/internal/custody/dataset"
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
	Layout tree.Layout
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
	Restore     delivery.RestoreState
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
	// ReleaseMarker, if not nil, reports whether the marker id of set may be delivered. It is called under the store's mutex.
	ReleaseMarker func(id manifest.FileID, set dataset.Set) bool
	upload.Hook

	partFileCount int // Only tests set it.
}

// Store is the base's [piece.Sink].
type Store struct {
	options     Options
	fs          vfs.FS
	layout      tree.Layout
	staging     *staging.Directory
	tree        *tree.Tree
	deliveries  *delivery.Registry
	notifier    *upload.Notifier
	history     *history.History // that of deliveries
	journal     *recordlog.Log
	codec       *compression.Codec
	earlyLimits earlyLimits
	chains      *chainTable

	lifetime                         context.Context // ends at Close
	endLifetime                      context.CancelFunc
	runs                             *concurrency.TaskGroup // the writes of received blocks
	workers                          sync.WaitGroup         // all other goroutines
	queueMemory                      *semaphore.Weighted
	smallPool, largePool, bundlePool *assemblyPool
	tableMemory                      [2]staging.Memory // of the urgent bundles, and of the others
	groupDescriptors                 *semaphore.Weighted
	groupCount                       atomic.Int32 // of the running groups
	disk                             *staging.Disk
	deliveryRequests                 concurrency.Signal // wakes the deliverer
	intentSyncTime                   time.Duration      // of the deliverer's last fsync of the journal

	bundleAcks  ackCombiner
	maintenance maintenanceState
	// importMutex keeps only one chunk of an export in memory.
	importMutex sync.Mutex
	space       diskSpace
	writeErr    atomic.Pointer[error] // of a run, for the next Commit to return

	expandingBytes atomic.Int64 // the disk space that running expansions have yet to take

	// Locks are taken in the order of their declaration, after offerWriter.mutex and the lock of the output tree.
	// Appending to the journal requires that lock or commitMutex, and rewriting it requires both.
	commitMutex sync.Mutex // held during a commit
	mutex       sync.Mutex // guards the fields below and the metadata of every staged file

	stateChanged sync.Cond // on mutex; also signalled when an access to an assembling file ends
	files        fileSet
	filesByState [stateRemoved]fileSet // an index of files, which setState maintains
	uncommitted  fileSet               // the files that the next commit must examine
	earlyFiles   fileSet               // the files that may have a prefix of their content
	unflushed    map[*offerWriter]bool // the writers that have an open run
	// intents holds the undelivered files of which the journal may have an intent, whether or not it
	// has their blocks. Recovery takes an intent without a data file as proof of delivery, so their
	// data files must not be removed.
	intents           map[manifest.FileID]bool
	dataBytes         int64
	parityBytes       int64
	dependencies      *dependencyIndex
	incomingBytes     int64 // of the pieces that have a writer
	isSettled         func(manifest.FileID) bool
	needsCompaction   bool
	hasUrgentVerified bool  // since the deliverer last took the verified files
	verifiedBytes     int64 // likewise
}

var _ piece.Sink = (*Store)(nil)

// Open recovers the store, and reports its pieces and all past deliveries to the observer.
// It fails if a directory of the layout is not mounted.
func Open(options Options) (*Store, error) {
	options.FileMode = cmp.Or(options.FileMode, 0o644)
	s := &Store{
		options:          options,
		fs:               options.FS,
		codec:            compression.NewCodec(),
		layout:           options.Layout,
		disk:             staging.NewDisk(),
		tableMemory:      [2]staging.Memory{staging.NewMemory(maxOpenTableBytes), staging.NewMemory(maxOpenTableBytes)},
		runs:             concurrency.NewTaskGroup(maxRunCount),
		queueMemory:      semaphore.NewWeighted(maxQueuedBytes),
		staging:          staging.NewDirectory(options.FS, options.Layout.GetStagingDirectory()),
		deliveryRequests: concurrency.NewSignal(),
		files:            fileSet{},
		uncommitted:      fileSet{},
		earlyFiles:       fileSet{},
		earlyLimits:      defaultEarlyLimits,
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
	s.smallPool, s.largePool, s.bundlePool = newAssemblyPools(s.codec.CountCoders())
	s.groupDescriptors = semaphore.NewWeighted(countGroupDescriptors())
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.tree = tree.New(s.lifetime, s.fs, s.layout, options.FileMode)
	s.deliveries = delivery.New(s.lifetime, delivery.Options{
		FS: s.fs, Layout: s.layout, Tree: s.tree, Staging: s.newStaging(),
		CompareRuns: options.CompareRuns, Restore: options.Restore, GetRestoredAt: options.GetRestoredAt, Logger: options.Logger,
	})
	s.notifier = upload.New(s.lifetime, upload.Options{
		FS: s.fs, Layout: s.layout, Tree: s.tree, Deliveries: s.deliveries, Restore: options.Restore, Now: options.Now, Logger: options.Logger, Hook: options.Hook,
		GetAvailableBytes: func() int64 {
			availableBytes, _ := s.getAvailableSpace()
			return availableBytes
		},
	})
	if err := s.recoverState(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the base store: %w", err), s.Close())
	}
	return s, nil
}

// RemoveSettled implements [piece.Store].
func (s *Store) RemoveSettled(isSettled func(manifest.FileID) bool) error {
	return s.applySettled(isSettled, maps.Values(s.files))
}

// RemoveNewlySettled is RemoveSettled if only files have become settled since the last call.
func (s *Store) RemoveNewlySettled(files custody.IDSet, isSettled func(manifest.FileID) bool) error {
	return s.applySettled(isSettled, func(yield func(*stagedFile) bool) {
		if files.Len() >= int64(len(s.files)) {
			maps.Values(s.files)(yield)
			return
		}
		for id := range files.All() {
			if file := s.files[id]; file != nil && !yield(file) {
				return
			}
			for _, replacement := range s.dependencies.byReplaced[id] {
				if !yield(replacement) {
					return
				}
			}
		}
	})
}

// applySettled iterates over candidates under mutex.
func (s *Store) applySettled(isSettled func(manifest.FileID) bool, candidates iter.Seq[*stagedFile]) error {
	s.mutex.Lock()
	s.isSettled = isSettled
	s.mutex.Unlock()
	s.deliveries.RequestReview()
	_ = s.reviewUndecided() // Maintain retries and reports a failure.
	s.deliveries.LockTree()
	defer s.deliveries.UnlockTree()
	defer s.retryFiles(stateHeld)
	return s.removeSettledFiles(candidates)
}

// removeSettledFiles requires the lock of the output tree.
func (s *Store) removeSettledFiles(candidates iter.Seq[*stagedFile]) error {
	var settled []*stagedFile
	s.mutex.Lock()
	for file := range candidates {
		if id := file.ID; file.state.hasBlocks() && !file.isAbandoned() && !s.intents[id] && (s.isSettled(id) || s.dependencies.acknowledgeIfReplaced(id, file.getFileID())) {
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
	s.runs.WaitForStarted()
	s.workers.Wait()
	s.mutex.Lock()
	for _, file := range s.files {
		s.setState(file, stateRemoved)
	}
	s.mutex.Unlock()
	if s.journal != nil {
		err = s.journal.Close()
	}
	return errors.Join(err, s.deliveries.Close())
}
