package basis

import (
	"bytes"
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

func FuzzDecodeRecord(f *testing.F) {
	seed := record{State{Entry: history.Entry{Path: "day", SizeBytes: 9}, IsShared: true}, []manifest.Extent{{Start: 1, End: 5}}}
	f.Add(seed.encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		decoded, err := decodeRecord(body)
		if err != nil {
			return
		}
		if again, err := decodeRecord(decoded.encode()); err != nil || !bytes.Equal(again.encode(), decoded.encode()) {
			t.Errorf("decodeRecord(encode()) = %+v, %v; expected %+v", again, err, decoded)
		}
	})
}
