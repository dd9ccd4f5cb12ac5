package store

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"syscall"

	"courier/internal/base/store/delivery"
	"courier/internal/base/store/staging"
	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

const (
	smallPoolBytes = 16 << 20

	// maxSmallPoolWorkers files are being written, or share their fsyncs.
	maxSmallPoolWorkers = 2048
	// bundlePoolWorkers bundles wait for their members. A fleet of 500 busy stations closes that many in 8 s.
	bundlePoolWorkers = 4096

	minLargePoolWorkers   = 8
	largePoolBytesPerCore = 16 << 20
	maxLargePoolBytes     = 64 << 20
)

// An assemblyPool bounds the goroutines and the memory of assemblies. Small files have their
// own, so that they never wait for a large file.
type assemblyPool struct {
	maxWorkerCount int
	memory         staging.Memory

	// Guarded by Store.mutex.
	queues      [2][]*stagedFile // the urgent files, and the others
	workerCount int
}

// hasQueue requires Store.mutex.
func (p *assemblyPool) hasQueue() bool { return len(p.queues[0])+len(p.queues[1]) > 0 }

func newAssemblyPools(coderCount int) (small, large, bundles *assemblyPool) {
	newPool := func(maxWorkerCount int, memoryBytes int64) *assemblyPool {
		return &assemblyPool{maxWorkerCount: maxWorkerCount, memory: staging.NewMemory(memoryBytes)}
	}
	largeBytes := min(int64(runtime.GOMAXPROCS(0))*largePoolBytesPerCore, maxLargePoolBytes)
	// Small files mostly wait for their fsync, which many can share.
	small, large = newPool(min(vfs.GetDescriptorShare(8), maxSmallPoolWorkers), smallPoolBytes), newPool(max(minLargePoolWorkers, coderCount/2), largeBytes)
	// A bundle waits for its members, which need the workers of the other pools.
	return small, large, &assemblyPool{maxWorkerCount: min(vfs.GetDescriptorShare(8), bundlePoolWorkers), memory: large.memory}
}

// isSmall reports whether f is shorter than one run of the disk. It shares that run and its fsync with other files.
func (f *stagedFile) isSmall() bool {
	const maxStripeCount = staging.RunBytes / (manifest.DefaultK * manifest.DefaultBlockBytes)
	return f.getContentBytes() <= staging.RunBytes && (f.isMember() || f.StripeCount() <= maxStripeCount)
}

func (s *Store) selectPool(file *stagedFile) *assemblyPool {
	switch {
	case file.secret.IsBundle():
		return s.bundlePool
	case file.isSmall():
		return s.smallPool
	default:
		return s.largePool
	}
}

// startAssemblyIfReady queues a file that accepts writes and has enough blocks. It requires mutex.
func (s *Store) startAssemblyIfReady(file *stagedFile) {
	s.startAssemblyAt(file, &delivery.Settlement{})
}

// startAssemblyAt accepts an outdated settlement, because the deliverer checks each hold again.
func (s *Store) startAssemblyAt(file *stagedFile, settlement *delivery.Settlement) {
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
	if err := s.checkHoldAt(file, settlement); err != nil {
		s.stopDelivery(file, stateHeld, err)
		return
	}
	if file.state != statePostponed { // a failure stays visible while it is retried
		file.err = nil
	}
	s.queueAssembly(file)
}

// queueAssembly requires mutex.
func (s *Store) queueAssembly(file *stagedFile) {
	file.needsRetry = false
	s.setState(file, stateAssembling)
	pool := s.selectPool(file)
	queue := &pool.queues[1]
	if file.Priority == manifest.PriorityUrgent {
		queue = &pool.queues[0]
	}
	*queue = append(*queue, file)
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
	queue := &pool.queues[0]
	if len(*queue) == 0 {
		queue = &pool.queues[1]
	}
	if len(*queue) == 0 || s.lifetime.Err() != nil {
		clear(pool.queues[:])
		pool.workerCount--
		return nil
	}
	file := (*queue)[0]
	*queue = (*queue)[1:]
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
	case file.secret.IsBundle():
		if err = s.assembleBundle(file); err == nil {
			return
		}
	case file.secret.IsExport:
		if err = s.importRows(file); err == nil {
			return
		}
	case !file.isIncrement():
		err = s.chains.assembleVersion(file)
	default:
		if err = s.chains.assembleDelta(file, (*deltaAssembly).applyIncrement); err == nil {
			s.dependencies.acknowledgeIncrement(file)
			return
		}
	}
	if err == nil {
		err = s.copyAhead(file)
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
	case errors.Is(err, errMembersWait):
		s.stopDelivery(file, stateHeld, cmp.Or(s.checkBundleHold(file), errOtherCopy)) // Maintain retries the latter.
	case file.isMember() && errors.Is(err, tree.ErrReadBack):
		s.stopDelivery(file, stateMismatched, err)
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
