package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"courier/internal/storage/vfs"
)

// input is an open file that is being accepted. It reads sequentially, reports progress, and stops
// when its context ends.
type input struct {
	Request
	ctx       context.Context
	file      vfs.File
	info      fs.FileInfo // from before the first read
	readBytes int64
}

func openInput(ctx context.Context, fileSystem vfs.FS, request Request) (*input, error) {
	// Opening a FIFO would block, so the type is checked first.
	if info, err := fileSystem.Stat(request.SourcePath); err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%q is not a regular file: its mode is %s", request.SourcePath, info.Mode())
	}
	file, err := fileSystem.OpenFile(request.SourcePath, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && request.Expected != nil {
		err = checkUnchanged(request.Expected, info)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &input{Request: request, ctx: ctx, file: file, info: info}, nil
}

// Read fills data, which must not extend past the size in in.info.
func (in *input) Read(data []byte) (int, error) {
	if err := in.ctx.Err(); err != nil {
		return 0, err
	}
	byteCount, err := in.file.ReadAt(data, in.readBytes)
	in.readBytes += int64(byteCount)
	if in.Progress != nil {
		in.Progress(in.readBytes)
	}
	if byteCount < len(data) && errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: it ended after %d of %d bytes", ErrChanged, in.readBytes, in.info.Size())
	}
	return byteCount, err
}

// finishReading checks that the file did not change while it was read, and rewinds it.
func (in *input) finishReading() error {
	in.readBytes = 0
	info, err := in.file.Stat()
	if err != nil {
		return err
	}
	if err := checkUnchanged(in.info, info); err != nil {
		return err
	}
	// Files in /proc, and cached attributes on network file systems, understate the size.
	if byteCount, _ := in.file.ReadAt(make([]byte, 1), info.Size()); byteCount > 0 {
		return fmt.Errorf("%w: it continues after its size of %d bytes", ErrChanged, info.Size())
	}
	return nil
}

func checkUnchanged(before, after fs.FileInfo) error {
	if before.Size() != after.Size() {
		return fmt.Errorf("%w: its size went from %d to %d bytes", ErrChanged, before.Size(), after.Size())
	}
	if !before.ModTime().Equal(after.ModTime()) {
		return fmt.Errorf("%w: it was modified at %s", ErrChanged, after.ModTime().UTC())
	}
	return nil
}
