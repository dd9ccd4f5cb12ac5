package history

import (
	"errors"

	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// scrubBytesPerCall of each replica, at one call a second, cover 3.65 million entries in five minutes.
const scrubBytesPerCall = 2 << 20

// updateRetryCalls of Maintain pass after an update of the table has failed.
const updateRetryCalls = 60

// Maintain moves recent entries to the table, verifies the next of the records that [Open] skipped, and
// repairs the replicas if any read has found damage. With none of that to do, it does no I/O.
func (h *History) Maintain() error {
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	return errors.Join(h.updateTable(), h.scrubReplicas(), h.repairDamage())
}

// updateTable moves the recent entries to the table, if they are enough. A full disk only postpones that.
func (h *History) updateTable() error {
	h.callsUntilUpdate = max(h.callsUntilUpdate-1, 0)
	h.mutex.RLock()
	isDue, recentCount := h.isUpdateDue(), h.index.countRecent()
	h.mutex.RUnlock()
	if !isDue || h.callsUntilUpdate > 0 || !h.index.table.hasRoom(recentCount) {
		return nil
	}
	h.mutex.Lock()
	u := h.index.planUpdate(h.listAnchors(), h.index.log.Size())
	h.mutex.Unlock()
	err := h.Sync()
	if err == nil {
		err = h.index.table.apply(u)
	}
	if err == nil {
		h.mutex.Lock()
		h.index.finishUpdate(u)
		h.mutex.Unlock()
		err = h.index.table.sync()
	}
	if err == nil || isDamage(h.noteDamage(err)) {
		return nil
	}
	h.callsUntilUpdate = updateRetryCalls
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
	h.index.table.close()
	rebuilt, err := rebuildState(h.options)
	if err != nil {
		return err
	}
	previous := h.state
	h.state = rebuilt
	h.isDamaged.Store(false)
	h.repairCount.Add(1)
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
