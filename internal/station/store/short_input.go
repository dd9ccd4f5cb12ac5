package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"

	"courier/internal/format/manifest"
	"courier/internal/station/store/snapshot"
	"courier/internal/storage/vfs"
)

// maxShortInputBytes limits the sources that are read in one operation. Watching each system call for a stall, and
// freezing the file, would cost several times more than reading it.
const maxShortInputBytes = 64 << 10

// maxProcessorSlots is more than the mutexes of the store can keep busy.
const maxProcessorSlots = 8

// A TimedRunner is a [Request.FS] whose operations can hang.
type TimedRunner interface {
	// RunWithTimeout calls operation with the underlying file system. If path does not respond, it returns an error while
	// operation goes on.
	RunWithTimeout(path string, operation func(vfs.FS) error) error
}

// readShortInput returns the source of request as an input in memory. The result is nil unless the source is a short
// regular file that no program has open for writing, and that has not changed between two reads.
func (s *Station) readShortInput(ctx context.Context, request Request) (_ *input, err error) {
	if request.IsGrowing || request.IsUnfinished || request.Expected != nil && request.Expected.Size() > maxShortInputBytes {
		return nil, nil
	}
	if request.FS == nil {
		request.FS = s.options.FS
	}
	var file *shortFile
	read := func(fileSystem vfs.FS) error {
		file = readShortFile(fileSystem, request.SourcePath, request.Expected)
		return nil
	}
	if runner, canHang := request.FS.(TimedRunner); canHang {
		err = runner.RunWithTimeout(request.SourcePath, read)
	} else {
		err = read(request.FS)
	}
	if err != nil || file == nil || file.info.Size() > s.options.MaxFileBytes {
		return nil, err
	}
	return &input{Request: request, ctx: ctx, file: file, info: file.info}, nil
}

// useShortInput calls use, which has one of a few processor slots until it waits for space or for its commit. Otherwise
// hundreds of acceptances would queue for each mutex, which then hands over to one goroutine at a time.
func (s *Station) useShortInput(in *input, use func(*input) error) error {
	if in.info.Size() < minDeltaBytes && in.Priority != manifest.PriorityUrgent {
		if err := s.processorSlots.Acquire(in.ctx, 1); err != nil {
			return err
		}
		in.processorSlots = s.processorSlots
		defer in.releaseProcessor()
	}
	return use(in)
}

func (in *input) releaseProcessor() {
	if in.processorSlots != nil {
		in.processorSlots.Release(1)
		in.processorSlots = nil
	}
}

// readShortFile returns nil after any error, which the ordinary way of reading then reports.
func readShortFile(fileSystem vfs.FS, path string, expected fs.FileInfo) *shortFile {
	before := expected
	if before == nil { // Otherwise the caller has found a regular file, and has looked for a writer since.
		var err error
		if before, err = fileSystem.Stat(path); err != nil || !before.Mode().IsRegular() || before.Size() > maxShortInputBytes {
			return nil
		}
		if lease, err := fileSystem.AcquireLease(path); err == nil {
			lease.Close()
		} else if errors.Is(err, vfs.ErrHasWriter) {
			return nil
		}
	}
	file, err := fileSystem.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // A FIFO may have taken the name.
	if err != nil {
		return nil
	}
	defer file.Close()
	// A write through a mapping can leave the stamp as it is, so the content is read twice. Files in /proc, and cached
	// attributes on network file systems, understate the size, so the second read asks for one more byte.
	sizeBytes := int(before.Size())
	content := make([]byte, 2*sizeBytes+1)
	first, second := content[:sizeBytes:sizeBytes], content[sizeBytes:]
	if _, err := file.ReadAt(first, 0); err != nil || snapshot.HasMagic(first) {
		return nil
	}
	if readBytes, err := file.ReadAt(second, 0); !errors.Is(err, io.EOF) || !bytes.Equal(first, second[:readBytes]) {
		return nil
	}
	after, err := file.Stat()
	if err != nil || vfs.GetStamp(before) != vfs.GetStamp(after) {
		return nil
	}
	return &shortFile{content: first, info: after}
}

// shortFile is the content that a source had under the stamp of info.
type shortFile struct {
	vfs.File // nil
	content  []byte
	info     fs.FileInfo
}

func (f *shortFile) ReadAt(data []byte, offset int64) (int, error) {
	return bytes.NewReader(f.content).ReadAt(data, offset)
}

func (f *shortFile) Stat() (fs.FileInfo, error) { return f.info, nil }
