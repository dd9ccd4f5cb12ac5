package store

import (
	"context"
	"errors"
	"path"
	"regexp"
	"strings"

	"courier/internal/custody"
	"courier/internal/custody/dataset"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

var (
	errBaseLacksSets = errors.New("the base runs release 0.4.0, which has no data sets: upgrade it first")
	errSetOnTrial    = errors.New("data sets need the station's upgrade to pass its trial first")

	globCharacterPattern = regexp.MustCompile(`[*?\[\]{}\\]`)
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
	live := s.StartListing(history.Filter{}).listed.Union(s.options.GetSettlement().Delivered)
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

// ListUnannounced returns the newest version of each other path in the directory of markerPath, at any depth, if that
// is pending or was accepted since the previous marker.
func (s *Station) ListUnannounced(ctx context.Context, markerPath string) (map[string]manifest.FileID, error) {
	previous, err := s.GetLatest(markerPath)
	if err != nil {
		return nil, err
	}
	filter, prefix := history.Filter{SkipsVersionLookup: true}, ""
	if directory := path.Dir(markerPath); directory != "." {
		prefix = directory + "/"
		filter.Pattern, _ = history.ParsePattern("/" + globCharacterPattern.ReplaceAllString(directory, `\$0`)) // After an error it matches all.
	}
	idsByPath, versionsByPath := map[string]manifest.FileID{}, map[string]uint64{}
	err = s.ListFiles(ctx, filter, func(file *File) error {
		isAnnounced := previous != nil && file.IsSettled() && file.AcceptedAt < previous.AcceptedAt
		if strings.HasPrefix(file.Path, prefix) && file.Path != markerPath && !isAnnounced && file.Version >= versionsByPath[file.Path] {
			idsByPath[file.Path], versionsByPath[file.Path] = file.ID, file.Version
		}
		return nil
	})
	return idsByPath, err
}
