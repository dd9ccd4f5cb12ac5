package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/store/ingest"
	"courier/internal/storage/vfs"
)

// The delays before another attempt to store a replacement.
const (
	replacementRetryDelay = time.Minute
	lostContentRetryDelay = time.Hour
)

var errContentDiffers = errors.New("the content differs from that of the version")

// isContentLost reports whether err shows that a copy does not have a version's content.
func isContentLost(err error) bool {
	for _, cause := range []error{errContentDiffers, errLayerMissing, piece.ErrNotFound, fs.ErrNotExist, io.ErrUnexpectedEOF, ErrChanged} {
		if errors.Is(err, cause) {
			return true
		}
	}
	return false
}

// replaceVersion stores the version old whole, from its layers or else from its source. If neither has its
// content, the version is lost.
func (s *Station) replaceVersion(ctx context.Context, old *source) error {
	file := old.describeFile()
	request := Request{FS: s.options.SourceFS, SourcePath: file.GetSourcePath(), Path: file.Path, Priority: s.getReplacementPriority(old), LossTolerance: old.LossTolerance}
	unlockPath, err := s.lockedPaths.Lock(ctx, file.Path)
	if err != nil {
		return err
	}
	defer unlockPath()
	if err = s.replaceFromLayers(ctx, request, old); isContentLost(err) || vfs.IsUnreadable(err) {
		err = s.replaceFromSource(ctx, request, old)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case err == nil || s.sources.Get(old.ID) != old:
	case isContentLost(err):
		old.replacementLoss = &loss{reason: "the base lacks bytes that the file refers to, and the station has no intact copy: " + err.Error()}
		old.retryAt = s.options.Now().Add(lostContentRetryDelay)
		s.indexLoss(old)
	case old.isInquiry() || !errors.Is(err, piece.ErrQuotaExceeded):
		old.retryAt = s.options.Now().Add(replacementRetryDelay)
	}
	return err
}

func (s *Station) replaceFromLayers(ctx context.Context, request Request, old *source) error {
	content, err := s.openContent(old.ID)
	if err != nil {
		return err
	}
	defer content.closeFiles()
	_, err = s.storeReplacement(ingest.NewDerivedInput(ctx, request, content, content.sizeBytes, old.secret.ModTime), old)
	return err
}

// replaceFromSource also accepts a source that has grown since.
func (s *Station) replaceFromSource(ctx context.Context, request Request, old *source) error {
	return s.inputs.UseAcceptedContent(ctx, request, func(in *ingest.Input) error {
		request.Expected = in.Info // freed space may be kept for it, as for a watched file
		_, err := s.storeReplacement(ingest.NewDerivedInput(ctx, request, in.File, old.getContentBytes(), old.secret.ModTime), old)
		return err
	})
}

// storeReplacement stores in as the whole content of the version that old carries.
func (s *Station) storeReplacement(in *ingest.Input, old *source) (*source, error) {
	a := &acceptance{Input: new(*in), replaced: old, contentDigest: old.secret.SHA256}
	a.Priority, a.LossTolerance = s.getReplacementPriority(old), old.LossTolerance
	if delta := old.secret.Delta; delta != nil && delta.IsChained {
		a.delta = &manifest.Delta{Kind: manifest.DeltaVersion, IsChained: true, Basis: delta.Basis}
	}
	a.checkContent = expectDigest(old.secret.SHA256)
	return s.storeFile(a)
}

// expectDigest returns a value for acceptance.checkContent.
func expectDigest(expected [sha256.Size]byte) func([sha256.Size]byte) error {
	return func(digest [sha256.Size]byte) error {
		if digest != expected {
			return errContentDiffers
		}
		return nil
	}
}
