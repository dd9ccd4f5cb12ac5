package store

import (
	"errors"
	"fmt"
	"runtime"
	"syscall"

	"courier/internal/base/store/staging"
	"courier/internal/storage/vfs"
)

const (
	smallPoolBytes = 16 << 20

	largePoolWorkers      = 8
	largePoolBytesPerCore = 16 << 20
	maxLargePoolBytes     = 64 << 20
)

// An assemblyPool bounds the goroutines and the memory of assemblies. Files of one stripe have their
// own, so that they never wait for a large file.
type assemblyPool struct {
	maxWorkerCount int
	memory         staging.Memory

	// Guarded by Store.mutex.
	queue       []*stagedFile
	workerCount int
}

func newAssemblyPools() (small, large *assemblyPool) {
	newPool := func(maxWorkerCount int, memoryBytes int64) *assemblyPool {
		return &assemblyPool{maxWorkerCount: maxWorkerCount, memory: staging.NewMemory(memoryBytes)}
	}
	largeBytes := min(int64(runtime.GOMAXPROCS(0))*largePoolBytesPerCore, maxLargePoolBytes)
	// Small files mostly wait for their fsync, which many can share.
	return newPool(vfs.MaxConcurrentSyncs, smallPoolBytes), newPool(largePoolWorkers, largeBytes)
}

func (s *Store) selectPool(file *stagedFile) *assemblyPool {
	if file.StripeCount() == 1 && file.getContentBytes() <= max(file.SizeBytes, smallPoolBytes) {
		return s.smallPool
	}
	return s.largePool
}

// startAssemblyIfReady queues a file that accepts writes and has enough blocks. It requires mutex.
func (s *Store) startAssemblyIfReady(file *stagedFile) {
	if !file.state.acceptsWrites() {
		return
	}
	if file.state == stateHeld {
		if file.err = s.checkHold(file); file.err != nil {
			return
		}
	}
	if !file.isDecodable() {
		if file.state == stateHeld || file.state == statePostponed {
			s.stopDelivery(file, stateReceiving, nil)
		}
		return
	}
	if err := s.checkHold(file); err != nil {
		s.stopDelivery(file, stateHeld, err)
		return
	}
	if file.state != statePostponed { // a failure stays visible while it is retried
		file.err = nil
	}
	file.needsRetry = false
	s.setState(file, stateAssembling)
	pool := s.selectPool(file)
	pool.queue = append(pool.queue, file)
	if pool.workerCount < pool.maxWorkerCount {
		pool.workerCount++
		s.workers.Go(func() {
			for file := s.takeQueued(pool); file != nil; file = s.takeQueued(pool) {
				s.runAssembly(file)
			}
		})
	}
}

// retryFiles starts to assemble each file in state that is ready.
func (s *Store) retryFiles(state fileState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.filesByState[state].listSorted() {
		s.startAssemblyIfReady(file)
	}
}

// takeQueued returns the next file once nothing else accesses it. If it returns nil, the worker ends.
func (s *Store) takeQueued(pool *assemblyPool) *stagedFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(pool.queue) == 0 || s.lifetime.Err() != nil {
		pool.queue = nil
		pool.workerCount--
		return nil
	}
	file := pool.queue[0]
	pool.queue = pool.queue[1:]
	for file.accessCount > 0 {
		s.stateChanged.Wait()
	}
	return file
}

// runAssembly assembles a file or applies an increment, and leaves it in its next state.
func (s *Store) runAssembly(file *stagedFile) {
	var err error
	switch {
	case file.isAbandoned():
		err = s.chains.assembleAbandonedFile(file)
	case !file.isIncrement():
		err = s.chains.assembleVersion(file)
	default:
		if err = s.chains.assembleDelta(file, (*deltaAssembly).applyIncrement); err == nil {
			s.dependencies.acknowledgeIncrement(file)
			return
		}
	}
	s.finishAssembly(file, err)
}

func (s *Store) finishAssembly(file *stagedFile, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case file.state == stateRemoved || s.lifetime.Err() != nil:
	case err == nil:
		s.setState(file, stateVerified)
	case errors.Is(err, errUnusable):
		s.dependencies.holdUnusable(file)
	case errors.Is(err, errNotAbandoned):
		s.setState(file, stateRemoved) // The next start removes what an earlier attempt has staged.
	case errors.Is(err, staging.ErrTooFewBlocks):
		s.stopDelivery(file, stateReceiving, nil)
	case errors.Is(err, errHashMismatch):
		s.options.Logger.Warn("hash mismatch, pulling another piece", "file", file.ID)
		s.stopDelivery(file, stateMismatched, err)
	default:
		s.dependencies.setUnusable(file, errors.Is(err, errUnreadableBasis) || errors.Is(err, syscall.ENOSPC) && s.chains.retainsUnpinnedBasis(file))
		s.postponeDelivery(file, fmt.Errorf("assemble: %w", err))
	}
}
