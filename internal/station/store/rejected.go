package store

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/store/backlog"
)

// VisitEarlierManifests visits the readable manifests of the pending payloads that another key may have signed.
// A run has one key, so it skips the rest of a run once isCurrentKey is true for a manifest that the run itself stored.
func (s *Station) VisitEarlierManifests(ctx context.Context, isCurrentKey func(*manifest.Manifest) bool, visit func(*manifest.Manifest)) (err error) {
	var sources []*source
	s.mutex.Lock()
	for id, src := range s.sources.All {
		if id.Epoch != s.epoch && src.status == statusPending {
			sources = append(sources, src)
		}
	}
	s.mutex.Unlock()
	hasCurrentKey := map[fleet.Epoch]bool{}
	for _, src := range sources {
		if hasCurrentKey[src.ID.Epoch] || ctx.Err() != nil {
			continue
		}
		switch m, readErr := s.getStoredManifest(src); {
		case readErr != nil:
			err = readErr
		case !isCurrentKey(m):
			visit(m)
		case src.manifestBytes > 0 && strings.HasSuffix(src.spool.name, "-"+src.ID.Epoch.String()+spoolSuffix):
			hasCurrentKey[src.ID.Epoch] = true
			s.currentKeyRuns.Store(src.ID.Epoch, true)
		}
	}
	for _, bundle := range s.backlog.ListBundles() {
		if bundle.ID.Epoch == s.epoch || hasCurrentKey[bundle.ID.Epoch] || ctx.Err() != nil {
			continue
		}
		if m, readErr := s.backlog.ReadManifest(bundle.ID); readErr != nil {
			err = readErr
		} else if hasCurrentKey[bundle.ID.Epoch] = isCurrentKey(m); !hasCurrentKey[bundle.ID.Epoch] {
			visit(m)
		}
	}
	return errors.Join(err, ctx.Err())
}

// listPendingSources returns the versions among the payloads ids that still travel, and the IDs of the increments.
func (s *Station) listPendingSources(ids []manifest.FileID) (versions []*source, incrementIDs []manifest.FileID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		switch src := s.sources.Get(id); {
		case src == nil || src.status != statusPending:
		case src.isVersion():
			versions = append(versions, src)
		default:
			incrementIDs = append(incrementIDs, id)
		}
	}
	return versions, incrementIDs
}

// ReplacePayloads stores the versions among the payloads ids again, whole and under the present keys. They keep their
// file IDs, and [Station.ReviewDeltas] expires the old payloads. The members of a bundle enter a new one.
// The result lists the increments among ids.
// Calls must not overlap with each other or with [Station.ReviewDeltas].
func (s *Station) ReplacePayloads(ctx context.Context, ids []manifest.FileID) Review {
	selected := custody.NewIDSet(ids...)
	s.backlog.RetireBundles(func(bundle backlog.Bundle) bool { return selected.Contains(bundle.ID) })
	versions, incrementIDs := s.listPendingSources(ids)
	var refused *source
	for _, version := range s.selectReplaceable(versions) {
		if ctx.Err() != nil || refused != nil && version.SizeBytes >= refused.SizeBytes {
			continue
		}
		if err := s.replaceVersion(ctx, version); errors.Is(err, piece.ErrQuotaExceeded) {
			refused = version
		} else if err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("cannot store a file again under the station's new key", "path", version.secret.Path, "error", err)
		}
	}
	return Review{Expired: incrementIDs, HasWorkLeft: len(versions)+len(incrementIDs) > 0}
}

// ListPendingPayloads returns the versions that travel under one of ids.
func (s *Station) ListPendingPayloads(ids []manifest.FileID) (files []File) {
	versions, _ := s.listPendingSources(ids)
	for _, version := range versions {
		files = append(files, version.describeFile())
	}
	return files
}

// ReissuePayload accepts the version that travels as id again, under a new file ID and in the same position among
// the versions of its path. The caller expires the old file.
func (s *Station) ReissuePayload(ctx context.Context, id manifest.FileID) error {
	versions, _ := s.listPendingSources([]manifest.FileID{id})
	if len(versions) == 0 {
		return fmt.Errorf("payload %s: %w", id, piece.ErrNotFound)
	}
	return s.reissueVersion(ctx, versions[0])
}
