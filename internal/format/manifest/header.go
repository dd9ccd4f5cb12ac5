package manifest

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// Limits of the format, and the defaults of new files.
const (
	MaxK          = 64
	MaxBlockBytes = 1 << 20
	MinBlockBytes = 16
	// MaxStripeCount keeps stripe numbers within an int on every platform.
	MaxStripeCount = 1 << 24

	DefaultK             = 16
	DefaultBlockBytes    = 256 << 10
	DefaultMinPieceBytes = 256 << 10
	DefaultLossTolerance = 2

	// SealOverheadBytes is what encryption adds to a block: a tag and a nonce.
	SealOverheadBytes = 16 + 12

	// unitsPerBlock limits the padding of a piece to about 1/64 of a block.
	unitsPerBlock = 64
)

// Priority weights the cost of a file's latency.
type Priority uint8

// The priorities. The zero value is normal.
const (
	PriorityNormal Priority = iota
	PriorityUrgent
	PriorityBulk
)

func (p Priority) String() string { return [...]string{"normal", "urgent", "bulk"}[p] }

// ParsePriority reverses [Priority.String], ignoring letter case.
func ParsePriority(text string) (Priority, error) {
	for priority := range PriorityBulk + 1 {
		if strings.EqualFold(text, priority.String()) {
			return priority, nil
		}
	}
	return 0, fmt.Errorf("unknown priority %q: expected urgent, normal or bulk", text)
}

// MarshalText implements [encoding.TextMarshaler].
func (p Priority) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (p *Priority) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePriority(string(text))
	return err
}

// Cipher names the AEAD that seals a file's blocks.
type Cipher uint8

// The ciphers.
const (
	CipherAESGCM Cipher = iota
	CipherChaCha20Poly1305
)

// Header is the part of a manifest that relays can read.
//
// It also fixes the file's geometry. The file, padded with zeros, is cut into K data pieces of equal
// size. Every piece is a sequence of blocks of BlockBytes, of which the last may be shorter, and stripe
// s is block s of every piece. An empty file has one stripe of empty blocks.
type Header struct {
	ID            FileID
	SizeBytes     int64
	AcceptedAt    fleet.Time
	BlockBytes    uint32
	K             uint8
	Priority      Priority
	LossTolerance uint8
	Cipher        Cipher
}

// ChooseK returns the largest k, up to [DefaultK], whose pieces have at least minPieceBytes.
func ChooseK(sizeBytes, minPieceBytes int64) uint8 {
	return uint8(min(max(sizeBytes/max(minPieceBytes, 1), 1), DefaultK))
}

// StripeBytes returns the number of file bytes in a full stripe.
func (h Header) StripeBytes() int64 { return int64(h.K) * int64(h.BlockBytes) }

// PlainPieceBytes returns the plaintext size of a piece, including padding. A piece of several blocks
// is a whole number of SHA-256 blocks and, at [DefaultBlockBytes], of 4 KiB pages.
func (h Header) PlainPieceBytes() int64 {
	sizeBytes := divideUp(h.SizeBytes, int64(h.K))
	if sizeBytes <= int64(h.BlockBytes) {
		return sizeBytes
	}
	unitBytes := sha256.BlockSize * divideUp(int64(h.BlockBytes), unitsPerBlock*sha256.BlockSize)
	return unitBytes * divideUp(sizeBytes, unitBytes)
}

func divideUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }

// StripeCount returns the number of stripes, which is at least 1.
func (h Header) StripeCount() int { return h.countBlocks(h.PlainPieceBytes()) }

func (h Header) countBlocks(plainBytes int64) int {
	return int(max(divideUp(plainBytes, int64(h.BlockBytes)), 1))
}

// BlockOffset returns the offset of a data block in the padded file. The offsets of parity blocks
// continue the sequence.
func (h Header) BlockOffset(index uint8, stripe int) int64 {
	return int64(index)*h.PlainPieceBytes() + h.PlainOffset(stripe)
}

// BlockSize returns the plaintext size of each block of a stripe, including padding.
func (h Header) BlockSize(stripe int) int {
	return int(h.PlainOffset(stripe+1) - h.PlainOffset(stripe))
}

// PlainOffset returns the plaintext bytes of a piece that precede a stripe.
func (h Header) PlainOffset(stripe int) int64 {
	return min(int64(stripe)*int64(h.BlockBytes), h.PlainPieceBytes())
}

// SealedBlockSize returns the size of each block of a stripe after encryption.
func (h Header) SealedBlockSize(stripe int) int { return h.BlockSize(stripe) + SealOverheadBytes }

// SealedOffset returns the encrypted bytes of a piece that precede a stripe.
func (h Header) SealedOffset(stripe int) int64 {
	return h.PlainOffset(stripe) + int64(stripe)*SealOverheadBytes
}

// PieceBytes returns the total size of the sealed blocks of one piece.
func (h Header) PieceBytes() int64 {
	plainBytes := h.PlainPieceBytes()
	return plainBytes + int64(h.countBlocks(plainBytes))*SealOverheadBytes
}

// AppendHeader appends the encoding of h.
func AppendHeader(b []byte, h Header) []byte {
	b = AppendFileID(b, h.ID)
	b = wire.AppendUvarint(b, h.SizeBytes)
	b = wire.AppendVarint(b, h.AcceptedAt)
	b = wire.AppendUvarint(b, h.BlockBytes)
	return append(b, h.K, byte(h.Priority), h.LossTolerance, byte(h.Cipher))
}

// ReadHeader reverses [AppendHeader] and checks the limits of the format.
func ReadHeader(d *wire.Decoder) Header {
	h := Header{
		ID:            ReadFileID(d),
		SizeBytes:     d.ReadSize(),
		AcceptedAt:    fleet.Time(d.ReadVarint()),
		BlockBytes:    uint32(d.ReadBounded(MaxBlockBytes)),
		K:             uint8(d.ReadBounded(MaxK)),
		Priority:      Priority(d.ReadBounded(uint64(PriorityBulk))),
		LossTolerance: d.ReadUint8(),
		Cipher:        Cipher(d.ReadBounded(uint64(CipherChaCha20Poly1305))),
	}
	if h.K == 0 || h.BlockBytes < MinBlockBytes || h.PlainPieceBytes() > MaxStripeCount*int64(h.BlockBytes) {
		d.Failf("invalid geometry: size_bytes=%d, k=%d, block_bytes=%d", h.SizeBytes, h.K, h.BlockBytes)
	}
	return h
}
