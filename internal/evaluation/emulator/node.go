package emulator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/emulator/control"
	"courier/internal/evaluation/scenario"
)

const (
	controlFileName = "emulator.control"
	logFileName     = "courier.log"
	// stallTimeout is how long, in real time, a daemon may make no visible progress.
	stallTimeout = 5 * time.Minute
	// relayCoreCount is the size of a relay's computer, which also bounds the threads of a large fleet.
	relayCoreCount = 4
)

// scenarioOrigin is what a correct wall clock shows at scenario time 0.
var scenarioOrigin = time.Date(2027, time.January, 4, 0, 0, 0, 0, time.UTC)

// node is one emulated computer. It is used by one goroutine at a time: its own, or during a
// session that of the contact group.
type node struct {
	scenario.Node
	emulation *emulation
	index     int
	directory string
	client    *api.Client
	settings  config.Config
	control   *control.Page
	// Other goroutines may read these two. processID is 0 while the node is down.
	listenAddress atomic.Pointer[string]
	processID     atomic.Int64

	nowSeconds                 float64
	process                    *process // nil while the node is down
	isPaused                   bool
	resources                  audit.Resources
	sharesContactGroupWithBase bool

	faults           faultState
	driver           driver     // of a vehicle
	offers           offerQueue // of a station
	instrument       instrument // of a station
	inventorySeconds float64    // when its pieces or carriers were last listed
	acks             ackSampler // of a station, with a speed
	uplink           *uplink    // of a base
}

func newNode(e *emulation, index int) *node {
	directory := filepath.Join(e.getNodesDirectory(), e.Scenario.Nodes[index].Name)
	dialDaemon := func(ctx context.Context, _, address string) (net.Conn, error) {
		return e.Network.DialNode(ctx, e.Scenario.Nodes[index].Name, address)
	}
	return &node{
		Node:       e.Scenario.Nodes[index],
		emulation:  e,
		index:      index,
		directory:  directory,
		client:     api.NewClient(directory).WithDialer(dialDaemon),
		faults:     faultState{actions: planFaultActions(e.listFaults(), index)},
		driver:     newDriver(e, index),
		offers:     newOfferQueue(e.Scenario.Files, index),
		instrument: newInstrument(e, index),
	}
}

// enroll creates the node directory as an operator would, and adapts its configuration.
func (n *node) enroll(ctx context.Context) (err error) {
	e := n.emulation
	if !n.isMember() { // See createMemberDirectories.
		if err := enrollNode(ctx, e.Executable, n.Node, e.getFleetDirectory(), n.directory); err != nil {
			return err
		}
	}
	if n.settings, err = config.Load(n.directory); err != nil {
		return err
	}
	if n.settings.Watches, err = n.instrument.createWatches(); err != nil {
		return err
	}
	n.settings.Quota = config.Size(n.DiskBytes)
	n.settings.Policy = e.Policy
	n.configureOperations()
	n.settings.MinPieceBytes = config.Size(scenario.ScaleBytes(int64(n.settings.MinPieceBytes), e.Scale))
	n.settings.MaxFileBytes = config.Size(scenario.ScaleBytes(int64(n.settings.MaxFileBytes), e.Scale))
	n.settings.StatusListen = ""
	if n.index == e.baseIndexes[len(e.baseIndexes)-1] { // The demo destroys the first member.
		n.settings.StatusListen = e.StatusListen
	}
	if e.Speed == 0 {
		// A link that waits for the next slice is silent in real time but not in scenario time.
		n.settings.ContactTimeout = config.Duration{Duration: time.Hour}
	}
	if err := config.Write(n.directory, n.settings); err != nil {
		return fmt.Errorf("configure %s: %w", n.Name, err)
	}
	return errors.Join(n.createControlPage(), n.copyEmptyStore())
}

func enrollNode(ctx context.Context, executable string, node scenario.Node, fleetDirectory, directory string) error {
	return runCommand(ctx, executable, "init", "node", directory, "--fleet", fleetDirectory, "--name", node.Name, "--role", string(node.Role), "--kind", node.Kind)
}

func (n *node) createControlPage() (err error) {
	n.control, err = control.Create(filepath.Join(n.directory, controlFileName), scenarioOrigin)
	return err
}

// getListenAddress returns where the daemon listens, or last did. It is safe for concurrent use.
func (n *node) getListenAddress() string {
	if address := n.listenAddress.Load(); address != nil {
		return *address
	}
	return ""
}

// startDaemon returns once the daemon serves requests. After an error the node is down.
func (n *node) startDaemon(ctx context.Context) error {
	command := exec.CommandContext(context.WithoutCancel(ctx), n.emulation.Executable, "run",
		"--node-directory", n.directory, "--"+control.FlagName, filepath.Join(n.directory, controlFileName))
	command.Env = append(os.Environ(), fmt.Sprint(control.SpeedVariable, "=", n.emulation.Speed))
	if n.Role == scenario.RoleRelay {
		command.Env = append(command.Env, fmt.Sprint("GOMAXPROCS=", min(relayCoreCount, runtime.GOMAXPROCS(0))))
	}
	err := n.emulation.Network.AttachNode(n.Name, n.emulation.getBindAddress(n.index), command)
	if err == nil {
		n.process, err = startProcess(command, filepath.Join(n.directory, logFileName))
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.processID.Store(int64(n.process.command.Process.Pid))
	err = n.callDaemon(ctx, "start", func(ctx context.Context) error {
		if n.isMember() { // The group may have no leader.
			return n.pollGroup(ctx, func(api.Group) bool { return true })
		}
		if err := n.client.Wait(ctx, api.ConditionReady); err != nil {
			return err
		}
		status, err := n.client.GetLocalStatus(ctx)
		n.listenAddress.Store(&status.ListenAddress)
		return err
	})
	if err != nil {
		n.killDaemon()
	}
	return err
}

// callDaemon runs request, cancelling it if the daemon exits or stalls.
func (n *node) callDaemon(ctx context.Context, operation string, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	defer context.AfterFunc(n.process.lifetime, cancel)()
	return n.wrapError(operation, request(ctx))
}

// wrapError describes the failure of a request to the daemon. It returns nil for nil.
func (n *node) wrapError(operation string, err error) error {
	if err == nil {
		return nil
	}
	var exitTimeout time.Duration
	if errors.Is(err, api.ErrNotRunning) {
		exitTimeout = time.Second
	}
	return fmt.Errorf("%s at %.0f s: %s: %w", n.Name, n.nowSeconds, operation, n.process.explainError(err, exitTimeout))
}

func (n *node) killDaemon() {
	if n.process != nil {
		n.processID.Store(0)
		n.resources = n.resources.Merge(n.process.kill())
		n.process, n.isPaused = nil, false
	}
}

func (n *node) close() error {
	n.killDaemon()
	if n.control == nil {
		return nil
	}
	return n.control.Close()
}

func (n *node) isUp() bool { return n.process != nil && !n.isPaused }

func (n *node) recordEvent(event audit.Event) {
	event.TimeSeconds, event.Node = n.nowSeconds, n.Name
	if s := n.emulation.share; s != nil {
		event.TimeSeconds = s.getSeconds()
	}
	n.emulation.history.addEvent(event)
}

func (n *node) setTime(seconds float64) {
	n.nowSeconds = seconds
	n.control.SetTime(convertSeconds(seconds))
}

// playSessions takes the node through the scenario, lending it to the contact group of each session.
// It calls startContactGroup for each contact group that begins with one of its sessions.
func (n *node) playSessions(ctx context.Context, sessions []*session, startContactGroup func(*contactGroupPlan)) error {
	for _, next := range sessions {
		if err := n.playAlone(ctx, next.startSeconds); err != nil {
			return err
		}
		if next == next.contactGroup.sessions[0] {
			startContactGroup(next.contactGroup)
		}
		close(next.ready)
		if err := n.emulation.timeline.waitForSignal(ctx, next.released); err != nil {
			return err
		}
	}
	if err := n.playAlone(ctx, max(n.nowSeconds, n.emulation.Scenario.EndSeconds())); err != nil {
		return err
	}
	n.emulation.timeline.setPosition(n.index, math.Inf(1))
	return nil
}

// playAlone applies the node's faults and offers up to and including endSeconds.
func (n *node) playAlone(ctx context.Context, endSeconds float64) error {
	timeline := n.emulation.timeline
	for {
		seconds := min(endSeconds, n.faults.getNextSeconds(), n.offers.getNextBatchSeconds(batchSeconds), n.instrument.getNextSeconds(batchSeconds))
		if err := timeline.waitUntil(ctx, n.index, seconds); err != nil {
			return err
		}
		err := timeline.runWork(ctx, func() error { return n.advanceTo(ctx, seconds) })
		if err != nil || seconds == endSeconds {
			return err
		}
	}
}

// advanceTo sets the node's clock, which must not pass its next fault action, and applies what is
// due. Offers come first, because batching has delayed them.
func (n *node) advanceTo(ctx context.Context, seconds float64) error {
	n.setTime(seconds)
	return n.applyDueActions(ctx)
}

func (n *node) applyDueActions(ctx context.Context) error {
	if err := n.offerDueFiles(ctx); err != nil {
		return err
	}
	if err := n.growFiles(ctx); err != nil {
		return err
	}
	if err := n.applyDueFaults(ctx); err != nil {
		return err
	}
	return n.announceDueTrip(ctx)
}
