package compression

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"courier/internal/format/compression/jpeg/jpegtest"
	"courier/internal/format/manifest"
	"courier/internal/storage/buffer"
)

var testCodec = NewCodec()

func encodeContent(t testing.TB, content []byte) ([]byte, manifest.Encoding) {
	var payload, hashed bytes.Buffer
	result, err := testCodec.Encode(t.Context(), &payload, &hashed, bytes.NewReader(content), int64(len(content)), allowRecoding)
	if err != nil || result.RoundTripErr != nil || result.PayloadBytes != int64(payload.Len()) || !bytes.Equal(hashed.Bytes(), content) {
		t.Fatalf("Encode of %d bytes = %+v, %v, after writing %d and hashing %d", len(content), result, err, payload.Len(), hashed.Len())
	}
	return payload.Bytes(), result.Encoding
}

func TestIncompressibleContentIsItsOwnPayload(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, sizeBytes := range []int{0, 1, 7, 100, 5000, ChunkBytes, 2*ChunkBytes + 1} {
		content := generateNoise(random, sizeBytes)
		if payload, encoding := encodeContent(t, content); !encoding.IsZero() || !bytes.Equal(payload, content) {
			t.Errorf("%d random bytes become %d, with the encoding %+v", sizeBytes, len(payload), encoding)
		}
	}
}

func TestStoreCopiesContentAndTellsWhatWouldShrink(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	photo := jpegtest.GeneratePhoto(random, 320, 240)
	for name, test := range map[string]struct {
		content                   []byte
		expectedCompressibleBytes int
		expectsScans              bool
	}{
		"noise":            {generateNoise(random, 2*ChunkBytes+5000), 0, false},
		"text after noise": {slices.Concat(generateNoise(random, ChunkBytes), generateText(random, 50_000)[:50_000]), 50_000, false},
		"photo":            {photo, len(photo), true},
		"thumbnail":        {slices.Concat(photo, make([]byte, 500_000)), len(photo) + 500_000, false},
	} {
		var payload, hashed bytes.Buffer
		result, err := testCodec.Store(t.Context(), &payload, &hashed, bytes.NewReader(test.content), int64(len(test.content)))
		expected := Result{PayloadBytes: int64(len(test.content)), CompressibleBytes: int64(test.expectedCompressibleBytes), HasUnrecodedScans: test.expectsScans}
		if err != nil || result != expected || !bytes.Equal(payload.Bytes(), test.content) || !bytes.Equal(hashed.Bytes(), test.content) {
			t.Errorf("%s: Store = %+v, %v, expected %+v and two copies of the content", name, result, err, expected)
		}
	}
}

func TestMixedContentDecodesAtEveryChunkBoundary(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	mixed := slices.Concat(generateText(random, 100_000), generateNoise(random, 3*ChunkBytes), make([]byte, ChunkBytes), generateNoise(random, 2*ChunkBytes))
	for _, sizeBytes := range []int{1000, ChunkBytes - 1, ChunkBytes, ChunkBytes + 1, 4 * ChunkBytes, len(mixed)} {
		content := mixed[:sizeBytes]
		payload, encoding := encodeContent(t, content)
		if len(payload) >= sizeBytes || encoding.Checksum != manifest.UpdateChecksum(0, payload) {
			t.Errorf("%d bytes become %d, with the encoding %+v", sizeBytes, len(payload), encoding)
		}
		var decoded bytes.Buffer
		if err := testCodec.Decode(t.Context(), &decoded, bytes.NewReader(payload), int64(len(payload)), encoding); err != nil || !bytes.Equal(decoded.Bytes(), content) {
			t.Errorf("%d bytes decode to %d other bytes, error %v", sizeBytes, decoded.Len(), err)
		}
	}
}

func TestPayloadDoesNotDependOnEarlierChunks(t *testing.T) {
	usedCoder := newTestCoder(t)
	for name, e := range generateExamples(20_000) {
		if !bytes.Equal(usedCoder.encodeChunk(nil, e.content), newTestCoder(t).encodeChunk(nil, e.content)) {
			t.Errorf("%s: a used coder and a new one differ", name)
		}
	}
}

type failingWriter struct{ err error }

func (w failingWriter) Write([]byte) (int, error) { return 0, w.err }

func TestEncodeStopsAtTheFirstError(t *testing.T) {
	const endlessBytes = 1 << 50
	failure, noise := errors.New("disk failure"), rand.NewChaCha8([32]byte{})
	cancelled, cancel := context.WithCancelCause(t.Context())
	cancel(failure)
	for name, test := range map[string]struct {
		ctx     context.Context
		payload io.Writer
		content io.Reader
	}{
		"read":    {t.Context(), io.Discard, io.MultiReader(io.LimitReader(noise, 3*ChunkBytes), iotest.ErrReader(failure))},
		"write":   {t.Context(), failingWriter{failure}, noise},
		"context": {cancelled, io.Discard, noise},
	} {
		if _, err := testCodec.Encode(test.ctx, test.payload, io.Discard, test.content, endlessBytes, nil); !errors.Is(err, failure) || len(testCodec.chunkSlots) > 0 {
			t.Errorf("%s: error %v with %d chunks in use, expected %v and none", name, err, len(testCodec.chunkSlots), failure)
		}
	}
}

func FuzzDecode(f *testing.F) {
	payload, encoding := encodeContent(f, generateText(rand.New(rand.NewPCG(5, 6)), 2000))
	f.Add(payload, uint32(encoding.ContentBytes), encoding.TableBytes)
	f.Add(payload, uint32(len(payload)), uint32(0))
	f.Add(payload, uint32(1<<31), uint32(1<<31))
	f.Fuzz(func(t *testing.T, payload []byte, contentBytes, tableBytes uint32) {
		var decoded bytes.Buffer
		encoding := manifest.Encoding{ContentBytes: int64(contentBytes), TableBytes: tableBytes}
		err := testCodec.Decode(t.Context(), &decoded, bytes.NewReader(payload), int64(len(payload)), encoding)
		if sizeBytes := int64(decoded.Len()); sizeBytes > encoding.ContentBytes || !errors.Is(err, ErrMalformed) && sizeBytes != encoding.ContentBytes {
			t.Errorf("decoded %d bytes for %+v, error %v", sizeBytes, encoding, err)
		}
	})
}

func TestBoundedCodecGivesUpCodersAndKeepsWorking(t *testing.T) {
	budget := buffer.NewBudget(152 << 20)
	contacts := budget.OpenAccount(0, 1<<30)
	codec := NewBoundedCodec(OpenMemory(budget, 152<<20))
	content := generateText(rand.New(rand.NewPCG(1, 2)), 6*ChunkBytes)
	for _, step := range []struct {
		contactBytes  int64
		maxCoderCount int
	}{{0, 4}, {152 << 20, 1}} {
		contacts.Charge(step.contactBytes)
		result, err := codec.Encode(t.Context(), io.Discard, io.Discard, bytes.NewReader(content), int64(len(content)), nil)
		if coderCount := len(codec.idleCoders); err != nil || result.Encoding.IsZero() || coderCount == 0 || coderCount > step.maxCoderCount {
			t.Errorf("beside %d bytes: %d coders, result %+v, error %v; expected 1 to %d coders", step.contactBytes, coderCount, result, err, step.maxCoderCount)
		}
	}
}

func TestIdleCodersDoNotReduceTheGrantOfAnEarlierAccount(t *testing.T) {
	const budgetBytes = 152 << 20
	budget := buffer.NewBudget(budgetBytes)
	contacts := budget.OpenAccount(0, budgetBytes)
	codec := NewBoundedCodec(OpenMemory(budget, budgetBytes))
	requireCoderCount := func(grantBytes int64, expectedCount int) {
		t.Helper()
		sizeBytes, err := contacts.AcquireUpTo(t.Context(), 1, grantBytes)
		if sizeBytes != grantBytes || err != nil || len(codec.idleCoders) != expectedCount {
			t.Fatalf("AcquireUpTo(1, %d) = %d, %v, leaving %d idle coders; expected all bytes and %d coders", grantBytes, sizeBytes, err, len(codec.idleCoders), expectedCount)
		}
		contacts.Release(sizeBytes)
	}
	// The account keeps the memory of one coder as its floor, so only a second one can yield.
	for _, coder := range []*chunkCoder{codec.takeCoder(), codec.takeCoder()} {
		if coder != nil {
			t.Fatal("a new codec has an idle coder, expected none")
		}
		codec.returnCoder(new(chunkCoder))
	}
	requireCoderCount(budgetBytes-2*coderBytes, 2)
	requireCoderCount(budgetBytes-2*coderBytes+1, 0)
}
