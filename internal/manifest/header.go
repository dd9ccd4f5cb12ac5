package manifest

import (
	"fmt"
	"strings"

	"courier/internal/fleet"
	"courier/internal/wire"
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
// It also fixes the file's geometry. The file is a sequence of stripes of K blocks, and piece i is
// block i of every stripe. Blocks have BlockBytes, except in the last stripe, whose blocks are
// shortened equally so that fewer than K zero bytes pad the file. An empty file has one stripe of
// empty blocks.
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

// StripeCount returns the number of stripes, which is at least 1.
func (h Header) StripeCount() int { return int(max(h.SizeBytes-1, 0)/h.StripeBytes()) + 1 }

// StripeOffset returns the file offset of a stripe. For StripeCount it returns the file size.
func (h Header) StripeOffset(stripe int) int64 {
	return min(int64(stripe)*h.StripeBytes(), h.SizeBytes)
}

// BlockSize returns the plaintext size of each block of a stripe, including padding.
func (h Header) BlockSize(stripe int) int {
	return int(h.PlainOffset(stripe+1) - h.PlainOffset(stripe))
}

// PlainOffset returns the plaintext bytes of a piece that precede a stripe.
func (h Header) PlainOffset(stripe int) int64 {
	return (h.StripeOffset(stripe) + int64(h.K) - 1) / int64(h.K)
}

// SealedBlockSize returns the size of each block of a stripe after encryption.
func (h Header) SealedBlockSize(stripe int) int { return h.BlockSize(stripe) + SealOverheadBytes }

// SealedOffset returns the encrypted bytes of a piece that precede a stripe.
func (h Header) SealedOffset(stripe int) int64 {
	return h.PlainOffset(stripe) + int64(stripe)*SealOverheadBytes
}

// PieceBytes returns the total size of the sealed blocks of one piece.
func (h Header) PieceBytes() int64 { return h.SealedOffset(h.StripeCount()) }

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
	if h.K == 0 || h.BlockBytes < MinBlockBytes || h.SizeBytes > MaxStripeCount*h.StripeBytes() {
		d.Failf("invalid geometry: size_bytes=%d, k=%d, block_bytes=%d", h.SizeBytes, h.K, h.BlockBytes)
	}
	return h
}
