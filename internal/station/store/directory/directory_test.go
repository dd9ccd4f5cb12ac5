package directory

import (
	"bytes"
	"testing"
	"time"

	"courier/internal/format/manifest"
)

func FuzzDecode(f *testing.F) {
	entry := Entry{
		Header: manifest.Header{K: 1, BlockBytes: manifest.DefaultBlockBytes}, ManifestBytes: 250,
		Secret: manifest.Secret{Path: "a", ModTime: time.Unix(1e9, 0)}, Origin: "/input/",
	}
	f.Add(Append(nil, Directory{Entries: []Entry{entry}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if directory, err := Decode(encoded); err == nil && !bytes.Equal(Append(nil, directory), encoded) {
			t.Errorf("directory %x encodes back to %x", encoded, Append(nil, directory))
		}
	})
}
