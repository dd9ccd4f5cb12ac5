package piece

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/zeebo/blake3"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/sys/cpu"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// ErrCorrupt is wrapped by errors that report a block or a piece that fails authentication.
var ErrCorrupt = errors.New("corrupt piece")

const nonceBytes = 12

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of a block.
func ComputeChecksum(block []byte) uint32 { return crc32.Checksum(block, castagnoliTable) }

// ChooseCipher returns the cipher that is faster on this processor.
func ChooseCipher() manifest.Cipher {
	if cpu.X86.HasAES && cpu.X86.HasPCLMULQDQ || cpu.ARM64.HasAES && cpu.ARM64.HasPMULL {
		return manifest.CipherAESGCM
	}
	return manifest.CipherChaCha20Poly1305
}

// Cipher seals and opens the blocks of one file. It is safe for concurrent use.
//
// A sealed block is ciphertext, tag and nonce. The nonce is a keyed hash of the block's position and
// checksum, so a piece that is issued again is identical, and a block that was corrupted before
// encryption does not reuse the nonce of the correct one.
type Cipher struct {
	aead     cipher.AEAD
	nonceKey []byte
}

// NewCipher returns the cipher of a file key.
func NewCipher(algorithm manifest.Cipher, key [manifest.KeyBytes]byte) (*Cipher, error) {
	derived := make([]byte, 2*manifest.KeyBytes)
	blake3.DeriveKey("courier block cipher 1", key[:], derived)
	aead, err := newAEAD(algorithm, derived[:manifest.KeyBytes])
	if err != nil {
		return nil, fmt.Errorf("create cipher %d: %w", algorithm, err)
	}
	return &Cipher{aead: aead, nonceKey: derived[manifest.KeyBytes:]}, nil
}

func newAEAD(algorithm manifest.Cipher, key []byte) (cipher.AEAD, error) {
	if algorithm == manifest.CipherChaCha20Poly1305 {
		return chacha20poly1305.New(key)
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// Seal appends the sealed form of block to destination, which may be block[:0].
func (c *Cipher) Seal(destination []byte, index uint8, stripe int, block []byte) []byte {
	position := encodePosition(index, stripe)
	digest := blake3.Sum256(wire.AppendUint32(slices.Concat(c.nonceKey, position), ComputeChecksum(block)))
	nonce := digest[:nonceBytes]
	return append(c.aead.Seal(destination, nonce, block, position), nonce...)
}

// Open appends the plaintext of a sealed block to destination, which may be sealed[:0]. It returns
// an error wrapping [ErrCorrupt] unless the block was sealed at this index and stripe.
func (c *Cipher) Open(destination []byte, index uint8, stripe int, sealed []byte) ([]byte, error) {
	if nonceOffset := len(sealed) - nonceBytes; nonceOffset >= 0 {
		block, err := c.aead.Open(destination, sealed[nonceOffset:], sealed[:nonceOffset], encodePosition(index, stripe))
		if err == nil {
			return block, nil
		}
	}
	return nil, fmt.Errorf("%w: block at index %d, stripe %d fails authentication", ErrCorrupt, index, stripe)
}

func encodePosition(index uint8, stripe int) []byte {
	return wire.AppendUint32([]byte{index}, uint32(stripe))
}
