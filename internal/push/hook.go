package push

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"courier/internal/monitor/hook"
	"courier/internal/storage/concurrency"
)

const (
	hookTimeout       = 10 * time.Minute
	maxHookRetryDelay = time.Hour

	reasonNoBinary = "no inbox hook took a binary from it, so the node could not try it"
)

// getPlatform returns the target of packaging/build.sh for which the running binary was built.
func getPlatform() string {
	if runtime.GOARCH == "arm" {
		return runtime.GOOS + "-armv7"
	}
	return runtime.GOOS + "-" + runtime.GOARCH
}

// runHooks runs the inbox hook for each arrived file, until it succeeds or a newer push replaces the file.
func (s *Service) runHooks(ctx context.Context) {
	if len(s.core.Config.InboxHook) == 0 {
		return
	}
	guard := hook.OpenRestartGuard(s.core.FS, s.core.Directory, "inbox_hook")
	backoff := concurrency.Backoff{Min: 2 * maintenanceInterval, Max: maxHookRetryDelay}
	var retryAt time.Time
	var processedCount int
	for isRunning := true; isRunning; isRunning = sleep(ctx, maintenanceInterval) {
		saved := s.state.get()
		if time.Now().Before(retryAt) && len(saved.Processed) == processedCount { // A new push ends the backoff.
			continue
		}
		processedCount = len(saved.Processed)
		var err error
		for _, pending := range saved.PendingHooks {
			err = cmp.Or(err, s.saveHookStarts(ctx, pending, pending.HookStartCount+1))
			for _, path := range pending.Paths {
				err = cmp.Or(err, s.announceFile(ctx, guard, pending.origin, string(path)))
			}
			err = cmp.Or(err, s.saveHookStarts(ctx, pending, maxHookStarts))
		}
		if err == nil {
			backoff.Reset()
			retryAt = time.Time{}
		} else {
			retryAt = time.Now().Add(backoff.NextDelay())
		}
		if ctx.Err() == nil {
			s.reportResult(codeHookFailed, err)
		}
	}
}

// maxHookStarts keeps a hook that every run interrupts from blocking the push that repairs it.
const maxHookStarts = 4

// saveHookStarts sets HookStartCount of files, unless the node is stopping or the trial of a binary suspends the hook.
func (s *Service) saveHookStarts(ctx context.Context, files arrival, count int) error {
	if current := s.state.get().Trial; ctx.Err() != nil || files.HookStartCount >= maxHookStarts || current != nil && current.IsBinary {
		return nil
	}
	return s.state.update(func(state *savedState) {
		if index := slices.IndexFunc(state.PendingHooks, func(other arrival) bool { return other.Push == files.Push }); index >= 0 {
			state.PendingHooks[index].HookStartCount = count
		}
	})
}

// awaitsResult reports whether later pushes must wait for a trial, or for a complete attempt of a hook that does not hang.
func (s *Service) awaitsResult(saved *savedState) bool {
	return saved.Trial != nil || len(s.core.Config.InboxHook) > 0 && !s.isHookHanging.Load() &&
		slices.ContainsFunc(saved.PendingHooks, func(files arrival) bool { return files.HookStartCount < maxHookStarts })
}

// announceFile runs the hook for one pending file and records its success. If the hook has created a
// binary, the trial of that binary begins. No hook runs during such a trial.
func (s *Service) announceFile(ctx context.Context, guard *hook.RestartGuard, source origin, path string) error {
	saved := s.state.get()
	if ctx.Err() != nil || saved.Trial != nil && saved.Trial.IsBinary {
		return nil
	}
	if !saved.isSuperseded(path, source) {
		if err := guard.Run(ctx, source.Push+path, func() error { return s.runHook(ctx, source, path) }); err != nil {
			return fmt.Errorf("inbox hook for %q: %w", path, err)
		}
		if s.state.launcher != nil && s.state.hasBinary(newBinaryName) {
			return s.stageBinary(ctx, source, path)
		}
	}
	return s.state.update(func(state *savedState) { state.removePendingHook(source, path) })
}

func (s *Service) runHook(ctx context.Context, source origin, path string) error {
	destination, err := filepath.Abs(s.getPath(InboxDirectoryName, path))
	if err != nil {
		return err
	}
	variables := map[string]string{
		"COURIER_PUSH_ID": source.Push, "COURIER_PUSH_SEQUENCE": strconv.FormatUint(uint64(source.Sequence), 10),
		"COURIER_PATH": path, "COURIER_DESTINATION": destination, "COURIER_PLATFORM": getPlatform(),
	}
	if s.state.launcher != nil {
		if variables["COURIER_NEW_BINARY"], err = s.state.prepareNewBinary(); err != nil {
			return err
		}
	}
	command := hook.Command{Arguments: s.core.Config.InboxHook, Directory: s.core.Directory, Timeout: hookTimeout, Substitute: s.core.HookSubstitute, Logger: s.core.Logger}
	err = command.Run(ctx, variables)
	if ctx.Err() == nil {
		s.isHookHanging.Store(errors.Is(err, hook.ErrTimeout))
	}
	return err
}

// stageBinary records the binary that the hook for path has created for the next start. It first waits for
// the end of any trial of settings.
func (s *Service) stageBinary(ctx context.Context, source origin, path string) error {
	isInitial := slices.ContainsFunc(s.state.get().PendingHooks, func(files arrival) bool { return files.origin == source && files.IsInitial })
	if newPath := s.state.getBinaryPath(newBinaryName); isInitial && s.state.launcher.IsOlderRelease(ctx, newPath) {
		return errors.Join(s.core.FS.Remove(newPath), s.state.update(func(state *savedState) {
			state.removePendingHook(source, path)
			state.markFailed(source, "the node already runs a newer release")
		}))
	} else if isInitial && ctx.Err() != nil {
		return nil
	}
	for s.applyMutex.Lock(); s.state.get().Trial != nil; s.applyMutex.Lock() {
		s.applyMutex.Unlock()
		if !sleep(ctx, maintenanceInterval) {
			return nil
		}
	}
	defer s.applyMutex.Unlock()
	if err := s.state.syncNewBinary(); err != nil {
		return err
	}
	staged := &trial{origin: source, IsBinary: true}
	s.requireContact(staged)
	return s.state.update(func(state *savedState) {
		state.Trial = staged
		state.removePendingHook(source, path)
	})
}

func (s *savedState) removePendingHook(source origin, path string) {
	index := slices.IndexFunc(s.PendingHooks, func(pending arrival) bool { return pending.Push == source.Push })
	pending := &s.PendingHooks[index]
	pending.Paths = slices.DeleteFunc(slices.Clone(pending.Paths), func(other []byte) bool { return string(other) == path })
	pending.NeedsBinary = pending.NeedsBinary && (s.Trial == nil || s.Trial.origin != source)
	if len(pending.Paths) == 0 {
		if pending.NeedsBinary {
			s.markFailed(source, reasonNoBinary)
		}
		s.PendingHooks = slices.Delete(s.PendingHooks, index, index+1)
	}
}
