// Package history is the permanent record of the files that a station or the base has settled.
//
// Entries stay on disk in an append-only log, of which there may be several replicas that restore
// each other. Memory holds only their offsets and hashes, which a summary file saves for the next
// start. docs/formats/history.md describes the files.
package history

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"

	"courier/internal/format/manifest"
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

	blockRows int // tests set it to get a summary of few entries
}

// History is an open history. It is safe for concurrent use.
type History struct {
	options   Options
	isDamaged atomic.Bool // a read has failed its checksum since the logs were opened

	// Locks are taken in the order of their declaration, and all are held while state is replaced.
	maintenanceMutex sync.Mutex   // guards the summary and the scrub
	logsMutex        sync.RWMutex // held for reading during a sync
	mutex            sync.RWMutex // guards the index and appends
	*state
}

// Total sums entries.
type Total struct {
	FileCount  int
	SizeBytes  int64
	SavedBytes int64
}

// Create durably creates an empty replica at path, replacing any existing file.
func Create(fileSystem vfs.FS, path string) error {
	return recordlog.Create(fileSystem, path, logFormat)
}

// Open reads the replicas, and restores each that is missing, old or damaged from the others. If
// they match their summary, it reads only their newest entries and leaves the rest to
// [History.Maintain]. It creates no directory.
func Open(options Options) (*History, error) {
	options.blockRows = cmp.Or(options.blockRows, segmentRows)
	loaded, err := resumeState(options)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			options.Logger.Info("reading the whole history instead of its summary", "error", err)
		}
		if loaded, err = rebuildState(options); err != nil {
			return nil, err
		}
	}
	return &History{options: options, state: loaded}, nil
}

// Append adds entry, unless its ID already has one. Lookups see it at once, and [History.Sync] makes
// it durable.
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
	if h.index.openBlock.rowCount >= h.options.blockRows {
		h.index.closeBlock(h.listAnchors())
	}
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
	return h.index.ids.Get(id) != 0
}

// GetEntry returns the entry of id, or nil.
func (h *History) GetEntry(id manifest.FileID) (*Entry, error) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	entry, err := h.index.readRow(h.index.ids.Get(id))
	return entry, h.noteDamage(err)
}

// GetLatest returns the [Delivered] or [Expired] entry of a path that has the highest version, or nil.
func (h *History) GetLatest(key PathKey) (*Entry, error) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	entry, _, err := h.index.findLatest(key)
	return entry, h.noteDamage(err)
}

// ListCopies returns the entries with key that are not [Expired], in no particular order.
func (h *History) ListCopies(key ContentKey) (copies []*Entry, err error) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	latest, _, err := h.index.findLatest(key.PathKey)
	if err == nil {
		copies, err = h.index.listOthers(key)
	}
	if latest != nil && latest.Outcome != Expired && latest.ContentKey() == key {
		copies = append(copies, latest)
	}
	return copies, h.noteDamage(err)
}

// IterateIDs yields every ID in ascending order, without I/O. The loop must not call the history.
func (h *History) IterateIDs(yield func(manifest.FileID) bool) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for id := range h.index.ids.All {
		if !yield(id) {
			return
		}
	}
}

// GetTotal sums the entries that have one of outcomes, in constant time.
func (h *History) GetTotal(outcomes ...Outcome) Total {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	var total Total
	for _, outcome := range outcomes {
		total.FileCount += h.index.totals[outcome].FileCount
		total.SizeBytes += h.index.totals[outcome].SizeBytes
		total.SavedBytes += h.index.totals[outcome].SavedBytes
	}
	return total
}

// Close closes the replicas and drops the entries that were not synced.
func (h *History) Close() error {
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	return h.closeFiles()
}
