package history

import (
	"errors"
	"iter"

	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// scrubBytesPerCall of each replica, at one call a second, cover 3.65 million entries in five minutes.
const scrubBytesPerCall = 2 << 20

// mergeRetryCalls of Maintain pass after a merge has failed.
const mergeRetryCalls = 60

// mergeRunner runs one merge at a time, as a coroutine of Maintain.
type mergeRunner struct {
	resume          func() (_ struct{}, isPaused bool) // nil without a merge
	stop            func()
	err             error // of the last merge
	callsUntilRetry int
}

// Maintain moves recent keys to the tables, verifies the next of the records that [Open] skipped, and
// repairs the replicas if any read has found damage. With none of that to do, it does no I/O.
func (h *History) Maintain() error {
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	return errors.Join(h.advanceMerge(), h.scrubReplicas(), h.repairDamage())
}

// advanceMerge runs one step of a merge. A full disk only postpones it.
func (h *History) advanceMerge() error {
	r := &h.merging
	r.callsUntilRetry = max(r.callsUntilRetry-1, 0)
	if r.resume == nil {
		h.mutex.RLock()
		isDue := h.isMergeDue()
		h.mutex.RUnlock()
		if !isDue || r.callsUntilRetry > 0 {
			return nil
		}
		r.resume, r.stop = iter.Pull(func(yield func(struct{}) bool) {
			r.err = h.runMerge(func() bool { return yield(struct{}{}) })
		})
	}
	if _, isPaused := r.resume(); isPaused {
		return nil
	}
	r.resume = nil
	if r.err == nil || isDamage(h.noteDamage(r.err)) {
		return nil
	}
	r.callsUntilRetry = mergeRetryCalls
	return ignoreNoSpace(r.err)
}

func (r *mergeRunner) stopMerge() {
	if r.resume != nil {
		r.stop()
		r.resume = nil
	}
}

func (h *History) runMerge(pause func() bool) error {
	h.mutex.RLock()
	m := h.planMerge(h.listAnchors())
	h.mutex.RUnlock()
	if err := h.Sync(); err != nil {
		return err
	}
	if err := m.writeOutput(pause); err != nil {
		return err
	}
	h.mutex.Lock()
	m.installOutput()
	h.mutex.Unlock()
	return m.removeInputs()
}

func (h *History) scrubReplicas() (err error) {
	for _, r := range h.replicas {
		var verifyErr error
		r.scrubOffset, verifyErr = r.log.VerifyRange(r.scrubOffset, min(r.scrubOffset+scrubBytesPerCall, r.tailOffset))
		if !isDamage(h.noteDamage(verifyErr)) {
			err = errors.Join(err, verifyErr)
		}
	}
	return err
}

func (h *History) repairDamage() error {
	if !h.isDamaged.Load() {
		return nil
	}
	h.merging.stopMerge()
	h.logsMutex.Lock()
	defer h.logsMutex.Unlock()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := h.syncReplicas(); err != nil {
		return err
	}
	rebuilt, err := rebuildState(h.options)
	if err != nil {
		return err
	}
	previous := h.state
	h.state = rebuilt
	h.isDamaged.Store(false)
	return previous.closeFiles()
}

// noteDamage schedules a repair if err reports damage, and returns err.
func (h *History) noteDamage(err error) error {
	if isDamage(err) {
		h.isDamaged.Store(true)
	}
	return err
}

func isDamage(err error) bool { return errors.Is(err, recordlog.ErrDamaged) || vfs.IsUnreadable(err) }
