package manifest

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"courier/internal/format/wire"
)

type testKey struct{ private ed25519.PrivateKey }

func (k testKey) Sign(message []byte) []byte { return ed25519.Sign(k.private, message) }

func (k testKey) VerifyFile(_ FileID, message, signature []byte) error {
	if !ed25519.Verify(k.private.Public().(ed25519.PublicKey), message, signature) {
		return errors.New("invalid signature")
	}
	return nil
}

var (
	stationKey = testKey{ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	testHeader = Header{ID: FileID{0xfedcba9876, 0x1234, 7}, SizeBytes: 1<<32 + 1, BlockBytes: DefaultBlockBytes, K: 16}
	testSecret = Secret{Path: "seismic/MN.VLC..LHN\xff", Version: 3, ModTime: time.Unix(-5, 999), Key: [KeyBytes]byte{9}}
)

func generateBaseKey(t testing.TB) hpke.PrivateKey {
	key, err := hpke.DHKEM(ecdh.X25519()).GenerateKey()
	if err != nil {
		t.Fatal(err)
	}
	return key
}

func sealTestManifest(t testing.TB, baseKey hpke.PrivateKey) *Manifest {
	m, err := Seal(testHeader, testSecret, baseKey.PublicKey(), stationKey)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestOnlyTheBaseOpensTheSecret(t *testing.T) {
	baseKey := generateBaseKey(t)
	m := sealTestManifest(t, baseKey)
	if secret, err := m.Open(baseKey); err != nil || secret != testSecret || m.Header != testHeader {
		t.Errorf("Open = %+v, %v, expected %+v", secret, err, testSecret)
	}
	if _, err := m.Open(generateBaseKey(t)); err == nil || bytes.Contains(m.Encoded, []byte("seismic")) {
		t.Error("the secret is readable without the base's key")
	}
}

func TestEveryByteIsSigned(t *testing.T) {
	m := sealTestManifest(t, generateBaseKey(t))
	if err := m.Verify(stationKey); err != nil {
		t.Fatal(err)
	}
	for offset := range m.Encoded {
		encoded := bytes.Clone(m.Encoded)
		encoded[offset] ^= 1
		if changed, err := Decode(encoded); err == nil && changed.Verify(stationKey) == nil {
			t.Errorf("a change at offset %d is accepted", offset)
		}
	}
}

func TestStripesCoverTheFileWithLittlePadding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		h := Header{K: uint8(1 + random.IntN(MaxK)), BlockBytes: MinBlockBytes + random.Uint32N(MaxBlockBytes-MinBlockBytes)}
		h.SizeBytes = max(0, random.Int64N(200)*h.StripeBytes()+[]int64{-1, 0, 1, random.Int64N(h.StripeBytes())}[random.IntN(4)])
		var codedBytes, sealedBytes int64
		for stripe := range h.StripeCount() {
			codedBytes += int64(h.BlockSize(stripe)) * int64(h.K)
			sealedBytes += int64(h.SealedBlockSize(stripe))
		}
		maxPadding := int64(h.K)
		if h.StripeCount() > 1 {
			maxPadding *= int64(h.BlockBytes/64 + 64)
		}
		if padding := codedBytes - h.SizeBytes; padding < 0 || padding >= maxPadding || sealedBytes != h.PieceBytes() {
			t.Fatalf("%+v: padding is %d, blocks total %d, PieceBytes is %d", h, padding, sealedBytes, h.PieceBytes())
		}
	}
}

func TestSizesAround32BitsSurviveEncodingAndStriping(t *testing.T) {
	for _, sizeBytes := range []int64{1<<31 - 1, 1 << 31, 1<<32 - 1, 1 << 32, 1<<32 + 1, DefaultK<<32 + 1} {
		original := Header{SizeBytes: sizeBytes, K: DefaultK, BlockBytes: DefaultBlockBytes}
		h := ReadHeader(wire.NewDecoder(AppendHeader(nil, original)))
		var codedBytes int64
		for stripe := range h.StripeCount() {
			codedBytes += int64(h.BlockSize(stripe)) * DefaultK
		}
		if h.SizeBytes != sizeBytes || codedBytes < sizeBytes || codedBytes >= sizeBytes+DefaultK*4096 || h.PieceBytes() < sizeBytes/DefaultK {
			t.Errorf("size %d decodes to %+v, with %d coded bytes and pieces of %d", sizeBytes, h, codedBytes, h.PieceBytes())
		}
	}
}

func TestValidatePath(t *testing.T) {
	for path, isValid := range map[string]bool{
		"a": true, "a/MN.VLC..LHN": true, "..a/b:c\\\xff": true,
		"": false, "/a": false, "a/": false, "a//b": false, "../a": false, "a/../../b": false, "./a": false, "a\x00": false,
		strings.Repeat("a", MaxPathBytes+1): false,
	} {
		if err := ValidatePath(path); (err == nil) != isValid {
			t.Errorf("ValidatePath(%.20q) = %v, expected valid: %t", path, err, isValid)
		}
	}
}

func FuzzDecode(f *testing.F) {
	baseKey := generateBaseKey(f)
	f.Add(sealTestManifest(f, baseKey).Encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		m, err := Decode(encoded)
		if err != nil {
			return
		}
		if m.StripeCount() > MaxStripeCount || m.PieceBytes()*int64(m.K) < m.SizeBytes {
			t.Errorf("accepted the geometry %+v", m.Header)
		}
		if secret, err := m.Open(baseKey); err == nil && (secret != testSecret || m.Header != testHeader) {
			t.Errorf("opened a changed manifest: %+v, %+v", m.Header, secret)
		}
	})
}

func FuzzParseFileID(f *testing.F) {
	f.Add(testHeader.ID.String())
	f.Fuzz(func(t *testing.T, text string) {
		id, err := ParseFileID(text)
		if (err == nil && id == testHeader.ID) != strings.EqualFold(text, testHeader.ID.String()) {
			t.Errorf("ParseFileID(%q) = %s, %v", text, id, err)
		}
	})
}
