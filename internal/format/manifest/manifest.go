// Package manifest describes a file: a [Header] that every node can read and a [Secret] that only
// the base can open, signed together by the station.
package manifest

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/sha256"
	"fmt"

	"courier/internal/format/wire"
)

const (
	formatVersion = 2
	domain        = "courier manifest\x00"

	// SignatureBytes is the size of every signature.
	SignatureBytes = ed25519.SignatureSize
	// MaxEncodedBytes limits the size of a manifest.
	MaxEncodedBytes = MaxPathBytes + MaxK*sha256.Size + 512
	// KeyBytes is the size of a file key.
	KeyBytes = 32
)

// Signer signs with a node's key. Every message starts with a string that names its type.
type Signer interface {
	Sign(message []byte) []byte
}

// Verifier checks signatures of stations.
type Verifier interface {
	// VerifyFile returns an error unless the station of id signed message with a key that is
	// valid for id.
	VerifyFile(id FileID, message, signature []byte) error
}

// Manifest is a signed description of a file. It is immutable.
type Manifest struct {
	Header
	// Encoded is the form that is stored and sent.
	Encoded []byte

	headerBytes int
}

// Seal encrypts secret to baseKey and signs it together with header.
func Seal(header Header, secret Secret, baseKey hpke.PublicKey, signer Signer) (*Manifest, error) {
	encoded := AppendHeader([]byte{formatVersion}, header)
	sealed, err := hpke.Seal(baseKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(),
		prefixDomain(encoded), AppendSecret(nil, secret))
	if err != nil {
		return nil, fmt.Errorf("seal manifest %s: %w", header.ID, err)
	}
	encoded = wire.AppendBytes(encoded, sealed)
	return Decode(append(encoded, signer.Sign(prefixDomain(encoded))...))
}

// Decode parses a copy of encoded. It does not check the signature.
func Decode(encoded []byte) (*Manifest, error) {
	d := wire.NewDecoder(encoded)
	if len(encoded) > MaxEncodedBytes {
		d.Failf("%d bytes exceed the limit %d", len(encoded), MaxEncodedBytes)
	}
	if version := d.ReadUint8(); version != formatVersion {
		d.Failf("unsupported version %d", version)
	}
	header := ReadHeader(d)
	headerBytes := len(encoded) - d.Len()
	d.ReadBytes()
	d.ReadFixed(SignatureBytes)
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("decode manifest: %w", err)
	}
	return &Manifest{Header: header, Encoded: bytes.Clone(encoded), headerBytes: headerBytes}, nil
}

// SplitSignature returns the message that the station has signed, and its signature.
func (m *Manifest) SplitSignature() (message, signature []byte) {
	signedBytes := len(m.Encoded) - SignatureBytes
	return prefixDomain(m.Encoded[:signedBytes]), m.Encoded[signedBytes:]
}

// Verify checks the station's signature.
func (m *Manifest) Verify(verifier Verifier) error {
	message, signature := m.SplitSignature()
	if err := verifier.VerifyFile(m.ID, message, signature); err != nil {
		return fmt.Errorf("verify manifest %s: %w", m.ID, err)
	}
	return nil
}

// Open decrypts the secret. The caller checks its path with [ValidatePath] before using it.
func (m *Manifest) Open(baseKey hpke.PrivateKey) (Secret, error) {
	sealed := wire.NewDecoder(m.Encoded[m.headerBytes:]).ReadBytes()
	plaintext, err := hpke.Open(baseKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(),
		prefixDomain(m.Encoded[:m.headerBytes]), sealed)
	if err != nil {
		return Secret{}, fmt.Errorf("open manifest %s: %w", m.ID, err)
	}
	d := wire.NewDecoder(plaintext)
	secret := ReadSecret(d)
	if err := d.Finish(); err != nil {
		return Secret{}, fmt.Errorf("decode the secret of manifest %s: %w", m.ID, err)
	}
	return secret, nil
}

func prefixDomain(message []byte) []byte { return append([]byte(domain), message...) }
