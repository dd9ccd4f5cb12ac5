package piece

import (
	"bytes"
	"encoding/binary"
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/knownbug"
)

func TestBlocksWithEqualChecksumsHaveDifferentNonces(t *testing.T) {
	knownbug.Expect(t, "F11", "is reused")
	c, err := NewCipher(manifest.CipherAESGCM, [manifest.KeyBytes]byte{1})
	if err != nil {
		t.Fatal(err)
	}
	computeNonce := func(prefix []byte) []byte { // All blocks that end with the CRC-32C of their prefix have the same CRC-32C.
		sealed := c.Seal(nil, 3, 5, binary.LittleEndian.AppendUint32(prefix, ComputeChecksum(prefix)))
		return sealed[len(sealed)-nonceBytes:]
	}
	if nonce := computeNonce([]byte("correct")); bytes.Equal(nonce, computeNonce([]byte("corrupt"))) {
		t.Errorf("nonce %x is reused for different plaintext", nonce)
	}
}
