package emulator

import (
	"bytes"
	"io"
	"math"
	"os"
	"path/filepath"

	"courier/internal/evaluation/emulator/audit"
)

// prefixReader follows one file in the base's growing tree.
type prefixReader struct {
	expected  io.Reader // the content after readBytes
	readBytes int64
}

// collectPrefixes records, as readable at nowSeconds, what each file in the base's growing tree has
// gained. The caller holds u.mutex.
func (u *uplink) collectPrefixes(nowSeconds float64) error {
	root := filepath.Join(u.base.directory, "growing")
	return walkFiles(root, func(path string) error {
		outputPath := filepath.ToSlash(path[len(root)+1:])
		reader, err := u.ensurePrefixReader(outputPath)
		if err != nil {
			return err
		}
		previousBytes := reader.readBytes
		isIntact, err := reader.compareNewBytes(path)
		if err == nil && reader.readBytes > previousBytes {
			prefix := &audit.Prefix{Path: outputPath, SizeBytes: reader.readBytes, IsIntact: isIntact}
			u.base.emulation.history.addEvent(audit.Event{TimeSeconds: nowSeconds, Node: u.base.Name, Readable: prefix})
		}
		return err
	})
}

// ensurePrefixReader expects no bytes of a path that is not in the scenario.
func (u *uplink) ensurePrefixReader(outputPath string) (reader *prefixReader, err error) {
	if reader = u.prefixReaders[outputPath]; reader != nil {
		return reader, nil
	}
	e := u.base.emulation
	reader = &prefixReader{expected: bytes.NewReader(nil)}
	u.prefixReaders[outputPath] = reader
	if index, exists := e.fileIndexes[outputPath]; exists {
		reader.expected, err = e.content.newReader(e.Scenario.Files[index], outputPath)
	}
	return reader, err
}

// compareNewBytes reads the file at path from r.readBytes to its end, and reports whether those bytes
// are the expected ones.
func (r *prefixReader) compareNewBytes(path string) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	actual, err := io.ReadAll(io.NewSectionReader(file, r.readBytes, math.MaxInt64-r.readBytes))
	if err != nil {
		return false, err
	}
	r.readBytes += int64(len(actual))
	expected, err := io.ReadAll(io.LimitReader(r.expected, int64(len(actual))))
	return bytes.Equal(actual, expected), err
}
