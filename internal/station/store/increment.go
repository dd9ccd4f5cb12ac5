package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/station/store/ingest"
	"courier/internal/station/store/snapshot"
	"courier/internal/station/store/tips"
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

// NoteContactStart lets each growing file have one increment for the peer that has just arrived.
func (s *Station) NoteContactStart() { s.contactStartedAt.Store(new(s.options.Now())) }

// AcceptIncrement stores what has changed in a growing file since its last increment or version, which lets
// the base show the file so far. It accepts no version. It does nothing if the file has not changed, if its
// next increment is not due, or if the station is half full.
func (s *Station) AcceptIncrement(ctx context.Context, request Request) error {
	request.IsGrowing, request.IsIncrement = true, true
	fileSystem := cmp.Or(request.FS, s.options.FS)
	info, err := fileSystem.Stat(request.SourcePath)
	if err == nil {
		info = snapshot.GetState(fileSystem, request.SourcePath).AdjustInfo(info)
	}
	if usage := s.GetUsage(); err == nil && usage.UsedBytes <= usage.QuotaBytes/2 && s.isIncrementDue(request.Path, info) {
		err = s.useInput(ctx, request, func(in *ingest.Input) error { return s.storeIncrement(&acceptance{Input: in, sparesCopies: true}) })
	}
	if err != nil && !isDeltaRefused(err) && !errors.Is(err, ErrChanged) {
		return fmt.Errorf("store an increment of %q: %w", request.Path, err)
	}
	return nil
}

func (s *Station) isIncrementDue(path string, info fs.FileInfo) bool {
	t := s.tips.ReadTip(tips.GetName(path))
	if t == nil {
		return true
	}
	s.mutex.Lock()
	pendingCount, totalCount := len(s.listIncrements(t.ID)), s.totals.incrementCount
	isTipPending := s.findSource(t.ID).isUnsettled()
	s.mutex.Unlock()
	if t.SizeBytes == info.Size() && t.ModTime.Equal(info.ModTime()) && (isTipPending || t.ID.IsFile() || s.options.IsDelivered(t.ID)) {
		return false
	}
	switch age := s.options.Now().Sub(t.StoredAt).Abs(); {
	case age >= slowIncrementInterval:
		return true
	case totalCount >= maxPromptTotal:
		return false
	case !t.StoredAt.After(*s.contactStartedAt.Load()):
		return pendingCount < maxContactIncrements
	default:
		return pendingCount < maxPromptIncrements && age >= time.Duration(s.tips.GetGrowingBytes()/compareBytesPerSecond)*time.Second
	}
}

func (s *Station) storeIncrement(a *acceptance) error {
	latest, err := s.GetLatest(a.Path)
	if err != nil || a.Info.Size() == 0 || latest != nil && latest.MatchesAttributes(a.Info) {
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
	var first tips.Tip
	if old := a.pathTip; old != nil && old.SizeBytes <= a.Info.Size() {
		if s.options.IsDelivered(old.ID) { // Only a chain that did not arrive doubles the delay.
			old.RestartCount = min(old.RestartCount, 1)
		}
		if old.RestartCount > 0 && s.options.Now().Sub(old.StoredAt).Abs() < slowIncrementInterval<<(old.RestartCount-1) {
			return nil
		}
		first.RestartCount = old.RestartCount + 1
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
