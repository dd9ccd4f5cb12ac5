package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

const defaultMarkerName = "COMPLETE"

// validateSet checks the arguments of --set before anything is sent.
func (f *sendFlags) validateSet(arguments []string, hasMarkerFlag bool) error {
	switch {
	case !f.isSet && hasMarkerFlag:
		return newUsageError("--marker needs --set")
	case !f.isSet:
		return nil
	case len(arguments) != 1:
		return newUsageError("--set takes one DIRECTORY, not %d paths", len(arguments))
	case !config.IsFileName(f.markerName):
		return newUsageError("--marker %q is not a file name without a slash", f.markerName)
	}
	if info, err := os.Stat(arguments[0]); err == nil && !info.IsDir() { // listSources reports an error.
		return newUsageError("--set takes a directory, and %q is none", arguments[0])
	}
	return nil
}

// moveMarkerLast makes the marker of directory the last source, and adds an empty one if the directory has none.
func (l *sourceList) moveMarkerLast(directory, root, markerName string) (request *api.MarkerRequest, _ error) {
	absolutePath, path, err := resolveArgument(directory, root)
	if err != nil {
		return nil, err
	}
	request = &api.MarkerRequest{Source: api.Source{SourcePath: api.Path(filepath.Join(absolutePath, markerName)), Path: api.Path(filepath.Join(path, markerName))}}
	var sizeBytes int64
	if index := slices.IndexFunc(l.sources, func(source api.Source) bool { return source.Path == request.Path }); index >= 0 {
		request.Source, sizeBytes = l.sources[index], l.sizes[index]
		l.sources, l.sizes = slices.Delete(l.sources, index, index+1), slices.Delete(l.sizes, index, index+1)
	} else if _, err := os.Lstat(string(request.SourcePath)); err == nil {
		return nil, fmt.Errorf("the marker %q is not a regular file that can be sent", request.SourcePath)
	} else {
		request.EmptyModTime = l.newestModTime
	}
	l.sources, l.sizes = append(l.sources, request.Source), append(l.sizes, sizeBytes)
	return request, nil
}

// sendMarker follows the results of all other sources. A set that lacks a file gets no marker.
func sendMarker(ctx context.Context, client *api.Client, request api.MarkerRequest, report *sendReport) error {
	index := len(report.list.sources) - 1
	if report.countByState[fleet.FileFailed]+report.countByState[fleet.FileRefused] > 0 {
		return report.printResult(api.File{
			Path: request.Path, SizeBytes: report.list.sizes[index], State: fleet.FileSkipped, Reason: "the marker needs every member: repeat the command",
		})
	}
	ids := make([]manifest.FileID, len(report.memberIDs))
	for index, text := range report.memberIDs {
		var err error
		if ids[index], err = manifest.ParseFileID(text); err != nil {
			return err
		}
	}
	request.Members = custody.AppendIDSet(nil, custody.NewIDSet(ids...))
	file, err := api.SendMarkerEndpoint.Call(ctx, client, request)
	if remote, isRemote := errors.AsType[*api.Error](err); isRemote {
		return report.handleEvent(index, api.SendEvent{Error: remote})
	} else if err != nil {
		return err
	}
	return report.handleEvent(index, api.SendEvent{File: &file})
}
