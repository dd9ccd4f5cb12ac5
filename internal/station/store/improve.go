package store

import (
	"context"
	"crypto/sha256"
	"errors"

	"courier/internal/format/manifest"
	"courier/internal/station/store/effort"
	"courier/internal/station/store/ingest"
)

// An improvement compresses a version that was accepted with less effort. The result is a replacement, which has a new ID of
// this run. So no ID ever names two payloads, even if the store returns from a backup that predates the improvement. The old
// payload is never expired: either no peer has it, or such a restore has hidden that, and its pieces still protect the file.

const (
	improvementFileName = "improvements"
	// An improvement must save 1/minImprovementDivisor of the payload.
	minImprovementDivisor = 128
)

var errNoImprovement = errors.New("compression saves too little")

func (s *Station) openImprovements() *effort.Backlog {
	return effort.OpenBacklog(effort.Options{
		FS: s.options.FS, Path: s.getPath(improvementFileName), Logger: s.options.Logger, CoderCount: s.codec.CountCoders(),
		Improve: s.improvePayload, GetModels: s.getModels, GetReadTime: s.producer.GetReadTime,
	})
}

// RunImprovements compresses the payloads that acceptance has left, at a low priority, until ctx ends.
func (s *Station) RunImprovements(ctx context.Context) { s.improvements.Run(ctx) }

// IsAboutToShrink implements [piece.Compressor].
func (s *Station) IsAboutToShrink(id manifest.FileID) bool { return s.improvements.IsDue(id) }

// queueImprovement follows the commit of src.
func (s *Station) queueImprovement(a *acceptance, src *source) {
	if a.improvement != nil {
		a.improvement.ID = src.ID
		s.improvements.AddEntries(*a.improvement)
	}
}

// preemptImprovement makes an improvement unlock path. It starts again after resume is called.
func (s *Station) preemptImprovement(path string) (resume func()) {
	cancel, isFound := s.improvedPaths.Load(path)
	if !isFound {
		return func() {}
	}
	defer cancel.(context.CancelFunc)()
	return s.improvements.Pause()
}

// markOffered ends any improvement of id, and reports whether id may be offered.
func (s *Station) markOffered(id manifest.FileID) bool {
	s.mutex.Lock()
	src := s.sources.Get(id)
	isAllowed := src != nil && !src.isImproved
	if isAllowed {
		src.hasBeenOffered = true
	}
	s.mutex.Unlock()
	if isAllowed {
		s.improvements.RemoveEntry(id)
	}
	return isAllowed
}

// setImproved sets the flag that blocks offers of id. It reports false if there has been one.
func (s *Station) setImproved(id manifest.FileID, isImproved bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	src := s.sources.Get(id)
	if src == nil || src.hasBeenOffered {
		return false
	}
	src.isImproved = isImproved
	return true
}

// findImprovable returns the source of id, or nil if it has been offered or no longer travels.
func (s *Station) findImprovable(id manifest.FileID) *source {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if src := s.sources.Get(id); src != nil && src.isOffered() && !src.hasBeenOffered && !src.isExpiryRequested {
		return src
	}
	return nil
}

// improvePayload is [effort.Options.Improve].
func (s *Station) improvePayload(ctx context.Context, entry effort.Entry, isLight bool) ([]effort.Entry, error) {
	old := s.findImprovable(entry.ID)
	isUnoffered := entry.ID.Epoch == s.epoch || s.options.IsUnoffered != nil && s.options.IsUnoffered(entry.ID)
	if old == nil || !isUnoffered {
		return nil, nil
	}
	unlockPath, err := s.lockedPaths.Lock(ctx, old.secret.Path)
	if err != nil {
		return nil, err
	}
	defer unlockPath()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.improvedPaths.Store(old.secret.Path, cancel)
	defer s.improvedPaths.Delete(old.secret.Path)

	a := &acceptance{isImprovement: true, isLight: isLight, sparesCopies: true}
	switch src, err := s.storeImprovement(ctx, a, entry.ID); {
	case err == nil:
		s.removeImproved(entry.ID)
		entry.ID = src.ID
	case errors.Is(err, errNoImprovement):
	case s.findImprovable(entry.ID) == nil: // It was offered or settled, or its loss is already reported.
		return nil, nil
	default:
		s.setImproved(entry.ID, false)
		return nil, err
	}
	switch {
	case a.encoded.HasUnrecodedScans:
		entry.Method = max(entry.Method, effort.Recoding)
	case a.encoded.Encoding.HasLightModel:
		entry.Method = effort.Refining
	default:
		return nil, nil
	}
	return []effort.Entry{entry}, nil
}

// storeImprovement commits the replacement only after each chunk has been decoded again, and the content has its hash.
func (s *Station) storeImprovement(ctx context.Context, a *acceptance, id manifest.FileID) (*source, error) {
	old := s.findImprovable(id)
	if old == nil {
		return nil, errLayerMissing
	}
	content, err := s.openContent(old.ID)
	if err != nil {
		return nil, err
	}
	defer content.closeFiles()
	file := old.describeFile()
	request := Request{SourcePath: file.GetSourcePath(), Path: file.Path, Priority: old.Priority, LossTolerance: old.LossTolerance}
	a.Input, a.replaced = ingest.NewDerivedInput(ctx, request, content, content.sizeBytes, old.secret.ModTime), old
	a.checkContent = func(digest [sha256.Size]byte) error {
		if a.encoded.PayloadBytes > old.SizeBytes-old.SizeBytes/minImprovementDivisor {
			return errNoImprovement
		}
		if digest != old.secret.SHA256 {
			return errContentDiffers
		}
		if !s.setImproved(id, true) {
			return context.Canceled
		}
		return nil
	}
	return s.storeFile(a)
}

// removeImproved frees a replaced payload at once, for an acceptance that may be waiting for its space.
func (s *Station) removeImproved(id manifest.FileID) {
	s.mutex.Lock()
	old := s.sources.Get(id)
	isRemoved := old != nil && old.status == statusRetained && s.findSource(old.getFileID()) != old
	if isRemoved {
		s.removeSource(old)
		s.index.UpdateFile(old.spool.name, old.spool.describeDirectory())
	}
	s.mutex.Unlock()
	if isRemoved {
		s.producer.RemovePayloads([]manifest.FileID{id})
		_ = s.removeObsoleteSpools() // Maintain retries and reports a failure.
	}
}
