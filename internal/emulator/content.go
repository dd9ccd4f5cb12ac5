package emulator

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"os"

	"courier/internal/emulator/audit"
	"courier/internal/scenario"
)

// newRandomSource returns the stream that seed and label select.
func newRandomSource(seed uint64, label string) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(binary.LittleEndian.AppendUint64([]byte(label), seed)))
}

// traceReader yields little-endian 32-bit samples of a random walk.
type traceReader struct {
	source    rand.Source
	sample    int32
	byteIndex int // within sample
}

func (r *traceReader) Read(data []byte) (int, error) {
	for index := range data {
		if r.byteIndex == 0 {
			r.sample += int32(r.source.Uint64()%255) - 127
		}
		data[index] = byte(r.sample >> (8 * r.byteIndex))
		r.byteIndex = (r.byteIndex + 1) % 4
	}
	return len(data), nil
}

// generateFile writes the content of file, drawn from source, at path. Its mtime is its offer time.
func generateFile(path string, file scenario.File, source *rand.ChaCha8) error {
	var content io.Reader = source
	if file.Content == scenario.ContentTrace {
		content = &traceReader{source: source}
	}
	output, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.CopyN(output, content, file.SizeBytes)
	modTime := scenarioOrigin.Add(convertSeconds(file.TimeSeconds))
	return errors.Join(err, output.Close(), os.Chtimes(path, modTime, modTime))
}

// describeFile reads the file at path and describes it under outputPath.
func describeFile(path, outputPath string) (audit.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return audit.File{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return audit.File{}, err
	}
	hash := sha256.New()
	sizeBytes, err := io.Copy(hash, file)
	return audit.File{
		Path:         outputPath,
		SizeBytes:    sizeBytes,
		SHA256:       hex.EncodeToString(hash.Sum(nil)),
		ModTimeNanos: info.ModTime().UnixNano(),
	}, err
}
