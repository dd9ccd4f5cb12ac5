package ingest

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"io/fs"

	"courier/internal/format/manifest"
	"courier/internal/station/store/snapshot"
	"courier/internal/storage/vfs"
)

// MaxShortInputBytes limits the sources that are read in one operation. Watching each system call for a stall, and
// freezing the file, would cost several times more than reading it.
const MaxShortInputBytes = 64 << 10

// maxQuickInputBytes limits the inputs that take a processor slot. A longer one may wait for the comparison with a delta's basis.
const maxQuickInputBytes = 32<<10 - 1

// A TimedRunner is a [Request.FS] whose operations can hang.
type TimedRunner interface {
	// RunWithTimeout calls operation with the underlying file system. If path does not respond, it returns an error while
	// operation goes on.
	RunWithTimeout(path string, operation func(vfs.FS) error) error
}

// readShortInput returns the source of request as an input in memory. The result is nil unless the source is a short
// regular file that no program has open for writing, and that has not changed between two reads.
func (o *Opener) readShortInput(ctx context.Context, request Request) (_ *Input, err error) {
	if request.IsGrowing || request.IsUnfinished || request.Expected != nil && request.Expected.Size() > MaxShortInputBytes {
		return nil, nil
	}
	request.FS = o.getSourceFS(request.FS)
	var content ShortContent
	read := func(fileSystem vfs.FS) error {
		info, err := request.Expected, error(nil)
		if info == nil { // Opening a device can have effects.
			info, err = fileSystem.Stat(request.SourcePath)
		}
		if err == nil && info.Mode().IsRegular() && info.Size() <= MaxShortInputBytes {
			reader := vfs.NewShortReader(fileSystem)
			defer reader.Close()
			content = readShortFile(reader, request.SourcePath, request.Expected, make([]byte, 2*info.Size()+1))
		}
		return nil
	}
	if runner, canHang := request.FS.(TimedRunner); canHang {
		err = runner.RunWithTimeout(request.SourcePath, read)
	} else {
		err = read(request.FS)
	}
	if err != nil || content.Info == nil || content.Info.Size() > o.MaxFileBytes {
		return nil, err
	}
	return content.NewInput(ctx, request), nil
}

// getSourceFS resolves [Request.FS].
func (o *Opener) getSourceFS(fileSystem vfs.FS) vfs.FS { return cmp.Or(fileSystem, o.fileSystem) }

// useShortInput calls use, which has one of a few processor slots until it waits for space or for its commit. Otherwise
// hundreds of acceptances would queue for each mutex, which then hands over to one goroutine at a time.
func (o *Opener) useShortInput(in *Input, use func(*Input) error) error {
	if in.Info.Size() <= maxQuickInputBytes && in.Priority != manifest.PriorityUrgent {
		if err := o.processorSlots.Acquire(in.Context, 1); err != nil {
			return err
		}
		in.processorSlots = o.processorSlots
		defer in.ReleaseProcessor()
	}
	return use(in)
}

// ReleaseProcessor precedes a wait. It does nothing unless the input has a processor slot.
func (in *Input) ReleaseProcessor() {
	if in.processorSlots != nil {
		in.processorSlots.Release(1)
		in.processorSlots = nil
	}
}

// readShortFile reads a regular file into the start of memory, which has twice its size and one byte. A caller that passes
// expected has looked for a writer since. The result is zero after any error, which the ordinary way of reading then reports.
func readShortFile(reader *vfs.ShortReader, path string, expected fs.FileInfo, memory []byte) ShortContent {
	file, err := reader.OpenFile(path)
	if err != nil {
		return ShortContent{}
	}
	defer file.Close()
	before, sizeBytes := expected, len(memory)/2
	if before == nil {
		if before, err = file.Stat(); err != nil || !before.Mode().IsRegular() || before.Size() != int64(sizeBytes) || file.HasWriter() {
			return ShortContent{}
		}
	}
	// A write through a mapping can leave the stamp as it is, so the content is read twice. Files in /proc, and cached
	// attributes on network file systems, understate the size, so the second read asks for one more byte.
	first, second := memory[:sizeBytes:sizeBytes], memory[sizeBytes:]
	if readBytes, err := file.ReadStart(first); err != nil || readBytes < sizeBytes || snapshot.HasMagic(first) {
		return ShortContent{}
	}
	if readBytes, err := file.ReadStart(second); err != nil || !bytes.Equal(first, second[:readBytes]) {
		return ShortContent{}
	}
	after, err := file.Stat()
	if err != nil || vfs.GetStamp(before) != vfs.GetStamp(after) {
		return ShortContent{}
	}
	return ShortContent{first, after}
}

// shortFile is the content that a source had under the stamp of info.
type shortFile struct {
	vfs.File // nil
	content  []byte
	Info     fs.FileInfo
}

func (f *shortFile) ReadAt(data []byte, offset int64) (int, error) {
	byteCount := copy(data, f.content[min(offset, int64(len(f.content))):])
	if byteCount < len(data) {
		return byteCount, io.EOF
	}
	return byteCount, nil
}

func (f *shortFile) Stat() (fs.FileInfo, error) { return f.Info, nil }
