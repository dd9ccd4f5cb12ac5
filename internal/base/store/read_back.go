package store

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

const (
	readBackChunkBytes = 1 << 20
	// maxConcurrentSegments keeps one file from taking all the memory of its pool.
	maxConcurrentSegments = 8
)

// readBack hashes what the device holds of data, which is synced and takes no more writes. If that
// is not the file's payload, the error wraps [tree.ErrReadBack].
func (s *Store) readBack(file *stagedFile, data vfs.File) error {
	check, err := manifest.NewHashCheck(file.Header, &file.secret)
	if err := cmp.Or(err, data.DropCache()); err != nil {
		return err
	}
	segmentBytes := file.PlainPieceBytes()
	if file.CheckpointBytes() == 0 {
		segmentBytes = file.SizeBytes
	}
	group, ctx := errgroup.WithContext(s.lifetime)
	group.SetLimit(maxConcurrentSegments)
	for start := int64(0); start < file.SizeBytes; start += segmentBytes {
		group.Go(func() error {
			return s.selectPool(file).hashRange(ctx, data, start, min(start+segmentBytes, file.SizeBytes), check.AddContent)
		})
	}
	err = group.Wait()
	return tree.ClassifyReadBackError(err, check.Matches())
}

// hashRange reserves memory for one chunk at a time, so that the files of the pool take turns.
func (p *assemblyPool) hashRange(ctx context.Context, data vfs.File, start, end int64, addContent func([]byte, int64)) error {
	for offset := start; offset < end; offset += readBackChunkBytes {
		chunkBytes := min(readBackChunkBytes, end-offset)
		if err := p.memory.Acquire(ctx, chunkBytes); err != nil {
			return err
		}
		chunk := buffer.Acquire(int(chunkBytes))
		readBytes, err := data.ReadBulkAt(chunk, offset)
		addContent(chunk[:readBytes], offset)
		buffer.Release(chunk)
		p.memory.Release(chunkBytes)
		if err != nil {
			return err
		}
	}
	return nil
}
