// Package history is the permanent record of the files that a station or the base has settled.
//
// Entries stay on disk in an append-only log, of which there may be several replicas that restore
// each other. Memory holds only their offsets and hashes. docs/formats/history.md describes the file.
package history

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"courier/internal/manifest"
	"courier/internal/recordlog"
	"courier/internal/vfs"
)

var logFormat = recordlog.Format{Name: "history", Version: 1}

// Options configures [Open]. Every field is required.
type Options struct {
	FS vfs.FS
	// Paths names the replicas. Lookups read the first.
	Paths []string
	// ReportLoss is called when entries may be missing from every replica, before the repair removes
	// the evidence. An error cancels the repair.
	ReportLoss func() error
	Logger     *slog.Logger
}

// History is an open history. It is safe for concurrent use.
type History struct {
	options   Options
	isDamaged atomic.Bool // a read has failed its checksum since the logs were opened

	logsMutex sync.RWMutex // held for writing while the logs are replaced; taken before mutex
	mutex     sync.RWMutex
	logs      []*recordlog.Log
	index     *index
}

// Total sums entries.
type Total struct {
	FileCount int
	SizeBytes int64
}

// Create durably creates an empty replica at path, replacing any existing file.
func Create(fileSystem vfs.FS, path string) error {
	return recordlog.Create(fileSystem, path, logFormat)
}

// Open reads the replicas, and restores each that is missing, old or damaged from the others.
// It creates no directory.
func Open(options Options) (*History, error) {
	h := &History{options: options}
	if err := h.loadLogs(); err != nil {
		return nil, err
	}
	return h, nil
}

// loadLogs replaces the logs and the index, or keeps them after an error.
func (h *History) loadLogs() error {
	var replicas []*replica
	for _, path := range h.options.Paths {
		replicas = append(replicas, &replica{path: path, ids: idTable{}})
	}
	err := restoreReplicas(h.options, replicas)
	var logs []*recordlog.Log
	for _, r := range replicas {
		if r.log != nil {
			logs = append(logs, r.log)
		}
	}
	var rebuilt *index
	if err == nil {
		rebuilt, err = buildIndex(logs[0], replicas[0].recordCount)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("open history: %w", err), closeLogs(logs))
	}
	previousLogs := h.logs
	h.logs, h.index = logs, rebuilt
	h.isDamaged.Store(false)
	return closeLogs(previousLogs)
}

// RepairDamage repeats the work of [Open] if a read has found damage since. Otherwise it does no I/O.
func (h *History) RepairDamage() error {
	if !h.isDamaged.Load() {
		return nil
	}
	h.logsMutex.Lock()
	defer h.logsMutex.Unlock()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := syncLogs(h.logs); err != nil {
		return err
	}
	return h.loadLogs()
}

// noteDamage schedules a repair if err reports damage, and returns err.
func (h *History) noteDamage(err error) error {
	if errors.Is(err, recordlog.ErrDamaged) {
		h.isDamaged.Store(true)
	}
	return err
}

// Append adds entry, unless its ID already has one. Lookups see it at once, and [History.Sync] makes
// it durable.
func (h *History) Append(entry Entry) error {
	record := AppendEntry(nil, entry)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.noteDamage(h.index.addEntry(&entry, func() (int64, error) {
		for _, log := range h.logs[1:] {
			if _, err := log.Append(record); err != nil {
				return 0, err
			}
		}
		return h.logs[0].Append(record)
	}))
}

// Sync makes the appended entries durable in every replica. After an error they stay queued.
func (h *History) Sync() error {
	h.logsMutex.RLock()
	defer h.logsMutex.RUnlock()
	return syncLogs(h.logs)
}

func syncLogs(logs []*recordlog.Log) error {
	var group errgroup.Group
	for _, log := range logs {
		group.Go(log.Sync)
	}
	return group.Wait()
}

// Contains reports whether id has an entry. It does no I/O.
func (h *History) Contains(id manifest.FileID) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.index.ids.getRow(id) != 0
}

// GetEntry returns the entry of id, or nil.
func (h *History) GetEntry(id manifest.FileID) (*Entry, error) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	entry, err := h.index.readRow(h.index.ids.getRow(id))
	return entry, h.noteDamage(err)
}

// GetLatest returns the [Delivered] or [Expired] entry of a path that has the highest version, or nil.
func (h *History) GetLatest(key PathKey) (*Entry, error) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	entry, _, err := findEntry(h.index, &h.index.latest, key, (*Entry).PathKey)
	return entry, h.noteDamage(err)
}

// FindContent returns an entry with key that is neither [Expired] nor a [Duplicate], or nil.
func (h *History) FindContent(key ContentKey) (*Entry, error) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	entry, _, err := findEntry(h.index, &h.index.latest, key.PathKey, (*Entry).PathKey)
	if err == nil && (entry == nil || entry.Outcome == Expired || entry.ContentKey() != key) {
		entry, _, err = findEntry(h.index, &h.index.others, key, (*Entry).ContentKey)
	}
	return entry, h.noteDamage(err)
}

// IterateIDs yields every ID in ascending order, without I/O. The loop must not call the history.
func (h *History) IterateIDs(yield func(manifest.FileID) bool) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	h.index.ids.iterateIDs(yield)
}

// GetTotal sums the entries that have one of outcomes, in constant time.
func (h *History) GetTotal(outcomes ...Outcome) Total {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	var total Total
	for _, outcome := range outcomes {
		total.FileCount += h.index.totals[outcome].FileCount
		total.SizeBytes += h.index.totals[outcome].SizeBytes
	}
	return total
}

// Close closes the replicas and drops the entries that were not synced.
func (h *History) Close() error {
	h.logsMutex.Lock()
	defer h.logsMutex.Unlock()
	return closeLogs(h.logs)
}

func closeLogs(logs []*recordlog.Log) (err error) {
	for _, log := range logs {
		err = errors.Join(err, log.Close())
	}
	return err
}
