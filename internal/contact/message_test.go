package contact

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
	"time"

	"courier/internal/clock"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
)

func listSampleMessages(t testing.TB) []message {
	header := manifest.Header{ID: manifest.FileID{Station: 1, Epoch: 2, Sequence: 3}, BlockBytes: 64, K: 2}
	signature := make([]byte, manifest.SignatureBytes)
	unsigned, err := manifest.Decode(append(wire.AppendBytes(manifest.AppendHeader([]byte{2}, header), "secret"), signature...))
	if err != nil {
		t.Fatal(err)
	}
	return []message{
		heartbeatMessage{},
		helloMessage{clock.Reading{Time: -5, Quality: clock.QualityDerived}, []byte{0, 0, 0}},
		recordsMessage{signature, signature},
		capacityMessage{
			Usage:    piece.Usage{UsedBytes: 1, QuotaBytes: 2e12},
			Prefixes: []piece.Prefix{{ID: piece.ID{File: header.ID, Index: 200}, StripeCount: 9}},
		},
		noRank,
		offerMessage{unsigned, piece.NewIndexRange(250, 10), 4},
		requestMessage{{Index: 255, FirstStripe: 1000}, {Index: 0}},
		blockMessage("block"),
		rawBlockMessage(minRawBlockBytes),
		signatureMessage(signature),
		abortMessage{},
		confirmMessage(300),
		idleMessage{1 << 40, 2},
		pingMessage{},
		pongMessage{},
		withholdingMessage{},
		yieldMessage(true),
		unloadedMessage{1 << 40, 90},
		timeoutMessage{1500 * time.Millisecond, maxAgreedTimeout},
		fragmentMessage{1300, []byte("fragment")},
		rawFragmentMessage{1300, minRawBlockBytes},
		partialBlocksMessage{{blockID{ID: piece.ID{File: header.ID, Index: 3}, StripeCount: 7}, 2600, 0xdeadbeef}},
	}
}

func TestMessagesSurviveFraming(t *testing.T) {
	var stream []byte
	for _, m := range listSampleMessages(t) {
		stream = appendFrame(stream, m)
	}
	reader := bytes.NewReader(stream)
	for _, expected := range listSampleMessages(t) {
		frame, readErr := readFrame(reader, nil)
		if actual, err := decodeMessage(frame); !reflect.DeepEqual(actual, expected) {
			t.Errorf("read %#v, expected %#v; errors: %v, %v", actual, expected, readErr, err)
		}
	}
}

func TestOversizedFrameIsRefusedBeforeItsBody(t *testing.T) {
	if _, err := readFrame(bytes.NewReader(wire.AppendUint32(nil, uint32(MaxFrameBytes+1))), nil); !errors.Is(err, ErrProtocol) {
		t.Errorf("readFrame = %v, expected ErrProtocol", err)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, m := range listSampleMessages(f) {
		f.Add(m.appendTo(nil))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if m, err := decodeMessage(frame); err == nil && !bytes.Equal(m.appendTo(nil), frame) {
			t.Errorf("% x encodes to % x", frame, m.appendTo(nil))
		}
	})
}
