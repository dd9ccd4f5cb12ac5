package compression

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"courier/internal/format/compression/jpeg"
	"courier/internal/format/compression/jpeg/jpegtest"
)

var samplings422 = []byte{0x21, 0x11, 0x11}

// runWithEachModel gives test a coder for the full model, and then one for the light model.
func runWithEachModel(t *testing.T, test func(t *testing.T, coder *chunkCoder)) {
	for name, isLight := range map[string]bool{"full": false, "light": true} {
		coder := newTestCoder(t)
		coder.isLight = isLight
		t.Run(name, func(t *testing.T) { test(t, coder) })
	}
}

func allowRecoding(int64) bool { return true }

func findScans(content []byte) []jpeg.Scan { return new(jpeg.Finder).FindScans(content) }

// generateImages returns each kind of JPEG file that can be recoded. An image has about 30 bytes a block.
func generateImages(blockCount int) map[string][]byte {
	random := rand.New(rand.NewPCG(7, 8))
	writeImage := func(c camera) []byte {
		blocksPerMCU := 0
		for _, sampling := range c.samplings {
			blocksPerMCU += int(sampling >> 4 * (sampling & 15))
		}
		return c.writeImage(random, 25, 1+blockCount/25/blocksPerMCU)
	}
	photo := jpegtest.GeneratePhoto(random, 200, blockCount/3)
	tablesStart, tablesEnd := bytes.Index(photo, []byte{0xff, 0xc4}), bytes.Index(photo, []byte{0xff, 0xda})
	thumbnail := encodeSegment(0xe1, append([]byte("Exif\x00\x00"), jpegtest.GeneratePhoto(random, 160, 64)...)...)
	return map[string][]byte{
		"jpeg-420":            jpegtest.GeneratePhoto(random, 400, 240), // large enough for counts to decay
		"jpeg-truncated":      photo[:len(photo)*9/10],
		"jpeg-motion":         slices.Concat([]byte("RIFF"), photo[:tablesStart], photo[tablesEnd:]),
		"jpeg-multi-picture":  slices.Concat(photo, make([]byte, 99), writeImage(camera{samplings: samplings422}), generateText(random, 999)),
		"jpeg-grey":           writeImage(camera{samplings: []byte{0x11}}),
		"jpeg-444-zero-pad":   writeImage(camera{samplings: []byte{0x11, 0x11, 0x11}, restartInterval: 25, paddingMask: 0xff}),
		"jpeg-440-odd-pad":    writeImage(camera{samplings: []byte{0x12, 0x11, 0x11}, restartInterval: 7, paddingMask: 0x55}),
		"jpeg-411-restarts":   writeImage(camera{samplings: []byte{0x41, 0x11, 0x11}, restartInterval: 1}),
		"jpeg-410-fill-bytes": writeImage(camera{samplings: []byte{0x42, 0x11, 0x11}, metadata: []byte{0xff, 0xff, 0xff}}),
		"jpeg-422-thumbnail":  writeImage(camera{samplings: samplings422, metadata: thumbnail}),
		"jpeg-ycck":           writeImage(camera{samplings: []byte{0x22, 0x11, 0x12, 0x21}}),
		"jpeg-extended":       writeImage(camera{samplings: samplings422, frameMarker: 0xc1, hasWideTable: true, amplitude: 200}),
		"lossless-jpeg-2":     writeLosslessImage(random, 2, blockCount/10),
		"lossless-jpeg-4":     writeLosslessImage(random, 4, blockCount/10),
		"nef":                 writeNEF(random, 1100, 4+blockCount/50),
	}
}

func TestEveryKindOfJPEGIsRecoded(t *testing.T) {
	runWithEachModel(t, func(t *testing.T, coder *chunkCoder) {
		encoder, decoder := coder, newTestCoder(t)
		for name, content := range generateImages(1500) {
			maxBytes := len(content) * 95 / 100
			body, err := encoder.compressChunk(content, findScans(content)...)
			if err != nil || !isRecoded(body) || len(body) > maxBytes {
				t.Errorf("%s: %d bytes become %d by method %.1x, error %v; expected at most %d", name, len(content), len(body), body, err, maxBytes)
			} else if err := decoder.checkRoundTrip(body, content); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			if parts := encoder.getRecoder().SplitChunk(content, findScans(content), coder.isLight); len(parts.Literals) > 1200 {
				t.Errorf("%s: %d bytes are literals, expected only metadata and trailing data", name, len(parts.Literals))
			}
		}
	})
}

func TestUnsupportedJPEGUsesAnotherMethod(t *testing.T) {
	random, coder := rand.New(rand.NewPCG(1, 2)), newTestCoder(t)
	for name, content := range map[string][]byte{
		"progressive":   camera{samplings: samplings422, frameMarker: 0xc2}.writeImage(random, 25, 9),
		"arithmetic":    camera{samplings: samplings422, frameMarker: 0xc9}.writeImage(random, 25, 9),
		"one MCU a row": camera{samplings: samplings422}.writeImage(random, 1, 200),
		"large MCU":     camera{samplings: []byte{0x44, 0x11, 0x11}}.writeImage(random, 9, 9),
		"needless runs": camera{samplings: samplings422, amplitude: 9, endsBlocksWithRuns: true}.writeImage(random, 25, 40),
		"only markers":  bytes.Repeat([]byte{0xff, 0xd8, 0xff, 0xe0, 0, 4}, ChunkBytes/6),
	} {
		body, err := coder.compressChunk(content, findScans(content)...)
		if expected, _ := newTestCoder(t).compressChunk(content); err != nil || !bytes.Equal(body, expected) {
			t.Errorf("%s: %d bytes by method %.1x, error %v; expected %d by method %.1x", name, len(body), body, err, len(expected), expected)
		}
	}
}

func damageBytes(random *rand.Rand, data []byte) []byte {
	data = bytes.Clone(data)
	for range 1 + random.IntN(4) { // half of the changes hit the headers
		data[random.IntN([]int{len(data), min(len(data), 400)}[random.IntN(2)])] = byte(random.Uint32())
	}
	return data
}

func TestDamagedJPEGIsRestoredAndDamagedBodyIsBounded(t *testing.T) {
	runWithEachModel(t, func(t *testing.T, coder *chunkCoder) {
		random, images := rand.New(rand.NewPCG(3, 4)), generateImages(200)
		for _, name := range slices.Sorted(maps.Keys(images)) {
			body := coder.encodeChunk(nil, images[name], findScans(images[name])...)
			for range 15 {
				content := damageBytes(random, images[name])
				if err := checkAnyEncoding(coder, content); err != nil {
					t.Fatalf("%s: %v; content %x", name, err, content)
				}
				if decoded, _ := coder.decodeChunk(damageBytes(random, body), len(content)); len(decoded) > 3*len(content) {
					t.Fatalf("%s: a damaged body of %d content bytes decodes to %d", name, len(content), len(decoded))
				}
			}
		}
	})
}

func TestChunkBoundaryMayFallAnywhereInJPEG(t *testing.T) {
	runWithEachModel(t, func(t *testing.T, coder *chunkCoder) {
		random := rand.New(rand.NewPCG(5, 6))
		for _, restartInterval := range []int{0, 3} {
			content := camera{samplings: samplings422, restartInterval: restartInterval, metadata: encodeSegment(0xe1, 1, 2, 3)}.writeImage(random, 15, 2)
			for boundary := 1; boundary < 500; boundary++ {
				var finder jpeg.Finder
				finder.FindScans(slices.Concat(content, content[:boundary]))
				chunk := content[boundary:]
				parts := coder.getRecoder().SplitChunk(chunk, finder.FindScans(chunk), coder.isLight)
				if restored, err := coder.recoder.JoinChunk(nil, parts, len(chunk)); err != nil || !bytes.Equal(restored, chunk) || len(parts.Layout) == 0 {
					t.Fatalf("restart interval %d, boundary %d: a layout of %d bytes, error %v", restartInterval, boundary, len(parts.Layout), err)
				}
			}
		}
	})
}

func TestRecodedChunkCountReproducesThePayload(t *testing.T) {
	content := camera{samplings: samplings422, amplitude: 200}.writeImage(rand.New(rand.NewPCG(1, 2)), 100, 64)
	encode := func(policy RecodingPolicy) (payload bytes.Buffer, result Result) {
		result, err := testCodec.Encode(t.Context(), &payload, io.Discard, bytes.NewReader(content), int64(len(content)), policy)
		if err != nil || result.RoundTripErr != nil {
			t.Fatal(err, result.RoundTripErr)
		}
		return payload, result
	}
	for _, refusedIndex := range []int64{0, 1, 2} {
		payload, result := encode(func(index int64) bool { return index != refusedIndex })
		if count := result.Encoding.RecodedChunkCount; count != refusedIndex {
			t.Fatalf("%d chunks of %d bytes are recoded, expected %d", count, len(content), refusedIndex)
		}
		if again, _ := encode(func(index int64) bool { return index < refusedIndex }); !bytes.Equal(again.Bytes(), payload.Bytes()) {
			t.Errorf("the payload with %d recoded chunks is not reproduced", refusedIndex)
		}
		var decoded bytes.Buffer
		result.Encoding.ContentBytes = int64(len(content))
		err := testCodec.Decode(t.Context(), &decoded, bytes.NewReader(payload.Bytes()), result.PayloadBytes, result.Encoding)
		if err != nil || !bytes.Equal(decoded.Bytes(), content) {
			t.Errorf("the payload with %d recoded chunks decodes to other bytes, error %v", refusedIndex, err)
		}
	}
}

func TestNEFIsRecodedInEveryChunk(t *testing.T) {
	content := writeNEF(rand.New(rand.NewPCG(1, 2)), 2000, 500)
	if payload, encoding := encodeContent(t, content); encoding.RecodedChunkCount != 2 || len(payload) > len(content)*2/3 {
		t.Errorf("%d bytes become %d with the encoding %+v, expected at most two thirds and 2 recoded chunks", len(content), len(payload), encoding)
	}
}

// The encoder is pinned too, so that a run on another processor proves that its output is identical.
func TestPinnedJPEGBodiesDecodeAndAreReproduced(t *testing.T) {
	runWithEachModel(t, func(t *testing.T, coder *chunkCoder) {
		images := generateImages(400)
		if coder.isLight { // Its tables outweigh the gain of smaller images.
			large := generateImages(1500)
			images = map[string][]byte{}
			for _, name := range []string{"jpeg-420", "jpeg-440-odd-pad", "jpeg-ycck", "jpeg-extended", "lossless-jpeg-2"} {
				images["light-"+name] = large[name]
			}
		}
		for name, image := range images {
			pinned := loadPinnedBody(t, coder, name, image)
			body := pinned[sha256.Size+4:]
			content, err := coder.decodeChunk(body, int(binary.BigEndian.Uint32(pinned[sha256.Size:])))
			if err != nil || !isRecoded(body) || sha256.Sum256(content) != [sha256.Size]byte(pinned) {
				t.Fatalf("%s, of method %.1x, does not decode to its hash; error %v", name, body, err)
			}
			if parts := coder.recoder.SplitChunk(content, findScans(content), coder.isLight); !bytes.Contains(body, parts.Symbols) || !bytes.Contains(body, parts.RawBits) ||
				!bytes.Contains(body, parts.Streams) || !bytes.Contains(body, parts.Values) {
				t.Errorf("%s is encoded differently", name)
			}
		}
	})
}

// FuzzJoinChunk reaches the layout, which zstd hides from FuzzDecodeChunk.
func FuzzJoinChunk(f *testing.F) {
	for _, content := range generateImages(150) {
		for _, isLight := range []bool{false, true} {
			parts := new(jpeg.Recoder).SplitChunk(content, findScans(content), isLight)
			f.Add(parts.Layout, parts.Literals, parts.Symbols[:min(len(parts.Symbols), 99)], parts.RawBits[:min(len(parts.RawBits), 99)], parts.Streams, uint16(len(content)))
		}
	}
	var recoder jpeg.Recoder
	f.Fuzz(func(t *testing.T, layout, literals, symbols, rawBits, streams []byte, contentBytes uint16) {
		parts := jpeg.Parts{Layout: layout, Literals: literals, Symbols: symbols, RawBits: rawBits, IsLight: len(streams) > 0, Streams: streams, Values: rawBits}
		content, _ := recoder.JoinChunk(nil, parts, int(contentBytes))
		if maxBytes := 2*int(contentBytes) + len(literals) + 16<<10; len(content) > maxBytes {
			t.Errorf("decoded %d bytes, expected at most %d", len(content), maxBytes)
		}
	})
}

func TestLightModelEndsARunAtItsSymbolLimit(t *testing.T) {
	// Each coefficient has a code of one bit and a value of one bit, so a byte has four symbols.
	table := func(class byte, symbol byte) []byte {
		return append(append([]byte{class, 1}, make([]byte, 15)...), symbol)
	}
	content := slices.Concat([]byte{0xff, 0xd8}, encodeSegment(0xdb, append([]byte{0}, bytes.Repeat([]byte{1}, 64)...)...),
		encodeSegment(0xc0, 8, 0x40, 0, 4, 0, 1, 1, 0x11, 0), encodeSegment(0xc4, slices.Concat(table(0, 1), table(0x10, 1))...),
		encodeSegment(0xda, 1, 1, 0, 0, 63, 0))
	content = append(content, bytes.Repeat([]byte{0x14}, ChunkBytes-len(content))...)
	var recoder jpeg.Recoder
	parts := recoder.SplitChunk(content, findScans(content), true)
	literalBytes := len(parts.Literals)
	restored, err := new(jpeg.Recoder).JoinChunk(nil, parts, len(content))
	if err != nil || !bytes.Equal(restored, content) || literalBytes < ChunkBytes/5 || literalBytes > ChunkBytes/3 {
		t.Errorf("%d literal bytes, error %v; expected a quarter of the chunk, and the same content", literalBytes, err)
	}
}

func TestDecodingRateCountsBothModelsAsTheFullOne(t *testing.T) {
	codec := NewCodec()
	codec.meter.addChunk([]byte{methodSteim}, 1<<30, time.Second)
	codec.meter.addChunk([]byte{methodJPEG}, 10e6, time.Second)
	if rate := codec.GetDecodingRate(); rate != 0 {
		t.Errorf("rate after 10 MB = %f, expected 0", rate)
	}
	codec.meter.addChunk([]byte{methodLightJPEG}, 10e6*LightModelSpeedup, time.Second)
	if rate, expected := codec.GetDecodingRate(), 10e6*float64(codec.CountCoders()); rate != expected {
		t.Errorf("rate = %f, expected %f", rate, expected)
	}
}
