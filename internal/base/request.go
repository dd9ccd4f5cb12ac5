package base

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
)

// changeRequests implements [api.RequestEndpoint].
func (s *Service) changeRequests(ctx context.Context, request api.FileRequest) ([]api.RequestedFile, error) {
	s.requestMutex.Lock()
	defer s.requestMutex.Unlock()
	request.FileQuery = s.resolveDestination(request.FileQuery)
	files, ids, err := s.selectRequestedFiles(ctx, request)
	if err != nil {
		return nil, err
	}
	if !request.IsUnarchived && len(request.IDs) == 0 { // A query would also select other files.
		var selectors []api.RequestedFile
		selectors, err = s.changeSelectors(request)
		files = append(files, selectors...)
	}
	if err != nil || request.Action == api.RequestList {
		return files, err
	}
	fulfilled, err := s.findFulfilledResends()
	if err != nil {
		return nil, err
	}
	if request.Action == api.RequestResend {
		if err := s.deliveries.RecordResendRequest(ids); err != nil {
			return nil, fmt.Errorf("save the request: %w", err)
		}
	}
	s.Node.WithState(func(state *node.State) {
		state.Ledger.ChangeRequests(func(all *custody.Request) {
			all.Expedite = all.Expedite.Subtract(state.Ledger.Settled()).Subtract(ids)
			all.Resend = all.Resend.Subtract(fulfilled).Subtract(ids)
			switch request.Action {
			case api.RequestExpedite:
				all.Expedite = all.Expedite.Union(ids)
			case api.RequestResend:
				all.Resend = all.Resend.Union(ids)
			}
		})
	})
	covered, err := s.applyStandingPatterns()
	if count := ids.Len() - ids.Subtract(covered).Len(); count > 0 && request.Action == api.RequestCancel {
		err = errors.Join(err, fmt.Errorf("a standing pattern still expedites %d of the selected files; see 'courier request list'", count))
	}
	return files, errors.Join(err, s.Node.Flush())
}

// selectRequestedFiles returns the files that match request and to which its action can apply.
func (s *Service) selectRequestedFiles(ctx context.Context, request api.FileRequest) ([]api.RequestedFile, custody.IDSet, error) {
	var (
		expedited, resendRequested custody.IDSet
		files                      []api.RequestedFile
		ids                        []manifest.FileID
	)
	s.Node.WithState(func(state *node.State) {
		expedited, resendRequested = state.Ledger.ExpediteRequested(), state.Ledger.ResendRequested()
	})
	failures, err := s.listFailures()
	if err != nil {
		return nil, custody.IDSet{}, err
	}
	replacements, unarchived := s.listReplacements(), s.Node.ListUnarchived()
	var lost custody.IDSet
	if request.IsUnarchived {
		if lost, err = s.deliveries.SelectLost(ctx, unarchived); err != nil {
			return nil, custody.IDSet{}, err
		}
	}
	selectsOpenRequests := request.Action == api.RequestList || request.Action == api.RequestCancel
	selectedIDs := slices.Sorted(slices.Values(request.IDs))
	query := request.FileQuery
	if selectsOpenRequests { // A request names the replacement of a file, and a listing the file.
		query.IDs = new(expedited.Union(resendRequested).Union(custody.NewIDSet(slices.Collect(maps.Keys(replacements))...)))
	}
	err = s.ListFiles(ctx, query, func(file api.File) error {
		if _, isSelected := slices.BinarySearch(selectedIDs, file.ID); len(selectedIDs) > 0 && !isSelected {
			return nil
		}
		if file.ID == "" { // never accepted
			return nil
		}
		id, err := manifest.ParseFileID(file.ID)
		if err != nil {
			return err
		}
		if replacement, isReplaced := replacements[id]; isReplaced && file.State != fleet.FileDelivered {
			id = replacement
		}
		action := request.Action
		if selectsOpenRequests && expedited.Contains(id) {
			action = api.RequestExpedite
		} else if selectsOpenRequests && resendRequested.Contains(id) {
			action = api.RequestResend
		}
		isSettled := file.State == fleet.FileDelivered || file.State == fleet.FileExpired
		canApply := action == api.RequestExpedite && !isSettled
		switch {
		case action != api.RequestResend || !isSettled:
		case !id.IsFile(): // No station has accepted an abandoned growing file.
		case request.Action != api.RequestCancel && file.Reason == api.ResentReason: // Its station answers only a request for the resend.
		case request.Action == api.RequestList && file.State == fleet.FileExpired:
			var isResent bool
			isResent, err = s.isExpiredFileResent(id, &file)
			canApply = !isResent
		case request.IsUnarchived:
			canApply = lost.Contains(id)
		default:
			canApply, err = s.deliveries.IsNewestVersion(id)
			canApply = canApply || selectsOpenRequests && unarchived.Contains(id)
		}
		if canApply {
			if request.Action == api.RequestCancel {
				action = api.RequestCancel
			}
			file.Reason = failures[id]
			files, ids = append(files, api.RequestedFile{File: file, Request: action}), append(ids, id)
		}
		return err
	})
	return files, custody.NewIDSet(ids...), err
}

// findFulfilledResends returns the requested files that have had their delivery, or whose path has a newer version.
// An older ID stays requested while it stands in for one that its station has lost.
func (s *Service) findFulfilledResends() (custody.IDSet, error) {
	var open, unarchived custody.IDSet
	s.Node.WithState(func(state *node.State) {
		open, unarchived = state.Ledger.ResendRequested().SelectFiles(), state.Ledger.ListUnarchived()
	})
	var ids []manifest.FileID
	for id := range open.Subtract(unarchived).All() { // The request for an unarchived file ends when its resend is archived.
		if isFulfilled, err := s.deliveries.IsRequestFulfilled(id); err != nil {
			return custody.IDSet{}, err
		} else if isFulfilled {
			ids = append(ids, id)
		}
	}
	fulfilled := custody.NewIDSet(ids...)
	alternativeIDs, err := s.listAlternativeIDs(s.selectUnknownToStations(open.Subtract(fulfilled)))
	return fulfilled.Subtract(custody.NewIDSet(alternativeIDs...)), err
}
