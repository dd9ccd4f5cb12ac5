// Package simulator runs a scenario as discrete events, without payload.
//
// Every simulated node has the daemon's own [custody.Ledger] and [scheduler.Scheduler], and knows
// only what gossip has brought it. This package models what surrounds those two in a daemon:
// stores, links, clocks and faults. A run is a deterministic function of its arguments.
package simulator

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/simulator/events"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler"
)

// Options configures a run.
type Options struct {
	NewPolicy scheduler.PolicyFactory
	// HasIndependentPolicies states that the results of NewPolicy share no state, so that a large fleet can run on all cores.
	HasIndependentPolicies bool
	// NewOracle, unless nil, replaces NewPolicy with a policy that knows the scenario and its true time.
	NewOracle func(s *scenario.Scenario, getSeconds func() float64) scheduler.PolicyFactory
	Seed      uint64
	scenario.Operations
	// MinPieceBytes determines each file's k. Zero selects [manifest.DefaultMinPieceBytes].
	MinPieceBytes int64
	// MaxBundleBytes, MaxMemberBytes and MaxSingleCount, unless zero, replace those of the stations' bundling rule.
	MaxBundleBytes, MaxMemberBytes int64
	MaxSingleCount                 int
	// ResetRelayClocks sets a relay's clock to 1970 between contacts, as a power cut does to a
	// computer without a real-time clock.
	ResetRelayClocks bool
	// RestartRelays also restarts a relay's daemon between contacts. It implies ResetRelayClocks.
	RestartRelays bool
	// ObserveBase, unless nil, is called at regular intervals.
	ObserveBase func(BaseView)
	// DeathOracle marks a destroyed relay as lost in every ledger at once.
	DeathOracle bool
	// MaxByteP99, unless zero, lets a search end a run early. See [ErrDeadlineMissed].
	MaxByteP99 scenario.Latency
	// EndsAtDelivery ends a run with the last delivery instead of the last ack. Latencies are the same.
	EndsAtDelivery bool
}

type simulation struct {
	scenario *scenario.Scenario
	options  Options
	random   *rand.Rand

	// nowSeconds is the time of the latest event that ran alone. See [node.getSeconds].
	nowSeconds float64
	events     events.Queue
	isParallel bool

	nodes    []*node
	payloads scenario.Payloads
	outcomes []outcome // parallel to scenario.Files
	// observedFiles has the offered files if the base is observed.
	observedFiles []*file
	// unackedCount is the number of files, offered or not, whose station has not seen their ack.
	unackedCount     atomic.Int64
	undeliveredCount int
	deadlineErr      error
	roleByID         map[fleet.NodeID]fleet.Role

	recorder recorder
}

// Run simulates a scenario until every station has the acks of all its files or the contacts end. It returns
// [ErrDeadlineMissed], or an error if ctx is cancelled or two node names have the same ID.
func Run(ctx context.Context, offered *scenario.Scenario, options Options) (*Result, error) {
	if err := offered.CheckQuorum(); err != nil { // A base group is simulated as a base that never fails.
		return nil, err
	}
	payloads := offered.ConvertToPayloads()
	s := payloads.Scenario
	options.MinPieceBytes = cmp.Or(options.MinPieceBytes, manifest.DefaultMinPieceBytes)
	sim := &simulation{
		scenario:         s,
		options:          options,
		random:           rand.New(rand.NewPCG(options.Seed, 0)),
		payloads:         payloads,
		outcomes:         slices.Repeat([]outcome{newOutcome()}, len(s.Files)),
		undeliveredCount: len(s.Files),
	}
	if options.NewOracle != nil {
		sim.options.NewPolicy = options.NewOracle(s, func() float64 { return sim.nowSeconds })
	}
	if options.ObserveBase != nil {
		sim.observedFiles = make([]*file, len(s.Files))
	}
	sim.unackedCount.Store(int64(len(s.Files)))
	if err := sim.startNodes(); err != nil {
		return nil, err
	}
	sim.createQueue()
	sim.findUrgentLinks()
	sim.scheduleMeasurements()
	sim.scheduleFaults()
	sim.scheduleDeadlines()
	if err := sim.scheduleOperations(); err != nil {
		return nil, err
	}
	sim.scheduleInOrder(len(s.Files), func(index int) ([2]int, float64) {
		return [2]int{s.Files[index].Station, s.Files[index].Station}, s.Files[index].TimeSeconds
	}, sim.offerFile)
	contacts := s.ListUsableContacts()
	sim.scheduleInOrder(len(contacts), func(index int) ([2]int, float64) { return contacts[index].Pair(), contacts[index].StartSeconds },
		func(index int) { sim.beginContact(&contacts[index]) })
	sim.scheduleInOrder(len(s.MeteredContacts), func(index int) ([2]int, float64) {
		return s.MeteredContacts[index].Pair(), s.MeteredContacts[index].StartSeconds
	}, func(index int) { sim.beginMeteredContact(&s.MeteredContacts[index]) })

	if err := cmp.Or(sim.events.Run(ctx, s.EndSeconds(), sim.beginEvent, sim.isFinished), sim.deadlineErr); err != nil {
		return nil, err
	}
	return sim.buildResult(offered.Files), nil
}

func (sim *simulation) isFinished() bool {
	return sim.deadlineErr != nil || sim.unackedCount.Load() == 0 || sim.options.EndsAtDelivery && sim.undeliveredCount == 0
}

func (sim *simulation) startNodes() error {
	names := map[fleet.NodeID]string{}
	sim.roleByID = map[fleet.NodeID]fleet.Role{}
	for _, description := range sim.scenario.Nodes {
		n, err := newNode(sim, description)
		if err != nil {
			return err
		}
		if other, exists := names[n.id]; exists {
			return fmt.Errorf("nodes %q and %q have the same ID %s: rename one", other, n.Name, n.id)
		}
		names[n.id] = n.Name
		sim.nodes, sim.roleByID[n.id] = append(sim.nodes, n), n.role
		n.start(nil)
	}
	return nil
}
