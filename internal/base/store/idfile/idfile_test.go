package idfile

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/format/manifest"
)

func FuzzDecodeIDSetFile(f *testing.F) {
	f.Add(encodeIDSetFile(custody.NewIDSet(manifest.FileID{Station: 7, Epoch: 9, Sequence: 1})))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		ids, err := decodeIDSetFile(encoded)
		if err != nil {
			return
		}
		if decoded, err := decodeIDSetFile(encodeIDSetFile(ids)); err != nil || decoded.Len() != ids.Len() {
			t.Errorf("%x does not survive a round trip: %v", encoded, err)
		}
	})
}
