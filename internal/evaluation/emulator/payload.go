package emulator

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"golang.org/x/sys/unix"
)

// Where a node keeps payload, and the extensions of the files that hold it.
var (
	payloadDirectories = []string{"store", "staging"}
	payloadExtensions  = []string{".pack", ".spool", ".parity", ".part"}
)

// extent is an allocated range of a payload file.
type extent struct {
	path       string
	fileOffset int64
	// payloadOffset is the total size of the extents that precede this one.
	payloadOffset int64
}

// listPayload returns the extents of a node's payload files, which excludes holes, and their total size.
func listPayload(nodeDirectory string) (extents []extent, totalBytes int64, err error) {
	addExtents := func(path string) error {
		if !slices.Contains(payloadExtensions, filepath.Ext(path)) {
			return nil
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		for end := int64(0); ; {
			start, err := file.Seek(end, unix.SEEK_DATA)
			if err == nil {
				end, err = file.Seek(start, unix.SEEK_HOLE)
			}
			if errors.Is(err, unix.ENXIO) {
				return nil
			} else if err != nil {
				return err
			}
			extents = append(extents, extent{path, start, totalBytes})
			totalBytes += end - start
		}
	}
	for _, name := range payloadDirectories {
		if err := walkFiles(filepath.Join(nodeDirectory, name), addExtents); err != nil {
			return nil, 0, fmt.Errorf("list payload files: %w", err)
		}
	}
	return extents, totalBytes, nil
}

// corruptPayload flips byteCount distinct bytes of a node's payload, or all if it has fewer.
func corruptPayload(nodeDirectory string, byteCount int, random *rand.Rand) error {
	extents, totalBytes, err := listPayload(nodeDirectory)
	if err != nil {
		return err
	}
	for flipped := map[int64]bool{}; int64(len(flipped)) < min(int64(byteCount), totalBytes); {
		offset := random.Int64N(totalBytes)
		if flipped[offset] {
			continue
		}
		flipped[offset] = true
		target := extents[sort.Search(len(extents), func(i int) bool { return extents[i].payloadOffset > offset })-1]
		err := flipByte(target.path, target.fileOffset+offset-target.payloadOffset)
		// The daemon is running, and may have removed or truncated the file.
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
			return err
		}
	}
	return nil
}

func flipByte(path string, offset int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var value [1]byte
	if _, err = file.ReadAt(value[:], offset); err == nil {
		_, err = file.WriteAt([]byte{^value[0]}, offset)
	}
	return errors.Join(err, file.Close())
}
