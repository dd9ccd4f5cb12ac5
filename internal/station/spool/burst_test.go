package spool

import (
	"bytes"
	"testing"
)

func TestBurstIsRestoredAtAnyOffset(t *testing.T) {
	content, intact := encodeSpool(t, SegmentDataBytes+300_000)
	for offset := SegmentDataBytes - 240<<10; offset < len(intact); offset += 13 * PageBytes {
		encoded, actual := bytes.Clone(intact), make([]byte, len(content))
		clear(encoded[offset:min(offset+240<<10, len(encoded))])
		if _, err := openEncoded(t, encoded).Unverified().ReadAt(actual, 0); err != nil || !bytes.Equal(actual, content) {
			t.Errorf("240 KiB of zeros at offset %d: content differs, error %v", offset, err)
		}
	}
}
