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

	"courier/internal/evaluation/scenario"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler"
)

// Options configures a run.
type Options struct {
	NewPolicy scheduler.PolicyFactory
	// NewOracle, unless nil, replaces NewPolicy with a policy that knows the scenario and its true time.
	NewOracle func(s *scenario.Scenario, getSeconds func() float64) scheduler.PolicyFactory
	Seed      uint64
	scenario.Operations
	// MinPieceBytes determines each file's k. Zero selects [manifest.DefaultMinPieceBytes].
	MinPieceBytes int64
	// MaxBundleBytes and MaxMemberBytes, unless zero, replace those of the stations' bundling rule.
	MaxBundleBytes, MaxMemberBytes int64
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

	nowSeconds float64
	events     scheduler.Queue[func()]

	nodes    []*node
	files    []file // parallel to scenario.Files
	fileByID map[manifest.FileID]*file
	// unackedCount is the number of files, offered or not, whose station has not seen their ack.
	unackedCount     int
	undeliveredCount int
	deadlineErr      error
	roleByID         map[fleet.NodeID]fleet.Role

	recorder recorder
}

// Run simulates a scenario until every station has the acks of all its files or the contacts end. It returns
// [ErrDeadlineMissed], or an error if ctx is cancelled or two node names have the same ID.
func Run(ctx context.Context, offered *scenario.Scenario, options Options) (*Result, error) {
	payloads := offered.ConvertToPayloads()
	s := payloads.Scenario
	options.MinPieceBytes = cmp.Or(options.MinPieceBytes, manifest.DefaultMinPieceBytes)
	sim := &simulation{
		scenario:         s,
		options:          options,
		random:           rand.New(rand.NewPCG(options.Seed, 0)),
		files:            make([]file, len(s.Files)),
		fileByID:         make(map[manifest.FileID]*file, len(s.Files)),
		unackedCount:     len(s.Files),
		undeliveredCount: len(s.Files),
	}
	if options.NewOracle != nil {
		sim.options.NewPolicy = options.NewOracle(s, func() float64 { return sim.nowSeconds })
	}
	for index := range s.Files {
		f, original := &sim.files[index], payloads.GetOriginal(index)
		*f = newFile(&s.Files[index])
		f.mayBeMember, f.contentBytes = original.GrowthSeconds == 0, original.SizeBytes
	}
	if err := sim.startNodes(); err != nil {
		return nil, err
	}
	sim.scheduleMeasurements()
	sim.scheduleFaults()
	sim.scheduleDeadlines()
	if err := sim.scheduleOperations(); err != nil {
		return nil, err
	}
	scheduleInOrder(sim, sim.files, func(f *file) float64 { return f.TimeSeconds }, sim.offerFile)
	scheduleInOrder(sim, s.ListUsableContacts(), func(c *scenario.Contact) float64 { return c.StartSeconds }, sim.beginContact)
	scheduleInOrder(sim, s.MeteredContacts, func(c *scenario.MeteredContact) float64 { return c.StartSeconds }, sim.beginMeteredContact)

	for endSeconds := s.EndSeconds(); !sim.isFinished() && -sim.events.PeekRank() <= endSeconds; {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if sim.deadlineErr != nil {
			return nil, sim.deadlineErr
		}
		handleEvent, rank := sim.events.Pop()
		sim.nowSeconds = -rank
		handleEvent()
	}
	return sim.buildResult(offered.Files, payloads), nil
}

func (sim *simulation) isFinished() bool {
	return sim.unackedCount == 0 || sim.options.EndsAtDelivery && sim.undeliveredCount == 0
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

// scheduleEvent runs handleEvent at seconds, after the events already scheduled for that time.
func (sim *simulation) scheduleEvent(seconds float64, handleEvent func()) {
	sim.events.Push(handleEvent, -seconds)
}

// scheduleInOrder handles each of items, which ascend by time, with one queued event at a time.
func scheduleInOrder[T any](sim *simulation, items []T, getSeconds func(*T) float64, handleItem func(*T)) {
	if len(items) > 0 {
		sim.scheduleEvent(getSeconds(&items[0]), func() {
			handleItem(&items[0])
			scheduleInOrder(sim, items[1:], getSeconds, handleItem)
		})
	}
}
