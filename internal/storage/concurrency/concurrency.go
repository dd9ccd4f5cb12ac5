// Package concurrency has the semaphores, signals and bounded groups of goroutines that stores and contacts share. It also
// divides the cores between computing and the links.
package concurrency

// Semaphore is a counting semaphore for waits that need neither weights nor cancellation.
type Semaphore chan struct{}

// NewSemaphore returns a semaphore with slotCount free slots.
func NewSemaphore(slotCount int) Semaphore { return make(Semaphore, slotCount) }

// Acquire blocks until a slot is free, and takes it.
func (s Semaphore) Acquire() { s <- struct{}{} }

// Release frees a slot that Acquire took.
func (s Semaphore) Release() { <-s }

// Signal wakes the one goroutine that receives from it. Notifications that it has not yet received
// coalesce.
type Signal chan struct{}

// NewSignal returns a signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify makes the signal ready to receive from. It never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
