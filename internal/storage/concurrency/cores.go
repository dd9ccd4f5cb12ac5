package concurrency

import (
	"cmp"
	"runtime"
	"sync/atomic"
)

// maxSpareProcessors is enough for the goroutines that feed the links of a node.
const maxSpareProcessors = 6

// coreCount is zero until [AddSpareProcessors] has run.
var coreCount atomic.Int32

// AddSpareProcessors raises GOMAXPROCS above [CountCores]. Go polls the network only every 10 ms while all its processors
// compute, so one coder per core would otherwise starve the contacts. Later calls do nothing.
func AddSpareProcessors() {
	count := runtime.GOMAXPROCS(0)
	if coreCount.CompareAndSwap(0, int32(count)) {
		runtime.GOMAXPROCS(count + min(count+1, maxSpareProcessors))
	}
}

// CountCores returns the number of cores that the process may use.
func CountCores() int { return cmp.Or(int(coreCount.Load()), runtime.GOMAXPROCS(0)) }

// RunAtLowPriority calls compute, and waits for it. After [AddSpareProcessors] it does so on a new thread that the kernel
// runs after the others, which costs about 100 µs. compute must take no lock that other work needs.
func RunAtLowPriority(compute func()) {
	if coreCount.Load() == 0 {
		compute()
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // It ends with the goroutine, since raising its priority again needs a privilege.
		lowerThreadPriority()
		compute()
	}()
	<-done
}
