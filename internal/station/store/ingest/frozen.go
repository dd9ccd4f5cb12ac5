package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"courier/internal/station/store/snapshot"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

const (
	FrozenBlockBytes = 32 << 10
	frozenReadBytes  = 8 * FrozenBlockBytes
	// maxCapturedBytes limits both the volatile blocks and the tail of a frozenFile.
	maxCapturedBytes = 4 << 20
	// maxFreezeCount limits the copies of one acceptance. Each finds more of the volatile blocks.
	maxFreezeCount = 4
	// A capture must stay valid for maxQuietTime, which keeps it out of a burst of writes such as a commit.
	// Each of the maxCaptureCount attempts halves that time.
	maxQuietTime    = 16 * time.Millisecond
	maxCaptureCount = 64
	// A first read is checked after each checkedBlockCount blocks, so that its repeat starts right after a commit.
	checkedBlockCount = 128
	// Such repeats end after maxCaptureCount, or when they have read the file maxFreezeCount times and minRepeatBytes.
	minRepeatBytes = 256 << 20
)

var errBlockChanged = fmt.Errorf("%w: it was overwritten during the copy", ErrChanged)

// A frozenFile is the content that a changing file had at one instant. A byte that is equal in a read before
// that instant and in a read after it is taken to have had that value in between. For most blocks the first
// read keeps a hash, and the second is the caller's. The volatile blocks and the tail would not last that
// long, so they are read twice in quick succession and kept in memory. See journal/consistent-snapshots.md.
type frozenFile struct {
	vfs.File
	seed   maphash.Seed
	hashes []uint64 // of each block before the tail
	// hashedBytes is the total of all first reads.
	hashedBytes int64
	// volatile has the first and the last block, and those that are expected to change, by index.
	volatile map[int][]byte
	tail     []byte
	info     fs.FileInfo

	// captureRelated, if not nil, is called between the two reads of each capture, to open other files at the same instant.
	captureRelated func() error
	// prepareRetry, if not nil, precedes each read after the first.
	prepareRetry func()
	// startRead, if not nil, precedes the first read of a copy. It returns a check that fails unless the bytes that
	// have been read since are those of the present instant. The copy then does not depend on two equal reads.
	startRead func() (check func() error, err error)
}

func newFrozenFile(file vfs.File) *frozenFile {
	return &frozenFile{File: file, seed: maphash.MakeSeed(), volatile: map[int][]byte{}}
}

// An unusableInstantError makes a [frozenFile] choose a later instant, as errBlockChanged does.
type unusableInstantError struct{ cause error }

func (e unusableInstantError) Error() string   { return fmt.Sprintf("%v: %v", ErrChanged, e.cause) }
func (e unusableInstantError) Unwrap() []error { return []error{e.cause, errBlockChanged} }

// UseUnchanged calls use with an input whose stamp must not change. A write through a mapping can leave the
// stamp as it is, so the input is also frozen unless it has no writer. On a memory-backed file system, that
// is true even of a mapping that is created during the copy.
func (in *Input) UseUnchanged(use func(*Input) error) error {
	space, err := in.FS.GetSpace(in.SourcePath)
	if err == nil && in.Expected == nil { // Otherwise the caller has looked for a writer since it read that stamp.
		var lease vfs.Lease
		if lease, err = in.FS.AcquireLease(in.SourcePath); err == nil {
			lease.Close()
		}
	}
	if err == nil && !space.IsMemoryBacked {
		return use(in)
	}
	var quietTime time.Duration
	if errors.Is(err, vfs.ErrHasWriter) {
		quietTime = maxQuietTime
	}
	return newFrozenFile(in.File).useInstants(in, quietTime, func(frozen *Input) error {
		if err := in.checkUnchanged(); err != nil {
			return err
		}
		frozen.unfrozen = in
		return use(frozen)
	})
}

// useFrozen calls use with the input as it was at one instant. If a block is overwritten before use has read
// it, useFrozen repeats the call with a later instant.
func (in *Input) useFrozen(use func(*Input) error) error {
	return newFrozenFile(in.File).useInstants(in, maxQuietTime, use)
}

// useInstants implements useFrozen. The first capture must stay valid for quietTime.
func (f *frozenFile) useInstants(in *Input, quietTime time.Duration, use func(*Input) error) (err error) {
	for attempt := range maxFreezeCount {
		if err := f.findInstant(in, quietTime, attempt > 0); err != nil {
			return err
		}
		err = use(&Input{Request: in.Request, Context: in.Context, File: f, Info: f.info, IsDatabase: in.IsDatabase})
		if !errors.Is(err, errBlockChanged) {
			break
		}
	}
	return err
}

// findInstant makes the first read of a copy, and repeats it while its check fails.
func (f *frozenFile) findInstant(in *Input, quietTime time.Duration, isRetry bool) (err error) {
	maxHashedBytes := f.hashedBytes + max(maxFreezeCount*in.Info.Size(), minRepeatBytes)
	for attempt := 0; attempt < maxCaptureCount && f.hashedBytes < maxHashedBytes; attempt++ {
		if (isRetry || attempt > 0) && f.prepareRetry != nil {
			f.prepareRetry()
		}
		check := func() error { return nil }
		if f.startRead != nil {
			if check, err = f.startRead(); err != nil {
				return err
			}
		}
		if err = f.hashBlocks(in.Context, check); err == nil {
			err = f.captureInstant(quietTime, check)
		}
		if !errors.Is(err, snapshot.ErrCommitted) {
			return err
		}
		time.Sleep(time.Millisecond) // The writes of one commit must not use up the attempts.
	}
	return fmt.Errorf("%w: %w", ErrChanged, err)
}

// hashBlocks sets f.hashes and the keys of f.volatile.
func (f *frozenFile) hashBlocks(ctx context.Context, check func() error) error {
	scratch := buffer.Acquire(frozenReadBytes)
	defer buffer.Release(scratch)
	hashes := make([]uint64, 0, len(f.hashes))
	for data := scratch; len(data) == len(scratch); {
		err := ctx.Err()
		if err == nil && len(hashes) > 0 && len(hashes)%checkedBlockCount == 0 {
			err = check()
		}
		if err != nil {
			return err
		}
		if data, err = f.readSource(scratch, len(hashes)); err != nil {
			return err
		}
		f.hashedBytes += int64(len(data))
		for block := range slices.Chunk(data[:len(data)-len(data)%FrozenBlockBytes], FrozenBlockBytes) {
			hashes = append(hashes, maphash.Bytes(f.seed, block))
		}
	}
	previous := f.hashes
	f.hashes = hashes
	f.selectVolatileBlocks(previous)
	return nil
}

// selectVolatileBlocks adds the blocks that differ from previousHashes, as far as they fit. For each of them it also
// adds two later blocks, which a writer that fills the file in sequence reaches next.
func (f *frozenFile) selectVolatileBlocks(previousHashes []uint64) {
	var changed, following []int
	for index := 1; index < min(len(f.hashes), len(previousHashes)); index++ {
		if f.hashes[index] != previousHashes[index] {
			changed = append(changed, index)
		} else if len(following) < 2*len(changed) {
			following = append(following, index)
		}
	}
	for _, index := range slices.Concat([]int{0, len(f.hashes) - 1}, changed, following) {
		if len(f.volatile) < maxCapturedBytes/FrozenBlockBytes {
			f.volatile[index] = nil
		}
	}
	maps.DeleteFunc(f.volatile, func(index int, _ []byte) bool { return index < 0 || index >= len(f.hashes) })
}

// captureInstant sets f.info, f.tail and the values of f.volatile. The instant is that of the read that finds
// the end of the file.
func (f *frozenFile) captureInstant(quietTime time.Duration, check func() error) error {
	runs := f.allocateRuns()
	var relatedErr error
	for attempt := range maxCaptureCount {
		for _, run := range runs {
			if present, err := f.readSource(run.data, run.firstIndex); err != nil || len(present) < len(run.data) {
				return cmp.Or(err, errBlockChanged)
			}
		}
		if err := f.readTail(); err != nil {
			return err
		}
		time.Sleep((quietTime >> attempt).Truncate(time.Millisecond))
		relatedErr = f.checkRelated()
		if err := check(); err != nil {
			return err
		}
		if errors.Is(relatedErr, errBlockChanged) {
			continue
		} else if relatedErr != nil {
			return relatedErr
		}
		if isEqual, err := f.matchCapture(runs); isEqual || err != nil {
			return err
		}
	}
	return cmp.Or(relatedErr, fmt.Errorf("%w: it was overwritten between two reads in each of %d attempts", ErrChanged, maxCaptureCount))
}

// checkRelated calls f.captureRelated. The related files match the instant only if the file has not grown since.
func (f *frozenFile) checkRelated() error {
	if f.captureRelated == nil {
		return nil
	}
	if err := f.captureRelated(); err != nil {
		return err
	}
	info, err := f.File.Stat()
	if err == nil && info.Size() != f.info.Size() {
		return errBlockChanged
	}
	return err
}

// A blockRun is consecutive volatile blocks, which share a read.
type blockRun struct {
	firstIndex int
	data       []byte
}

// allocateRuns makes the values of f.volatile parts of the runs that it returns.
func (f *frozenFile) allocateRuns() (runs []blockRun) {
	for indexes := slices.Sorted(maps.Keys(f.volatile)); len(indexes) > 0; {
		blockCount := 1
		for blockCount < len(indexes) && indexes[blockCount] == indexes[0]+blockCount {
			blockCount++
		}
		run := blockRun{indexes[0], make([]byte, blockCount*FrozenBlockBytes)}
		for position, index := range indexes[:blockCount] {
			f.volatile[index] = run.data[position*FrozenBlockBytes:][:FrozenBlockBytes]
		}
		runs, indexes = append(runs, run), indexes[blockCount:]
	}
	return runs
}

// readTail sets f.tail and f.info.
func (f *frozenFile) readTail() (err error) {
	for sizeBytes := 2 * FrozenBlockBytes; sizeBytes <= maxCapturedBytes; sizeBytes *= 4 {
		if f.tail, err = f.readSource(slices.Grow(f.tail[:0], sizeBytes)[:sizeBytes], len(f.hashes)); err != nil {
			return err
		}
		if len(f.tail) < sizeBytes {
			info, err := f.File.Stat()
			f.info = resizedInfo{info, int64(len(f.hashes))*FrozenBlockBytes + int64(len(f.tail))}
			return err
		}
	}
	return fmt.Errorf("%w: it grew by %d bytes between two reads", ErrChanged, maxCapturedBytes)
}

// matchCapture reports whether the source still has runs and f.tail.
func (f *frozenFile) matchCapture(runs []blockRun) (bool, error) {
	for _, run := range append(runs, blockRun{len(f.hashes), f.tail}) {
		scratch := buffer.Acquire(len(run.data))
		present, err := f.readSource(scratch, run.firstIndex)
		isEqual := bytes.Equal(present, run.data)
		buffer.Release(scratch)
		if !isEqual || err != nil {
			return false, err
		}
	}
	return true, nil
}

// readSource reads into data from the start of a block. The result is shorter than data if the file ends.
func (f *frozenFile) readSource(data []byte, blockIndex int) ([]byte, error) {
	readBytes, err := f.File.ReadAt(data, int64(blockIndex)*FrozenBlockBytes)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:readBytes], err
}

func (f *frozenFile) Stat() (fs.FileInfo, error) { return f.info, nil }

// ReadAt returns errBlockChanged if the source no longer has the bytes of the instant.
func (f *frozenFile) ReadAt(data []byte, offset int64) (totalBytes int, _ error) {
	scratch := buffer.Acquire(frozenReadBytes)
	defer buffer.Release(scratch)
	for totalBytes < len(data) {
		position := offset + int64(totalBytes)
		if position >= f.info.Size() {
			return totalBytes, io.EOF
		}
		firstIndex := min(int(position/FrozenBlockBytes), len(f.hashes))
		skippedBytes := int(position - int64(firstIndex)*FrozenBlockBytes)
		content := f.tail
		if firstIndex < len(f.hashes) {
			neededCount := (skippedBytes+len(data)-totalBytes-1)/FrozenBlockBytes + 1
			content = scratch[:FrozenBlockBytes*min(neededCount, len(f.hashes)-firstIndex, len(scratch)/FrozenBlockBytes)]
			if err := f.readBlocks(content, firstIndex); err != nil {
				return totalBytes, err
			}
		}
		totalBytes += copy(data[totalBytes:], content[skippedBytes:])
	}
	return totalBytes, nil
}

// readBlocks fills data with whole blocks as they were at the instant.
func (f *frozenFile) readBlocks(data []byte, firstIndex int) error {
	present, err := f.readSource(data, firstIndex)
	if err != nil {
		return err
	}
	for start := 0; start < len(data); start += FrozenBlockBytes {
		index, end := firstIndex+start/FrozenBlockBytes, start+FrozenBlockBytes
		if captured, isVolatile := f.volatile[index]; isVolatile {
			copy(data[start:end], captured)
		} else if end > len(present) || maphash.Bytes(f.seed, data[start:end]) != f.hashes[index] {
			return errBlockChanged
		}
	}
	return nil
}

// resizedInfo has the attributes of a source and another size.
type resizedInfo struct {
	fs.FileInfo
	sizeBytes int64
}

func (i resizedInfo) Size() int64 { return i.sizeBytes }
