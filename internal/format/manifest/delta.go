package manifest

import (
	"io"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// The sequence numbers of an epoch are divided among files, parts, bundles and chains.
const (
	// FirstPartSequence starts the IDs of parts. A part is an increment or a replacement. It travels like
	// a file, but its ID names no version.
	FirstPartSequence = 1 << 30
	// FirstExportSequence starts the IDs of the payloads with rows for a restored base, and FirstReceiptSequence the IDs that
	// it acks for complete exports.
	FirstExportSequence  = FirstPartSequence + 1<<26
	FirstReceiptSequence = FirstExportSequence + 1<<25
	// FirstImprovementSequence starts the IDs of the replacements that only compress a version better. Relays count them as files.
	FirstImprovementSequence = FirstPartSequence + 1<<27
	// FirstBundleSequence starts the IDs of bundles. A bundle carries versions, and its own ID names none.
	FirstBundleSequence = FirstPartSequence + 1<<28
	// FirstBasisSequence starts the IDs of chains of deltas. A chain's basis is the base's copy of its
	// newest content.
	FirstBasisSequence = FirstPartSequence + 1<<29

	// MaxPatchCount limits the patches of a [Delta].
	MaxPatchCount = 64
	// BasisLease is how long after a delta's acceptance its station may refer to it in another.
	BasisLease = 2 * 24 * time.Hour

	unusableFlag = 1 << 31 // of a sequence number
	chainedFlag  = 0x80    // of the byte of a DeltaKind
)

// MarkUnusable returns the ID by which the base reports that it cannot use the delta id, or a member of the bundle id.
func MarkUnusable(id FileID) FileID {
	id.Sequence |= unusableFlag
	return id
}

// ParseUnusable reverses [MarkUnusable]. isMark is false for every other ID.
func ParseUnusable(mark FileID) (id FileID, isMark bool) {
	id = mark
	id.Sequence &^= unusableFlag
	return id, id != mark
}

// IsFile reports whether id names a version of a path, as opposed to a part, a bundle or a basis.
func (id FileID) IsFile() bool { return id.Sequence < FirstPartSequence }

// GetOverdraftBytes returns how far the pieces of id may exceed a relay's quota. The files that fill it may all wait for an export.
func (id FileID) GetOverdraftBytes() int64 {
	if id.IsExport() {
		return 8 << 20
	}
	return 0
}

// IsExport reports whether id names a payload with rows for a restored base.
func (id FileID) IsExport() bool {
	return FirstExportSequence <= id.Sequence && id.Sequence < FirstReceiptSequence
}

// IsImprovement reports whether id names a part that carries a version with better compression.
func (id FileID) IsImprovement() bool {
	return FirstImprovementSequence <= id.Sequence && id.Sequence < FirstBundleSequence
}

// CarriesFiles reports whether a relay lists and counts the payload id as [Header.CountFiles] files.
func (id FileID) CarriesFiles() bool { return id.IsFile() || id.IsImprovement() || id.IsBundle() }

// IsBundle reports whether id names a bundle.
func (id FileID) IsBundle() bool {
	return FirstBundleSequence <= id.Sequence && id.Sequence < FirstBasisSequence
}

// DeltaKind says what the base does with a [Delta]. The values are part of the format.
type DeltaKind uint8

// The kinds.
const (
	// DeltaNone: the payload has the whole content.
	DeltaNone DeltaKind = iota
	// DeltaVersion is a file of which the station keeps every byte.
	DeltaVersion
	// DeltaInquiry is a file that an earlier store of the station may have sent. The station has no copy.
	DeltaInquiry
	// DeltaIncrement is a part that has what a growing file has gained.
	DeltaIncrement
	// DeltaRefill is a part of release 0.2.0 that has the start of a basis, which the base has reported missing.
	DeltaRefill
)

// Delta describes content whose first KnownBytes are those of a basis, except for some patches. The
// payload decodes to the literals: the bytes of each patch, then the bytes after KnownBytes.
//
// [Secret.SHA256] is the hash of the whole content for a file, and of the literals for a part.
type Delta struct {
	Basis FileID
	// Previous is the file or part whose delivery gives the base the known bytes, or zero.
	Previous   FileID
	KnownBytes int64
	// PartBytes is the payload of the increments since the path's previous version.
	PartBytes int64
	// ChangedAt is the change time of an inquiry's source, or 0 if that is unknown. It is encoded in place of
	// PartBytes, which earlier releases use only for statistics.
	ChangedAt fleet.Time
	// Patches is the result of [EncodePatches].
	Patches string
	// Checksum is the CRC-32C of the known bytes outside the patches.
	Checksum uint32
	Kind     DeltaKind
	// IsChained reports that the known bytes are those of the content of Previous. In the deltas of
	// release 0.2.0 they are those of a basis that no patch changes.
	IsChained bool
}

// Extent is the range of bytes from Start up to, and excluding, End.
type Extent struct{ Start, End int64 }

// IsSpliced reports whether the content of a file has to be put together from a basis and the literals.
func (d *Delta) IsSpliced() bool {
	return d != nil && (d.Kind == DeltaVersion || d.Kind == DeltaInquiry)
}

// HasReference reports whether the payload alone does not suffice.
func (d *Delta) HasReference() bool { return d != nil && d.KnownBytes > 0 }

// EncodePatches encodes ascending extents that do not overlap.
func EncodePatches(patches []Extent) string {
	var b []byte
	var offset int64
	for _, patch := range patches {
		b = wire.AppendSize(wire.AppendSize(b, patch.Start-offset), patch.End-patch.Start)
		offset = patch.End
	}
	return string(b)
}

// ListPatches reverses [EncodePatches], as far as d.Patches is valid.
func (d *Delta) ListPatches() (patches []Extent) {
	var offset int64
	for decoder := wire.NewDecoder([]byte(d.Patches)); decoder.Len() > 0 && len(patches) < MaxPatchCount; {
		start := offset + decoder.ReadSize()
		offset = start + decoder.ReadSize()
		if decoder.Err() != nil || offset == start || offset > d.KnownBytes {
			break
		}
		patches = append(patches, Extent{start, offset})
	}
	return patches
}

// listReferences returns the extents that come from the basis: one before each patch, and a last one.
func (d *Delta) listReferences() (references []Extent) {
	var offset int64
	for _, patch := range d.ListPatches() {
		references = append(references, Extent{offset, patch.Start})
		offset = patch.End
	}
	return append(references, Extent{offset, d.KnownBytes})
}

// ListLiterals returns the extents of the content that the payload has, in its order. d may be nil.
func (d *Delta) ListLiterals(contentBytes int64) []Extent {
	if d == nil {
		return []Extent{{0, contentBytes}}
	}
	return append(d.ListPatches(), Extent{d.KnownBytes, contentBytes})
}

// CountReferencedBytes returns the size of the content without the literals.
func (d *Delta) CountReferencedBytes() (sizeBytes int64) {
	for _, reference := range d.listReferences() {
		sizeBytes += reference.End - reference.Start
	}
	return sizeBytes
}

func appendDelta(b []byte, d *Delta) []byte {
	kind := byte(d.Kind)
	if d.IsChained {
		kind |= chainedFlag
	}
	b = AppendFileID(AppendFileID(append(b, kind), d.Basis), d.Previous)
	if b = wire.AppendSize(b, d.KnownBytes); d.Kind == DeltaInquiry {
		b = wire.AppendSize(b, int64(d.ChangedAt))
	} else {
		b = wire.AppendSize(b, d.PartBytes)
	}
	return wire.AppendUint32(wire.AppendBytes(b, d.Patches), d.Checksum)
}

func readDelta(decoder *wire.Decoder) *Delta {
	kind := decoder.ReadUint8()
	d := &Delta{
		Kind: DeltaKind(kind &^ chainedFlag), IsChained: kind&chainedFlag != 0, Basis: ReadFileID(decoder), Previous: ReadFileID(decoder),
		KnownBytes: decoder.ReadSize(), PartBytes: decoder.ReadSize(), Patches: decoder.ReadString(), Checksum: decoder.ReadUint32(),
	}
	if d.Kind == DeltaInquiry {
		d.ChangedAt, d.PartBytes = fleet.Time(d.PartBytes), 0
	}
	if d.Kind == DeltaNone || d.Kind > DeltaRefill || d.Basis.Sequence < FirstBasisSequence || EncodePatches(d.ListPatches()) != d.Patches {
		decoder.Failf("invalid delta: kind=%d, basis=%s, known_bytes=%d, patches=%x", d.Kind, d.Basis, d.KnownBytes, d.Patches)
	}
	return d
}

// CopyExtent copies an extent of source. If source is too short, the error is [io.ErrUnexpectedEOF].
func CopyExtent(destination io.Writer, source io.ReaderAt, extent Extent) error {
	const maxChunkBytes = 256 << 10
	sizeBytes := extent.End - extent.Start
	if sizeBytes <= 0 {
		return nil
	}
	copiedBytes, err := io.CopyBuffer(destination, io.NewSectionReader(source, extent.Start, sizeBytes), make([]byte, min(sizeBytes, maxChunkBytes)))
	if err == nil && copiedBytes < sizeBytes {
		return io.ErrUnexpectedEOF
	}
	return err
}

// ReferenceHasher computes [Delta.Checksum] for the deltas of one basis. For a delta that continues the
// previous one it reads only the bytes in between. The zero value is ready for use.
type ReferenceHasher struct {
	knownBytes int64
	patches    string
	checksum   uint32
}

// ComputeChecksum returns the checksum that d has if it refers to basis.
func (h *ReferenceHasher) ComputeChecksum(d *Delta, basis io.ReaderAt) (uint32, error) {
	if d.KnownBytes < h.knownBytes || d.Patches != h.patches {
		*h = ReferenceHasher{patches: d.Patches}
	}
	for _, reference := range d.listReferences() {
		if err := CopyExtent((*ChecksumWriter)(&h.checksum), basis, Extent{max(reference.Start, h.knownBytes), reference.End}); err != nil {
			*h = ReferenceHasher{}
			return 0, err
		}
	}
	h.knownBytes = d.KnownBytes
	return h.checksum, nil
}

// ChecksumWriter is the CRC-32C of what was written to it.
type ChecksumWriter uint32

// Write never fails.
func (c *ChecksumWriter) Write(data []byte) (int, error) {
	*c = ChecksumWriter(UpdateChecksum(uint32(*c), data))
	return len(data), nil
}

// Splicer receives the literals of a delta, and writes its content.
type Splicer struct {
	content    io.Writer
	basis      io.ReaderAt
	references []Extent // not yet copied
	offset     int64
}

// NewSplicer returns a splicer that has received nothing.
func NewSplicer(content io.Writer, basis io.ReaderAt, d *Delta) *Splicer {
	return &Splicer{content: content, basis: basis, references: d.listReferences()}
}

// Write passes on the next literals, after the referenced bytes that precede them.
func (s *Splicer) Write(literals []byte) (writtenBytes int, err error) {
	for writtenBytes < len(literals) {
		if err := s.Flush(); err != nil {
			return writtenBytes, err
		}
		run := literals[writtenBytes:]
		if len(s.references) > 0 {
			run = run[:min(int64(len(run)), s.references[0].Start-s.offset)]
		}
		if _, err := s.content.Write(run); err != nil {
			return writtenBytes, err
		}
		writtenBytes += len(run)
		s.offset += int64(len(run))
	}
	return writtenBytes, nil
}

// Flush writes the referenced bytes that follow the literals so far. It completes the content after the last.
func (s *Splicer) Flush() error {
	if len(s.references) == 0 || s.references[0].Start > s.offset {
		return nil
	}
	reference := s.references[0]
	s.references, s.offset = s.references[1:], reference.End
	return CopyExtent(s.content, s.basis, reference)
}
