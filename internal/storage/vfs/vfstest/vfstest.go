// Package vfstest repeats a workload with a fault at each of its file system mutations in turn, and
// checks what the workload was told against what survives.
package vfstest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"

	"courier/internal/storage/vfs"
)

// ErrPowerLoss is the result of every operation from a simulated power loss on.
var ErrPowerLoss = errors.New("simulated power loss")

// tornImageCount is the number of randomly torn disk images that are checked for each fault.
const tornImageCount = 3

// A Trial is one execution of a workload. Its functions typically share a model of the confirmed
// operations. Each must close what it opens and stop its goroutines before it returns.
type Trial struct {
	// Prepare, if not nil, builds the initial state without faults. All of it is then made durable.
	Prepare func(vfs.FS) error
	// Run executes the workload and records each confirmation in the model. After a fault it may
	// return an error, but continuing with the next step tests more.
	Run func(vfs.FS) error
	// Recover, if not nil, opens and closes the system. It is interrupted by a second power loss
	// at each of its own mutations.
	Recover func(vfs.FS) error
	// Check opens the system without faults and compares it with the model, which it must not
	// change: it is called once for each disk image.
	Check func(vfs.FS) error
}

// Report counts the work of [FindViolation].
type Report struct {
	FaultCount int // including power losses during recovery
	CheckCount int
}

// A fault fails one mutation with err, and then every operation for which persists returns true.
type fault struct {
	name     string
	err      error
	persists func(vfs.Op) bool
}

var (
	powerLoss = fault{"power loss", ErrPowerLoss, func(vfs.Op) bool { return true }}
	allFaults = []fault{
		powerLoss,
		{"full disk", syscall.ENOSPC, vfs.Op.NeedsSpace},
		{"single ENOSPC", syscall.ENOSPC, func(vfs.Op) bool { return false }},
		{"single EIO", syscall.EIO, func(vfs.Op) bool { return false }},
	}
)

// Run fails t if [FindViolation] finds a violation.
func Run(t testing.TB, newTrial func() Trial) {
	t.Helper()
	report, err := FindViolation(newTrial)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("injected %d faults and checked %d disk images", report.FaultCount, report.CheckCount)
}

// FindViolation runs a new trial for every pair of a mutation and a fault: a power loss, a disk
// that stays full, one ENOSPC and one EIO. A failed Sync also discards the file's pending
// writeback. After each run it checks the disk with unsynced data dropped, torn and kept (as after
// SIGKILL). It returns the first failure; the random choices are the same in every call.
func FindViolation(newTrial func() Trial) (Report, error) {
	var report Report
	for faultIndex, fault := range allFaults {
		for mutationIndex, isInjected := 0, true; isInjected; mutationIndex++ {
			random := rand.New(rand.NewPCG(uint64(faultIndex), uint64(mutationIndex)))
			var err error
			if isInjected, err = (execution{newTrial(), random, &report}).runWithFault(fault, mutationIndex); err != nil {
				return report, err
			}
		}
	}
	if report.FaultCount == 0 {
		return report, errors.New("the workload made no file system mutation")
	}
	return report, nil
}

// An injector triggers a fault at the mutation with index mutationIndex.
type injector struct {
	memory        *vfs.Memory
	fault         fault
	mutationIndex int

	mutex         sync.Mutex
	mutationCount int
	description   string // empty until the fault is triggered
}

func (i *injector) failOperation(op vfs.Op, path string) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.description != "" && i.fault.persists(op) {
		return i.fault.err
	}
	if !op.IsMutation() {
		return nil
	}
	if i.mutationCount++; i.mutationCount != i.mutationIndex+1 {
		return nil
	}
	i.description = fmt.Sprintf("%s at mutation %d (%s %s)", i.fault.name, i.mutationIndex, op, path)
	if op == vfs.OpSync && !errors.Is(i.fault.err, ErrPowerLoss) {
		i.memory.FailWriteback(path)
	}
	return i.fault.err
}

type execution struct {
	Trial
	random *rand.Rand
	report *Report
}

// injectAndCheck runs step under faults and then calls check. isInjected is false if step ended
// before the mutation that was to fail.
func (e execution) injectAndCheck(faults *injector, step func(vfs.FS) error, check func() error) (isInjected bool, err error) {
	err = step(vfs.Inject(faults.memory, faults.failOperation))
	if faults.description == "" {
		if err == nil {
			err = check()
		}
		return false, addContext("without a fault", err)
	}
	e.report.FaultCount++
	return true, addContext(faults.description, check())
}

func (e execution) runWithFault(fault fault, mutationIndex int) (isInjected bool, err error) {
	memory := vfs.NewMemory()
	if e.Prepare != nil {
		if err := errors.Join(e.Prepare(memory), memory.SyncFileSystem("/")); err != nil {
			return false, addContext("prepare", err)
		}
	}
	return e.injectAndCheck(&injector{memory: memory, fault: fault, mutationIndex: mutationIndex}, e.Run, func() error {
		err := e.checkImage("unsynced data dropped", memory.Crash(nil))
		for image := 0; image < tornImageCount && err == nil; image++ {
			err = e.checkImage("unsynced data torn", memory.Crash(e.random))
		}
		if err == nil && e.Recover != nil && errors.Is(fault.err, ErrPowerLoss) {
			err = addContext("recovery", e.interruptRecovery(memory.Crash(e.random)))
		}
		if err == nil {
			err = e.checkImage("unsynced data kept", memory)
		}
		return err
	})
}

// interruptRecovery cuts the power at each mutation of the recovery from image.
func (e execution) interruptRecovery(image *vfs.Memory) (err error) {
	for mutationIndex, isInjected := 0, true; isInjected && err == nil; mutationIndex++ {
		faults := &injector{memory: image.Crash(nil), fault: powerLoss, mutationIndex: mutationIndex}
		isInjected, err = e.injectAndCheck(faults, e.Recover, func() error {
			return e.checkImage("unsynced data torn", faults.memory.Crash(e.random))
		})
	}
	return err
}

func (e execution) checkImage(name string, image *vfs.Memory) error {
	e.report.CheckCount++
	return addContext(name, e.Check(image))
}

// addContext prefixes err with context. It returns nil if err is nil.
func addContext(context string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", context, err)
}
