package recordlog

import "fmt"

// SyncWithMarker is [Log.Sync] with a second fsync for the sync marker. After it, damage to the records
// is not taken for a torn write, even after a power loss.
func (l *Log) SyncWithMarker() error {
	for {
		if err := l.Sync(); err != nil {
			return err
		}
		if isSynced, err := l.syncQueuedMarker(); isSynced || err != nil {
			return err
		}
	}
}

// syncQueuedMarker returns false if a record was appended since the last Sync.
func (l *Log) syncQueuedMarker() (isSynced bool, err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.mutex.Lock()
	marker, offset, hasRecords := l.pending, l.syncedBytes, l.lastRecordEnd > l.syncedBytes
	l.mutex.Unlock()
	if hasRecords {
		return false, nil
	}
	if err := l.writeDurably(marker, offset); err != nil {
		return false, fmt.Errorf("sync the marker of log %s: %w", l.path, err)
	}
	return true, nil
}
