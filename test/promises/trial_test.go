package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"courier/internal/evaluation/emulator/control"
	"courier/test/promises/rules"
)

const (
	pollInterval = 20 * time.Millisecond
	// clockStep is how far the nodes' clocks advance in each pollInterval of the faults, and
	// roundClockStep how far before each later round of contacts.
	clockStep      = 20 * time.Second
	roundClockStep = 6 * time.Hour
	idleClockStep  = 4 * 24 * time.Hour

	// The fleet has stalled when it makes no progress for this many rounds and this long. The
	// timeout exceeds the documented retry interval of one minute.
	stalledRoundCount = 10
	stalledTimeout    = 75 * time.Second

	smallQuotaBytes = 8 << 20
)

// trial is one seeded run of one fleet.
type trial struct {
	binary, directory string
	releaseBinary     string // empty unless the trial upgrades the fleet
	upgradeOrder      []*node
	seed              uint64
	abort             context.CancelCauseFunc

	history     *rules.History
	uplink      *uplink
	nodes       []*node
	base        *node
	instruments []*instrument
	elapsed     time.Duration // on the nodes' clocks

	fileCount    int
	offeredCount atomic.Int64

	// rosterMutex keeps an enrollment, which writes to the base's directory, from meeting its copy or removal.
	rosterMutex sync.Mutex

	stolenMutex sync.Mutex
	stolen      []*node
}

// restoresBase reports whether the faults include [rules.FaultRestore]. In the other trials no operator
// ever runs "courier confirm".
func (t *trial) restoresBase() bool { return t.seed/2%2 == 1 }

// paceClient delays the next newCount files of a client that has created createdCount of fileCount.
// It waits for the slowest node's faults, and spreads the files over the duration of a fault.
func (t *trial) paceClient(ctx context.Context, random *rand.Rand, createdCount, newCount, fileCount int) error {
	const typicalFaultDuration = 1500 * time.Millisecond
	meanDelay := typicalFaultDuration * time.Duration(t.base.faultCount*newCount) / time.Duration(fileCount)
	isBehind := func(n *node) bool { return int(n.endedFaultCount.Load()+1)*fileCount <= createdCount*n.faultCount }
	return errors.Join(waitUntil(ctx, func() bool { return !slices.ContainsFunc(t.nodes, isBehind) }), sleepUpTo(ctx, random, 2*meanDelay))
}

// waitForLoad blocks while the node's faults are more than a sixth of the trial ahead of the load.
func (n *node) waitForLoad(ctx context.Context) error {
	faultFraction := float64(n.endedFaultCount.Load()) / float64(n.faultCount)
	return waitUntil(ctx, func() bool {
		return faultFraction <= float64(n.trial.offeredCount.Load())/float64(n.trial.fileCount)+1.0/6
	})
}

// waitUntil polls isMet, and returns an error if ctx has ended.
func waitUntil(ctx context.Context, isMet func() bool) error {
	for ctx.Err() == nil && !isMet() {
		time.Sleep(pollInterval)
	}
	return ctx.Err()
}

func (t *trial) getPath(names ...string) string {
	return filepath.Join(t.directory, filepath.Join(names...))
}

func (t *trial) listNodes(roles ...string) []*node {
	return slices.DeleteFunc(slices.Clone(t.nodes), func(n *node) bool { return !slices.Contains(roles, n.role) })
}

func (t *trial) lockRoster() (unlock func()) {
	t.rosterMutex.Lock()
	return t.rosterMutex.Unlock
}

func (t *trial) abortOnError(err error) {
	if err != nil {
		t.abort(err)
	}
}

// runPhases runs the whole trial and ends its processes. An error means that a command or a daemon failed
// where the documentation allows no failure.
func (t *trial) runPhases(ctx context.Context, fileCount, roundCount int) (rules.Verdict, error) {
	ctx, t.abort = context.WithCancelCause(ctx)
	defer t.abort(nil)
	log, err := os.Create(t.getPath("history.jsonl"))
	if err != nil {
		return rules.Verdict{}, err
	}
	defer log.Close()
	t.history = rules.NewHistory(log)
	defer func() {
		for _, n := range slices.Concat(t.nodes, t.stolen) {
			n.stopDaemon(syscall.SIGKILL)
			n.page.Close()
		}
	}()
	if err := t.createFleet(ctx); err != nil {
		return rules.Verdict{}, errors.Join(context.Cause(ctx), err)
	}
	t.runLoadWithFaults(ctx, fileCount, roundCount)
	for _, runPhase := range []func(context.Context) error{
		t.checkRevocations, t.drainFleet, t.restoreBaseAfterDelivery, t.pushWithoutFaults, t.requestFilesAgain,
		t.deliverRedundantCopies, t.loseStationAndHolders, t.settleLostFiles, t.verifyArchive,
	} {
		if ctx.Err() == nil {
			t.abortOnError(runPhase(ctx))
		}
	}
	if err := context.Cause(ctx); err != nil && !errors.Is(err, errStalled) {
		return t.history.GetPartialVerdict(), err
	}
	return t.history.ComputeVerdict(), nil
}

func (t *trial) newNode(label, role string, quotaBytes int64) (n *node, err error) {
	n = &node{
		trial: t, label: label, name: label, role: role, directory: t.getPath(label), quotaBytes: quotaBytes,
		listedDelivered: map[string]bool{}, resentIDs: map[string]bool{}, damagedPaths: map[string]bool{},
	}
	n.page, err = control.Create(n.directory+".control", time.Now())
	return n, err
}

// createFleet enrolls and starts a base, two stations, four relays and a disk.
func (t *trial) createFleet(ctx context.Context) error {
	t.uplink = &uplink{
		history: t.history, outputDirectory: t.getPath("archive", "output"), versionsDirectory: t.getPath("archive", "versions"),
		growingDirectory: t.getPath("archive", "growing"), takenPath: t.getPath("taken"), hookLogPath: t.getPath("hook.log"), seenFiles: map[string]os.FileInfo{},
	}
	t.abortOnError(os.MkdirAll(t.uplink.outputDirectory, 0o700))
	t.abortOnError(t.runCommand(ctx, t.binary, "init", "fleet", t.getPath("fleet")).err)
	t.abortOnError(t.runCommand(ctx, t.binary, "init", "fleet", t.getPath("other-fleet")).err)
	for _, position := range []struct {
		label, role string
		quotaBytes  int64
	}{
		{rules.RoleBase, rules.RoleBase, []int64{rules.LargeQuotaBytes, 2 * smallQuotaBytes}[t.seed%2]},
		{"station-1", rules.RoleStation, rules.LargeQuotaBytes}, {"station-2", rules.RoleStation, smallQuotaBytes},
		{"relay-1", rules.RoleRelay, rules.LargeQuotaBytes}, {"relay-2", rules.RoleRelay, rules.LargeQuotaBytes},
		{"relay-3", rules.RoleRelay, smallQuotaBytes}, {"relay-4", rules.RoleRelay, smallQuotaBytes / 4},
		{"disk-1", rules.RoleDisk, rules.LargeQuotaBytes},
	} {
		n, err := t.newNode(position.label, position.role, position.quotaBytes)
		if err != nil {
			return err
		}
		t.nodes = append(t.nodes, n)
		if n.role == rules.RoleStation {
			t.instruments = append(t.instruments, &instrument{station: n})
			for _, directory := range watchedDirectories {
				t.abortOnError(os.MkdirAll(filepath.Join(n.getWatchRoot(), directory), 0o700))
			}
		}
	}
	t.base = t.nodes[0]
	if t.releaseBinary != "" {
		t.planUpgrades()
	}
	for _, n := range t.nodes {
		if err := n.enrollMachine(ctx); err != nil {
			return err
		}
		if err := n.startDaemon(ctx); err != nil {
			return err
		}
	}
	return nil
}

// runLoadWithFaults returns when about fileCount files are offered and all faults have ended. The
// load and the faults wait for each other, so they overlap at any speed of the machine.
func (t *trial) runLoadWithFaults(ctx context.Context, fileCount, roundCount int) {
	const clientCount = 3 // at each station, besides its instrument
	shareCount := max(fileCount/len(t.instruments)/(clientCount+1), 1)
	t.fileCount = shareCount * len(t.instruments) * (clientCount + 1)
	for _, n := range t.nodes {
		n.faultCount = len(n.listUpgradeFaults()) + roundCount*len(n.listFaultKinds())
	}

	var work, background sync.WaitGroup
	backgroundContext, stopBackground := context.WithCancel(ctx)
	for _, i := range t.instruments {
		work.Go(func() { t.abortOnError(i.writeFiles(ctx, shareCount)) })
		for number := range clientCount {
			work.Go(func() { t.abortOnError(i.station.sendFiles(ctx, fmt.Sprint("client-", number), shareCount)) })
		}
		background.Go(func() { i.station.visitRandomPeers(backgroundContext, []*node{t.base}, 20*time.Second) })
	}
	for _, n := range t.nodes {
		work.Go(func() { t.abortOnError(n.injectFaults(ctx, roundCount)) })
	}
	work.Go(func() { t.abortOnError(t.pushFiles(ctx)) })
	peers := slices.Concat(t.listNodes(rules.RoleBase, rules.RoleStation, rules.RoleRelay), t.listNodes(rules.RoleBase, rules.RoleStation))
	for _, relay := range t.listNodes(rules.RoleRelay) {
		background.Go(func() { relay.visitRandomPeers(backgroundContext, peers, 700*time.Millisecond) })
	}
	background.Go(func() {
		for random := t.newRandom("uplink"); sleepUpTo(backgroundContext, random, 2*pollInterval) == nil; {
			t.advanceClocks(clockStep)
			t.abortOnError(t.uplink.collectFiles())
			if random.IntN(10) == 0 {
				removeEmptyDirectories(t.uplink.outputDirectory)
			}
		}
	})
	work.Wait()
	stopBackground()
	background.Wait()
}

func (t *trial) advanceClocks(step time.Duration) {
	t.elapsed += step
	for _, n := range t.nodes {
		n.page.SetTime(t.elapsed)
	}
}
