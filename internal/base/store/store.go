// Package store rebuilds files from their pieces and delivers each exactly once.
//
// A file passes through these steps, each in a source file of its own:
//
//	receive   authenticate each block and write it to staging, a data block at its final offset
//	assemble  once every stripe has k blocks, decode what is missing and check the file's SHA-256
//	commit    fsync what many files have written, and record it in the journal
//	deliver   log an intent, rename into the output tree, log the delivery, report it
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
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/history"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// maxLogReserveBytes limits the disk space that pieces leave free for logs, directories and gossip.
const maxLogReserveBytes = 64 << 20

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
	// GetStationName returns a station's name, which is a valid file name, if its certificate is known.
	GetStationName func(fleet.NodeID) (string, bool)
	// CompareRuns is [custody.Ledger.CompareRuns].
	CompareRuns func(station fleet.NodeID, a, b fleet.Epoch) int
	Now         func() fleet.Time
	Observer    piece.Observer
	Logger      *slog.Logger
	// Notify, if not nil, is called for one durably delivered file at a time, and for each until it
	// succeeds, also across restarts. It never delays a delivery or an ack.
	Notify func(context.Context, *history.Entry) error
}

type fileSet map[manifest.FileID]*stagedFile

// Store is the base's [piece.Sink].
type Store struct {
	options Options
	fs      vfs.FS
	output  vfs.Tree // fs, confined to the output directory
	layout  Layout
	history *history.History
	journal *recordlog.Log

	lifetime       context.Context // ends at Close
	endLifetime    context.CancelFunc
	tasks          *taskGroup
	queueMemory    *semaphore.Weighted
	creationSlots  concurrency.Semaphore
	assemblyMemory *semaphore.Weighted
	assemblyBytes  int64 // the capacity of assemblyMemory
	notifierGroup  sync.WaitGroup
	deliveryEvents concurrency.Signal // signalled after deliveries are logged

	maintenance     maintenanceState
	suspensionMutex sync.Mutex // serializes the changes of isUnconfirmed and of its files
	isUnconfirmed   atomic.Bool
	backgroundErr   atomic.Pointer[error] // of a write or an assembly, for the next Commit to return

	// Locks are taken in the order offerWriter.mutex, stagedFile.ioMutex, commitMutex, mutex.
	commitMutex sync.Mutex // serializes syncs, deliveries, removals and changes to the journal
	mutex       sync.Mutex // guards the fields below and the metadata of every staged file
	files       fileSet
	unflushed   map[*offerWriter]bool     // the writers that have an open run
	changed     fileSet                   // the files that the next commit must examine
	mismatched  fileSet                   // the files that wait for extra pieces after a hash mismatch
	failures    map[manifest.FileID]error // why complete files are not delivered
	// intents holds the undelivered files of which the journal may have an intent. Recovery takes
	// an intent without a data file as proof of delivery, so their data files must not be removed.
	intents         map[manifest.FileID]bool
	unlogged        map[manifest.FileID]*delivery // delivered, but not yet durably in the history
	loggingErr      error                         // why unlogged is not empty
	delivered       custody.IDSet                 // what the observer has been told
	dataBytes       int64
	parityBytes     int64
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
		options:        options,
		fs:             options.FS,
		output:         options.FS.Confine(options.Layout.OutputDirectory),
		layout:         options.Layout,
		tasks:          newTaskGroup(maxTaskCount),
		queueMemory:    semaphore.NewWeighted(maxQueuedBytes),
		creationSlots:  concurrency.NewSemaphore(maxConcurrentCreations),
		assemblyBytes:  min(int64(runtime.GOMAXPROCS(0))*assemblyBytesPerCore, maxAssemblyBytes),
		deliveryEvents: concurrency.NewSignal(),
		files:          fileSet{},
		unflushed:      map[*offerWriter]bool{},
		changed:        fileSet{},
		mismatched:     fileSet{},
		failures:       map[manifest.FileID]error{},
		intents:        map[manifest.FileID]bool{},
		unlogged:       map[manifest.FileID]*delivery{},
		isSettled:      func(manifest.FileID) bool { return false },
	}
	s.assemblyMemory = semaphore.NewWeighted(s.assemblyBytes)
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	if err := s.recoverState(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the base store: %w", err), s.Close())
	}
	return s, nil
}

// GetUsage implements [piece.Store]. Decoding writes one byte for each byte of parity, so the
// reported free space leaves room for that, and admitted pieces can always complete their files.
func (s *Store) GetUsage() piece.Usage {
	space, err := s.fs.GetSpace(s.layout.stagingDirectory())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usedBytes := s.dataBytes + s.parityBytes
	var freeBytes int64
	if err == nil {
		freeBytes = max(0, space.FreeBytes-s.parityBytes-min(maxLogReserveBytes, space.TotalBytes/50)) / 2
	}
	return piece.Usage{UsedBytes: usedBytes, QuotaBytes: min(s.options.QuotaBytes, usedBytes+freeBytes)}
}

// RemoveSettled implements [piece.Store].
func (s *Store) RemoveSettled(isSettled func(manifest.FileID) bool) error {
	s.mutex.Lock()
	s.isSettled = isSettled
	s.mutex.Unlock()
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return s.removeSettledFiles()
}

// removeSettledFiles requires commitMutex.
func (s *Store) removeSettledFiles() error {
	var settled []*stagedFile
	s.mutex.Lock()
	for id, file := range s.files {
		if s.isSettled(id) && !s.intents[id] {
			s.detachFile(file)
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

// detachFile ends all further access to a file's payloads. It requires mutex.
func (s *Store) detachFile(file *stagedFile) {
	for _, p := range file.pieces {
		for stripe := range p.blocks {
			s.setBlock(file, p, stripe, block{})
		}
	}
	file.isDetached = true
	file.data.close()
	file.parity.close()
	delete(s.files, file.ID)
	delete(s.changed, file.ID)
	delete(s.mismatched, file.ID)
	delete(s.failures, file.ID)
}

// Close implements [piece.Store]. It abandons what was not committed. Every writer must have ended.
func (s *Store) Close() (err error) {
	s.endLifetime()
	s.tasks.waitForStarted()
	s.notifierGroup.Wait()
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.mutex.Lock()
	for _, file := range s.files {
		s.detachFile(file)
	}
	s.mutex.Unlock()
	if s.journal != nil {
		err = s.journal.Close()
	}
	if s.history != nil {
		err = errors.Join(err, s.history.Close())
	}
	return err
}
