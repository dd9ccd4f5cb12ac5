package manifest

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
)

// checkByStripe adds content to a [HashCheck] in the order in which a decoder produces it.
func checkByStripe(t *testing.T, h Header, secret Secret, content []byte) bool {
	check, err := NewHashCheck(h, &secret)
	if err != nil {
		t.Fatal(err)
	}
	for stripe := range h.StripeCount() {
		for index := range h.K {
			offset := min(h.BlockOffset(index, stripe), h.SizeBytes)
			check.AddContent(content[offset:min(offset+int64(h.BlockSize(stripe)), h.SizeBytes)], offset)
		}
	}
	return check.Matches()
}

func TestHashCheckAcceptsExactlyTheContentWithTheSHA256(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	hashContent := func(h Header, content []byte) (secret Secret) {
		hasher := NewHasher(h)
		for chunk := range slices.Chunk(content, 1+random.IntN(300)) {
			_, _ = hasher.Write(chunk) // never fails
		}
		secret.SHA256, secret.Checkpoints = hasher.Sum()
		return secret
	}
	for range 1000 {
		h := Header{SizeBytes: 1 + random.Int64N(5000), K: uint8(1 + random.IntN(20)), BlockBytes: MinBlockBytes + random.Uint32N(200)}
		content := make([]byte, h.SizeBytes)
		_, _ = source.Read(content) // never fails
		secret := hashContent(h, content)
		if secret.SHA256 != sha256.Sum256(content) || !checkByStripe(t, h, secret, content) {
			t.Fatalf("%+v: the content fails its own hash", h)
		}

		content[random.IntN(len(content))] ^= 1
		if checkByStripe(t, h, secret, content) {
			t.Fatalf("%+v: changed content passes", h)
		}
		if secret.Checkpoints = hashContent(h, content).Checkpoints; checkByStripe(t, h, secret, content) {
			t.Fatalf("%+v: changed content passes with its own checkpoints", h)
		}
	}
}

func TestHashCheckAcceptsExactlyTheEncodedPayloadWithTheChecksum(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for range 500 {
		h := Header{SizeBytes: 1 + random.Int64N(5000), K: uint8(1 + random.IntN(20)), BlockBytes: MinBlockBytes + random.Uint32N(200)}
		payload := make([]byte, h.SizeBytes)
		_, _ = source.Read(payload) // never fails
		secret := Secret{Encoding: Encoding{ContentBytes: 2 * h.SizeBytes, Checksum: UpdateChecksum(0, payload)}}
		if !checkByStripe(t, h, secret, payload) {
			t.Fatalf("%+v: the payload fails its own checksum", h)
		}
		payload[random.IntN(len(payload))] ^= 1
		if checkByStripe(t, h, secret, payload) {
			t.Fatalf("%+v: a changed payload passes", h)
		}
	}
}

func TestHashCheckRequiresEveryCheckpoint(t *testing.T) {
	if _, err := NewHashCheck(testHeader, &Secret{}); err == nil {
		t.Error("NewHashCheck accepts a file of several stripes without checkpoints")
	}
}
