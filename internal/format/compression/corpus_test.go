package compression

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// readCorpus returns the contents of the real files beside the repository by kind, and all of them as "all".
// The kind "cameras" has the JPEG files of the corpus and some more.
func readCorpus(t testing.TB) map[string][][]byte {
	paths, _ := filepath.Glob("../../../../shared/data/corpus/*/*") // the pattern is valid
	if len(paths) == 0 {
		t.Skip("../shared/data/corpus is missing")
	}
	corpus := map[string][][]byte{}
	cameraPaths, _ := filepath.Glob("../../../../shared/data/camera/*.jpg")
	for _, path := range append(paths, cameraPaths...) {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		kind := filepath.Base(filepath.Dir(path))
		if kind == "jpeg" || kind == "camera" {
			corpus["cameras"] = append(corpus["cameras"], content)
		}
		if kind != "licences" && kind != "camera" {
			corpus[kind] = append(corpus[kind], content)
			corpus["all"] = append(corpus["all"], content)
		}
	}
	return corpus
}

func TestCorpusKeepsItsRatios(t *testing.T) {
	corpus := readCorpus(t)
	for kind, minRatio := range map[string]float64{"all": 1.85, "mseed": 1.58, "cameras": 1.29} {
		var contentBytes, payloadBytes float64
		for _, content := range corpus[kind] {
			payload, _ := encodeContent(t, content)
			contentBytes += float64(len(content))
			payloadBytes += float64(len(payload))
		}
		if ratio := contentBytes / payloadBytes; ratio < minRatio {
			t.Errorf("%s: the ratio is %.3f, expected at least %.2f", kind, ratio, minRatio)
		}
	}
}

// runByKind runs the steps that prepare returns for the files of each kind. With -cpu 1, s/GB is CPU time.
func runByKind(b *testing.B, prepare func(content []byte) (step func() error)) {
	corpus := readCorpus(b)
	if nef, err := os.ReadFile("../../../../shared/data/camera/iss042e297200.NEF.part"); err == nil {
		corpus["nef"] = [][]byte{nef}
	}
	corpus["random"] = [][]byte{generateNoise(rand.New(rand.NewPCG(1, 2)), 16*ChunkBytes)}
	for _, kind := range slices.Sorted(maps.Keys(corpus)) {
		b.Run(kind, func(b *testing.B) {
			var steps []func() error
			var contentBytes, payloadBytes float64
			for _, content := range corpus[kind] {
				payload, _ := encodeContent(b, content)
				contentBytes += float64(len(content))
				payloadBytes += float64(len(payload))
				steps = append(steps, prepare(content))
			}
			for b.Loop() {
				for _, step := range steps {
					if err := step(); err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(contentBytes/payloadBytes, "ratio")
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/contentBytes, "s/GB")
		})
	}
}

// BenchmarkEncode includes the proof of the round trip.
func BenchmarkEncode(b *testing.B) {
	runByKind(b, func(content []byte) func() error {
		return func() error {
			_, err := testCodec.Encode(b.Context(), io.Discard, io.Discard, bytes.NewReader(content), int64(len(content)), allowRecoding)
			return err
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	runByKind(b, func(content []byte) func() error {
		payload, encoding := encodeContent(b, content)
		encoding.ContentBytes = int64(len(content))
		return func() error {
			return testCodec.Decode(b.Context(), io.Discard, bytes.NewReader(payload), int64(len(payload)), encoding)
		}
	})
}

func BenchmarkEncodeSmallFile(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	for kind, content := range map[string][]byte{"noise": generateNoise(random, 1000), "text": generateText(random, 1000)} {
		b.Run(kind, func(b *testing.B) {
			for b.Loop() {
				if _, err := testCodec.Encode(b.Context(), io.Discard, io.Discard, bytes.NewReader(content), int64(len(content)), allowRecoding); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
