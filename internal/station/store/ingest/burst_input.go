package ingest

import (
	"time"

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

// ReadBurst returns the contents of as many of the first sources as it has had time for. One that needs care is nil.
// An abandoned read keeps sources, so the caller must not change them.
func (o *Opener) ReadBurst(sourceFS vfs.FS, sources []ShortSource) []*ShortFile {
	var totalBytes, maxBytes int64
	for _, source := range sources {
		totalBytes, maxBytes = totalBytes+source.SizeBytes, max(maxBytes, source.SizeBytes)
	}
	files := make([]*ShortFile, 0, len(sources))
	read := func(fileSystem vfs.FS) error {
		memory, start := make([]byte, totalBytes+maxBytes+1), time.Now()
		for index := 0; index < len(sources) && time.Since(start) < maxBurstReadTime; index++ {
			sizeBytes := sources[index].SizeBytes
			files = append(files, readShortFile(fileSystem, sources[index].Path, nil, memory[:2*sizeBytes+1]))
			memory = memory[sizeBytes:]
		}
		return nil
	}
	var err error
	if runner, canHang := sourceFS.(BurstRunner); canHang {
		err = runner.RunBriefly(sources[0].Path, read)
	} else {
		err = read(o.getSourceFS(sourceFS))
	}
	if err != nil {
		return nil
	}
	return files
}
