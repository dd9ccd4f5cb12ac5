package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

// listFaultKinds returns the faults that strike the node in each round.
func (n *node) listFaultKinds() []rules.FaultKind {
	role := n.role
	kinds := []rules.FaultKind{rules.FaultDestroy, rules.FaultWipe, rules.FaultRollback, rules.FaultCorrupt, rules.FaultIndexDamage}
	if role != rules.RoleDisk {
		kinds = append(kinds, rules.FaultCrash, rules.FaultCrash, rules.FaultPause, rules.FaultClockSkew, rules.FaultDiskFull, rules.FaultRecoveryCrash, rules.FaultFullRestart, rules.FaultTerminate)
	}
	if role == rules.RoleRelay || role == rules.RoleDisk {
		kinds = append(kinds, rules.FaultTheft)
	}
	if role == rules.RoleBase && n.trial.restoresBase() {
		kinds = append(kinds, rules.FaultRestore)
	}
	return kinds
}

// injectFaults injects each of the node's faults roundCount times, in random order. It lists the
// node's files before and after each, so the events of one node never overlap.
func (n *node) injectFaults(ctx context.Context, roundCount int) error {
	t := n.trial
	kinds := slices.Repeat(n.listFaultKinds(), roundCount)
	for number, kind := range append(n.listUpgradeFaults(), workload.SelectSome(t.newRandom(n.label, "faults"), kinds, len(kinds))...) {
		random := t.newRandom(n.label, "fault", number)
		if err := errors.Join(n.waitForLoad(ctx), n.awaitTraffic(ctx, random)); err != nil {
			return err
		}
		if err := n.injectFault(ctx, random, kind); err != nil {
			return fmt.Errorf("fault %s on %s: %w", kind, n.label, err)
		}
		if err := n.recordListing(ctx); err != nil {
			return err
		}
		n.endedFaultCount.Add(1)
	}
	return nil
}

// awaitTraffic lets the node work for a random time, in the middle of which it lists its files.
func (n *node) awaitTraffic(ctx context.Context, random *rand.Rand) error {
	if n.role == rules.RoleDisk {
		hosts := n.trial.listNodes(rules.RoleStation, rules.RoleRelay, rules.RoleBase)
		unplugDelay := 1 + time.Duration(random.Float64()*float64(3*n.startDuration))
		station := workload.SelectOne(random, n.trial.listNodes(rules.RoleStation))
		if err := n.syncDisk(ctx, unplugDelay, workload.SelectOne(random, hosts), n.trial.base, station); err != nil {
			return err
		}
	}
	sleepErr := sleepUpTo(ctx, random, 1500*time.Millisecond)
	err := n.recordListing(ctx)
	switch n.role {
	case rules.RoleRelay, rules.RoleDisk:
		err = errors.Join(err, n.searchPlainText())
	case rules.RoleStation:
		err = errors.Join(err, n.recordWait(ctx, rules.WaitEvent{}))
	}
	return errors.Join(sleepErr, err, n.awaitWrite(ctx, random))
}

// awaitWrite returns shortly after the node's next write, or after a second, so that faults tend to
// strike in the middle of an operation.
func (n *node) awaitWrite(ctx context.Context, random *rand.Rand) error {
	startTime, hasWritten := time.Now(), false
	for !hasWritten && time.Since(startTime) < time.Second && n.role != rules.RoleDisk {
		time.Sleep(5 * time.Millisecond)
		if err := n.walkStoredFiles(func(path string) error {
			info, err := os.Stat(path)
			hasWritten = hasWritten || err == nil && info.ModTime().After(startTime) && filepath.Base(filepath.Dir(path)) != "gossip"
			return err
		}); err != nil {
			return err
		}
	}
	return sleepUpTo(ctx, random, time.Duration(workload.DrawLogUniform(random, 50))*time.Millisecond)
}

func (n *node) recordFault(fault rules.FaultEvent) {
	fault.Node, fault.Role = n.name, n.role
	n.trial.history.RecordEvent(fault)
}

// injectFault returns once the fault has ended and the node serves requests again.
func (n *node) injectFault(ctx context.Context, random *rand.Rand, kind rules.FaultKind) error {
	fault := rules.FaultEvent{Kind: kind}
	switch kind {
	case rules.FaultPause:
		n.recordFault(fault)
		// The kernel sends SIGHUP before SIGCONT if a paused daemon's shell exits.
		return n.runWhilePaused(func() error {
			return errors.Join(sleepUpTo(ctx, random, silenceDuration), n.daemon.process.Signal(syscall.SIGHUP))
		})
	case rules.FaultClockSkew:
		const maxSeconds = 10 * 365 * 24 * 3600
		offset := time.Duration(workload.DrawLogUniform(random, maxSeconds)*workload.SelectOne(random, []int{-1, 1})) * time.Second
		fault.ClockStep = offset - n.clockOffset
		n.recordFault(fault)
		n.page.StepWallClock(fault.ClockStep)
		n.clockOffset = offset
		return nil
	case rules.FaultDiskFull:
		n.recordFault(fault)
		n.page.SetDiskFull(true)
		defer n.page.SetDiskFull(false)
		return n.awaitTraffic(ctx, random)
	case rules.FaultCorrupt:
		// A running base may be between a file's hash check and its rename, where a flip damages a
		// verified file. So its bytes are flipped while it is down; see journal/promise-check.md.
		if n.role != rules.RoleBase {
			return n.runWhilePaused(func() error { return n.corruptPayload(random) })
		}
		n.stopDaemon(syscall.SIGKILL)
		return errors.Join(n.corruptPayload(random), n.startDaemon(ctx))
	case rules.FaultRollback, rules.FaultRestore:
		fault.SnapshotIndex = n.trial.history.GetLastIndex()
		if err := errors.Join(n.runWhilePaused(func() error { return n.takeSnapshot(kind) }), n.awaitTraffic(ctx, random)); err != nil {
			return err
		}
		if kind == rules.FaultRestore { // so that the base has deliveries to forget, of which only some are acked
			for _, peer := range n.trial.listNodes(rules.RoleRelay) {
				n.visitPeer(ctx, peer, linkFault{}, shortContactTimeout)
			}
		}
	case rules.FaultFullRestart:
		n.page.SetDiskFull(true)
		if err := sleepUpTo(ctx, random, time.Second); err != nil {
			return err
		}
	case rules.FaultUpgrade:
		if err := n.waitForEarlierUpgrades(ctx); err != nil {
			return err
		}
		n.stopDaemon(workload.SelectOne(random, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}))
		n.runsRelease.Store(false)
	case rules.FaultTerminate:
		terminated := n.daemon
		if n.stopDaemon(syscall.SIGTERM); n.daemon == nil && terminated.exitErr != nil {
			return terminated.exitErr
		}
	default: // The others start with the kill.
	}
	n.stopDaemon(syscall.SIGKILL)
	if err := n.trial.uplink.collectFiles(); err != nil {
		return err
	}
	n.recordFault(fault)
	n.page.StepWallClock(time.Second) // A restart takes time, even between two steps of the trial's clock.
	if err := n.injectWhileDown(ctx, random, kind); err != nil {
		return err
	}
	if err := n.startDaemon(ctx); err != nil {
		return err
	}
	if n.role == rules.RoleStation && slices.Contains([]rules.FaultKind{rules.FaultDestroy, rules.FaultWipe, rules.FaultRollback}, kind) {
		return n.recordWait(ctx, rules.WaitEvent{IsIsolated: true})
	}
	return nil
}

// listSnapshotDirectories returns the directories that a rollback or a restore replaces.
func (n *node) listSnapshotDirectories(kind rules.FaultKind) []string {
	if kind == rules.FaultRestore {
		return []string{n.directory, n.trial.getPath("archive", "staging"), n.trial.getPath("archive", "delivery-log")}
	}
	return []string{n.getStoreDirectory()}
}

func (n *node) getSnapshotPath(directory string) string {
	return n.directory + ".snapshot-" + filepath.Base(directory)
}

func (n *node) takeSnapshot(kind rules.FaultKind) (err error) {
	defer n.trial.lockRoster()()
	for _, directory := range n.listSnapshotDirectories(kind) {
		err = errors.Join(err, exec.Command("cp", "-a", directory, n.getSnapshotPath(directory)).Run())
	}
	return err
}

func (n *node) restoreSnapshot(kind rules.FaultKind) (err error) {
	defer n.trial.lockRoster()()
	for _, directory := range n.listSnapshotDirectories(kind) {
		err = errors.Join(err, os.RemoveAll(directory), os.Rename(n.getSnapshotPath(directory), directory))
	}
	return err
}

// injectWhileDown is the part of a fault between the end of the daemon and its restart.
func (n *node) injectWhileDown(ctx context.Context, random *rand.Rand, kind rules.FaultKind) error {
	switch kind {
	case rules.FaultDestroy:
		n.destroyedNames = append(n.destroyedNames, n.name)
		return n.replaceMachine(ctx)
	case rules.FaultTheft:
		return errors.Join(n.stealMachine(ctx), n.replaceMachine(ctx))
	case rules.FaultWipe:
		return errors.Join(os.RemoveAll(n.getStoreDirectory()), n.runCommand(ctx, "init", "store").err)
	case rules.FaultRollback, rules.FaultRestore:
		return n.restoreSnapshot(kind)
	case rules.FaultIndexDamage:
		return errors.Join(n.damageIndex(random), n.crashDuringStart(ctx, random, n.startDuration, false))
	case rules.FaultFullRestart:
		defer n.page.SetDiskFull(false)
		return n.crashDuringStart(ctx, random, 4*n.startDuration, true)
	case rules.FaultRecoveryCrash:
		return errors.Join(n.crashDuringStart(ctx, random, n.startDuration/2, false), n.crashDuringStart(ctx, random, n.startDuration, false))
	default:
		return nil
	}
}

// crashDuringStart starts the daemon and kills it within maxDelay.
func (n *node) crashDuringStart(ctx context.Context, random *rand.Rand, maxDelay time.Duration, mayExit bool) error {
	defer n.stopDaemon(syscall.SIGKILL)
	return errors.Join(n.spawnDaemon(mayExit), sleepUpTo(ctx, random, maxDelay))
}

// replaceMachine deletes the node directory and enrolls another machine: a relay under a new name,
// and a station or the base with --replace. The base's archive disk survives.
func (n *node) replaceMachine(ctx context.Context) error {
	unlock := n.trial.lockRoster()
	err := os.RemoveAll(n.directory)
	unlock()
	if err != nil {
		return err
	}
	if n.role == rules.RoleRelay || n.role == rules.RoleDisk {
		n.replacementCount++
		n.name = fmt.Sprint(n.label, ".", n.replacementCount)
		return n.enrollMachine(ctx)
	}
	return n.enrollMachine(ctx, "--replace")
}

// walkStoredFiles visits the store and, at the base, the staging directory.
func (n *node) walkStoredFiles(visit func(path string) error) error {
	err := walkFiles(n.getStoreDirectory(), visit)
	if n.role == rules.RoleBase {
		err = errors.Join(err, walkFiles(n.trial.getPath("archive", "staging"), visit))
	}
	return err
}

// corruptPayload flips up to 8 bytes in the payload files. A node without payload has no fault.
func (n *node) corruptPayload(random *rand.Rand) error {
	var paths []string
	err := n.walkStoredFiles(func(path string) error {
		info, err := os.Stat(path)
		if err == nil && info.Size() > 0 && slices.Contains([]string{".pack", ".spool", ".parity", ".part", ".encoded"}, filepath.Ext(path)) {
			paths = append(paths, path)
		}
		return err
	})
	if len(paths) == 0 {
		return err
	}
	fault := rules.FaultEvent{Kind: rules.FaultCorrupt, FlippedBytes: 1 + random.IntN(8)}
	for range fault.FlippedBytes {
		path := workload.SelectOne(random, paths)
		fault.ExceedsParity = fault.ExceedsParity || n.damagedPaths[path]
		n.damagedPaths[path] = true
		fault.FlippedPaths = append(fault.FlippedPaths, path)
		err = errors.Join(err, flipByte(random, path))
	}
	n.recordFault(fault)
	return err
}

// damageIndex deletes each of the store's indexes, or flips a byte in it.
func (n *node) damageIndex(random *rand.Rand) error {
	paths, err := filepath.Glob(filepath.Join(n.getStoreDirectory(), "*", "index.log"))
	if len(paths) == 0 {
		return errors.Join(err, errors.New("the store has no index"))
	}
	for _, path := range paths {
		if random.IntN(3) == 0 {
			err = errors.Join(err, os.Remove(path))
		} else {
			err = errors.Join(err, flipByte(random, path))
		}
	}
	return err
}

// flipByte inverts one byte of a file that is not empty.
func flipByte(random *rand.Rand, path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	sizeBytes, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	value, offset := []byte{0}, random.Int64N(sizeBytes)
	if _, err := file.ReadAt(value, offset); err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{^value[0]}, offset)
	return err
}
