package promises

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"courier/internal/evaluation/emulator/control"
)

const (
	pollInterval = 20 * time.Millisecond
	// clockStep is how far the nodes' clocks advance in each pollInterval of the faults, and
	// roundClockStep how far before each later round of contacts.
	clockStep      = 20 * time.Second
	roundClockStep = 6 * time.Hour

	// The fleet has stalled when it makes no progress for this many rounds and this long. The
	// timeout exceeds the documented retry interval of one minute.
	stalledRoundCount = 10
	stalledTimeout    = 75 * time.Second

	smallQuotaBytes = 8 << 20
	largeQuotaBytes = 1 << 30
)

// trial is one seeded run of one fleet.
type trial struct {
	binary, directory string
	seed              uint64
	abort             context.CancelCauseFunc

	history     *history
	uplink      *uplink
	nodes       []*node
	base        *node
	instruments []*instrument
	elapsed     time.Duration // on the nodes' clocks

	fileCount    int
	offeredCount atomic.Int64

	stolenMutex sync.Mutex
	stolen      []*node
}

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

func (t *trial) abortOnError(err error) {
	if err != nil {
		t.abort(err)
	}
}

// runPhases runs the whole trial and ends its processes. An error means that a command or a daemon failed
// where the documentation allows no failure.
func (t *trial) runPhases(ctx context.Context, fileCount, roundCount int) (counts, []violation, error) {
	ctx, t.abort = context.WithCancelCause(ctx)
	defer t.abort(nil)
	log, err := os.Create(t.getPath("history.jsonl"))
	if err != nil {
		return nil, nil, err
	}
	defer log.Close()
	t.history = &history{checker: newChecker(), log: log}
	defer func() {
		for _, n := range slices.Concat(t.nodes, t.stolen) {
			n.stopDaemon(syscall.SIGKILL)
			n.page.Close()
		}
	}()
	if err := t.createFleet(ctx); err != nil {
		return nil, nil, errors.Join(context.Cause(ctx), err)
	}
	t.runLoadWithFaults(ctx, fileCount, roundCount)
	t.abortOnError(t.checkRevocations(ctx))
	t.abortOnError(t.drainFleet(ctx))
	if ctx.Err() != nil {
		return nil, t.history.checker.violations, context.Cause(ctx)
	}
	figures, violations := t.history.checker.computeVerdict()
	return figures, violations, nil
}

func (t *trial) newNode(label, role string, quotaBytes int64) (n *node, err error) {
	n = &node{
		trial: t, label: label, name: label, role: role, directory: t.getPath(label), quotaBytes: quotaBytes,
		listedDelivered: map[string]bool{}, damagedPaths: map[string]bool{},
	}
	n.page, err = control.Create(n.directory+".control", time.Now())
	return n, err
}

// createFleet enrolls and starts a base, two stations, four relays and a disk.
func (t *trial) createFleet(ctx context.Context) error {
	t.uplink = &uplink{
		history: t.history, outputDirectory: t.getPath("archive", "output"), versionsDirectory: t.getPath("archive", "versions"),
		takenPath: t.getPath("taken"), seenVersions: map[string]bool{},
	}
	t.abortOnError(os.MkdirAll(t.uplink.outputDirectory, 0o700))
	t.abortOnError(t.runCommand(ctx, "init", "fleet", t.getPath("fleet")).err)
	t.abortOnError(t.runCommand(ctx, "init", "fleet", t.getPath("other-fleet")).err)
	for _, position := range []struct {
		label, role string
		quotaBytes  int64
	}{
		{roleBase, roleBase, []int64{largeQuotaBytes, 2 * smallQuotaBytes}[t.seed%2]},
		{"station-1", roleStation, largeQuotaBytes}, {"station-2", roleStation, smallQuotaBytes},
		{"relay-1", roleRelay, largeQuotaBytes}, {"relay-2", roleRelay, largeQuotaBytes},
		{"relay-3", roleRelay, smallQuotaBytes}, {"relay-4", roleRelay, smallQuotaBytes / 4},
		{"disk-1", roleDisk, largeQuotaBytes},
	} {
		n, err := t.newNode(position.label, position.role, position.quotaBytes)
		if err != nil {
			return err
		}
		t.nodes = append(t.nodes, n)
		if n.role == roleStation {
			t.instruments = append(t.instruments, &instrument{station: n})
			t.abortOnError(os.MkdirAll(filepath.Join(n.getWatchRoot(), keptDirectory), 0o700))
			t.abortOnError(os.MkdirAll(filepath.Join(n.getWatchRoot(), removedDirectory), 0o700))
		}
		if err := n.enrollMachine(ctx); err != nil {
			return err
		}
		if err := n.startDaemon(ctx); err != nil {
			return err
		}
	}
	t.base = t.nodes[0]
	return nil
}

// runLoadWithFaults returns when about fileCount files are offered and all faults have ended. The
// load and the faults wait for each other, so they overlap at any speed of the machine.
func (t *trial) runLoadWithFaults(ctx context.Context, fileCount, roundCount int) {
	const clientCount = 3 // at each station, besides its instrument
	shareCount := max(fileCount/len(t.instruments)/(clientCount+1), 1)
	t.fileCount = shareCount * len(t.instruments) * (clientCount + 1)
	for _, n := range t.nodes {
		n.faultCount = roundCount * len(listFaultKinds(n.role))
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
	peers := slices.Concat(t.listNodes(roleBase, roleStation, roleRelay), t.listNodes(roleBase, roleStation))
	for _, relay := range t.listNodes(roleRelay) {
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

// drainFleet makes contacts without faults until nothing is outstanding or the fleet has stalled.
// It restarts no station, relay or base, and the stations never meet the base.
func (t *trial) drainFleet(ctx context.Context) error {
	random := t.newRandom("operator")
	fewestCount, progressRound, progressTime := math.MaxInt, 0, time.Now()
	for round := 0; ; round++ {
		for _, n := range t.nodes {
			lines, err := n.recordListing(ctx)
			if err == nil && n.role == roleStation {
				err = n.resendDamagedFiles(ctx, random, lines)
			}
			if err != nil {
				return err
			}
		}
		for _, i := range t.instruments {
			t.abortOnError(i.recordRemovals())
		}
		outstandingCount := len(t.history.checker.listOutstanding())
		if outstandingCount < fewestCount {
			fewestCount, progressRound, progressTime = outstandingCount, round, time.Now()
		}
		if outstandingCount == 0 || round-progressRound >= stalledRoundCount && time.Since(progressTime) > stalledTimeout {
			return nil
		}
		if round-progressRound == stalledRoundCount/2 {
			t.abortOnError(t.expireLostFiles(ctx))
		}
		t.advanceClocks(roundClockStep)
		t.runContactRound(ctx)
	}
}
