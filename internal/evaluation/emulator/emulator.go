// Package emulator runs a scenario on real courier processes and checks what they do.
//
// Each node has its own scenario clock. Contacts that overlap at a node form a contact group, whose
// nodes advance together in slices: a slice ends when every link has spent its byte budget or has
// nothing left to carry. Contact groups that share no node at the same time cannot influence each other,
// so they run in parallel. Between its contact groups a node applies its own faults and offers.
package emulator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/emulator/link"
	"courier/internal/evaluation/scenario"
)

// Options configures [Run].
type Options struct {
	// Scenario is at full size. Run multiplies its sizes, quotas and rates by Scale.
	Scenario *scenario.Scenario
	Scale    float64
	// Executable is the courier binary that the nodes run.
	Executable string
	// OutputDirectory must be empty or absent. It receives fleet/, nodes/NAME/ and history.jsonl.
	OutputDirectory string
	Network         link.Network
	// RealTime makes scenario time follow the host's clock.
	RealTime bool
	// Policy is the nodes' scheduling policy; empty selects the default.
	Policy string
	// StatusListen is the address of the base's status page; empty disables it.
	StatusListen string

	// SourceDirectory holds the offered files. If it is empty, they are generated from Seed.
	SourceDirectory string
	// IsCorpus offers all files of SourceDirectory, at their own size, instead of those that Scenario names.
	IsCorpus bool
	Seed     uint64
	// KeepDelivered leaves verified files in the base's output tree instead of removing them.
	KeepDelivered bool
	// InventoryIntervalSeconds is the least scenario time between two listings of a relay's pieces
	// after its contacts. Relays are also listed around each fault and at the end.
	InventoryIntervalSeconds float64
	// Cooldown is how long, in real time, the daemons are idle before their final footprint is measured.
	Cooldown time.Duration

	// Observe, unless nil, receives each event of the history in order, one call at a time.
	Observe func(audit.Event, Progress)
}

// Progress is the state of a run after an event.
type Progress struct {
	audit.Totals
	OfferedFiles, DeliveredFiles int
}

// Result is the outcome of a run.
type Result struct {
	scenario.Result
	audit.Totals
	NodeCount       int                         `json:"node_count"`
	ScenarioSeconds float64                     `json:"scenario_s"`
	WallSeconds     float64                     `json:"wall_s"`
	Resources       map[scenario.Role]Resources `json:"resources"`
}

// emulation is the state that the nodes and contact groups of one run share.
type emulation struct {
	Options  // with Scenario scaled and the directories absolute
	nodes    []*node
	timeline *timeline
	recorder *recorder
	uplink   *uplink

	outputPathsByID sync.Map // the STATION/PATH of each accepted file
}

// Run emulates a scenario until every file is acked at its station or the contacts end. A broken
// promise is reported in the result; an error means that the run could not be completed, for
// example because a daemon exited by itself. No process outlives the call.
func Run(ctx context.Context, options Options) (Result, error) {
	start := time.Now()
	e, err := newEmulation(options)
	if err != nil {
		return Result{}, err
	}
	err = e.runPhases(ctx)
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	resources := map[scenario.Role]Resources{}
	for _, n := range e.nodes {
		err = errors.Join(err, n.close())
		resources[n.Role] = resources[n.Role].merge(n.resources)
	}
	if err := errors.Join(err, e.recorder.close(), os.RemoveAll(e.getOffersDirectory())); err != nil {
		return Result{}, err
	}
	result := e.recorder.getResult()
	result.NodeCount, result.Resources, result.WallSeconds = len(e.nodes), resources, time.Since(start).Seconds()
	return result, nil
}

func newEmulation(options Options) (*emulation, error) {
	if err := options.Scenario.CheckFactor("scale", options.Scale); err != nil {
		return nil, err
	}
	e := &emulation{Options: options}
	e.Scenario = options.Scenario.Scale(options.Scale)
	var err error
	if e.SourceDirectory != "" {
		if e.SourceDirectory, err = filepath.Abs(e.SourceDirectory); err != nil {
			return nil, err
		}
	}
	if e.IsCorpus {
		if e.Scenario, err = substituteCorpus(e.Scenario, e.SourceDirectory); err != nil {
			return nil, err
		}
	}
	if e.OutputDirectory, err = createEmptyDirectory(e.OutputDirectory); err != nil {
		return nil, err
	}
	if e.recorder, err = newRecorder(filepath.Join(e.OutputDirectory, "history.jsonl"), e.Scenario, e.Observe); err != nil {
		return nil, err
	}
	for index := range e.Scenario.Nodes {
		e.nodes = append(e.nodes, newNode(e, index))
	}
	e.uplink = &uplink{base: e.nodes[e.Scenario.BaseIndex()], keptPaths: map[string]bool{}, prefixReaders: map[string]*prefixReader{}}
	return e, nil
}

// createEmptyDirectory creates the directory if necessary and returns its absolute path.
func createEmptyDirectory(path string) (string, error) {
	entries, err := os.ReadDir(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = os.MkdirAll(path, 0o755)
	}
	if err != nil {
		return "", fmt.Errorf("create output directory: %w", err)
	}
	if len(entries) > 0 {
		return "", fmt.Errorf("output directory %q is not empty", path)
	}
	return filepath.Abs(path)
}

func (e *emulation) getFleetDirectory() string  { return filepath.Join(e.OutputDirectory, "fleet") }
func (e *emulation) getOffersDirectory() string { return filepath.Join(e.OutputDirectory, "offers") }

func (e *emulation) runPhases(ctx context.Context) error {
	if err := e.startFleet(ctx); err != nil {
		return err
	}
	if err := e.forEachNode(ctx, (*node).recordInitialFootprint); err != nil {
		return err
	}
	if err := e.playScenario(ctx); err != nil {
		return err
	}
	if err := e.forEachNode(ctx, (*node).recordFinalState); err != nil {
		return err
	}
	select {
	case <-time.After(e.Cooldown):
		return e.forEachNode(ctx, (*node).recordFinalFootprint)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (e *emulation) startFleet(ctx context.Context) error {
	if err := runCommand(ctx, e.Executable, "init", "fleet", e.getFleetDirectory()); err != nil {
		return err
	}
	return e.forEachNode(ctx, func(n *node, ctx context.Context) error {
		if err := n.enroll(ctx); err != nil {
			return err
		}
		return n.startDaemon(ctx)
	})
}

// forEachNode calls visit for the base and then, in parallel, for the other nodes.
func (e *emulation) forEachNode(ctx context.Context, visit func(*node, context.Context) error) error {
	base := e.nodes[e.Scenario.BaseIndex()]
	if err := visit(base, ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(countWorkers())
	for _, n := range e.nodes {
		if n != base {
			group.Go(func() error { return visit(n, ctx) })
		}
	}
	return group.Wait()
}

// countWorkers returns how many activities run at once: enough to overlap their fsyncs, and few
// enough that no daemon starves past one of its real timeouts.
func countWorkers() int { return 2 * runtime.GOMAXPROCS(0) }

func (e *emulation) playScenario(ctx context.Context) error {
	e.timeline = newTimeline(len(e.nodes), e.RealTime, e.recorder.releaseEvents)
	sessions := planSessions(e.Scenario)
	group, ctx := errgroup.WithContext(ctx)
	spawn := func(activity func() error) {
		group.Go(func() error {
			if err := activity(); !errors.Is(err, errFinished) {
				return err
			}
			return nil
		})
	}
	for _, n := range e.nodes {
		spawn(func() error {
			return n.playSessions(ctx, sessions[n.index], func(plan *contactGroupPlan) {
				spawn(func() error { return e.playContactGroup(ctx, plan) })
			})
		})
	}
	return group.Wait()
}
