package emulator

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
)

func TestCorruptPayloadFlipsDistinctPayloadBytesOnly(t *testing.T) {
	for byteCount, expectedCount := range map[int]int{0: 0, 150: 150, 999: 200} {
		directory, content := t.TempDir(), &fstest.MapFile{Data: bytes.Repeat([]byte{0x0f}, 100)}
		err := os.CopyFS(directory, fstest.MapFS{"store/relay/1.pack": content, "staging/2.part": content, "store/index.log": content})
		if err != nil {
			t.Fatal(err)
		}
		if err := corruptPayload(directory, byteCount, rand.New(newRandomSource(1, ""))); err != nil {
			t.Fatal(err)
		}
		countFlipped := func(path string) int {
			data, err := os.ReadFile(filepath.Join(directory, path))
			if err != nil {
				t.Fatal(err)
			}
			return bytes.Count(data, []byte{0xf0})
		}
		payloadCount, indexCount := countFlipped("store/relay/1.pack")+countFlipped("staging/2.part"), countFlipped("store/index.log")
		if payloadCount != expectedCount || indexCount != 0 {
			t.Errorf("corruptPayload(%d) flipped %d payload and %d index bytes, expected %d and 0",
				byteCount, payloadCount, indexCount, expectedCount)
		}
	}
}
