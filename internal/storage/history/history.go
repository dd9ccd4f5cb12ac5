// Package history is the permanent record of the files that a station or the base has settled.
//
// Entries stay on disk in an append-only log, of which there may be several replicas that restore
// each other. The version table, which is only a cache, locates the entries, so neither memory
// nor a start grows much with their number. docs/formats/history.md describes the files.
package history

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/database"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

var logFormat = recordlog.Format{Name: "history", Version: 1}

// Options configures [Open]. Every exported field is required.
type Options struct {
	FS vfs.FS
	// Paths names the replicas. Lookups read the first.
	Paths []string
	// ReportLoss is called when entries may be missing from every replica, before the repair removes
	// the evidence. An error cancels the repair.
	ReportLoss func() error
	Logger     *slog.Logger

	// recentRows entries cause an update of the table. Only tests set it.
	recentRows int
}

// History is an open history. It is safe for concurrent use.
type History struct {
	isDamaged   atomic.Bool // a read has failed its checksum since the logs were opened
	repairCount atomic.Int64

	// Locks are taken in the order of their declaration, and all are held while state is replaced.
	maintenanceMutex sync.Mutex   // guards callsUntilUpdate, the updates of the table and the scrub
	logsMutex        sync.RWMutex // held for reading during a sync
	mutex            sync.RWMutex // guards the index and appends
	*state
	callsUntilUpdate int
}

// Create durably creates an empty replica at path, replacing any existing file.
func Create(fileSystem vfs.FS, path string) error {
	return recordlog.Create(fileSystem, path, logFormat)
}

// ReadDigests visits the SHA-256 of each intact entry of the replica at path, which it does not change.
func ReadDigests(fileSystem vfs.FS, path string, visit func([32]byte)) error {
	_, err := recordlog.ReadAll(fileSystem, path, logFormat, func(_ int64, record []byte) error {
		if entry, err := DecodeEntry(record); err == nil {
			visit(entry.SHA256)
		}
		return nil
	})
	return err
}

// IsIntact is [recordlog.IsIntact] for the replica at path.
func IsIntact(fileSystem vfs.FS, path string) (bool, error) {
	return recordlog.IsIntact(fileSystem, path, logFormat)
}

// Open reads the replicas, and restores each that is missing, old or damaged from the others. If
// they match the version table, it reads only their newest entries and leaves the rest to
// [History.Maintain]. It creates no directory.
func Open(options Options) (*History, error) {
	options.recentRows = cmp.Or(options.recentRows, segmentRows)
	loaded, err := resumeState(options)
	if err != nil {
		options.Logger.Info("reading the whole history instead of its table", "error", err)
		if loaded, err = rebuildState(options); err != nil {
			return nil, err
		}
	}
	return &History{state: loaded}, nil
}

// Append adds entry, unless its ID already has one and it is not the first revision of that. Lookups see
// it at once, and [History.Sync] makes it durable.
func (h *History) Append(entry Entry) error {
	record := AppendEntry(nil, entry)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	err := h.index.addEntry(&entry, func() (int64, error) {
		for _, r := range h.replicas {
			if err := r.appendRecord(r.log.Append, record); err != nil {
				return 0, err
			}
		}
		return h.replicas[0].last.offset, nil
	})
	return h.noteDamage(err)
}

// Sync makes the appended entries durable in every replica. After an error they stay queued.
func (h *History) Sync() error {
	h.logsMutex.RLock()
	defer h.logsMutex.RUnlock()
	return h.syncReplicas()
}

// Contains reports whether id has an entry. It does no I/O.
func (h *History) Contains(id manifest.FileID) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.index.containsID(id)
}

func (h *History) findEntries(k key, isMatch func(*Entry) bool) ([]*Entry, error) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	entries, err := h.index.findEntries(k, isMatch)
	return entries, h.noteDamage(err)
}

func (h *History) findEntry(k key, isMatch func(*Entry) bool) (*Entry, error) {
	entries, err := h.findEntries(k, isMatch)
	if len(entries) == 0 {
		return nil, err
	}
	return entries[0], nil
}

// GetEntry returns the entry of id, or nil.
func (h *History) GetEntry(id manifest.FileID) (*Entry, error) {
	if !h.Contains(id) {
		return nil, nil
	}
	return h.findEntry(getIDKey(id), func(entry *Entry) bool { return entry.ID == id })
}

// GetLatest returns the [Delivered] or [Expired] entry of a path that has the highest version, or nil.
func (h *History) GetLatest(key PathKey) (*Entry, error) {
	return h.findEntry(key.getKey(), func(entry *Entry) bool { return entry.PathKey() == key })
}

// ListCopies returns the entries with key that are not [Expired], in no particular order.
func (h *History) ListCopies(key ContentKey) ([]*Entry, error) {
	return h.findEntries(key.getKey(), func(entry *Entry) bool { return entry.ContentKey() == key && entry.Outcome != Expired })
}

// ListVersions returns every entry of a path, in the order of the log.
func (h *History) ListVersions(path PathKey) ([]*Entry, error) {
	return h.findEntries(key{kind: byPathOnly, PathKey: path}, func(entry *Entry) bool { return entry.PathKey() == path })
}

// SelectUrgent returns those of ids whose entries have [manifest.PriorityUrgent].
func (h *History) SelectUrgent(ids custody.IDSet) (custody.IDSet, error) {
	if ids.IsEmpty() {
		return ids, nil
	}
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	var urgent []manifest.FileID
	for _, generation := range h.index.recent {
		urgent = append(urgent, generation.urgentIDs...)
	}
	err := h.index.table.transact(func(tx *database.Tx) error {
		for id, last := range ids.Ranges() {
			for row := range tx.Query("SELECT sequence FROM versions INDEXED BY urgent_versions WHERE priority = 1 AND station = ? AND epoch = ? AND sequence BETWEEN ? AND ?",
				id.Station, id.Epoch, id.Sequence, last.Sequence) {
				urgent = append(urgent, manifest.FileID{Station: id.Station, Epoch: id.Epoch, Sequence: uint32(row.GetInt(0))})
			}
		}
		return nil
	})
	return custody.NewIDSet(urgent...).Intersect(ids), h.noteDamage(err)
}

// CollectIDs returns the IDs of all entries. It does no I/O.
func (h *History) CollectIDs() custody.IDSet {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.index.collectIDs()
}

// MayHaveUnconfirmed is false if every [Unconfirmed] entry has a revision. It does no I/O.
func (h *History) MayHaveUnconfirmed() bool { return h.GetTotal(Unconfirmed) != h.GetTotal(revised) }

// MayHaveConflicts is false if no entry has the outcome [Conflict]. It does no I/O.
func (h *History) MayHaveConflicts() bool { return h.GetTotal(Conflict, revised).FileCount > 0 }

// GetTotal sums the entries that have one of outcomes, in constant time. A revised file stays [Unconfirmed] here.
func (h *History) GetTotal(outcomes ...Outcome) Total {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	var total Total
	for _, outcome := range outcomes {
		total.add(h.index.summary.totals[outcome])
	}
	return total
}

// ListDayTotals sums the entries by day, station and outcome, in that order. It does no I/O.
func (h *History) ListDayTotals() []DayTotal {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return slices.DeleteFunc(h.index.summary.listDayTotals(), func(total DayTotal) bool { return total.Outcome == revised })
}

// Close closes the replicas and drops the entries that were not synced.
func (h *History) Close() error {
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	return h.closeFiles()
}
