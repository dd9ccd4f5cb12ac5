package api

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"courier/internal/format/wire"
	"courier/internal/station/store/ingest"
)

const (
	// acceptConcurrency limits the files of one request that are in
	// acceptance at once, and so can share a group commit.
	acceptConcurrency = 512
	// progressStepBytes is the distance between the progress events of a file.
	progressStepBytes = 8 << 20
)

// Source is a file to accept.
type Source struct {
	// SourcePath is the absolute path from which the daemon reads the file.
	SourcePath Path `json:"source_path"`
	// Path is the slash-separated relative path under which the base delivers it.
	Path Path `json:"path"`
}

// SendOptions apply to every file of a [SendRequest].
type SendOptions struct {
	// Priority is "urgent", "normal" or "bulk"; empty means "normal".
	Priority string `json:"priority,omitempty"`
	// LossTolerance overrides the configured loss tolerance unless it is nil.
	LossTolerance *int `json:"loss_tolerance,omitempty"`
	// Again delivers a file even if the same version was accepted before.
	Again bool `json:"again,omitempty"`
}

// SendRequest offers a batch of files to a station.
type SendRequest struct {
	SendOptions
	Sources []Source `json:"sources"`
	// Sizes, unless it is empty, has the size with which the client has found each source to be a regular file.
	Sizes []int64 `json:"sizes,omitempty"`
	// IsBrief leaves out the fields of each [SendEvent.File] that only JSON output shows.
	IsBrief bool `json:"brief,omitempty"`
}

// MarshalBinary implements [encoding.BinaryMarshaler]. JSON takes a tenth of the acceptance of a small file.
func (r SendRequest) MarshalBinary() ([]byte, error) {
	others, err := json.Marshal(SendRequest{SendOptions: r.SendOptions, IsBrief: r.IsBrief})
	b := wire.AppendList(wire.AppendBytes(make([]byte, 0, 128*len(r.Sources)), others), r.Sources, func(b []byte, source Source) []byte {
		return wire.AppendBytes(wire.AppendBytes(b, string(source.SourcePath)), string(source.Path))
	})
	return wire.AppendList(b, r.Sizes, wire.AppendSize), err
}

// UnmarshalBinary reverses [SendRequest.MarshalBinary].
func (r *SendRequest) UnmarshalBinary(encoded []byte) error {
	d := wire.NewDecoder(encoded)
	err := json.Unmarshal(d.ReadBytes(), r)
	r.Sources = wire.ReadList(d, func(d *wire.Decoder) Source { return Source{Path(d.ReadString()), Path(d.ReadString())} })
	r.Sizes = wire.ReadList(d, (*wire.Decoder).ReadSize)
	return errors.Join(err, d.Finish())
}

// SendEvent reports on Sources[Index]: its acceptance if File is set, its
// failure if Error is set, and otherwise its progress. In answer to a brief request with
// sizes, it may instead report that the sources at Indexes are new files with those sizes and IDs.
type SendEvent struct {
	Index     int      `json:"index"`
	ReadBytes int64    `json:"read_bytes,omitempty"`
	File      *File    `json:"file,omitempty"`
	Error     *Error   `json:"error,omitempty"`
	Indexes   []int    `json:"indexes,omitempty"`
	IDs       []string `json:"ids,omitempty"`
}

// acceptFiles accepts the sources of request concurrently, and continues past a file that fails.
func acceptFiles(ctx context.Context, node Node, request SendRequest, emit func(SendEvent) error) error {
	if request.Priority == "" {
		request.Priority = "normal"
	}
	remaining := acceptShortFiles(ctx, node, request, emit)
	group, groupContext := errgroup.WithContext(ctx)
	throttle := ingest.NewThrottle()
	var startedCount atomic.Int64
	for range min(acceptConcurrency, len(remaining)) { // A goroutine for each file would grow a new stack each time.
		group.Go(func() (err error) {
			for err == nil {
				position := int(startedCount.Add(1)) - 1
				if err = groupContext.Err(); err != nil || position >= len(remaining) {
					break
				}
				index, sizeBytes := remaining[position], int64(-1)
				if index < len(request.Sizes) {
					sizeBytes = request.Sizes[index]
				}
				err = throttle.RunAcceptance(groupContext, sizeBytes, func() error { return acceptFile(groupContext, node, request, index, emit) })
			}
			return err
		})
	}
	return group.Wait()
}

// acceptShortFiles returns the indexes of the sources that it has not accepted.
func acceptShortFiles(ctx context.Context, node Node, request SendRequest, emit func(SendEvent) error) (remaining []int) {
	isAccepted := make([]bool, len(request.Sources))
	node.AcceptShortFiles(ctx, request, func(event SendEvent) {
		for _, index := range event.Indexes {
			isAccepted[index] = true
		}
		if event.File != nil {
			isAccepted[event.Index] = true
			request.shortenFile(event.File)
		}
		_ = emit(event) // A broken connection ends ctx.
	})
	for index := range request.Sources {
		if !isAccepted[index] {
			remaining = append(remaining, index)
		}
	}
	return remaining
}

// shortenFile applies r.IsBrief.
func (r *SendRequest) shortenFile(file *File) {
	if r.IsBrief {
		*file = File{ID: file.ID, Path: file.Path, SizeBytes: file.SizeBytes, State: file.State, Reason: file.Reason, Duplicate: file.Duplicate}
	}
}

// acceptFile returns only the errors that end the whole request.
func acceptFile(ctx context.Context, node Node, request SendRequest, index int, emit func(SendEvent) error) error {
	var reportedStep atomic.Int64
	file, err := node.AcceptFile(ctx, request.Sources[index], request.SendOptions, func(readBytes int64) {
		if step := readBytes / progressStepBytes; reportedStep.Swap(step) != step {
			_ = emit(SendEvent{Index: index, ReadBytes: readBytes}) // The final event reports a broken connection.
		}
	})
	switch {
	case err == nil:
		request.shortenFile(&file)
		return emit(SendEvent{Index: index, File: &file})
	case errors.Is(err, ErrWrongRole) || ctx.Err() != nil:
		return err
	default:
		return emit(SendEvent{Index: index, Error: encodeError(err)})
	}
}
