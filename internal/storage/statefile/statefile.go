// Package statefile stores a small value in a checksummed file that is replaced as a whole.
package statefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"courier/internal/storage/vfs"
)

// ErrDamaged is wrapped by errors that report a wrong checksum or another format.
var ErrDamaged = errors.New("state file is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Format is the text that starts a file. It names the content and its version.
type Format string

// Write durably replaces the file at path.
func (f Format) Write(fileSystem vfs.FS, path string, body []byte) error {
	return vfs.WriteFileAtomic(fileSystem, path, f.Encode(body), 0o600)
}

// Read returns the body that [Format.Write] stored.
func (f Format) Read(fileSystem vfs.FS, path string) ([]byte, error) {
	encoded, err := vfs.ReadFile(fileSystem, path)
	if err != nil {
		return nil, err
	}
	body, isIntact := f.Decode(encoded)
	if !isIntact {
		return nil, fmt.Errorf("%s: %w: expected format %q and a matching checksum", path, ErrDamaged, f)
	}
	return body, nil
}

// Encode returns the format, the length and the CRC-32C of body, and body.
func (f Format) Encode(body []byte) []byte {
	encoded := binary.BigEndian.AppendUint32([]byte(f), uint32(len(body)))
	return append(binary.BigEndian.AppendUint32(encoded, crc32.Checksum(body, castagnoli)), body...)
}

// Decode reverses [Format.Encode]. It ignores bytes after the body.
func (f Format) Decode(encoded []byte) (body []byte, isIntact bool) {
	if len(encoded) < len(f)+8 || Format(encoded[:len(f)]) != f {
		return nil, false
	}
	length, checksum := binary.BigEndian.Uint32(encoded[len(f):]), binary.BigEndian.Uint32(encoded[len(f)+4:])
	body = encoded[len(f)+8:]
	if int64(length) > int64(len(body)) {
		return nil, false
	}
	return body[:length], crc32.Checksum(body[:length], castagnoli) == checksum
}
