// Package scheduler decides what a node sends and what it accepts. It does no I/O and receives time
// and randomness as parameters, so the daemon and the simulator run the same code.
//
// A [Scheduler] mirrors the node's store, and publishes that state to a [custody.Ledger]. Each link
// has a [Contact], through which the sender plans transfers and the receiver admits them. A [Policy]
// only orders transfers; index selection, reservations and admission are the same for all policies.
//
// Nothing in this package is safe for concurrent use.
package scheduler

import (
	"math/rand/v2"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler/turns"
)

// Config describes the node that a [Scheduler] runs on.
type Config struct {
	Self fleet.NodeID
	Role fleet.Role
	// Kind is the operator's label of a relay, such as "drone".
	Kind string
	// NewPolicy is called once, by [New]. Package policy looks it up by name.
	NewPolicy PolicyFactory
	Seed      uint64
	// StayShare is the share of its contact time by which a vehicle may be advised to stay longer.
	StayShare float64
	// IsNewestFirst makes a station's newest files travel first.
	IsNewestFirst bool
}

// Scheduler is the decision logic of one node.
type Scheduler struct {
	config Config
	ledger *custody.Ledger
	policy Policy
	random *rand.Rand

	inventory inventory
	usage     piece.Usage
	// minQuotaBytes is the smallest quota that a peer may have been told last.
	minQuotaBytes      int64
	baseID             fleet.NodeID
	directiveCount     int
	urgentArrivalCount int

	// links is nil until SetLinks.
	links Links

	contacts []*Contact
	arbiter  *turns.Arbiter
	// incomingBytes is the space for what all contacts have admitted and not released.
	incomingBytes int64
	// reservingContacts has the contacts whose admitted lists each file.
	reservingContacts map[manifest.FileID][]*Contact
	baseSpace         baseSpace
	claims            claimsWriter
	scan              scanState
	routes            *routeMap
	relayClaims       relayClaims
	// maxClaimBytes is at least the size of every claim in the ledger.
	maxClaimBytes int64

	profile           custody.Profile
	isProfileDirty    bool
	hasNewPeerProfile bool
	interrupted       interruptedVisits
	// uncalledSince has the time at which a caller of a gateway last served each station.
	uncalledSince map[fleet.NodeID]fleet.Time
	// hopCounts caches computeHopCounts, and is nil after a profile has changed.
	hopCounts map[fleet.NodeID]int
	overdue   overdueCache

	stay   stayState
	uplink uplinkMeter
}

// New returns a scheduler with an empty inventory. It restores the contact history from ledger, so
// the caller merges its stored records first.
func New(config Config, ledger *custody.Ledger) *Scheduler {
	s := &Scheduler{
		config:    config,
		ledger:    ledger,
		arbiter:   newArbiter(config.Role),
		random:    rand.New(rand.NewPCG(config.Seed, uint64(config.Self))),
		inventory: newInventory(),
	}
	s.reservingContacts, s.uncalledSince = map[manifest.FileID][]*Contact{}, map[fleet.NodeID]fleet.Time{}
	for id, profile := range ledger.Profiles() {
		s.noteRole(id, profile.Role)
	}
	s.noteRole(config.Self, config.Role)
	s.restoreProfile()
	s.restoreSplit()
	s.restoreMaxClaim()
	s.restoreStayAccount()
	ledger.Watch(s.handleRecord)
	ledger.WatchSettled(s.removeSettled)
	s.policy = config.NewPolicy(s)
	return s
}

// Config returns the configuration passed to [New].
func (s *Scheduler) Config() Config { return s.config }

// Ledger returns the ledger passed to [New].
func (s *Scheduler) Ledger() *custody.Ledger { return s.ledger }

// Random returns the node's seeded generator.
func (s *Scheduler) Random() *rand.Rand { return s.random }

// BaseID returns the ID of the base, or 0 until the node has heard of it.
func (s *Scheduler) BaseID() fleet.NodeID { return s.baseID }

// DirectiveCount increases whenever an operator's relay mark, request, plan or backlog order changes, or the
// trip of this node or of a peer.
func (s *Scheduler) DirectiveCount() int { return s.directiveCount }

// SetUsage reports the store's disk use.
func (s *Scheduler) SetUsage(usage piece.Usage) {
	s.noteUsage(usage)
	s.usage = usage
}

// Publish writes the claims, the profile and the holdings to the ledger, if they have changed.
func (s *Scheduler) Publish(now fleet.Time) {
	s.SetTime(now)
	s.publishClaims(now) // first, so that the time in a profile vouches for the claims before it
	s.publishProfile(now)
	s.publishStranded(now)
	s.publishUplink(now)
	s.PublishHoldings()
}

// PublishHoldings is the last step of [Scheduler.Publish].
func (s *Scheduler) PublishHoldings() {
	for _, chunk := range s.inventory.takeDirtyChunks() {
		if s.config.Role != fleet.RoleStation {
			s.ledger.PublishHoldings(chunk.id, s.inventory.appendHoldings(make([]custody.Holding, 0, custody.ChunkSize), chunk))
		}
	}
}

func (s *Scheduler) noteRole(id fleet.NodeID, role fleet.Role) {
	if role == fleet.RoleBase {
		s.baseID = id
	}
}

// handleRecord is the ledger's watcher.
func (s *Scheduler) handleRecord(removed, added *custody.Record) {
	record := added
	if record == nil {
		record = removed
	}
	switch body := record.Body.(type) {
	case *custody.Mark, *custody.Request, *custody.PatternMatches:
		s.directiveCount++
		s.overdue = overdueCache{now: s.overdue.now}
		s.discardPlans()
		s.invalidateRoutes()
	case *custody.Trips:
		s.handleTrips(record.Author)
	case *custody.Plan, *custody.BacklogOrder:
		s.directiveCount++
		s.discardPlans()
	case *custody.Claims:
		s.noteClaims(body)
		s.handleClaims()
	case *custody.Stranded:
		s.invalidateRoutes()
		s.handleClaims()
	case *custody.Profile:
		s.noteRole(record.Author, body.Role)
		s.hopCounts = nil
		s.hasNewPeerProfile = s.hasNewPeerProfile || s.config.Role == fleet.RoleRelay && s.IsConnected(record.Author)
		s.overdue = overdueCache{now: s.overdue.now}
		s.invalidateRoutes()
		if body.Role == fleet.RoleBase && removed == nil {
			s.handleClaims()
		}
	case *custody.Holdings:
		if removed != nil && record.Author != s.config.Self && s.isPlanning() {
			s.reconsiderWithdrawn(removed, added)
		}
	}
}

func (s *Scheduler) removeSettled(files custody.IDSet) {
	previousCount := s.inventory.fileCount
	s.inventory.removeFiles(files)
	s.scan.changeCount += previousCount - s.inventory.fileCount
}

// reconsiderWithdrawn plans again the files of which a node has lost pieces or requires more. Other
// changes of holdings can only lower a rank, which planners notice when a file's turn comes.
func (s *Scheduler) reconsiderWithdrawn(removed, added *custody.Record) {
	previous := removed.Body.(*custody.Holdings)
	var current *custody.Holdings
	if added != nil {
		current = added.Body.(*custody.Holdings)
	}
	for before := range previous.All() {
		after := current.Find(before.Offset)
		if after.ExtraCount > before.ExtraCount || !before.Indexes.Subtract(after.Indexes).IsEmpty() {
			s.reconsiderFile(s.inventory.find(previous.Chunk.FileID(before.Offset)))
		}
	}
}

// reconsiderFile makes every contact plan f again. f may be nil.
func (s *Scheduler) reconsiderFile(f *File) {
	if f == nil {
		return
	}
	for _, c := range s.contacts {
		c.reconsiderFile(f)
	}
}

// discardPlans makes every contact rank all files again.
func (s *Scheduler) discardPlans() {
	for _, c := range s.contacts {
		c.hasPlan = false
	}
}

func (s *Scheduler) isPlanning() bool {
	for _, c := range s.contacts {
		if c.hasPlan {
			return true
		}
	}
	return false
}
