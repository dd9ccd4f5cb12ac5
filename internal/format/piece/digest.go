package piece

import (
	"fmt"

	"github.com/zeebo/blake3"

	"courier/internal/format/manifest"
)

// Digest is a BLAKE3 hash chain over the sealed blocks of a piece. The zero value is the digest of
// no blocks. It is a chain so that a store can resume a cut piece from 32 saved bytes.
type Digest [32]byte

// AddBlock extends the chain with the next sealed block.
func (d *Digest) AddBlock(sealed []byte) { d.AddBlockHash(HashBlock(sealed)) }

// HashBlock is the expensive half of [Digest.AddBlock], for callers that hash blocks in parallel.
func HashBlock(sealed []byte) [32]byte { return blake3.Sum256(sealed) }

// AddBlockHash extends the chain with a result of [HashBlock].
func (d *Digest) AddBlockHash(hash [32]byte) {
	var link [64]byte
	copy(link[:32], d[:])
	copy(link[32:], hash[:])
	*d = blake3.Sum256(link[:])
}

// Sign returns the station's signature of the complete piece id.
func (d *Digest) Sign(id ID, signer manifest.Signer) []byte { return signer.Sign(d.encodeMessage(id)) }

// Verify returns an error wrapping [ErrCorrupt] unless signature is the result of [Digest.Sign].
func (d *Digest) Verify(id ID, signature []byte, verifier manifest.Verifier) error {
	if err := verifier.VerifyFile(id.File, d.encodeMessage(id), signature); err != nil {
		return fmt.Errorf("%w %s: %w", ErrCorrupt, id, err)
	}
	return nil
}

func (d *Digest) encodeMessage(id ID) []byte {
	message := manifest.AppendFileID([]byte("courier piece\x00"), id.File)
	return append(append(message, id.Index), d[:]...)
}
