package station

import (
	"context"
	"errors"
	"fmt"
	"os"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/store"
)

// maxSynchronousRefusalCount is the largest refusal table that AcceptFile saves before it returns. Each save rewrites
// the table, so a larger one waits for the periodic save.
const maxSynchronousRefusalCount = 500

func (t *refusalTable) countPaths() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.byPath)
}

// newRequest returns a request that still lacks its paths.
func (s *Service) newRequest(options api.SendOptions) (store.Request, error) {
	priority, err := manifest.ParsePriority(options.Priority)
	if err != nil {
		return store.Request{}, api.MarkError(err, api.ErrInvalidRequest)
	}
	lossTolerance := s.Config.LossTolerance
	if options.LossTolerance != nil {
		lossTolerance = *options.LossTolerance
	}
	if lossTolerance < 0 || lossTolerance > config.MaxLossTolerance {
		return store.Request{}, fmt.Errorf("%w: loss tolerance %d is outside the range 0 to %d",
			api.ErrInvalidRequest, lossTolerance, config.MaxLossTolerance)
	}
	return store.Request{
		FS: s.sourceFS, Priority: priority, LossTolerance: uint8(lossTolerance), Again: options.Again,
		MayCorrect: len(s.watchers) > 0, PrecedesRestore: s.precedesRestore,
	}, nil
}

// AcceptFile implements [role.Service].
func (s *Service) AcceptFile(ctx context.Context, source api.Source, options api.SendOptions, reportProgress func(int64)) (api.File, error) {
	return s.acceptSource(ctx, source, options, func(request store.Request) (store.Result, error) {
		request.Progress = reportProgress
		return s.store.Accept(ctx, request)
	})
}

func (s *Service) acceptSource(ctx context.Context, source api.Source, options api.SendOptions, accept func(store.Request) (store.Result, error)) (api.File, error) {
	request, err := s.newRequest(options)
	if err != nil {
		return api.File{}, err
	}
	request.SourcePath, request.Path = string(source.SourcePath), string(source.Path)
	defer s.startActivity(&s.sends.acceptingCount)()
	s.prepareSend(request.Path)
	result, err := accept(request)
	if err == nil && result.IsDatabase {
		err = store.ClearSidecars(ctx, s.store, request, &result.File)
	}
	if err == nil {
		err = s.reissueIfRevoked(ctx, &result)
	}
	if errors.Is(err, piece.ErrQuotaExceeded) {
		s.addRefusal(source)
		if s.refusals.countPaths() <= maxSynchronousRefusalCount {
			s.saveRefusals()
		}
		err = api.MarkError(err, api.ErrQuotaExceeded)
	} else if errors.Is(err, os.ErrPermission) {
		err = fmt.Errorf("%w for the daemon's user ID %d", err, os.Getuid())
	}
	if err != nil {
		return api.File{}, err
	}
	return s.finishAcceptance(request, &result), nil
}

func (s *Service) prepareSend(path string) {
	for _, watcher := range s.watchers {
		watcher.PrepareSend(path)
	}
}

// finishAcceptance counts and describes the result of request.
func (s *Service) finishAcceptance(request store.Request, result *store.Result) api.File {
	if !result.IsDuplicate {
		s.sends.newFileCount.Add(1)
	}
	s.refusals.removePath(result.Path)
	file := s.describeFile(&result.File)
	file.Duplicate = result.IsDuplicate
	if !result.IsSettled() && (result.Priority != request.Priority || result.LossTolerance != request.LossTolerance) {
		file.Reason = fmt.Sprintf("keeps priority %s and loss tolerance %d because of an earlier send", result.Priority, result.LossTolerance)
	}
	return file
}
