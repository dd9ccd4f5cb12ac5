package push

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"courier/internal/monitor/hook"
	"courier/internal/storage/concurrency"
)

const (
	hookTimeout       = 10 * time.Minute
	maxHookRetryDelay = time.Hour
)

// runHooks runs the inbox hook for each arrived file, until it succeeds or a newer push replaces the file.
func (s *Service) runHooks(ctx context.Context) {
	if len(s.core.Config.InboxHook) == 0 {
		return
	}
	backoff := concurrency.Backoff{Min: 2 * maintenanceInterval, Max: maxHookRetryDelay}
	for ctx.Err() == nil {
		var err error
		for _, pending := range s.state.get().PendingHooks {
			err = cmp.Or(err, s.runHooksOfPush(ctx, pending))
		}
		delay := maintenanceInterval
		if err == nil {
			backoff.Reset()
		} else {
			delay = backoff.NextDelay()
		}
		if ctx.Err() == nil {
			s.reportResult(codeHookFailed, err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}

func (s *Service) runHooksOfPush(ctx context.Context, pending arrival) (err error) {
	var failedPaths [][]byte
	for _, path := range pending.Paths {
		if s.state.get().isSuperseded(string(path), pending.Sequence) {
			continue
		}
		if hookErr := s.runHook(ctx, pending, string(path)); hookErr != nil {
			failedPaths, err = append(failedPaths, path), fmt.Errorf("inbox hook for %q: %w", path, hookErr)
		}
	}
	if err != nil && len(failedPaths) == len(pending.Paths) {
		return err
	}
	return cmp.Or(s.state.update(func(state *savedState) {
		index := slices.IndexFunc(state.PendingHooks, func(other arrival) bool { return other.Push == pending.Push })
		state.PendingHooks[index].Paths = failedPaths
		if len(failedPaths) == 0 {
			state.PendingHooks = slices.Delete(state.PendingHooks, index, index+1)
		}
	}), err)
}

func (s *Service) runHook(ctx context.Context, pending arrival, path string) error {
	destination, err := filepath.Abs(s.getPath(InboxDirectoryName, path))
	if err != nil {
		return err
	}
	command := hook.Command{Arguments: s.core.Config.InboxHook, Directory: s.core.Directory, Timeout: hookTimeout, Logger: s.core.Logger}
	return command.Run(ctx, map[string]string{
		"COURIER_PUSH_ID": pending.Push, "COURIER_PUSH_SEQUENCE": strconv.FormatUint(uint64(pending.Sequence), 10),
		"COURIER_PATH": path, "COURIER_DESTINATION": destination,
	})
}
