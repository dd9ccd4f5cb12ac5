package export

import (
	"bytes"
	"compress/flate"
	"errors"
	"reflect"
	"testing"
	"time"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/history"
)

const testStation = 7

func newChunk(edit func(*history.Entry)) *Chunk {
	row := history.Entry{ID: manifest.FileID{Station: testStation, Epoch: 9, Sequence: 1}, Path: "a/b", SizeBytes: 3, ModTime: time.Unix(4, 5), Version: 6}
	edit(&row)
	ids := custody.NewIDSet(row.ID)
	return &Chunk{Summary: Summary{Vouched: ids, WasRestored: true}, Exported: ids, Rows: []history.Entry{row}}
}

func compressPlaintext(plain []byte) []byte {
	var payload bytes.Buffer
	writer, _ := flate.NewWriter(&payload, flate.BestSpeed)
	_, _ = writer.Write(plain)
	_ = writer.Close()
	return payload.Bytes()
}

func TestDecodeReversesEncode(t *testing.T) {
	expected := newChunk(func(*history.Entry) {})
	if actual, err := Decode(testStation, expected.Encode()); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("Decode = %+v, %v, expected %+v", actual, err, expected)
	}
}

func TestDecodeRejectsAMalformedChunk(t *testing.T) {
	valid := newChunk(func(*history.Entry) {}).Encode()
	for name, payload := range map[string][]byte{
		"row of another station":    newChunk(func(row *history.Entry) { row.ID.Station++ }).Encode(),
		"resend of another station": newChunk(func(row *history.Entry) { row.ResendOf = manifest.FileID{Station: testStation + 1, Epoch: 9} }).Encode(),
		"ID of a part":              newChunk(func(row *history.Entry) { row.ID.Sequence = manifest.FirstPartSequence }).Encode(),
		"path outside the station":  newChunk(func(row *history.Entry) { row.Path = "../a" }).Encode(),
		"outcome of a base":         newChunk(func(row *history.Entry) { row.Outcome = history.Unconfirmed }).Encode(),
		"truncated stream":          valid[:len(valid)-1],
		"above MaxBytes":            compressPlaintext(make([]byte, MaxBytes+1)),
	} {
		if _, err := Decode(testStation, payload); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: Decode returned %v, expected ErrMalformed", name, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	var plain bytes.Buffer
	_, _ = plain.ReadFrom(flate.NewReader(bytes.NewReader(newChunk(func(*history.Entry) {}).Encode())))
	f.Add(plain.Bytes())
	f.Fuzz(func(t *testing.T, plain []byte) {
		if chunk, err := Decode(testStation, compressPlaintext(plain)); err == nil {
			if _, err := Decode(testStation, chunk.Encode()); err != nil {
				t.Errorf("the encoding of a decoded chunk is malformed: %v", err)
			}
		}
	})
}
