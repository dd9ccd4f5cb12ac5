package station

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/dataset"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/station/store"
	"courier/internal/storage/vfs"
)

// acceptMarker implements [api.SendMarkerEndpoint].
func (s *Service) acceptMarker(ctx context.Context, marker api.MarkerRequest) (api.File, error) {
	d := wire.NewDecoder(marker.Members)
	members := custody.ReadIDSet(d)
	if err := d.Finish(); err != nil {
		return api.File{}, fmt.Errorf("%w: members: %w", api.ErrInvalidRequest, err)
	}
	return s.acceptSource(ctx, marker.Source, marker.SendOptions, func(request store.Request) (store.Result, error) {
		if !marker.EmptyModTime.IsZero() {
			request.FS = vfs.NewMemory()
			err := errors.Join(vfs.MkdirAllSynced(request.FS, filepath.Dir(request.SourcePath), 0o700),
				vfs.WriteFileAtomic(request.FS, request.SourcePath, nil, 0o600), request.FS.Chtimes(request.SourcePath, marker.EmptyModTime))
			if err != nil {
				return store.Result{}, err
			}
		}
		return s.store.AcceptMarker(ctx, request, members)
	})
}

// addDataSet does nothing unless file is a marker.
func (s *Service) addDataSet(described *api.File, file *store.File) {
	set, isMarker := dataset.Decode(file.DataSet)
	if !isMarker {
		return
	}
	var missing, problems custody.IDSet
	s.Node.WithState(func(state *node.State) {
		missing = set.Required.Subtract(state.Ledger.Delivered())
		problems = missing.Intersect(state.Ledger.Settled())
	})
	var resentIDs, lostIDs []manifest.FileID
	for id := range problems.All() {
		if _, isResent := s.store.FindResend(id); isResent {
			resentIDs = append(resentIDs, id)
		}
	}
	for _, lost := range s.store.ListLost() {
		lostIDs = append(lostIDs, lost.ID)
	}
	role.AddDataSet(described, set, missing.Subtract(custody.NewIDSet(resentIDs...)), problems.Union(custody.NewIDSet(lostIDs...)), func(id manifest.FileID) api.MissingMember {
		if member, _ := s.store.GetFile(id); member != nil { // After an error the ID names it.
			return api.MissingMember{Path: api.Path(member.Path), State: member.State}
		}
		return api.MissingMember{State: fleet.FileExpired}
	})
}
