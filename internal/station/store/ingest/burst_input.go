package ingest

import (
	"context"
	"io/fs"
	"time"

	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

const (
	// maxBurstReadTime ends the sequential reads of a burst. A slower device needs concurrent ones.
	maxBurstReadTime = 250 * time.Millisecond
)

// A BurstRunner is a [Request.FS] whose operations can hang.
type BurstRunner interface {
	// RunBriefly is [TimedRunner.RunWithTimeout] for an operation on many files beside path. It gives up within seconds, and
	// does not block later operations on them.
	RunBriefly(path string, operation func(vfs.FS) error) error
}

// ShortSource is a path at which the caller has found a regular file of SizeBytes.
type ShortSource struct {
	Path      string
	SizeBytes int64
}

// ShortContent is what a source had under the stamp of Info. It is zero for one that needs care.
type ShortContent struct {
	Data []byte
	Info fs.FileInfo
}

// NewInput returns the content as the input of request.
func (c ShortContent) NewInput(ctx context.Context, request Request) *Input {
	return &Input{Request: request, Context: ctx, File: &shortFile{content: c.Data, Info: c.Info}, Info: c.Info}
}

// Burst is the result of [Opener.ReadBurst].
type Burst struct {
	// Contents belong to as many of the first sources as there was time for.
	Contents []ShortContent
	// Data is the concatenation of their bytes.
	Data []byte
}

// Release ends the use of the contents.
func (b Burst) Release() { buffer.Release(b.Data) }

// ReadBurst reads sources in order. An abandoned read keeps sources, so the caller must not change them.
func (o *Opener) ReadBurst(sourceFS vfs.FS, sources []ShortSource) Burst {
	var totalBytes, maxBytes int64
	for _, source := range sources {
		totalBytes, maxBytes = totalBytes+source.SizeBytes, max(maxBytes, source.SizeBytes)
	}
	b := Burst{make([]ShortContent, 0, len(sources)), buffer.Acquire(int(totalBytes + maxBytes + 1))[:0]}
	err := o.runBriefly(sourceFS, sources[0].Path, func(fileSystem vfs.FS) {
		reader, start := vfs.NewShortReader(fileSystem), time.Now()
		defer reader.Close()
		for index := 0; index < len(sources) && time.Since(start) < maxBurstReadTime; index++ {
			content := readShortFile(reader, sources[index].Path, nil, b.Data[len(b.Data):][:2*sources[index].SizeBytes+1])
			b.Contents, b.Data = append(b.Contents, content), b.Data[:len(b.Data)+len(content.Data)]
		}
	})
	if err != nil {
		return Burst{} // The read may still fill b.
	}
	return b
}

func (o *Opener) runBriefly(sourceFS vfs.FS, path string, operation func(vfs.FS)) error {
	if runner, canHang := sourceFS.(BurstRunner); canHang {
		return runner.RunBriefly(path, func(fileSystem vfs.FS) error {
			operation(fileSystem)
			return nil
		})
	}
	operation(o.getSourceFS(sourceFS))
	return nil
}
