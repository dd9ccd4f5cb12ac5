package compression

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestShortEncoderWritesThePayloadOfEncode(t *testing.T) {
	noise, ramp := generateNoise(rand.New(rand.NewPCG(3, 4)), 10_000), make([]byte, 2000)
	for index := range ramp {
		ramp[index] = byte(index * index / 700)
	}
	for name, test := range map[string]struct {
		content      []byte
		isCompressed bool
	}{"empty": {nil, false}, "noise": {generateNoise(rand.New(rand.NewPCG(1, 2)), 1000), false}, "text": {bytes.Repeat([]byte("12.5,ok\n"), 100), true}, "ramp": {ramp, true}} {
		t.Run(name, func(t *testing.T) {
			var payload, expectedPayload bytes.Buffer
			codec := NewCodec()
			expected, err := codec.Encode(t.Context(), &expectedPayload, io.Discard, bytes.NewReader(test.content), int64(len(test.content)), nil)
			var result Result
			contents := slices.Concat(noise[:len(noise)/2], test.content, noise[len(noise)/2:]) // A tenth of them can shrink.
			if err != nil || codec.UseShortEncoder(contents, func(encoder ShortEncoder) { result, err = encoder.Encode(&payload, test.content, nil) }) != nil || err != nil {
				t.Fatal(err)
			}
			if result != expected || !bytes.Equal(payload.Bytes(), expectedPayload.Bytes()) || result.Encoding.IsZero() == test.isCompressed {
				t.Errorf("result = %+v, expected %+v with the same payload, and is_compressed=%t", result, expected, test.isCompressed)
			}
		})
	}
}
