// Package store is the store of a station: it accepts files durably, produces any of their pieces
// on demand, and keeps them until they are settled.
//
// A file is accepted when its spool file is durable. It then either travels alone and has a source in memory, or is a
// member of the [backlog.Backlog]. The index, the version table and the parity cache are derived from
// the spool files, and the history lists what has been settled. docs/formats/station.md describes
// them all.
package store

import (
	"cmp"
	"context"
	"crypto/hpke"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/compression"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/spool"
	"courier/internal/station/store/backlog"
	"courier/internal/station/store/deferral"
	"courier/internal/station/store/directory"
	"courier/internal/station/store/effort"
	"courier/internal/station/store/exports"
	"courier/internal/station/store/groupcommit"
	"courier/internal/station/store/ingest"
	"courier/internal/station/store/legacybasis"
	"courier/internal/station/store/lookup"
	"courier/internal/station/store/production"
	"courier/internal/station/store/quota"
	"courier/internal/station/store/retention"
	"courier/internal/station/store/sequence"
	"courier/internal/station/store/spoolindex"
	"courier/internal/station/store/tips"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

const (
	spoolDirectoryName = "spool"
	tipDirectoryName   = "tips"
	indexFileName      = "index.log"
	historyFileName    = "history.log"
)

// Options configures [Open]. Every field except Epoch and ReserveBytes is required.
type Options struct {
	FS vfs.FS
	// SourceFS, if not nil, replaces FS for the sources that the base asks for again.
	SourceFS  vfs.FS
	Directory string
	Logger    *slog.Logger
	Now       func() time.Time

	Self fleet.NodeID
	// Epoch is part of the IDs of new files. No other run may have had it. Zero selects a random one.
	Epoch   fleet.Epoch
	Signer  manifest.Signer
	BaseKey hpke.PublicKey

	// IsRestored states that the store is a copy of an earlier one, or replaces a lost one.
	IsRestored bool

	Observer piece.Observer
	// IsDelivered reports whether a file has an ack. A settled file without one is expired.
	IsDelivered func(manifest.FileID) bool
	// GetBasisReport is [custody.Ledger.GetBasisReport].
	GetBasisReport func() custody.BasisReport
	// GetSettlement returns [custody.Ledger.Settled] and [custody.Ledger.Delivered]. Only a store with members needs it.
	GetSettlement func() backlog.Settlement
	// HasExpiry is [custody.Ledger.HasExpiry].
	HasExpiry func(manifest.FileID) bool
	// CompareRuns, if not nil, is [custody.Ledger.CompareRuns] for this station.
	CompareRuns func(a, b fleet.Epoch) int
	// GetRecodingConditions, if not nil, allows the recoding of JPEG files, and leaves compression to [Station.RunImprovements] in a burst.
	GetRecodingConditions func() RecodingConditions
	// IsUnoffered, if not nil, reports a payload of an earlier run that no peer can have, and that may thus be improved.
	IsUnoffered func(manifest.FileID) bool
	// GetArchival, if not nil, is [custody.Ledger.GetArchival]. A delivered file then stays until a statement releases it.
	GetArchival func() custody.Archival
	// IsResendRequested, if not nil, reports whether the base asks for a file again.
	IsResendRequested func(manifest.FileID) bool

	// QuotaBytes limits the total size of the pending files.
	QuotaBytes int64
	// ReserveBytes is the free space that the station leaves to other users of its file system.
	// Zero selects 5% of the file system, up to 1 GB.
	ReserveBytes  int64
	MaxFileBytes  int64
	MinPieceBytes int64
}

// Station is an open store. It is safe for concurrent use.
type Station struct {
	*lookup.Finder
	isUrgent atomic.Pointer[func(sourcePath string) bool] // see SetUrgencyCheck

	options        Options
	epoch          fleet.Epoch
	spoolDirectory *spool.Directory
	index          *spoolindex.Index
	archival       *retention.Gate
	history        *history.History
	backlog        *backlog.Backlog
	members        memberTable
	exports        *exports.Table
	deferrals      *deferral.Tracker
	legacyBases    *legacybasis.Files

	// Acceptance.
	inputs *ingest.Opener
	// lockedPaths serializes the acceptances of one path, so that versions are ordered and concurrent retries create one file.
	lockedPaths   concurrency.KeyedMutex[string]
	commits       *groupcommit.Queue[batchKey, payload]
	codec         *compression.Codec
	budget        *effort.Budget
	improvements  *effort.Backlog
	improvedPaths sync.Map // from a path that an improvement has locked to its context.CancelFunc
	// currentKeyRuns has the epoch of each earlier run that is known to have had the key of this one.
	currentKeyRuns   sync.Map
	sequences        sequence.Allocator
	tips             *tips.Cache
	contactStartedAt atomic.Pointer[time.Time] // of the last contact, or the zero time
	disk             quota.Disk
	memory           memoryAccounts
	streams          *semaphore.Weighted
	urgentStreams    *semaphore.Weighted
	batchSlots       concurrency.Semaphore
	admissionMutex   sync.Mutex // makes the choice of a reservation and the reservation one step; taken before mutex

	producer *production.Producer

	// Background work.
	maintenanceMutex sync.Mutex
	maintenance      maintenance
	settlingMutex    sync.Mutex
	removalMutex     sync.Mutex
	resendCount      atomic.Int32 // of kept copies, in progress
	idleCallCount    atomic.Int64
	salvageRequests  concurrency.Signal
	isSalvaging      atomic.Bool
	salvageWorker    sync.WaitGroup
	stopSalvage      context.CancelFunc

	mutex         sync.Mutex // guards the inventory below
	sources       manifest.IDTable[*source]
	lostSources   map[manifest.FileID]*source
	newestSources newestSources // unless a newer version is settled
	// sourcesByPath may have removed sources. To save memory, it exists only from a resend until the next Maintain.
	sourcesByPath     map[string][]*source
	abandonedVersions map[string]uint64 // by path, the number of an inquiry that has left no entry in the history
	directoryCounts   directoryCounts
	spools            map[string]*spoolFile
	shrunkSpools      map[string]*spoolFile // candidates for compaction
	obsoleteSpools    []string              // names of the files to delete
	unreadableSpools  []string              // paths; only replaced
	totals            inventoryTotals
	reservedBytes     int64         // by acceptances in progress
	quotaExemptBytes  int64         // the part of reservedBytes that replaces whole payloads
	reservationEnded  chan struct{} // nil while no acceptance waits
	intake            quota.IntakeMeter
	// committingCount counts the reservations of the small files that are read and not yet durable.
	committingCount int
	waiters         quota.Waiters
	stalled         stalledFiles
	deltas          deltaTable
	copies          copyTable
}

var _ piece.Source = (*Station)(nil)

// Exists reports whether directory has a complete store. [Initialize] creates the spool directory last.
func Exists(fileSystem vfs.FS, directory string) (bool, error) {
	_, err := fileSystem.Stat(filepath.Join(directory, spoolDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Initialize durably creates an empty store in directory. It leaves an existing store unchanged.
func Initialize(fileSystem vfs.FS, directory string) error {
	if exists, err := Exists(fileSystem, directory); exists || err != nil {
		return err
	}
	if err := vfs.MkdirAllSynced(fileSystem, directory, 0o700); err != nil {
		return err
	}
	if err := spoolindex.Create(fileSystem, filepath.Join(directory, indexFileName)); err != nil {
		return err
	}
	if err := history.Create(fileSystem, filepath.Join(directory, historyFileName)); err != nil {
		return err
	}
	return vfs.MkdirAllSynced(fileSystem, filepath.Join(directory, spoolDirectoryName), 0o700)
}

// Open recovers the store in options.Directory, reports its sources to the observer, and starts a
// new epoch. It reads no payload. If there is no store, the error wraps [fs.ErrNotExist].
func Open(options Options) (*Station, error) {
	options.SourceFS = cmp.Or(options.SourceFS, options.FS)
	if options.GetSettlement == nil {
		options.GetSettlement = func() backlog.Settlement { return backlog.Settlement{} }
	}
	s := &Station{
		options:           options,
		epoch:             cmp.Or(options.Epoch, fleet.GenerateEpoch()),
		memory:            openMemoryAccounts(),
		streams:           semaphore.NewWeighted(maxStreamCount),
		urgentStreams:     semaphore.NewWeighted(maxUrgentStreamCount),
		salvageRequests:   concurrency.NewSignal(),
		batchSlots:        concurrency.NewSemaphore(maxConcurrentBatches),
		members:           memberTable{added: concurrency.NewSignal()},
		abandonedVersions: map[string]uint64{},
		directoryCounts:   directoryCounts{},
		lostSources:       map[manifest.FileID]*source{},
		shrunkSpools:      map[string]*spoolFile{},
		deltas:            newDeltaTable(),
		deferrals:         deferral.NewTracker(options.HasExpiry, options.IsDelivered),
		copies:            newCopyTable(),
		tips:              tips.NewCache(options.FS, filepath.Join(options.Directory, tipDirectoryName), options.Now),
	}
	s.inputs = ingest.NewOpener(options.FS, options.Directory, options.MaxFileBytes)
	s.commits = groupcommit.NewQueue[batchKey, payload](s.batchSlots, directory.MaxEntryCount, maxBatchBytes)
	s.spoolDirectory = spool.NewDirectory(options.FS, s.getPath(spoolDirectoryName), s.epoch, s.memory.segments, options.Logger)
	s.contactStartedAt.Store(&time.Time{})
	s.codec, s.producer = compression.NewBoundedCodec(s.memory.codec), s.newProducer()
	s.spoolDirectory.WaitForTurn = s.producer.WaitForWriteTurn
	s.budget, s.improvements = effort.NewBudget(s.codec.CountCoders()), s.openImprovements()
	if err := s.loadStore(); err != nil {
		return nil, errors.Join(fmt.Errorf("open station store %s: %w", options.Directory, err), s.closeLogs())
	}
	s.noteBorrowedSpace()
	ctx, cancel := context.WithCancel(context.Background())
	s.stopSalvage = cancel
	s.salvageRequests.Notify()
	s.salvageWorker.Go(func() { s.runSalvage(ctx) })
	return s, nil
}

func (s *Station) loadStore() error {
	names, err := s.listSpoolNames()
	if err != nil {
		return err
	}
	if _, err := s.measureSpareDisk(); err != nil {
		return err
	}
	s.legacyBases, err = legacybasis.Open(s.options.FS, s.options.Directory)
	if err := errors.Join(err, s.openHistory()); err != nil {
		return err
	}
	if err := s.openBacklog(); err != nil {
		return err
	}
	s.Finder = lookup.NewFinder(lookup.Options{
		Self: s.options.Self, Epoch: s.epoch, Backlog: s.backlog, Singles: singleView{s}, History: s.history,
		IsDelivered: s.options.IsDelivered, CompareRuns: s.options.CompareRuns,
	})
	s.exports = exports.NewTable(exports.Options{
		Self: s.options.Self, Epoch: s.epoch, Signer: s.options.Signer, BaseKey: s.options.BaseKey, MinPieceBytes: s.options.MinPieceBytes,
		Now: s.options.Now, Files: s.Finder, Spools: s.spoolDirectory, OfferPayload: s.offerPayload, WithdrawPayload: s.withdrawPayload,
	})
	s.archival = retention.OpenGate(s.options.FS, s.options.Directory)
	return s.loadSpools(names)
}

func (s *Station) getPath(name string) string { return filepath.Join(s.options.Directory, name) }

// Epoch returns the epoch of the files that this run accepts.
func (s *Station) Epoch() fleet.Epoch { return s.epoch }

// Close implements [piece.Store]. No other call may be in progress.
func (s *Station) Close() error {
	s.stopSalvage()
	s.salvageWorker.Wait()
	s.producer.Close()
	err := errors.Join(s.history.Sync(), s.index.Sync())
	if err = errors.Join(err, s.backlog.Maintain(func() error { return err })); vfs.IsNoSpace(err) {
		s.options.Logger.Warn("disk is full; the next start reads the newest spool files instead of the index", "error", err)
		err = nil
	}
	return errors.Join(err, s.closeLogs())
}

func (s *Station) closeLogs() (err error) {
	if s.backlog != nil {
		if err = s.backlog.Close(); vfs.IsNoSpace(err) { // The table is a cache.
			err = nil
		}
	}
	if s.history != nil {
		err = errors.Join(err, s.history.Close())
	}
	if s.index != nil {
		err = errors.Join(err, s.index.Close())
	}
	return err
}
