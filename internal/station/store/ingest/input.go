package ingest

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"courier/internal/format/manifest"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

// Input is an open file that is being accepted. It reads sequentially, reports progress, and stops
// when its context ends.
type Input struct {
	Request
	Context   context.Context
	File      vfs.File
	Info      fs.FileInfo // from before the first read
	ReadBytes int64       // the offset of the next read
	// unfrozen, if not nil, is the input from which file is derived, and its stamp must not change.
	unfrozen   *Input
	IsDatabase bool
	// processorSlots is set while the input has one; see [Opener.useShortInput].
	processorSlots *semaphore.Weighted
}

// A StallRetrier is a [Request.FS] on which reads can hang.
type StallRetrier interface {
	// RetryStalled calls attempt with a view of the file system on which a slow read fails early, so that attempt
	// releases the streams and buffers that it shares with other sources. It calls attempt again once that read returns
	// and the file at path has its turn on its device.
	RetryStalled(ctx context.Context, path string, isUrgent bool, attempt func(vfs.FS) error) error
}

// useSource calls use with the open source of request, more than once if a read stalls.
func (o *Opener) useSource(ctx context.Context, request Request, use func(*Input) error) error {
	attempt := func(fileSystem vfs.FS) error {
		request.FS = fileSystem
		in, err := OpenInput(ctx, o.fileSystem, request)
		if err != nil {
			return err
		}
		defer func() { in.File.Close() }() // includeSidecars may replace it.
		return use(in)
	}
	if retrier, canStall := request.FS.(StallRetrier); canStall {
		return retrier.RetryStalled(ctx, request.SourcePath, request.Priority == manifest.PriorityUrgent, attempt)
	}
	return attempt(request.FS)
}

// A missingSourceError reports that a path has no regular file. It matches [fs.ErrNotExist], like a deleted source.
type missingSourceError struct{ error }

func (e missingSourceError) Unwrap() []error { return []error{e.error, fs.ErrNotExist} }

// OpenInput opens the source of request as it is. fileSystem is the default of [Request.FS].
func OpenInput(ctx context.Context, fileSystem vfs.FS, request Request) (*Input, error) {
	if request.FS != nil {
		fileSystem = request.FS
	}
	request.FS = fileSystem
	// Opening a FIFO would block, so the type is checked first.
	if info, err := fileSystem.Stat(request.SourcePath); errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP) {
		return nil, missingSourceError{err}
	} else if err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() {
		return nil, missingSourceError{fmt.Errorf("%q is not a regular file: its mode is %s", request.SourcePath, info.Mode())}
	}
	file, err := fileSystem.OpenFile(request.SourcePath, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && request.Expected != nil && !request.IsGrowing {
		err = compareStamps(request.Expected, info)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Input{Request: request, Context: ctx, File: file, Info: info}, nil
}

// NewDerivedInput returns an input that reads content instead of a source. Its reader checks the content itself.
func NewDerivedInput(ctx context.Context, request Request, content io.ReaderAt, sizeBytes int64, modTime time.Time) *Input {
	request.Progress = nil
	return &Input{Request: request, Context: ctx, File: derivedFile{content: content}, Info: derivedInfo{sizeBytes: sizeBytes, modTime: modTime}}
}

type derivedFile struct {
	vfs.File // nil
	content  io.ReaderAt
}

func (f derivedFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.content.ReadAt(data, offset)
}

type derivedInfo struct {
	fs.FileInfo // nil
	sizeBytes   int64
	modTime     time.Time
}

func (i derivedInfo) Size() int64        { return i.sizeBytes }
func (i derivedInfo) ModTime() time.Time { return i.modTime }

// Read fills data, which must not extend past the size in in.info.
func (in *Input) Read(data []byte) (int, error) {
	if err := in.Context.Err(); err != nil {
		return 0, err
	}
	byteCount, err := in.File.ReadAt(data, in.ReadBytes)
	in.ReadBytes += int64(byteCount)
	if in.Progress != nil {
		in.Progress(in.ReadBytes)
	}
	if byteCount < len(data) && errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: it ended after %d of %d bytes", ErrChanged, in.ReadBytes, in.Info.Size())
	}
	return byteCount, err
}

// FinishReading checks that the bytes read so far are not a mixture of two contents, and rewinds the input.
// A growing input is either a [frozenFile], or is only compared with a hash.
func (in *Input) FinishReading() error {
	in.ReadBytes = 0
	if in.IsGrowing {
		return nil
	}
	return in.checkUnchanged()
}

// CopyRange copies the bytes from start to end, and rewinds the input.
func (in *Input) CopyRange(destination io.Writer, start, end int64) error {
	scratch := buffer.Acquire(256 << 10)
	defer buffer.Release(scratch)
	in.ReadBytes = start
	_, err := io.CopyBuffer(destination, io.LimitReader(in, end-start), scratch)
	in.ReadBytes = 0
	return err
}

// HashPrefix reads the first sizeBytes, also into others.
func (in *Input) HashPrefix(sizeBytes int64, others ...io.Writer) ([sha256.Size]byte, error) {
	digest := sha256.New()
	err := in.CopyRange(io.MultiWriter(append(others, digest)...), 0, sizeBytes)
	return [sha256.Size]byte(digest.Sum(nil)), err
}

func (in *Input) checkUnchanged() error {
	if in.unfrozen != nil {
		return in.unfrozen.checkUnchanged()
	}
	info, err := in.File.Stat()
	if err != nil {
		return err
	}
	if err := compareStamps(in.Info, info); err != nil {
		return err
	}
	// Files in /proc, and cached attributes on network file systems, understate the size.
	if byteCount, _ := in.File.ReadAt(make([]byte, 1), info.Size()); byteCount > 0 {
		return fmt.Errorf("%w: it continues after its size of %d bytes", ErrChanged, info.Size())
	}
	return nil
}

func compareStamps(before, after fs.FileInfo) error {
	if before.Size() != after.Size() {
		return fmt.Errorf("%w: its size went from %d to %d bytes", ErrChanged, before.Size(), after.Size())
	}
	if vfs.GetStamp(before) != vfs.GetStamp(after) {
		return fmt.Errorf("%w: it was modified or replaced", ErrChanged)
	}
	return nil
}
