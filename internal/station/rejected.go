package station

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/format/display"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/store"
)

const (
	// rejectionRetryInterval separates the searches for rejected payloads after a manifest was unreadable.
	rejectionRetryInterval = time.Minute
	// reissueBatchBytes limits the reissued files whose originals have not expired yet.
	reissueBatchBytes = 64 << 20
)

// rejectedPayloads has the pending payloads whose manifests the fleet rejects.
type rejectedPayloads struct {
	mutex sync.Mutex
	// keyringChanged is closed when ids is outdated. It is nil before the first search.
	keyringChanged <-chan struct{}
	ids            []manifest.FileID
	// members is [store.Bundling.Rejected]. Each search makes a new map.
	members map[manifest.FileID]custody.IDSet
	// retryUptime is zero unless the last search was incomplete.
	retryUptime time.Duration
	// reissueMutex serializes the reissues.
	reissueMutex sync.Mutex
}

// listRejectedPayloads may include payloads that have been settled since the keyring last changed.
func (s *Service) listRejectedPayloads(ctx context.Context) []manifest.FileID {
	r := &s.rejected
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isOutdated := r.keyringChanged == nil || r.retryUptime != 0 && s.Clock.Uptime() >= r.retryUptime
	select {
	case <-r.keyringChanged:
		isOutdated = true
	default:
	}
	if !isOutdated {
		return r.ids
	}
	keyring := s.Node.Keyring
	r.keyringChanged, r.ids, r.retryUptime = keyring.WatchChanges(), nil, 0
	r.members = map[manifest.FileID]custody.IDSet{{}: s.listMembersBeyondCutOff()}
	err := s.store.VisitEarlierManifests(ctx, s.isSignedByOwnKey, func(m *manifest.Manifest) {
		isValid := m.Verify(keyring) == nil
		if !isValid {
			r.ids = append(r.ids, m.ID)
		}
		if !m.ID.IsBundle() {
			return
		}
		// Relays carry any bundle of a revoked key, and the base applies the cut-off to each member.
		var members custody.IDSetBuilder
		generation := keyring.FindSignerGeneration(m)
		for id := range s.store.Members().GetMembers(m.ID).All() {
			if !isValid || keyring.IsBeyondCutOff(id, generation) {
				members.AddRange(id, 1)
			}
		}
		r.members[m.ID] = members.Build()
	})
	if err != nil {
		r.retryUptime = s.Clock.Uptime() + rejectionRetryInterval
	}
	return r.ids
}

func (s *Service) listRejectedMembers(ctx context.Context) map[manifest.FileID]custody.IDSet {
	s.listRejectedPayloads(ctx)
	s.rejected.mutex.Lock()
	defer s.rejected.mutex.Unlock()
	return s.rejected.members
}

func (s *Service) isSignedByOwnKey(m *manifest.Manifest) bool {
	message, signature := m.SplitSignature()
	return ed25519.Verify(s.Identity.PublicKey, message, signature)
}

// hasFirstKey reports that the fleet has never given the station another key, so that a rejected payload comes from
// another fleet. Any other may be one that an operator has cut off, and needs an operator's approval.
func (s *Service) hasFirstKey() bool { return s.Identity.Generation <= 1 }

// replaceForeignPayloads stores the files again that were accepted before the station moved to this fleet.
func (s *Service) replaceForeignPayloads(ctx context.Context) {
	ids := s.listRejectedPayloads(ctx)
	if len(ids) == 0 || !s.hasFirstKey() {
		return
	}
	s.review.mutex.Lock()
	defer s.review.mutex.Unlock()
	review := s.store.ReplacePayloads(ctx, ids)
	if !review.HasWorkLeft {
		s.rejected.mutex.Lock()
		s.rejected.ids = nil
		s.rejected.mutex.Unlock()
	}
	if len(review.Expired) == 0 {
		return
	}
	if err := s.publishExpiry(review.Expired, nil); err != nil {
		s.Logger.Warn("cannot save the expiry of the increments of an earlier fleet", "error", err)
	}
}

// listRevokedFiles returns the pending files that only a reissue can deliver, the oldest first.
func (s *Service) listRevokedFiles(ctx context.Context) []store.File {
	if s.hasFirstKey() {
		return nil
	}
	s.updateBundling(ctx)
	files, err := s.store.ListHeldMembers()
	if err != nil {
		s.Logger.Warn("cannot list the files of rejected bundles", "error", err)
	}
	files = append(files, s.store.ListPendingPayloads(s.listRejectedPayloads(ctx))...)
	slices.SortFunc(files, func(a, b store.File) int { return cmp.Or(cmp.Compare(a.AcceptedAt, b.AcceptedAt), a.ID.Compare(b.ID)) })
	return files
}

func (s *Service) addRevocationStatus(status *api.Status) {
	if s.hasFirstKey() {
		return
	}
	s.updateBundling(context.Background())
	if count := len(s.store.ListPendingPayloads(s.listRejectedPayloads(context.Background()))) + int(s.store.Members().GetHeldIDs().Len()); count > 0 {
		status.AddWarning("files_revoked", "no node accepts %s that an earlier key of this station has signed: run 'courier recover'",
			display.FormatCount(count, "file"))
	}
}

// ReissueRevoked implements [api.ReissueEndpoint].
func (s *Service) ReissueRevoked(ctx context.Context, request api.ReissueRequest) (described []api.File, _ error) {
	s.rejected.reissueMutex.Lock()
	defer s.rejected.reissueMutex.Unlock()
	selectedIDs := slices.Sorted(slices.Values(request.IDs))
	var selected []store.File
	var members custody.IDSetBuilder
	defer func() { s.store.Members().ApproveMembers(members.Build()) }()
	s.updateBundling(ctx)
	held := s.store.Members().GetHeldIDs()
	for _, file := range s.listRevokedFiles(ctx) {
		if _, isSelected := slices.BinarySearch(selectedIDs, file.ID.String()); isSelected && held.Contains(file.ID) {
			members.AddRange(file.ID, 1) // No signature has its ID, so it keeps that.
			described = append(described, s.describeFile(&file))
		} else if isSelected {
			selected = append(selected, file)
		}
		if len(selectedIDs) == 0 {
			described = append(described, s.describeFile(&file))
		}
	}
	for len(selected) > 0 {
		var ids []string
		var err error
		for batchBytes := int64(0); len(selected) > 0 && batchBytes < reissueBatchBytes; selected = selected[1:] {
			if err = s.store.ReissuePayload(ctx, selected[0].PayloadID); err != nil {
				err = fmt.Errorf("reissue %q: %w", selected[0].Path, err)
				break
			}
			ids, batchBytes = append(ids, selected[0].ID.String()), batchBytes+selected[0].SizeBytes
		}
		expired, expiryErr := s.ExpireFiles(ctx, ids)
		described = append(described, expired...)
		if expiryErr != nil || err != nil && (len(ids) == 0 || !errors.Is(err, piece.ErrQuotaExceeded)) {
			return described, errors.Join(err, expiryErr)
		}
	}
	return described, nil
}

// reissueIfRevoked replaces result if it names a file that no node accepts. The send is the operator's approval.
func (s *Service) reissueIfRevoked(ctx context.Context, result *store.Result) error {
	if !result.IsDuplicate || result.IsSettled() || s.hasFirstKey() {
		return nil
	}
	if s.updateBundling(ctx); s.store.Members().GetHeldIDs().Contains(result.ID) {
		s.store.Members().ApproveMembers(custody.NewIDSet(result.ID))
	}
	if !slices.Contains(s.listRejectedPayloads(ctx), result.PayloadID) {
		return nil
	}
	if _, err := s.ReissueRevoked(ctx, api.ReissueRequest{IDs: []string{result.ID.String()}}); err != nil {
		return err
	}
	latest, err := s.store.GetLatest(result.Path)
	if latest != nil {
		*result = store.Result{File: *latest}
	}
	return err
}
