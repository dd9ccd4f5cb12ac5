package custody

import (
	"math"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

const (
	sizeClassesPerOctave = 6
	secondsPerTick       = 256
)

var sizeClassBytes = func() (bytes [math.MaxUint8 + 1]float32) {
	for class := range bytes {
		bytes[class] = float32(math.Exp2(float64(class) / sizeClassesPerOctave))
	}
	return bytes
}()

// Outline approximates a file's header in six bytes. It lets a node that lacks the manifest estimate
// how much a relay carries, and in which order the base will pull it.
type Outline struct {
	// acceptedTick is split in two, so that a Holding has no padding.
	acceptedTick [2]uint16
	K            uint8
	sizeClass    uint8
}

// NewOutline returns the outline of a file.
func NewOutline(header manifest.Header) Outline {
	sizeClass := math.Round(sizeClassesPerOctave * math.Log2(float64(header.PieceBytes())*float64(header.K)))
	outline := Outline{K: header.K, sizeClass: uint8(min(sizeClass, math.MaxUint8))}
	outline.setTick(uint32(min(max(header.AcceptedAt/secondsPerTick, 0), math.MaxUint32)))
	return outline
}

// SizeBytes returns the size of k pieces, within 6%.
func (o Outline) SizeBytes() float32 { return sizeClassBytes[o.sizeClass] }

// AcceptedAt returns the time of acceptance, rounded down by less than 5 minutes.
func (o Outline) AcceptedAt() fleet.Time { return fleet.Time(o.getTick()) * secondsPerTick }

func (o Outline) getTick() uint32 { return uint32(o.acceptedTick[0])<<16 | uint32(o.acceptedTick[1]) }

func (o *Outline) setTick(tick uint32) { o.acceptedTick = [2]uint16{uint16(tick >> 16), uint16(tick)} }

// outlineTable has the outlines of one chunk, once for all its holders. An element never changes once it is known, so the
// holdings that refer to the table stay immutable.
type outlineTable struct {
	outlines [ChunkSize]Outline
	known    piece.IndexSet
}

// shareOutlines makes h refer to the table, unless the two disagree on a file.
func (t *outlineTable) shareOutlines(h *Holdings) {
	for offset := range h.offsets.Intersect(t.known).All() {
		if t.outlines[offset] != h.outlines[offset] {
			return
		}
	}
	for offset := range h.offsets.Subtract(t.known).All() {
		t.outlines[offset] = h.outlines[offset]
	}
	t.known = t.known.Union(h.offsets)
	h.outlines, h.sharesOutlines = &t.outlines, true
}
