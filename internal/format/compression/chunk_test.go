package compression

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

var pinFlag = flag.Bool("pin", false, "add a body to testdata for each example that has none")

// An example is content whose entropy is known.
type example struct {
	content  []byte
	method   byte
	maxBytes int
}

// generateExamples returns content of every supported kind. Each signal has sampleCount samples of 6 bits of entropy.
func generateExamples(sampleCount int) map[string]example {
	random := rand.New(rand.NewPCG(1, 2))
	signal := generateSignal(random, sampleCount, 15.5)
	entropyBytes := sampleCount * 6 / 8
	array := func(wordBits int, convert func(int32) uint32) example {
		return example{append([]byte("odd-sized header."), packWords(signal, wordBits, convert)...), methodArray, entropyBytes * 106 / 100}
	}
	steim := func(d digitizer) example {
		return example{slices.Concat(d.writeRecords(signal)...), methodSteim, entropyBytes * 106 / 100}
	}

	var interleaved, doubles, image, traces []byte
	northCount := 0
	north := digitizer{channel: "HHN", isSteim2: true}.writeRecords(generateSignal(random, sampleCount, 16*15.5))
	for i, record := range (digitizer{channel: "HHZ", isSteim2: true}).writeRecords(signal) {
		interleaved = append(append(interleaved, record...), north[i]...)
		northCount += int(binary.BigEndian.Uint16(north[i][30:]))
	}
	row := generateNoise(random, 301)
	for i := range sampleCount {
		doubles = binary.LittleEndian.AppendUint64(doubles, math.Float64bits(1e9+float64(i)+float64(random.IntN(64))/64))
		image = binary.BigEndian.AppendUint16(image, 8*uint16(row[i%len(row)])+uint16(random.IntN(16)))
	}
	for trace := range slices.Chunk(signal, 1500) {
		header := binary.BigEndian.AppendUint32(nil, uint32(1+len(traces)))
		traces = slices.Concat(traces, header, make([]byte, 236), packWords(trace, 32, convertToIBMFloat))
	}
	skewed := generateNoise(random, sampleCount)
	for i := 0; i < len(skewed); i += 1 + random.IntN(3) {
		skewed[i] &= 0x7e
	}

	return map[string]example{
		"packed-12":         array(12, func(s int32) uint32 { return uint32(s + 2048) }),
		"packed-14":         array(14, func(s int32) uint32 { return uint32(s + 5000) }),
		"int16-be":          array(16, func(s int32) uint32 { return uint32(s) }),
		"uint16-le-shifted": array(16, func(s int32) uint32 { return uint32(bits.ReverseBytes16(uint16(s+2048) << 4)) }),
		"int24-le":          array(24, func(s int32) uint32 { return bits.ReverseBytes32(uint32(s)) >> 8 }),
		"int32-offset":      array(32, func(s int32) uint32 { return uint32(s - 1_000_000_000) }),
		"float-counts":      array(32, func(s int32) uint32 { return bits.ReverseBytes32(math.Float32bits(float32(s))) }),
		"float-calibrated":  array(32, func(s int32) uint32 { return math.Float32bits(float32(s) * 1.589e-6) }),
		"ibm-traces":        {traces, methodArray, entropyBytes * 106 / 100},
		"image-rows":        {image, methodArray, sampleCount * 55 / 80},
		"steim1":            steim(digitizer{}),
		"steim1-le":         steim(digitizer{isLittleEndian: true}),
		"steim2":            steim(digitizer{isSteim2: true}),
		"steim2-le":         steim(digitizer{isSteim2: true, isLittleEndian: true}),
		"miniseed3":         steim(digitizer{isSteim2: true, isVersion3: true}),
		"steim-interleaved": {interleaved, methodSteim, (entropyBytes + northCount*10/8) * 106 / 100},
		"steim-tail":        {steim(digitizer{isSteim2: true}).content[333:], methodSteim, entropyBytes * 106 / 100},
		"float64":           {doubles, methodSection, sampleCount},
		"text":              {generateText(random, sampleCount), methodSection, sampleCount / 5},
		"skewed":            {skewed, methodHuffman, sampleCount * 97 / 100},
	}
}

func newTestCoder(t testing.TB) *chunkCoder {
	coder, err := newChunkCoder()
	if err != nil {
		t.Fatal(err)
	}
	return coder
}

// checkAnyEncoding also checks an encoding that saves too little to be used, and lets a panic fail the test.
func checkAnyEncoding(coder *chunkCoder, content []byte) error {
	if body := coder.encodeChunk(nil, content, findScans(content)...); len(body) > 0 {
		return coder.checkRoundTrip(body, content)
	}
	return nil
}

func TestEveryKindCompressesToNearItsEntropy(t *testing.T) {
	encoder, decoder := newTestCoder(t), newTestCoder(t)
	for name, e := range generateExamples(60_000) {
		body, err := encoder.compressChunk(e.content)
		if err != nil || body == nil || body[0] != e.method || len(body) > e.maxBytes {
			t.Errorf("%s: %d bytes become %d by method %.1x, error %v; expected at most %d by method %d",
				name, len(e.content), len(body), body, err, e.maxBytes, e.method)
			continue
		}
		if err := decoder.checkRoundTrip(body, e.content); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestRepeatedSignalIsNoLargerThanWithZstd(t *testing.T) {
	coder := newTestCoder(t)
	for name, e := range generateExamples(30_000) {
		content := bytes.Repeat(e.content[:len(e.content)-len(e.content)%alignmentBytes], 4)
		zstdBytes := coder.measureFilter(content, noFilter)
		if body, err := coder.compressChunk(content); err != nil || body == nil || len(body) > zstdBytes*102/100 {
			t.Errorf("%s: the body has %d bytes, error %v; zstd needs %d", name, len(body), err, zstdBytes)
		}
	}
}

func TestDamagedAndCutInputSurvivesEveryMethod(t *testing.T) {
	random, coder, examples := rand.New(rand.NewPCG(3, 4)), newTestCoder(t), generateExamples(3000)
	for _, name := range slices.Sorted(maps.Keys(examples)) {
		for range 25 {
			content := bytes.Clone(examples[name].content)
			for range random.IntN(60) {
				copy(content[random.IntN(len(content)):], generateNoise(random, 1+random.IntN(6)))
			}
			content = content[random.IntN(len(content)/2):]
			content = content[:1+random.IntN(len(content))]
			if err := checkAnyEncoding(coder, content); err != nil {
				t.Fatalf("%s: %v; content %x", name, err, content)
			}
		}
	}
}

func TestEverySteimPackingSurvives(t *testing.T) {
	random, coder := rand.New(rand.NewPCG(5, 6)), newTestCoder(t)
	var signal []int32
	for deviation := 0.3; deviation < 1e7; deviation *= 1.5 {
		signal = append(signal, generateSignal(random, 300, deviation)...)
	}
	for _, d := range []digitizer{{}, {isLittleEndian: true}, {isSteim2: true}, {isSteim2: true, isLittleEndian: true}} {
		body, err := coder.compressChunk(slices.Concat(d.writeRecords(signal)...))
		if err != nil || body == nil || body[0] != methodSteim {
			t.Fatalf("%+v: method %.1x, error %v", d, body, err)
		}
		var sample int64
		for i, difference := range coder.parts.series.Samples() {
			if sample += difference; sample != int64(signal[i]) {
				t.Fatalf("%+v: sample %d is read as %d, expected %d", d, i, sample, signal[i])
			}
		}
	}
}

// loadPinnedBody returns the SHA-256 of a content, its u32 size and its body. Only -pin uses content.
func loadPinnedBody(t *testing.T, coder *chunkCoder, name string, content []byte) []byte {
	path := filepath.Join("testdata", name+".chunk")
	pinned, err := os.ReadFile(path)
	if err != nil && *pinFlag {
		digest := sha256.Sum256(content)
		pinned = append(binary.BigEndian.AppendUint32(digest[:], uint32(len(content))), coder.encodeChunk(nil, content, findScans(content)...)...)
		err = os.WriteFile(path, pinned, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	return pinned
}

// The bodies in testdata stand for those on relays and in spools. Add to them, and never change one.
func TestPinnedBodiesStillDecode(t *testing.T) {
	coder := newTestCoder(t)
	for name, e := range generateExamples(9000) {
		pinned := loadPinnedBody(t, coder, name, e.content)
		content, err := coder.decodeChunk(pinned[sha256.Size+4:], int(binary.BigEndian.Uint32(pinned[sha256.Size:])))
		if err != nil || sha256.Sum256(content) != [sha256.Size]byte(pinned) {
			t.Errorf("%s does not decode to its hash; error %v", name, err)
		}
	}
}

func FuzzChunkRoundTrip(f *testing.F) {
	for _, e := range generateExamples(600) {
		f.Add(e.content)
	}
	for _, content := range generateImages(150) {
		f.Add(content)
	}
	coder := newTestCoder(f)
	f.Fuzz(func(t *testing.T, content []byte) {
		if len(content) == 0 || len(content) > ChunkBytes {
			return
		}
		if err := checkAnyEncoding(coder, content); err != nil {
			t.Error(err)
		}
	})
}

func FuzzDecodeChunk(f *testing.F) {
	coder := newTestCoder(f)
	for _, e := range generateExamples(600) {
		f.Add(coder.encodeChunk(nil, e.content), uint16(len(e.content)))
	}
	photos := generateImages(150)["jpeg-multi-picture"]
	f.Add(coder.encodeChunk(nil, photos, findScans(photos)...), uint16(len(photos)))
	f.Add(coder.appendHuffman([]byte{methodHuffman}, append([]byte{100, 0}, bytes.Repeat([]byte("aaab"), 25)...)), uint16(100))
	f.Fuzz(func(t *testing.T, body []byte, contentBytes uint16) {
		if content, err := coder.decodeChunk(body, int(contentBytes)); err == nil && len(content) != int(contentBytes) {
			t.Errorf("decoded %d bytes, expected %d", len(content), contentBytes)
		}
	})
}
