package station

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"courier/internal/api"
	"courier/internal/station/store"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

const (
	// minBurstCount is the number of short files below which concurrent acceptances are as fast as a burst.
	minBurstCount = 32
	// maxConcurrentBursts lets some bursts of a request be read while others wait for their commits.
	maxConcurrentBursts = 4
)

// A burst is short sources of a request, and their indexes in it.
type burst struct {
	files   []store.BurstFile
	indexes []int
}

// AcceptShortFiles implements [role.Service].
func (s *Service) AcceptShortFiles(ctx context.Context, request api.SendRequest, report func(api.SendEvent)) {
	common, err := s.newRequest(request.SendOptions)
	if err != nil || len(request.Sources) < minBurstCount {
		return
	}
	defer s.startActivity(&s.sends.acceptingCount)()
	isCompact := request.IsBrief && len(request.Sizes) > 0
	if len(request.Sizes) == 0 { // A pushed upgrade leaves the previous command installed.
		request.Sizes = s.measureSources(request.Sources)
	}
	singleIndexes, bursts := divideShortSources(request, s.store.CountSingleRoom(), s.hasFirstKey()) // Under a later key, a duplicate may need a new signature.
	concurrency.RunEach(len(singleIndexes), singleIndexes, func(index int) error {                   // No burst is admitted before them.
		if file, err := s.AcceptFile(ctx, request.Sources[index], request.SendOptions, nil); err == nil {
			report(api.SendEvent{Index: index, File: &file})
		}
		return nil
	})
	var isSlow atomic.Bool
	var workers sync.WaitGroup
	for _, b := range bursts {
		if s.burstSlots.Acquire(ctx, 1) != nil {
			break
		}
		workers.Go(func() {
			defer s.burstSlots.Release(1)
			if isSlow.Load() {
				return
			}
			for _, file := range b.files {
				s.prepareSend(file.Path)
			}
			if s.store.AcceptBurst(ctx, common, b.files) {
				isSlow.Store(true)
			}
			s.reportBurst(b, common, isCompact, report)
		})
	}
	workers.Wait()
}

// measureSources returns the sizes of as many of the first sources as it has had time for, with -1 for all but regular files.
func (s *Service) measureSources(sources []api.Source) (sizes []int64) {
	for part := range slices.Chunk(sources, store.MaxBurstCount) {
		partSizes := make([]int64, len(part))
		err := s.sourceFS.RunBriefly(string(part[0].SourcePath), func(fileSystem vfs.FS) error {
			for index, source := range part {
				partSizes[index] = -1
				if info, err := fileSystem.Stat(string(source.SourcePath)); err == nil && info.Mode().IsRegular() {
					partSizes[index] = info.Size()
				}
			}
			return nil
		})
		if err != nil {
			break
		}
		sizes = append(sizes, partSizes...)
	}
	return sizes
}

func countBurstSlots() int64 { return int64(min(runtime.GOMAXPROCS(0), maxConcurrentBursts) + 2) }

// divideShortSources returns the first singleCount short sources of request and bursts of the others, or nothing if those are few.
func divideShortSources(request api.SendRequest, singleCount int, mayHaveVersion bool) (singleIndexes []int, bursts []burst) {
	var burstBytes int64
	for index, sizeBytes := range request.Sizes[:min(len(request.Sizes), len(request.Sources))] {
		if sizeBytes < 0 || sizeBytes > store.MaxBurstFileBytes {
			continue
		} else if len(singleIndexes) < singleCount {
			singleIndexes = append(singleIndexes, index)
			continue
		}
		if burstBytes += sizeBytes; len(bursts) == 0 || burstBytes > store.MaxBurstBytes || len(bursts[len(bursts)-1].files) == store.MaxBurstCount {
			bursts, burstBytes = append(bursts, burst{}), sizeBytes
		}
		last, source := &bursts[len(bursts)-1], request.Sources[index]
		last.files = append(last.files, store.BurstFile{SourcePath: string(source.SourcePath), Path: string(source.Path), SizeBytes: sizeBytes, MayHaveVersion: mayHaveVersion})
		last.indexes = append(last.indexes, index)
	}
	if len(bursts) == 0 || len(bursts[0].files) < minBurstCount {
		return nil, nil
	}
	return singleIndexes, bursts
}

// reportBurst reports all new files in one event if isCompact is true.
func (s *Service) reportBurst(b burst, common store.Request, isCompact bool, report func(api.SendEvent)) {
	var compact api.SendEvent
	for position, file := range b.files {
		switch {
		case file.Accepted == nil:
		case isCompact && !file.IsDuplicate:
			s.refusals.removePath(file.Path)
			compact.Indexes, compact.IDs = append(compact.Indexes, b.indexes[position]), append(compact.IDs, file.Accepted.ID.String())
		default:
			described := s.finishAcceptance(common, &store.Result{File: *file.Accepted, IsDuplicate: file.IsDuplicate})
			report(api.SendEvent{Index: b.indexes[position], File: &described})
		}
	}
	if s.sends.renewWait(); len(compact.IDs) > 0 {
		s.sends.newFileCount.Add(uint64(len(compact.IDs)))
		report(compact)
	}
}
