# The race detector crashes in a synctest bubble

One of eight runs of the race pass on two cores ended with SIGSEGV in the Go runtime, below a `select` of `observeContacts`.

The cause is in Go 1.26. A goroutine that receives from a timer that is already due runs that timer itself
(`timer.maybeRunChan`). Inside a bubble, all timers share one context of the race detector, which two threads can thus use at once.
Two goroutines that each receive from `time.After(0)` in a loop, with no code of this project, crashed in 2 of 10 runs
with `-race -cpu 2`, and in none of 10 with `-cpu 1`.

The race pass now has `-cpu 1` in the packages that use bubbles; at first it had it everywhere, which a reviewer called weaker. The detector compares the order of accesses, so it needs no simultaneous threads. Avoiding the
zero pause in `observeContacts` would have left every ticker that becomes due while its goroutine works.

Three pools take their size from `GOMAXPROCS`: the codec's, that of a history scan, and that of `verify`. A second command runs
tests of these, which use no bubble, with four threads.
