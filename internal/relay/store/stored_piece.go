package store

import (
	"bytes"
	"errors"
	"fmt"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
	"courier/internal/relay/pack"
)

// A stored piece is a sequence of sections, each followed by a checksum: the preamble (index,
// manifest length, manifest), one sealed block per stripe, and the signature.
const (
	checksumBytes      = 4
	preambleFixedBytes = 1 + 4
)

// isDamage reports whether err means that stored bytes are wrong or gone.
func isDamage(err error) bool {
	return errors.Is(err, piece.ErrCorrupt) || errors.Is(err, pack.ErrUnreadable)
}

// computeSalt binds a section's checksum to its piece and stripe, so that a section of another
// piece in reused space fails it. The signature counts as the stripe after the last.
func computeSalt(id piece.ID, stripe int) uint32 {
	position := append(manifest.AppendFileID(make([]byte, 0, 32), id.File), id.Index)
	return piece.ComputeChecksum(wire.AppendUint32(position, uint32(stripe)))
}

func encodeChecksum(section []byte, salt uint32) []byte {
	return wire.AppendUint32(nil, piece.ComputeChecksum(section)^salt)
}

// encodePreamble returns the first section of a piece with its checksum.
func encodePreamble(m *manifest.Manifest, index uint8) []byte {
	section := append(wire.AppendUint32([]byte{index}, uint32(len(m.Encoded))), m.Encoded...)
	return append(section, encodeChecksum(section, 0)...)
}

// getSectionOffset returns the distance from the end of the preamble to the section of stripe.
func getSectionOffset(header manifest.Header, stripe int) int64 {
	return header.SealedOffset(stripe) + int64(stripe)*checksumBytes
}

// getRemainingBytes returns the stored size of the sections from stripe to the end of the piece.
func getRemainingBytes(header manifest.Header, stripe int) int64 {
	return getSectionOffset(header, header.StripeCount()) + manifest.SignatureBytes + checksumBytes - getSectionOffset(header, stripe)
}

// A storedPiece reads and checks the sections of a complete piece.
type storedPiece struct {
	id            piece.ID
	manifest      *manifest.Manifest
	reader        *pack.Reader
	extents       []pack.Extent
	preambleBytes int64
}

// openStoredPiece reads the preamble of the piece in extents.
func openStoredPiece(reader *pack.Reader, extents []pack.Extent) (*storedPiece, error) {
	fixed, err := reader.ReadObject(extents, 0, preambleFixedBytes)
	if err != nil {
		return nil, err
	}
	d := wire.NewDecoder(fixed)
	index, manifestBytes := d.ReadUint8(), d.ReadUint32()
	if manifestBytes > manifest.MaxEncodedBytes {
		return nil, fmt.Errorf("%w: manifest length %d exceeds %d", piece.ErrCorrupt, manifestBytes, manifest.MaxEncodedBytes)
	}
	p := &storedPiece{reader: reader, extents: extents}
	preamble, err := p.readChecked(0, preambleFixedBytes+int(manifestBytes), 0)
	if err != nil {
		return nil, err
	}
	if p.manifest, err = manifest.Decode(preamble[preambleFixedBytes:]); err != nil {
		return nil, fmt.Errorf("%w: %w", piece.ErrCorrupt, err)
	}
	p.id, p.preambleBytes = piece.ID{File: p.manifest.ID, Index: index}, int64(len(preamble)+checksumBytes)
	return p, nil
}

// readChecked returns the length bytes at offset, if the checksum after them matches. They are valid
// until the next read.
func (p *storedPiece) readChecked(offset int64, length int, salt uint32) ([]byte, error) {
	data, err := p.reader.ReadObject(p.extents, offset, length+checksumBytes)
	if err != nil {
		return nil, err
	}
	section, checksum := data[:length], data[length:]
	if !bytes.Equal(checksum, encodeChecksum(section, salt)) {
		return nil, fmt.Errorf("%w: %d bytes at offset %d fail their checksum", piece.ErrCorrupt, len(section), offset)
	}
	return section, nil
}

// readSection returns the sealed block of stripe, or the signature after the last.
func (p *storedPiece) readSection(stripe int) ([]byte, error) {
	length := manifest.SignatureBytes
	if stripe < p.manifest.StripeCount() {
		length = p.manifest.SealedBlockSize(stripe)
	}
	return p.readChecked(p.preambleBytes+getSectionOffset(p.manifest.Header, stripe), length, computeSalt(p.id, stripe))
}

// A readError distinguishes a failure of the store from a failure of the writer that it copies to,
// which can also wrap piece.ErrCorrupt.
type readError struct{ error }

func (e readError) Unwrap() error { return e.error }

// copyRange copies the piece from firstStripe on to writer, and finishes or aborts it.
func (p *storedPiece) copyRange(firstStripe int, writer piece.Writer) error {
	for stripe := firstStripe; ; stripe++ {
		section, err := p.readSection(stripe)
		switch {
		case err != nil:
			err = readError{err}
		case stripe == p.manifest.StripeCount():
			return writer.Finish(bytes.Clone(section))
		default:
			err = writer.WriteBlock(section)
		}
		if err != nil {
			writer.Abort()
			return err
		}
	}
}
