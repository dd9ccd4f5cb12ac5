package ingest

import (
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

// ReadBurst returns the contents of as many of the first sources as it has had time for. They are valid until release.
// An abandoned read keeps sources, so the caller must not change them.
func (o *Opener) ReadBurst(sourceFS vfs.FS, sources []ShortSource) (_ []ShortContent, release func()) {
	var totalBytes, maxBytes int64
	for _, source := range sources {
		totalBytes, maxBytes = totalBytes+source.SizeBytes, max(maxBytes, source.SizeBytes)
	}
	contents, memory := make([]ShortContent, 0, len(sources)), buffer.Acquire(int(totalBytes+maxBytes+1))
	err := o.runBriefly(sourceFS, sources[0].Path, func(fileSystem vfs.FS) {
		reader, free, start := vfs.NewShortReader(fileSystem), memory, time.Now()
		defer reader.Close()
		for index := 0; index < len(sources) && time.Since(start) < maxBurstReadTime; index++ {
			sizeBytes := sources[index].SizeBytes
			data, info := readShortFile(reader, sources[index].Path, nil, free[:2*sizeBytes+1])
			contents, free = append(contents, ShortContent{data, info}), free[sizeBytes:]
		}
	})
	if err != nil {
		return nil, func() {} // The read may still fill memory.
	}
	return contents, func() { buffer.Release(memory) }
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
