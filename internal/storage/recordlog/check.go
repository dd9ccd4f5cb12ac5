package recordlog

import (
	"errors"
	"io"
	"os"

	"courier/internal/storage/vfs"
)

// IsIntact reports whether the log at path exists, and has neither damage nor a torn record. Unlike [Open], it changes nothing.
func IsIntact(fileSystem vfs.FS, path string, format Format) (bool, error) {
	err := checkFrames(fileSystem, path, format, nil)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrDamaged) || vfs.IsUnreadable(err) {
		return false, nil
	}
	return err == nil, err
}

// ReadAll visits the intact records of the log at path, and reports whether it has damage or a torn record. Unlike [Open], it
// changes nothing. If there is no log, the error wraps [os.ErrNotExist].
func ReadAll(fileSystem vfs.FS, path string, format Format, visit Visitor) (isDamaged bool, err error) {
	if err = checkFrames(fileSystem, path, format, visit); errors.Is(err, ErrDamaged) || vfs.IsUnreadable(err) {
		return true, nil
	}
	return false, err
}

func checkFrames(fileSystem vfs.FS, path string, format Format, visit Visitor) error {
	file, err := fileSystem.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var header [headerBytes]byte
	if _, err := file.ReadAt(header[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	sizeBytes, err := file.Size()
	if err := errors.Join(err, format.checkHeader(header)); err != nil {
		return err
	}
	frames := scanner{source: file, mask: &pageMask{}, sizeBytes: sizeBytes, windowBytes: readAheadBytes}
	// A power loss can tear the final sync marker, which no fsync follows. Its FrameBytes bytes are too few for a record with content.
	_, damagedBytes, err := frames.replayRecords(headerBytes, sizeBytes-FrameBytes, visit)
	if err == nil && damagedBytes > 0 {
		return ErrDamaged
	}
	return err
}
