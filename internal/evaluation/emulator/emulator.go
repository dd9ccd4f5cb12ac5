// Package emulator runs a scenario on real courier processes and checks what they do.
//
// With a speed, scenario time follows the host's clock, and each of any number of machines plays a share of the
// nodes: see share.go. Without one, there is one machine, and each node has its own scenario clock.
// Contacts that overlap at a node form a contact group, whose
// nodes advance together in slices: a slice ends when every link has spent its byte budget or has
// nothing left to carry. Contact groups that share no node at the same time cannot influence each other,
// so they run in parallel. Between its contact groups a node applies its own faults and offers.
package emulator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/emulator/link"
	"courier/internal/evaluation/emulator/report"
	"courier/internal/evaluation/scenario"
	"courier/internal/identity"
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
	// Speed, unless 0, is how many seconds of the scenario pass in one second of the host's clock.
	Speed float64
	// FleetDirectory, unless empty, is a fleet directory that is copied. All machines of a run need the same one.
	FleetDirectory string
	ShareOptions
	// Operations cannot have stays in a run with a speed.
	scenario.Operations
	// Policy is the nodes' scheduling policy; empty selects the default.
	Policy string
	// StatusListen is the address of the base's status page; empty disables it.
	StatusListen string

	// SourceDirectory holds the offered files. If it is empty, they are generated from Seed.
	SourceDirectory string
	// IsCorpus offers all files of SourceDirectory, at their own size, instead of those that Scenario names.
	IsCorpus bool
	// ContentDirectory, unless empty, holds samples from which the content of the generated files is cut.
	ContentDirectory string
	// OffersDirectory, unless empty, replaces OutputDirectory as the parent of the generated files.
	OffersDirectory string
	Seed            uint64
	// KeepDelivered leaves verified files in the base's output tree instead of removing them.
	KeepDelivered bool
	// InventoryIntervalSeconds is the least scenario time between two listings of a relay's pieces
	// after its contacts. Relays are also listed around each fault and at the end.
	InventoryIntervalSeconds float64
	// Cooldown is how long, in real time, the daemons are idle before their final footprint is measured.
	Cooldown time.Duration

	// Observe, unless nil, receives each event of the history in order, one call at a time. With a speed, it
	// receives those of this machine as they are recorded, and Progress counts only accepted and delivered files.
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
	NodeCount       int                               `json:"node_count"`
	ScenarioSeconds float64                           `json:"scenario_s"`
	WallSeconds     float64                           `json:"wall_s"`
	Resources       map[scenario.Role]audit.Resources `json:"resources"`
	// StaySeconds is the time by which all vehicles have stayed longer.
	StaySeconds float64 `json:"stay_s,omitempty"`
	// Table is set for a run with a speed.
	Table *report.Table `json:"table,omitempty"`
}

// historyWriter receives the events of a run. It is safe for concurrent use.
type historyWriter interface {
	addEvent(audit.Event)
	// sync makes the events so far durable.
	sync() error
}

// emulation is the state that the nodes of one machine share.
type emulation struct {
	Options             // with Scenario scaled and the directories absolute
	nodes       []*node // by index in Scenario; nil for the nodes of other machines
	localNodes  []*node
	fileIndexes map[string]int // by STATION/PATH, of the files that this machine offers or receives
	content     contentSource
	history     historyWriter
	baseIndexes []int // of the base, or of the members of a base group

	timeline *timeline // without a speed
	share    *share    // with a speed
}

// Run emulates a scenario on one machine until every file is acked at its station or the contacts end. A broken
// promise is reported in the result; an error means that the run could not be completed, for
// example because a daemon did not start. No process outlives the call.
func Run(ctx context.Context, options Options) (Result, error) {
	start := time.Now()
	e, err := newEmulation(options)
	if err != nil {
		return Result{}, err
	}
	var result Result
	historyPath := filepath.Join(e.OutputDirectory, "history.jsonl")
	if e.Speed == 0 {
		result, err = e.runInSlices(ctx, historyPath)
	} else if err = e.runShare(ctx); err == nil {
		result, err = mergeParts(e.Scenario, MergeOptions{PartPaths: []string{e.PartPath}, HistoryPath: historyPath})
	}
	result.WallSeconds = time.Since(start).Seconds()
	return result, err
}

func newEmulation(options Options) (_ *emulation, err error) {
	if err := options.Scenario.CheckFactor("scale", options.Scale); err != nil {
		return nil, err
	}
	e := &emulation{Options: options, content: contentSource{seed: options.Seed}}
	if count := len(options.Scenario.MeteredContacts); count > 0 {
		return nil, fmt.Errorf("%d contacts have a min_priority or max_bytes, which only the simulator supports", count)
	}
	if e.Speed != 0 && e.getSlackSeconds() > 0 {
		return nil, errors.New("stays cannot be emulated at a fixed speed, because machines would disagree about the contacts")
	}
	e.Scenario = addMemberNodes(options.Scenario.Scale(options.Scale))
	e.baseIndexes = listBaseIndexes(e.Scenario)
	if _, isLoopback := e.Network.(link.Loopback); e.hasGroup() && (e.Speed == 0 || !isLoopback) {
		return nil, errors.New("a base group needs --speed or --real-time without --packet-level, because its members elect a leader in real time")
	}
	for _, directory := range []*string{&e.OutputDirectory, &e.SourceDirectory, &e.OffersDirectory} {
		if *directory != "" {
			if *directory, err = filepath.Abs(*directory); err != nil {
				return nil, err
			}
		}
	}
	if e.IsCorpus {
		if e.Scenario, err = substituteCorpus(e.Scenario, e.SourceDirectory); err != nil {
			return nil, err
		}
	}
	if e.ContentDirectory != "" {
		e.content.samples, err = loadSamples(e.ContentDirectory)
	}
	return e, err
}

// createNodes creates the nodes that isLocal accepts.
func (e *emulation) createNodes(isLocal func(nodeIndex int) bool) {
	e.nodes = make([]*node, len(e.Scenario.Nodes))
	for index := range e.nodes {
		if isLocal(index) {
			e.nodes[index] = newNode(e, index)
			e.localNodes = append(e.localNodes, e.nodes[index])
		}
	}
	for _, base := range e.listLocalBases() {
		base.uplink = &uplink{base: base, keptPaths: map[string]bool{}, prefixReaders: map[string]*prefixReader{}}
	}
}

// listLocalBases returns the base, or the members of a base group, as far as they are on this machine.
func (e *emulation) listLocalBases() []*node {
	return slices.DeleteFunc(slices.Clone(e.localNodes), func(n *node) bool { return n.Role != scenario.RoleBase })
}

// closeNodes stops the daemons, and returns what they have used.
func (e *emulation) closeNodes() (resources map[scenario.Role]audit.Resources, err error) {
	resources = map[scenario.Role]audit.Resources{}
	for _, n := range e.localNodes {
		err = errors.Join(err, n.close())
		resources[n.Role] = resources[n.Role].Merge(n.resources)
	}
	return resources, errors.Join(err, os.RemoveAll(e.getOffersDirectory()))
}

func (e *emulation) runInSlices(ctx context.Context, historyPath string) (Result, error) {
	if err := createEmptyDirectory(e.OutputDirectory); err != nil {
		return Result{}, err
	}
	recorder, err := newRecorder(historyPath, e.Scenario, e.Observe)
	if err != nil {
		return Result{}, err
	}
	e.history, e.fileIndexes = recorder, recorder.fileIndexes
	e.createNodes(func(int) bool { return true })
	e.timeline = newTimeline(len(e.nodes), recorder.releaseEvents)
	err = runSteps(ctx, e.startFleet, e.playContactGroups, e.recordFinalStates)
	resources, closeErr := e.closeNodes()
	if err := errors.Join(err, closeErr, recorder.close()); err != nil {
		return Result{}, err
	}
	result := recorder.getResult()
	result.Resources = resources
	for _, n := range e.nodes {
		result.StaySeconds += n.driver.staySeconds
	}
	return result, nil
}

// runSteps calls each step until one fails. If ctx has ended, it returns the cause of that.
func runSteps(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	return context.Cause(ctx)
}

// createEmptyDirectory creates the directory if necessary.
func createEmptyDirectory(path string) error {
	entries, err := os.ReadDir(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = os.MkdirAll(path, 0o755)
	}
	if err != nil {
		return fmt.Errorf("create output directory: %w", err)
	}
	if len(entries) > 0 {
		return fmt.Errorf("output directory %q is not empty", path)
	}
	return nil
}

func (e *emulation) getFleetDirectory() string { return filepath.Join(e.OutputDirectory, "fleet") }

func (e *emulation) getNodesDirectory() string { return filepath.Join(e.OutputDirectory, "nodes") }

// getOffersDirectory returns a directory that only this machine's emulator uses, and removes at the end.
func (e *emulation) getOffersDirectory() string {
	if e.OffersDirectory == "" {
		return filepath.Join(e.OutputDirectory, "offers")
	}
	return filepath.Join(e.OffersDirectory, fmt.Sprintf("offers-%08x", crc32.ChecksumIEEE([]byte(e.OutputDirectory))))
}

func (e *emulation) createFleet(ctx context.Context) error {
	if e.FleetDirectory == "" {
		return runCommand(ctx, e.Executable, "init", "fleet", e.getFleetDirectory())
	}
	if _, err := identity.OpenFleet(e.FleetDirectory); err != nil {
		return err
	}
	// A transfer between machines may have omitted the empty registry.
	if err := os.MkdirAll(filepath.Join(e.getFleetDirectory(), "certificates"), 0o700); err != nil {
		return err
	}
	return os.CopyFS(e.getFleetDirectory(), os.DirFS(e.FleetDirectory))
}

func (e *emulation) startFleet(ctx context.Context) error {
	if err := e.createFleet(ctx); err != nil {
		return err
	}
	if e.hasGroup() {
		if err := e.createMemberDirectories(ctx); err != nil {
			return err
		}
	}
	err := e.forEachNode(ctx, func(n *node, ctx context.Context) error { return runSteps(ctx, n.enroll, n.startDaemon) })
	if err != nil {
		return err
	}
	if err := e.forEachNode(ctx, (*node).waitForVoters); err != nil {
		return err
	}
	if err := e.importPlan(ctx); err != nil {
		return err
	}
	return e.forEachNode(ctx, (*node).recordInitialFootprint)
}

func (e *emulation) recordFinalStates(ctx context.Context) error {
	if err := e.forEachNode(ctx, (*node).recordFinalState); err != nil {
		return err
	}
	return e.recordFinalFootprints(ctx)
}

func (e *emulation) recordFinalFootprints(ctx context.Context) error {
	select {
	case <-time.After(e.Cooldown):
		return e.forEachNode(ctx, (*node).recordFinalFootprint)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// forEachNode calls visit for the base and then, in parallel, for the other nodes of this machine.
func (e *emulation) forEachNode(ctx context.Context, visit func(*node, context.Context) error) error {
	base := e.nodes[e.Scenario.BaseIndex()]
	if base != nil {
		if err := visit(base, ctx); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(countWorkers())
	for _, n := range e.localNodes {
		if n != base {
			group.Go(func() error { return visit(n, ctx) })
		}
	}
	return group.Wait()
}

// countWorkers returns how many activities run at once: enough to overlap their fsyncs, and few
// enough that no daemon starves past one of its real timeouts.
func countWorkers() int { return 2 * runtime.GOMAXPROCS(0) }

func (e *emulation) playContactGroups(ctx context.Context) error {
	sessions := planSessionsWithSlack(e.Scenario, e.getSlackSeconds())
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
