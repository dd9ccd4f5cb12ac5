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

// walkSet is walkSources for a data set, whose marker is the last batch.
func (f *sendFlags) walkSet(ctx context.Context, directory, nodeDirectory string, visit func(sourceBatch)) error {
	list, err := listSources(ctx, []string{directory}, f.root, nodeDirectory)
	if err != nil {
		return err
	}
	markerBatch, err := list.takeMarker(directory, f.root, f.markerName)
	if err != nil {
		return err
	}
	visit(sourceBatch{excluded: list.excluded})
	for first := 0; first < len(list.sources); first += sendBatchSize {
		end := min(first+sendBatchSize, len(list.sources))
		visit(sourceBatch{sources: list.sources[first:end], sizes: list.sizes[first:end]})
	}
	visit(markerBatch)
	return nil
}

// takeMarker removes the marker of directory from the sources and returns it, or an empty one if the directory has none.
func (l *sourceList) takeMarker(directory, root, markerName string) (sourceBatch, error) {
	absolutePath, path, err := resolveArgument(directory, root)
	if err != nil {
		return sourceBatch{}, err
	}
	request := &api.MarkerRequest{Source: api.Source{SourcePath: api.Path(filepath.Join(absolutePath, markerName)), Path: api.Path(filepath.Join(path, markerName))}}
	var sizeBytes int64
	if index := slices.IndexFunc(l.sources, func(source api.Source) bool { return source.Path == request.Path }); index >= 0 {
		request.Source, sizeBytes = l.sources[index], l.sizes[index]
		l.sources, l.sizes = slices.Delete(l.sources, index, index+1), slices.Delete(l.sizes, index, index+1)
	} else if _, err := os.Lstat(string(request.SourcePath)); err == nil {
		return sourceBatch{}, fmt.Errorf("the marker %q is not a regular file that can be sent", request.SourcePath)
	} else {
		request.EmptyModTime = l.newestModTime
	}
	return sourceBatch{sources: []api.Source{request.Source}, sizes: []int64{sizeBytes}, marker: request}, nil
}

// sendMarker follows the results of all other sources. A set that lacks a file gets no marker.
func sendMarker(ctx context.Context, client *api.Client, batch sourceBatch, report *sendReport) error {
	request := *batch.marker
	if report.countByState[fleet.FileFailed]+report.countByState[fleet.FileRefused] > 0 {
		return report.printResult(api.File{
			Path: request.Path, SizeBytes: batch.sizes[0], State: fleet.FileSkipped, Reason: "the marker needs every member: repeat the command",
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
		return report.handleEvent(batch, []int64{0}, api.SendEvent{Error: remote})
	} else if err != nil {
		return err
	}
	return report.handleEvent(batch, []int64{0}, api.SendEvent{File: &file})
}
