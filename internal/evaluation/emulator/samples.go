package emulator

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
)

const (
	// maxSampleBytes limits the samples, which are in memory.
	maxSampleBytes = 1 << 30
	// stampBytes is the length of the random suffix that makes each generated file unique.
	stampBytes = 8
)

// sampleSet is the concatenation of a directory's files, from which files of any size are cut.
type sampleSet struct {
	data    []byte
	offsets []int // of each sample that is not empty, and last len(data)
}

func loadSamples(directory string) (*sampleSet, error) {
	if _, err := os.ReadDir(directory); err != nil {
		return nil, fmt.Errorf("read the content directory: %w", err)
	}
	s := &sampleSet{offsets: []int{0}}
	err := walkFiles(directory+string(os.PathSeparator), func(path string) error {
		info, err := os.Stat(path)
		if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
			return err
		}
		if int64(len(s.data))+info.Size() > maxSampleBytes {
			return fmt.Errorf("its files exceed the limit of %d bytes", maxSampleBytes)
		}
		sample, err := os.ReadFile(path)
		s.data = append(s.data, sample...)
		s.offsets = append(s.offsets, len(s.data))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the content directory %q: %w", directory, err)
	}
	if len(s.data) == 0 {
		return nil, fmt.Errorf("the content directory %q has 0 bytes in regular files, expected at least 1", directory)
	}
	return s, nil
}

// newReader returns sizeBytes that begin in a random sample, and continue through the following ones in a cycle. So
// nothing repeats within len(s.data). A file that can hold its first sample begins with that sample's header.
func (s *sampleSet) newReader(sizeBytes int64, source *rand.ChaCha8) io.Reader {
	offset := rand.New(source).IntN(len(s.data))
	if next, _ := slices.BinarySearch(s.offsets, offset+1); int64(s.offsets[next]-s.offsets[next-1]) <= sizeBytes {
		offset = s.offsets[next-1]
	}
	stamp := make([]byte, min(stampBytes, sizeBytes))
	_, _ = source.Read(stamp) // It cannot fail.
	return io.MultiReader(io.LimitReader(&cyclicReader{s.data, offset}, sizeBytes-int64(len(stamp))), bytes.NewReader(stamp))
}

// cyclicReader repeats data without end.
type cyclicReader struct {
	data   []byte
	offset int
}

func (r *cyclicReader) Read(data []byte) (int, error) {
	length := copy(data, r.data[r.offset:])
	r.offset = (r.offset + length) % len(r.data)
	return length, nil
}
