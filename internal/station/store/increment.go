package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"courier/internal/format/manifest"
)

// Each pending increment costs memory at the station and on relays, so increments become rarer while
// acks stay away. journal/deltas-as-an-optimization.md derives the limits.
const (
	// A file gets an increment at every request until this many are pending since its last version,
	maxPromptIncrements = 8
	// then at the start of every contact up to this many, unless the station has maxPromptTotal,
	maxContactIncrements = 64
	maxPromptTotal       = 8 << 10
	// and then at this interval.
	slowIncrementInterval = 50 * time.Minute
	// From maxIncrementTotal on, a version travels whole and its increments are expired.
	maxIncrementTotal = 40 << 10

	// compareBytesPerSecond limits the reading that the increments of a long contact cause.
	compareBytesPerSecond = 64 << 20
)

// growingFile is the source of a tip that is still being written.
type growingFile struct {
	inode     uint64
	sizeBytes int64
}

// growingTable has the growing files that this run has seen. It is safe for concurrent use.
type growingTable struct {
	mutex            sync.Mutex
	byTipName        map[string]growingFile
	tipNameByInode   map[uint64]string
	sizeBytes        int64
	contactStartedAt time.Time
}

// setFile removes the entry if file.inode is zero.
func (t *growingTable) setFile(tipName string, file growingFile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	old := t.byTipName[tipName]
	t.sizeBytes -= old.sizeBytes
	delete(t.byTipName, tipName)
	if t.tipNameByInode[old.inode] == tipName {
		delete(t.tipNameByInode, old.inode)
	}
	if file.inode != 0 {
		t.sizeBytes += file.sizeBytes
		t.byTipName[tipName] = file
		t.tipNameByInode[file.inode] = tipName
	}
}

func (t *growingTable) getFile(tipName string) growingFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byTipName[tipName]
}

func (t *growingTable) findTipName(inode uint64) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.tipNameByInode[inode]
}

// NoteContactStart lets each growing file have one increment for the peer that has just arrived.
func (s *Station) NoteContactStart() {
	s.growing.mutex.Lock()
	defer s.growing.mutex.Unlock()
	s.growing.contactStartedAt = s.options.Now()
}

// AcceptIncrement stores what has changed in a growing file since its last increment or version, which lets
// the base show the file so far. It accepts no version. It does nothing if the file has not changed, if its
// next increment is not due, or if the station is half full.
func (s *Station) AcceptIncrement(ctx context.Context, request Request) error {
	request.IsGrowing = true
	info, err := cmp.Or(request.FS, s.options.FS).Stat(request.SourcePath)
	if usage := s.GetUsage(); err == nil && usage.UsedBytes <= usage.QuotaBytes/2 && s.isIncrementDue(request.Path, info) && !s.isBaseOutdated() {
		err = s.useInput(ctx, request, func(in *input) error { return s.storeIncrement(&acceptance{input: in, sparesCopies: true}) })
	}
	if err != nil && !isDeltaRefused(err) && !errors.Is(err, ErrChanged) {
		return fmt.Errorf("store an increment of %q: %w", request.Path, err)
	}
	return nil
}

func (s *Station) isIncrementDue(path string, info fs.FileInfo) bool {
	t := s.readTip(getTipName(path))
	if t == nil {
		return true
	}
	s.mutex.Lock()
	pendingCount, totalCount := len(s.listIncrements(t.id)), s.totals.incrementCount
	isTipPending := s.findSource(t.id).isUnsettled()
	s.mutex.Unlock()
	if t.sizeBytes == info.Size() && t.modTime.Equal(info.ModTime()) && (isTipPending || t.id.IsFile() || s.options.IsDelivered(t.id)) {
		return false
	}
	s.growing.mutex.Lock()
	defer s.growing.mutex.Unlock()
	switch age := s.options.Now().Sub(t.storedAt).Abs(); {
	case age >= slowIncrementInterval:
		return true
	case totalCount >= maxPromptTotal:
		return false
	case !t.storedAt.After(s.growing.contactStartedAt):
		return pendingCount < maxContactIncrements
	default:
		return pendingCount < maxPromptIncrements && age >= time.Duration(s.growing.sizeBytes/compareBytesPerSecond)*time.Second
	}
}

func (s *Station) storeIncrement(a *acceptance) error {
	latest, err := s.GetLatest(a.Path)
	if err != nil || a.info.Size() == 0 || latest != nil && latest.MatchesAttributes(a.info) {
		return err
	}
	if latest != nil {
		a.latest = *latest
	}
	if _, err := s.continueChain(a, manifest.DeltaIncrement); !errors.Is(err, errNoDelta) {
		return err
	}
	if s.isChainSuspended(a) {
		return nil
	}
	// A source that is rewritten again and again, or that the base has no room for, would travel whole each time.
	var first tip
	if old := a.pathTip; old != nil && old.sizeBytes <= a.info.Size() {
		if s.options.IsDelivered(old.id) { // Only a chain that did not arrive doubles the delay.
			old.restartCount = min(old.restartCount, 1)
		}
		if old.restartCount > 0 && s.options.Now().Sub(old.storedAt).Abs() < slowIncrementInterval<<(old.restartCount-1) {
			return nil
		}
		first.restartCount = old.restartCount + 1
	}
	_, err = s.storeDelta(a, manifest.DeltaIncrement, &first)
	return err
}

// listIncrements returns the pending increments of a chain, from newest back to the last version. The
// caller holds s.mutex.
func (s *Station) listIncrements(newest manifest.FileID) (ids []manifest.FileID) {
	for src := s.findSource(newest); src != nil && !src.isVersion(); src = s.findPrevious(src) {
		if src.status == statusPending {
			ids = append(ids, src.ID)
		}
	}
	return ids
}
