package emulator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/scenario"
	"courier/internal/storage/vfs"
)

type faultPhase int

const (
	phaseSnapshot faultPhase = iota // copy the store that a later rollback restores
	phaseBegin
	phaseEnd
)

// faultAction is one step of a fault.
type faultAction struct {
	seconds    float64
	phase      faultPhase
	fault      scenario.Fault
	faultIndex int
}

// faultState holds a node's remaining actions and counts the faults in force, which may overlap.
type faultState struct {
	actions                              []faultAction // sorted by time
	killCount, pauseCount, fullDiskCount int
	hasLostStore                         bool
}

func planFaultActions(faults []scenario.Fault, nodeIndex int) []faultAction {
	var actions []faultAction
	for index, fault := range faults {
		if fault.Node != nodeIndex {
			continue
		}
		if fault.Kind == scenario.FaultRollback {
			actions = append(actions, faultAction{max(0, fault.TimeSeconds-fault.Value), phaseSnapshot, fault, index})
		}
		actions = append(actions, faultAction{fault.TimeSeconds, phaseBegin, fault, index})
		if fault.Kind == scenario.FaultDiskFull || (fault.Kind.StopsNode() && fault.Kind != scenario.FaultDestroy) {
			actions = append(actions, faultAction{fault.TimeSeconds + fault.DurationSeconds, phaseEnd, fault, index})
		}
	}
	slices.SortStableFunc(actions, func(a, b faultAction) int { return cmp.Compare(a.seconds, b.seconds) })
	return actions
}

// getNextSeconds returns the time of the next action, or +Inf.
func (f *faultState) getNextSeconds() float64 {
	if len(f.actions) == 0 {
		return math.Inf(1)
	}
	return f.actions[0].seconds
}

// stopsNodeBy reports whether an action that is due by seconds stops the daemon.
func (f *faultState) stopsNodeBy(seconds float64) bool {
	return slices.ContainsFunc(f.actions, func(action faultAction) bool {
		return action.seconds <= seconds && action.phase == phaseBegin && action.fault.Kind.StopsNode()
	})
}

// addInForce adds delta to the count of the faults that have the lasting effect of kind.
func (f *faultState) addInForce(kind scenario.FaultKind, delta int) {
	switch {
	case kind == scenario.FaultDiskFull:
		f.fullDiskCount += delta
	case kind == scenario.FaultPause:
		f.pauseCount += delta
	case kind.StopsNode():
		f.killCount += delta
	}
}

func (n *node) applyDueFaults(ctx context.Context) error {
	for n.faults.getNextSeconds() <= n.nowSeconds {
		action := n.faults.actions[0]
		n.faults.actions = n.faults.actions[1:]
		var err error
		switch action.phase {
		case phaseSnapshot:
			err = n.copyStore(n.getSnapshotDirectory(action))
		case phaseBegin:
			err = n.beginFault(ctx, action)
		case phaseEnd:
			err = n.endFault(ctx, action.fault.Kind)
		}
		if err != nil {
			return fmt.Errorf("apply the %s fault of %s at %.0f s: %w", action.fault.Kind, n.Name, action.fault.TimeSeconds, err)
		}
	}
	return nil
}

func (n *node) beginFault(ctx context.Context, action faultAction) error {
	if err := n.recordState(ctx, true); err != nil {
		return err
	}
	fault, isLeader := action.fault, n.isLeader(ctx)
	n.faults.addInForce(fault.Kind, 1)
	if err := errors.Join(n.enforceFaults(ctx), n.collectDeliveries()); err != nil {
		return err
	}
	n.recordEvent(audit.Event{Fault: &audit.Fault{Kind: fault.Kind, HitsLeader: isLeader}})
	if err := n.emulation.history.sync(); err != nil { // No damage may outlive its event.
		return err
	}

	n.applyLastingEffects(fault)
	switch fault.Kind {
	case scenario.FaultDestroy:
		return removeAllExcept(n.directory, logFileName, n.settings.OutputDirectory)
	case scenario.FaultWipe, scenario.FaultRollback:
		return errors.Join(os.RemoveAll(n.getStoreDirectory()), os.Rename(n.getSnapshotDirectory(action), n.getStoreDirectory()))
	case scenario.FaultCorrupt:
		source := newRandomSource(n.emulation.Seed, fmt.Sprint("fault ", action.faultIndex))
		return corruptPayload(n.directory, int(fault.Value), rand.New(source))
	default: // The fault changes no file.
		return nil
	}
}

// applyLastingEffects makes the changes of a fault that are not on the node's disk, and do not end.
func (n *node) applyLastingEffects(fault scenario.Fault) {
	switch fault.Kind {
	case scenario.FaultDestroy:
		n.faults.actions, n.offers, n.instrument = nil, newOfferQueue(nil, n.index), instrument{}
	case scenario.FaultWipe, scenario.FaultRollback:
		n.acks.removePending(n.acks.listPending())
		n.faults.hasLostStore = true
	case scenario.FaultClockSkew:
		n.control.StepWallClock(convertSeconds(fault.Value))
	default:
	}
}

func (n *node) endFault(ctx context.Context, kind scenario.FaultKind) error {
	n.faults.addInForce(kind, -1)
	n.offers.fullBytes = 0 // Files that the fault kept out may fit the quota.
	if err := n.enforceFaults(ctx); err != nil {
		return err
	}
	n.recordEvent(audit.Event{Recovery: &audit.Fault{Kind: kind}})
	return n.recordState(ctx, true)
}

// enforceFaults brings the daemon and its disk into the state that the faults in force require.
func (n *node) enforceFaults(ctx context.Context) error {
	n.control.SetDiskFull(n.faults.fullDiskCount > 0)
	if n.faults.killCount > 0 {
		n.killDaemon()
		return nil
	}
	if n.process == nil {
		if err := n.startDaemon(ctx); err != nil {
			if n.faults.fullDiskCount > 0 {
				return ctx.Err() // As under a service manager, the start is repeated when there is space.
			}
			return err
		}
	}
	return n.setPaused(n.faults.pauseCount > 0)
}

func (n *node) setPaused(isPaused bool) error {
	if isPaused == n.isPaused {
		return nil
	}
	n.isPaused = isPaused
	if isPaused {
		return n.process.command.Process.Signal(syscall.SIGSTOP)
	}
	return n.process.command.Process.Signal(syscall.SIGCONT)
}

func (n *node) getStoreDirectory() string { return filepath.Join(n.directory, "store") }

func (n *node) getSnapshotDirectory(action faultAction) string {
	return filepath.Join(n.directory, fmt.Sprint("snapshot-", action.faultIndex))
}

// copyStore copies the store while the daemon is paused, as a file system snapshot would.
func (n *node) copyStore(destination string) (err error) {
	if n.isUp() {
		if err := n.setPaused(true); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, n.setPaused(false)) }()
	}
	// A share that resumes must find all of the copy or none.
	partial := destination + vfs.TemporarySuffix
	if err := errors.Join(os.RemoveAll(partial), os.CopyFS(partial, os.DirFS(n.getStoreDirectory())), walkFiles(partial, syncFile)); err != nil {
		return err
	}
	return os.Rename(partial, destination)
}

func syncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// copyEmptyStore takes the snapshot that each wipe restores. It must precede the first start.
func (n *node) copyEmptyStore() error {
	for _, action := range n.faults.actions {
		if action.fault.Kind == scenario.FaultWipe && action.phase == phaseBegin {
			if err := n.copyStore(n.getSnapshotDirectory(action)); err != nil {
				return fmt.Errorf("copy the empty store of %s: %w", n.Name, err)
			}
		}
	}
	return nil
}

func removeAllExcept(directory string, keptNames ...string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if !slices.Contains(keptNames, entry.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}
