package emulator

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"os"

	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/scenario"
	"courier/internal/storage/buffer"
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

// keystreamReader yields an AES-CTR keystream, which is several times faster than ChaCha8.
type keystreamReader struct{ cipher.Stream }

func (r keystreamReader) Read(data []byte) (int, error) {
	clear(data)
	r.XORKeyStream(data, data)
	return len(data), nil
}

// dilutingReader zeroes all but the start of each block of incompressible content, so that it compresses
// by a given ratio.
type dilutingReader struct {
	io.Reader
	ratio  float64
	offset int // within the block
}

func (r *dilutingReader) Read(data []byte) (int, error) {
	const blockBytes = 4096
	length, err := r.Reader.Read(data)
	keptBytes := int(blockBytes / r.ratio)
	for index := range data[:length] {
		if r.offset >= keptBytes {
			data[index] = 0
		}
		r.offset = (r.offset + 1) % blockBytes
	}
	return length, err
}

// contentSource generates the same content for a file on every machine.
type contentSource struct {
	seed    uint64
	samples *sampleSet // nil selects the content that the scenario names
}

// newReader returns the content of the file at outputPath.
func (c contentSource) newReader(file scenario.File, outputPath string) (io.Reader, error) {
	source := newRandomSource(c.seed, outputPath)
	if c.samples != nil {
		return c.samples.newReader(file.SizeBytes, source), nil
	}
	if file.Content == scenario.ContentTrace {
		return io.LimitReader(&traceReader{source: source}, file.SizeBytes), nil
	}
	var key, counter [aes.BlockSize]byte
	_, _ = source.Read(key[:]) // It cannot fail.
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	content := io.LimitReader(keystreamReader{cipher.NewCTR(block, counter[:])}, file.SizeBytes)
	if file.CompressionRatio > 1 {
		content = &dilutingReader{Reader: content, ratio: file.CompressionRatio}
	}
	return content, nil
}

// generateFile writes the content of file at path, with its offer time as mtime, and describes it
// under outputPath.
func (c contentSource) generateFile(path, outputPath string, file scenario.File) (audit.File, error) {
	content, err := c.newReader(file, outputPath)
	if err != nil {
		return audit.File{}, err
	}
	output, err := os.Create(path)
	if err != nil {
		return audit.File{}, err
	}
	described, err := describeContent(io.TeeReader(content, output), file.SizeBytes, outputPath)
	modTime := scenarioOrigin.Add(convertSeconds(file.TimeSeconds))
	if err := errors.Join(err, output.Close(), os.Chtimes(path, modTime, modTime)); err != nil {
		return audit.File{}, err
	}
	info, err := os.Stat(path) // The file system may have rounded modTime.
	if err == nil {
		described.ModTimeNanos = info.ModTime().UnixNano()
	}
	return described, err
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
	described, err := describeContent(file, info.Size(), outputPath)
	described.ModTimeNanos = info.ModTime().UnixNano()
	return described, err
}

// describeContent reads content to its end, and hashes each chunk while it reads the next.
// expectedBytes only sizes the chunks.
func describeContent(content io.Reader, expectedBytes int64, outputPath string) (audit.File, error) {
	const maxChunkBytes, queuedChunkCount = 1 << 20, 8
	var err error
	chunks := make(chan []byte, queuedChunkCount)
	go func() {
		defer close(chunks)
		for err == nil {
			var length int
			chunk := buffer.Acquire(int(min(expectedBytes+1, maxChunkBytes)))
			length, err = content.Read(chunk)
			chunks <- chunk[:length]
		}
	}()
	described, hash := audit.File{Path: outputPath}, sha256.New()
	for chunk := range chunks {
		hash.Write(chunk)
		described.SizeBytes += int64(len(chunk))
		buffer.Release(chunk)
	}
	if !errors.Is(err, io.EOF) {
		return audit.File{}, err
	}
	described.SHA256 = hex.EncodeToString(hash.Sum(nil))
	return described, nil
}
