package push

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"courier/internal/storage/vfs"
)

// The names of a pushed binary in [Launcher.GetDirectory], in the order in which it has them.
const (
	newBinaryName      = "courier.new"   // the inbox hook has written it
	trialBinaryName    = "courier.trial" // it has passed the dry run, and may have written to the store
	AcceptedBinaryName = "courier"       // it has had a contact
)

const (
	// The dry run of a new binary may take minDryRunTimeout, plus dryRunTimeoutFactor times as long as that
	// of the running one.
	minDryRunTimeout    = time.Minute
	dryRunTimeoutFactor = 10
	// trialRetryDelay slows the alternation of two binaries of which neither can start.
	trialRetryDelay = 5 * time.Second

	binaryFailureSuffix = " with the new binary, and returned to its previous one"
)

// Launcher starts the binaries of a node.
type Launcher interface {
	// GetDirectory returns the absolute path of the directory for pushed binaries.
	GetDirectory() string
	// GetPushedPath returns the argument of the Execute that started this binary, or "" if none did.
	GetPushedPath() string
	// DryRun returns nil if the binary at path can open the node's store and deliver a test file, without
	// changing the store. The empty path selects the running binary, which only opens the store.
	DryRun(ctx context.Context, path string) error
	// IsOlderRelease reports whether the binary at path prints a lower release number than that of the running one.
	IsOlderRelease(ctx context.Context, path string) bool
	// Execute replaces the process with the binary at path, and returns only after a failure. The empty
	// path selects the installed binary, which in turn executes the accepted one.
	Execute(path string) error
}

// SetLauncher enables pushed binaries. It precedes [StateFile.BeginStart].
func (f *StateFile) SetLauncher(launcher Launcher) {
	f.launcher = launcher
	f.runsTrialBinary = launcher != nil && launcher.GetPushedPath() == f.getBinaryPath(trialBinaryName)
}

func (f *StateFile) getBinaryPath(name string) string {
	return filepath.Join(f.launcher.GetDirectory(), name)
}

func (f *StateFile) hasBinary(name string) bool {
	_, err := f.fileSystem.Lstat(f.getBinaryPath(name))
	return err == nil
}

// renameBinary durably renames a binary, unless that was done before a crash.
func (f *StateFile) renameBinary(oldName, newName string) error {
	if err := f.fileSystem.Rename(f.getBinaryPath(oldName), f.getBinaryPath(newName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := f.fileSystem.SyncDirectory(f.launcher.GetDirectory()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// prepareNewBinary returns the path at which an inbox hook may create a binary.
func (f *StateFile) prepareNewBinary() (string, error) {
	path := f.getBinaryPath(newBinaryName)
	return path, errors.Join(vfs.MkdirAllSynced(f.fileSystem, filepath.Dir(path), 0o755), vfs.RemoveIfExists(f.fileSystem, path))
}

// syncNewBinary makes the binary that a hook has created durable.
func (f *StateFile) syncNewBinary() error {
	file, err := f.fileSystem.OpenFile(f.getBinaryPath(newBinaryName), os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), f.fileSystem.SyncDirectory(f.launcher.GetDirectory()))
}

// selectBinary returns only if the running binary is to serve, or with an error if none can.
func (f *StateFile) selectBinary(ctx context.Context) (isTrial bool, err error) {
	current := f.get().Trial
	switch {
	case f.launcher == nil:
		return false, nil
	case f.runsTrialBinary && current != nil && current.Failure != "":
		return false, f.launcher.Execute("")
	case f.runsTrialBinary:
		return current != nil, nil
	case current != nil && current.RemainingTime == 0: // a crash has interrupted acceptBinary
		if err := f.acceptBinary(); err != nil {
			return false, err
		}
		return false, f.launcher.Execute("")
	case f.CheckFormat() != nil:
		f.RetryTrialBinary(ctx)
	case current != nil && current.getFailure() == "" && f.countStart() == nil:
		if failure := f.executeTrialBinary(ctx); ctx.Err() == nil {
			_ = f.failTrial(failure) // After an error, RunTrial restarts the node later.
		}
	}
	return false, ctx.Err()
}

// RetryTrialBinary is called if the node cannot start outside a trial. If a binary has passed its dry run, it
// may have converted the store to a format that only it can read, so its trial starts again. Otherwise
// RetryTrialBinary returns.
func (f *StateFile) RetryTrialBinary(ctx context.Context) {
	if f.launcher == nil || f.runsTrialBinary || !f.hasBinary(trialBinaryName) || !sleep(ctx, trialRetryDelay) {
		return
	}
	if current := f.get().Trial; current != nil && current.IsBinary {
		// After an error, the binary on trial executes this one again.
		_ = f.updateTrial(func(t *trial) { *t = trial{origin: t.origin, IsBinary: true, RemainingTime: minContactTimeout} })
	}
	_ = f.launcher.Execute(f.getBinaryPath(trialBinaryName)) // The launcher logs the error.
}

// rollBackBinary ends a failed trial of a binary. The running binary must have opened the store.
func (f *StateFile) rollBackBinary() error {
	current := f.get().Trial
	if f.launcher == nil || current == nil || !current.IsBinary || current.getFailure() == "" {
		return nil
	}
	return errors.Join(vfs.RemoveIfExists(f.fileSystem, f.getBinaryPath(newBinaryName)),
		vfs.RemoveIfExists(f.fileSystem, f.getBinaryPath(trialBinaryName)), f.rollBackTrial(current.getFailure()))
}

// executeTrialBinary replaces the process with the binary on trial, once that has passed its dry run. If
// it returns, the result is why the trial has failed.
func (f *StateFile) executeTrialBinary(ctx context.Context) (failure string) {
	if f.hasBinary(newBinaryName) {
		startedAt := time.Now()
		_ = f.launcher.DryRun(ctx, "") // Only its duration matters: the new binary may be the fix for its failure.
		ctx, cancel := context.WithTimeout(ctx, minDryRunTimeout+dryRunTimeoutFactor*time.Since(startedAt))
		defer cancel()
		if f.launcher.DryRun(ctx, f.getBinaryPath(newBinaryName)) != nil {
			return failureDryRun
		}
	}
	if f.renameBinary(newBinaryName, trialBinaryName) == nil && ctx.Err() == nil {
		_ = f.launcher.Execute(f.getBinaryPath(trialBinaryName)) // The launcher logs the error.
	}
	return failureNoStart
}

// acceptBinary makes the binary that is on trial, if any, the one that the installed binary executes.
func (f *StateFile) acceptBinary() error {
	if current := f.get().Trial; current == nil || !current.IsBinary {
		return nil
	}
	if err := f.updateTrial(func(t *trial) { t.RemainingTime = 0 }); err != nil {
		return err
	}
	if err := f.renameBinary(trialBinaryName, AcceptedBinaryName); err != nil {
		return err
	}
	f.runsTrialBinary = false
	return f.update(func(state *savedState) { state.Trial = nil })
}
