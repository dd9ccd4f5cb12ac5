package history

import (
	"errors"
	"slices"

	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// scrubBytesPerCall of each replica, at one call a second, cover 3.65 million entries in five minutes.
const scrubBytesPerCall = 2 << 20

// Maintain extends the summary, verifies the next of the records that [Open] skipped, and repairs
// the replicas if any read has found damage. With none of that to do, it does no I/O.
func (h *History) Maintain() error {
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	return errors.Join(h.extendSummary(), h.scrubReplicas(), h.repairDamage())
}

// extendSummary writes the full blocks. A full disk only postpones that.
func (h *History) extendSummary() error {
	h.mutex.RLock()
	blocks := h.index.fullBlocks
	h.mutex.RUnlock()
	if len(blocks) == 0 {
		return nil
	}
	if err := h.Sync(); err != nil {
		return ignoreNoSpace(err)
	}
	takenCount, err := h.summary.writeBlocks(blocks)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.index.fullBlocks = slices.Delete(h.index.fullBlocks, 0, takenCount)
	return ignoreNoSpace(err)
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
