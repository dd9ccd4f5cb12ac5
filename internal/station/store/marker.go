package store

import (
	"context"
	"errors"

	"courier/internal/custody"
	"courier/internal/custody/dataset"
)

var (
	errBaseLacksSets = errors.New("the base runs release 0.4.0, which has no data sets: upgrade it first")
	errSetOnTrial    = errors.New("data sets need the station's upgrade to pass its trial first")
)

// AcceptMarker is [Station.Accept] for a file that the base delivers only after members. An unchanged file becomes a new
// version if its members have changed.
func (s *Station) AcceptMarker(ctx context.Context, request Request, members custody.IDSet) (_ Result, err error) {
	switch conditions := s.members.bundling.Load(); {
	case conditions == nil:
	case conditions.IsBaseIncapable:
		return Result{}, errBaseLacksSets
	case conditions.IsOnTrial && s.backlog.IsEmpty():
		return Result{}, errSetOnTrial
	}
	// The order is that in which a file moves, so none is missed.
	live := s.ListPendingIDs().Union(s.options.GetSettlement().Delivered)
	if request.DataSet, err = dataset.Encode(request.Path, members, live); err != nil {
		return Result{}, err
	}
	request.PredatesStore = false // The base must wait for the answers about the members.
	return s.Accept(ctx, request)
}

// compareDataSet precedes the comparison of the contents. Only Again turns an unchanged marker into an ordinary file.
func (a *acceptance) compareDataSet() {
	if a.DataSet == "" && !a.Again && a.latest.MatchesAttributes(a.Info) {
		a.DataSet = a.latest.DataSet
	} else if a.DataSet != "" && a.DataSet != a.latest.DataSet {
		a.Again = true // The base would drop an identical file.
	}
}
