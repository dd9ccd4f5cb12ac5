package manifest

import (
	"crypto/sha256"
	"encoding"
	"fmt"
	"hash"

	"courier/internal/format/wire"
)

// SHA-256 is a chain, which one core must follow from the start of a file to its end. The station
// does that once, and notes the chaining value at the start of each segment as a checkpoint. The base
// then hashes the segments independently. If each ends in the next checkpoint and the last in the
// file's SHA-256, it has computed every link of the same chain. See journal/contiguous-pieces.md.
//
// A segment is a data piece, except that a file of one stripe is one segment.

// marshaledPrefix starts the binary form of a SHA-256 state, which package hash keeps compatible. The
// chaining value, one block of unprocessed bytes and the length follow.
const marshaledPrefix = "sha\x03"

func (h Header) getSegmentBytes() int64 {
	if h.StripeCount() == 1 {
		return max(h.SizeBytes, 1)
	}
	return h.PlainPieceBytes()
}

// CheckpointBytes returns the length of [Secret.Checkpoints].
func (h Header) CheckpointBytes() int {
	return int(max(h.SizeBytes-1, 0)/h.getSegmentBytes()) * sha256.Size
}

// getChainingValue requires digest to have a whole number of blocks.
func getChainingValue(digest hash.Hash) string {
	state, _ := digest.(encoding.BinaryMarshaler).MarshalBinary() // SHA-256 has no invalid state
	return string(state[len(marshaledPrefix):][:sha256.Size])
}

// resumeHash returns the state of SHA-256 after offset bytes.
func resumeHash(chainingValue string, offset int64) (hash.Hash, error) {
	state := append([]byte(marshaledPrefix+chainingValue), make([]byte, sha256.BlockSize)...)
	digest := sha256.New()
	return digest, digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(wire.AppendUint64(state, uint64(offset)))
}

// Hasher computes [Secret.SHA256] and [Secret.Checkpoints] from the content of a file.
type Hasher struct {
	digest                    hash.Hash
	segmentBytes, hashedBytes int64
	checkpoints               string
}

// NewHasher returns a hasher for a file with the geometry of header.
func NewHasher(header Header) *Hasher {
	return &Hasher{digest: sha256.New(), segmentBytes: header.getSegmentBytes()}
}

// Write hashes the next bytes of the file. It never fails.
func (h *Hasher) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		offset := h.hashedBytes % h.segmentBytes
		if offset == 0 && h.hashedBytes > 0 {
			h.checkpoints += getChainingValue(h.digest)
		}
		length := min(int64(len(rest)), h.segmentBytes-offset)
		h.digest.Write(rest[:length])
		rest, h.hashedBytes = rest[length:], h.hashedBytes+length
	}
	return len(data), nil
}

// Sum returns the results, once the whole file has been written.
func (h *Hasher) Sum() (digest [sha256.Size]byte, checkpoints string) {
	return [sha256.Size]byte(h.digest.Sum(nil)), h.checkpoints
}

// HashCheck compares a payload with the SHA-256 of its file. An encoded payload, whose size and thus
// whose segments the station learns only at its end, is compared with [Encoding.Checksum] instead. That
// finds a wrong piece; the caller must still check the SHA-256 of the decoded content.
type HashCheck struct {
	secret       *Secret
	sizeBytes    int64
	segmentBytes int64
	segments     []hash.Hash
}

// NewHashCheck returns a check that has seen no content.
func NewHashCheck(header Header, secret *Secret) (*HashCheck, error) {
	c := &HashCheck{secret: secret, sizeBytes: header.SizeBytes, segmentBytes: header.getSegmentBytes()}
	if secret.IsEncoded() {
		for range divideUp(c.sizeBytes, c.segmentBytes) {
			c.segments = append(c.segments, NewChecksum())
		}
		return c, nil
	}
	if len(secret.Checkpoints) != header.CheckpointBytes() {
		return nil, fmt.Errorf("file %s has %d bytes of checkpoints, expected %d", header.ID, len(secret.Checkpoints), header.CheckpointBytes())
	}
	c.segments = []hash.Hash{sha256.New()}
	for rest := secret.Checkpoints; rest != ""; rest = rest[sha256.Size:] {
		digest, err := resumeHash(rest[:sha256.Size], int64(len(c.segments))*c.segmentBytes)
		if err != nil {
			return nil, fmt.Errorf("resume the hash of file %s: %w", header.ID, err)
		}
		c.segments = append(c.segments, digest)
	}
	return c, nil
}

// AddContent hashes the bytes at a file offset. The caller adds each byte of the file once, and those
// of one segment in order. Calls for different segments may be concurrent.
func (c *HashCheck) AddContent(data []byte, offset int64) {
	for len(data) > 0 {
		length := min(int64(len(data)), c.segmentBytes-offset%c.segmentBytes)
		c.segments[offset/c.segmentBytes].Write(data[:length])
		data, offset = data[length:], offset+length
	}
}

// Matches reports whether the added content is the file's payload.
func (c *HashCheck) Matches() bool {
	if c.secret.IsEncoded() {
		var checksum uint32
		for i, segment := range c.segments {
			checksum = JoinChecksums(checksum, segment.(hash.Hash32).Sum32(), min(c.segmentBytes, c.sizeBytes-int64(i)*c.segmentBytes))
		}
		return checksum == c.secret.Encoding.Checksum
	}
	last := len(c.segments) - 1
	for i, digest := range c.segments[:last] {
		if getChainingValue(digest) != c.secret.Checkpoints[i*sha256.Size:][:sha256.Size] {
			return false
		}
	}
	return [sha256.Size]byte(c.segments[last].Sum(nil)) == c.secret.SHA256
}
