// Package node joins a ledger, a scheduler and a store into the state that all contacts of one
// process share.
//
// One mutex guards the ledger and the scheduler, and no I/O happens under it. Stores report to the
// node while they hold their own locks, so code that holds the node's mutex must not call the store.
package node

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"

	"courier/internal/clock"
	"courier/internal/custody"
	"courier/internal/custody/archive"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/identity"
	"courier/internal/node/lineage"
	"courier/internal/scheduler"
	"courier/internal/scheduler/policy"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

const readAheadSlotCount = 4

// Options configures [Open].
type Options struct {
	Identity       *identity.Identity
	FS             vfs.FS
	StoreDirectory string
	Clock          clock.Source
	Logger         *slog.Logger
	// Policy names the scheduling policy. Empty selects the default.
	Policy string
	// StayShare and IsNewestFirst are those of [scheduler.Config].
	StayShare     float64
	IsNewestFirst bool
	// OpenStore opens the store of the node's role, with the node as its [piece.Observer].
	OpenStore func(*Node) (piece.Store, error)
	// LineageDirectories each hold a complete record of what the store has done. A relay has none.
	LineageDirectories []string
}

// Node is a running station, relay or base. It is safe for concurrent use.
type Node struct {
	Identity *identity.Identity
	Keyring  *identity.Keyring
	Store    piece.Store
	Logger   *slog.Logger
	// Epoch identifies this run, in gossip and in the IDs of a station's files.
	Epoch   fleet.Epoch
	Lineage *lineage.Lineage
	// ReadAheadSlots limits the requests that all contacts together read from the store while they send
	// an earlier one. Reading ahead hides the disk's latency, and costs several MiB for each request.
	ReadAheadSlots concurrency.Semaphore
	AckQueue       AckQueue
	// Takeovers is notified of each fact that may change what a station must export.
	Takeovers concurrency.Signal

	fileSystem    vfs.FS
	unofferedFile unofferedFile
	archiveTimes  archiveTimes

	mutex sync.Mutex
	state State

	flushMutex      sync.Mutex    // guards archive, factReplica and removed; taken before mutex
	removed         custody.IDSet // the settled files that a [SettledRemover] has removed
	unsettlingCount uint64        // [custody.Ledger.CountUnsettlings] when removed was last emptied
	archive         *archive.Archive
	reserve         *archive.Reserve // nil at the base, which derives its acks from its history
	factReplica     factReplica
	flushRequests   concurrency.Signal
}

// State is the part of a node that [Node.WithState] lends to one caller at a time.
type State struct {
	Ledger    *custody.Ledger
	Scheduler *scheduler.Scheduler
	Clock     *clock.Estimator
	// DamagedPieceCount counts the pieces that the store has withdrawn in this run.
	DamagedPieceCount int
	// ShortContactCount counts the consecutive contacts that requested payload and ended before one block.
	ShortContactCount int
	// ShortContactPeers lists the most recent distinct peers of those contacts, oldest first.
	ShortContactPeers []fleet.NodeID
	// InformedPeers has the run of each peer that has returned the whole catalogue of this station's lost store.
	InformedPeers map[fleet.NodeID]fleet.Epoch

	changed           chan struct{} // nil while nobody waits
	wakeups           wakeupPacer
	factCount         uint64 // facts merged so far
	flushedFactCount  uint64
	needsRemoval      bool              // the store may hold settled files
	overtaken         []manifest.FileID // those that it has reported since the last flush
	errorsByOperation map[string]error
	unoffered         unofferedSet
	hasAccepted       bool // a file in this run
	// prerequisiteCount counts the prerequisites that peers have brought. Those in the archive count as one.
	prerequisiteCount, savedPrerequisiteCount uint64
	// expectsOtherRuns is set while the base's takeover is recent, so that unknown runs are its predecessors.
	expectsOtherRuns bool
	// recorded has the IDs that the base's own store has reported since it last lost entries.
	recorded custody.IDSet
	// ownArchival has the results of this base's own hook, without those of its predecessors.
	ownArchival custody.Archival
	turnClock   turnClock
}

// Open restores a node from disk. The caller starts [Node.Run] before any contact.
func Open(options Options) (*Node, error) {
	newPolicy, err := policy.Find(options.Policy)
	if err != nil {
		return nil, err
	}
	self := options.Identity
	runs, err := lineage.Open(options.FS, options.LineageDirectories, options.Clock.Now())
	if err != nil {
		return nil, err
	}
	// Flush retries a failed save of the lineage and reports it.
	var epoch fleet.Epoch
	isFirstBaseRun := self.Role == fleet.RoleBase && len(runs.GetState().Epochs) == 0
	if isFirstBaseRun {
		epoch = runs.AddRun() // It is saved with KnownGeneration, which no later run can compute.
	} else if epoch, err = runs.BeginRun(); err != nil && self.Role == fleet.RoleBase {
		epoch = runs.BorrowEpoch()
	}
	n := &Node{
		Identity:       self,
		Keyring:        identity.NewKeyring(self),
		Logger:         options.Logger,
		Epoch:          epoch,
		Lineage:        runs,
		fileSystem:     options.FS,
		unofferedFile:  unofferedFile{fileSystem: options.FS, path: filepath.Join(options.StoreDirectory, "unoffered")},
		archiveTimes:   archiveTimes{fileSystem: options.FS, path: filepath.Join(options.StoreDirectory, "archive-times")},
		ReadAheadSlots: concurrency.NewSemaphore(readAheadSlotCount),
		flushRequests:  concurrency.NewSignal(),
		Takeovers:      concurrency.NewSignal(),
		state: State{
			Ledger:            custody.NewLedger(self.ID, epoch, self),
			errorsByOperation: map[string]error{},
			prerequisiteCount: 1,
		},
	}
	n.state.wakeups.withState = n.WithState
	ledger := n.state.Ledger
	ledger.FindRole = n.findRole
	ledger.Watch(n.countFact)
	if n.archive, err = archive.Open(options.FS, filepath.Join(options.StoreDirectory, "gossip"), ledger, n.Keyring); err != nil {
		return nil, err
	}
	if isFirstBaseRun {
		runs.Update(func(own *lineage.State) { own.KnownGeneration = ledger.GetGeneration() - 1 })
		_ = runs.Save()
	}
	ledger.IsEarlierRun = runs.GetState().IsEarlierRun
	if n.Identity.Role != fleet.RoleBase {
		n.reserve = archive.OpenReserve(options.FS, filepath.Join(options.StoreDirectory, "gossip"), ledger, n.Keyring)
	}
	ledger.Merge(archive.NewCertificateRecord(&self.Certificate))

	var savedTime fleet.Time
	if profile := ledger.GetProfile(self.ID); profile != nil {
		savedTime = profile.Time
	}
	n.state.Clock = clock.NewEstimator(options.Clock, self.Role, savedTime)
	n.state.Scheduler = scheduler.New(scheduler.Config{
		Self: self.ID, Role: self.Role, Kind: self.Kind, NewPolicy: newPolicy, Seed: uint64(epoch),
		StayShare: options.StayShare, IsNewestFirst: options.IsNewestFirst,
	}, ledger)
	if self.Role == fleet.RoleBase {
		n.WithState(func(*State) { n.resumeTakeover() })
	}
	if err = n.archiveTimes.openLog(); err == nil {
		n.Store, err = options.OpenStore(n)
	}
	if err != nil {
		return nil, errors.Join(err, n.archive.Close(), n.archiveTimes.closeLog())
	}
	if self.Role == fleet.RoleStation {
		n.loadUnoffered()
		n.WithState(func(*State) { n.answerTakeover() })
	}
	if self.Role == fleet.RoleBase {
		n.WithState(func(*State) { n.publishRecorded() })
	}
	return n, nil
}

func (n *Node) findRole(node fleet.NodeID) fleet.Role {
	if certificate, isKnown := n.Keyring.GetCertificate(node); isKnown {
		return certificate.Role
	}
	return 0
}

// Close saves the ledger and closes the store. Contacts and [Node.Run] must have ended.
func (n *Node) Close() error {
	n.saveUnoffered()
	n.Lineage.Update(func(*lineage.State) {}) // A backup that was taken during this run stops being the original.
	if err := errors.Join(n.Flush(), n.archive.Close(), n.archiveTimes.closeLog(), n.Store.Close()); err != nil {
		return fmt.Errorf("close node %s: %w", n.Identity.Name, err)
	}
	return nil
}

// WithState calls use under the node's mutex. use must not block or call the store. If it changes
// the ledger, every contact and waiter is notified.
func (n *Node) WithState(use func(*State)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	s := &n.state
	revision := s.Ledger.Revision()
	use(s)
	if s.Ledger.Revision() != revision {
		s.NotifyChange()
	}
}

// SeparateKnownRecords returns the records that the ledger implies, and the others. The former need no check of their
// signatures. Every relay returns outdated acks to a busy base, and in a convoy each hint arrives from every other relay.
func (n *Node) SeparateKnownRecords(records []*custody.Record) (known, others []*custody.Record) {
	n.WithState(func(s *State) {
		for _, record := range records {
			if s.Ledger.HasFact(record) || s.Ledger.HasHint(record) {
				known = append(known, record)
			} else {
				others = append(others, record)
			}
		}
	})
	return known, others
}

// MergeRecords verifies records, merges the valid ones in order and returns them. The error
// describes the first that is not valid.
func (n *Node) MergeRecords(records ...*custody.Record) (valid []*custody.Record, firstErr error) {
	keyringChanged := n.Keyring.WatchChanges()
	for index, err := range archive.VerifyRecords(records, n.Keyring) {
		if err == nil {
			valid = append(valid, records[index])
		} else if firstErr == nil {
			firstErr = err
		}
	}
	if err := n.confirmLeadership(valid); err != nil {
		return nil, err
	}
	n.WithState(func(s *State) {
		hasNewKeys := false
		for _, record := range valid {
			n.mergeRecord(record)
			// The handshake has added a peer's own certificate to the keyring before its record arrives.
			hasNewKeys = hasNewKeys || record.Body.Kind() == custody.KindCertificate
		}
		select {
		case <-keyringChanged: // possibly by a revocation, in this call or a concurrent one
			hasNewKeys = true
		default:
		}
		if hasNewKeys {
			archive.PurgeRevoked(s.Ledger, n.Keyring)
		}
		switch n.Identity.Role {
		case fleet.RoleBase:
			n.defendTakeover()
		case fleet.RoleStation:
			n.answerTakeover()
			n.checkRoundTrip()
		default:
		}
	})
	n.answerPieceQueries()
	return valid, firstErr
}

// mergeRecord requires the mutex.
func (n *Node) mergeRecord(record *custody.Record) {
	if n.Identity.Role == fleet.RoleBase && record.Author == n.Identity.ID {
		n.checkOwnRecord(record)
	} else if n.Identity.Role == fleet.RoleBase {
		n.checkForOtherBase(record)
	}
	merge := n.state.Ledger.Merge
	if n.Identity.Role == fleet.RoleBase {
		merge = n.state.Ledger.MergeAtBase
	}
	isNew := merge(record)
	if isNew && n.isPrerequisite(record) {
		n.state.prerequisiteCount++
	}
	if certificate, ok := record.Body.(*custody.Certificate); ok && isNew && n.Identity.Role != fleet.RoleRelay {
		n.endMarkOfEarlierKey(certificate)
	}
	if isNew && record.Author == n.Identity.ID && record.Body.Kind() == custody.KindRunOrder {
		n.declareRun() // which also orders the earlier runs of this store after those of the lost one
	}
}

// endMarkOfEarlierKey resets the mark of a relay whose replacement has just become known. Certificates
// travel ahead of marks, so a mark that is already here was made without knowledge of the new key.
func (n *Node) endMarkOfEarlierKey(added *custody.Certificate) {
	newest, isKnown := n.Keyring.GetCertificate(added.Node)
	isReplacement := isKnown && newest.Generation > 1 && bytes.Equal(newest.DER, added.DER)
	if isReplacement && n.state.Ledger.GetMark(added.Node).State != custody.RelayActive {
		n.state.Ledger.MarkRelay(added.Node, custody.RelayActive, n.state.Now(), 0)
	}
}

// Now returns the node's estimate of the time.
func (s *State) Now() fleet.Time { return s.Clock.Read().Time }

// Changed returns a channel that is closed at the next change of the state.
func (s *State) Changed() <-chan struct{} {
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

// NotifyChange makes every contact plan again and every waiter check its condition.
func (s *State) NotifyChange() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
	s.scheduleWakeup()
}
