package station

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"courier/internal/api"
	"courier/internal/station/store"
	"courier/internal/storage/concurrency"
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
	if err != nil {
		return
	}
	defer s.startActivity(&s.sends.acceptingCount)()
	singleIndexes, bursts := divideShortSources(request, s.store.CountSingleRoom())
	concurrency.RunEach(len(singleIndexes), singleIndexes, func(index int) error { // No burst is admitted before them.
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
			if s.store.AcceptBurst(ctx, common, b.files) {
				isSlow.Store(true)
			}
			s.reportBurst(b, request.IsBrief, report)
		})
	}
	workers.Wait()
}

func countBurstSlots() int64 { return int64(min(runtime.GOMAXPROCS(0), maxConcurrentBursts) + 2) }

// divideShortSources returns the first singleCount short sources of request and bursts of the others, or nothing if those are few.
func divideShortSources(request api.SendRequest, singleCount int) (singleIndexes []int, bursts []burst) {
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
		last.files = append(last.files, store.BurstFile{SourcePath: string(source.SourcePath), Path: string(source.Path), SizeBytes: sizeBytes})
		last.indexes = append(last.indexes, index)
	}
	if len(bursts) == 0 || len(bursts[0].files) < minBurstCount {
		return nil, nil
	}
	return singleIndexes, bursts
}

func (s *Service) reportBurst(b burst, isBrief bool, report func(api.SendEvent)) {
	var brief api.SendEvent
	for position, file := range b.files {
		if file.Accepted == nil {
			continue
		}
		s.sends.newFileCount.Add(1)
		s.refusals.removePath(file.Path)
		if isBrief {
			brief.Indexes, brief.IDs = append(brief.Indexes, b.indexes[position]), append(brief.IDs, file.Accepted.ID.String())
		} else {
			report(api.SendEvent{Index: b.indexes[position], File: new(s.describeFile(file.Accepted))})
		}
	}
	if len(brief.IDs) > 0 {
		s.sends.renewWait()
		report(brief)
	}
}
