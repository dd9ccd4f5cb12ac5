package manifest

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"courier/internal/format/wire"
)

// Secret is the part of a manifest that is sealed to the base.
type Secret struct {
	// Path is relative and slash-separated. It may hold any bytes that [ValidatePath] accepts.
	Path string
	// Version orders the files that a station accepted under one path.
	Version uint64
	ModTime time.Time
	// SHA256 is the hash of the content: the file's bytes before any encoding.
	SHA256 [sha256.Size]byte
	// Checkpoints are intermediate values of SHA256, from a [Hasher].
	Checkpoints string
	Key         [KeyBytes]byte

	// Each remaining field is optional, and has an entry in secretExtensions.

	// Again requests delivery even if an identical file was delivered before.
	Again bool
	// Encoding is zero if the payload is the content.
	Encoding Encoding
	// ResendOf is the file that the base asked for again, if this one answers such a request.
	ResendOf FileID
	// Delta is nil unless the base builds the content with the help of a basis, or the manifest is of a part.
	Delta *Delta
	// IsUnfinished reports that the source was still being written, so that a later version will follow.
	IsUnfinished bool
	// Replaces is the version that this part carries, because the version's own delta is unusable.
	Replaces FileID
	// HasSuccessor reports that a delta refers to this version, which has no delta of its own.
	HasSuccessor bool
	// MemberTableBytes is the size of the member table that starts the payload of a bundle, and 0 for any other
	// payload. SHA256 is then the hash of that table, and only Key is also set.
	MemberTableBytes int64
	// DataSet is empty unless the file is the marker of a data set. Package dataset decodes it.
	DataSet string
	// IsExport reports a payload with rows for a restored base, which package export describes.
	IsExport bool
	Correction
}

// Correction keeps a watched file from taking its path back from a sent one after the loss of the station's store.
type Correction struct {
	// CorrectedDigest is [ShortenDigest] of the content from another source that this sent version has superseded, or 0.
	CorrectedDigest uint64
	// PredatesStore reports a watched file that a restored store has found in place, without knowing the later versions of its path.
	PredatesStore bool
}

// ShortenDigest returns the first 8 bytes of digest.
func ShortenDigest(digest [sha256.Size]byte) uint64 { return binary.BigEndian.Uint64(digest[:]) }

// IsBundle reports whether the payload is a bundle, which package bundle describes.
func (s *Secret) IsBundle() bool { return s.MemberTableBytes != 0 }

// GetFileID returns the ID under which the content is listed and delivered.
func (s *Secret) GetFileID(header Header) FileID { return cmp.Or(s.Replaces, header.ID) }

// Encoding describes a payload, which is what the pieces carry, that differs from the file's content.
type Encoding struct {
	// ContentBytes is the size of the decoded payload.
	ContentBytes int64
	// TableBytes is the size of the chunk table at the end of the payload.
	TableBytes uint32
	// Checksum is the CRC-32C of the payload.
	Checksum uint32
	// RecodedChunkCount is the number of chunks up to the last one with recoded JPEG scans.
	RecodedChunkCount int64
	// HasLightModel reports that those scans have the light model, which release 0.4.0 does not decode.
	HasLightModel bool
}

// IsZero reports whether the payload is the content itself.
func (e Encoding) IsZero() bool { return e == Encoding{} }

// IsEncoded reports whether the payload differs from the bytes that have [Secret.SHA256].
func (s *Secret) IsEncoded() bool { return !s.Encoding.IsZero() || s.Delta.IsSpliced() }

// GetContentBytes returns the size of the delivered file. [Header.SizeBytes] is that of its payload.
func (s *Secret) GetContentBytes(header Header) int64 {
	switch {
	case s.Delta.IsSpliced():
		return s.Delta.CountReferencedBytes() + s.Encoding.ContentBytes
	case s.Encoding.IsZero():
		return header.SizeBytes
	default:
		return s.Encoding.ContentBytes
	}
}

// A secretExtension encodes one optional field of a [Secret].
type secretExtension struct {
	isPresent func(*Secret) bool
	appendTo  func([]byte, *Secret) []byte
	readFrom  func(*wire.Decoder, *Secret)
}

// secretExtensions is part of the format: the index of an entry is the flag bit that announces it.
// New entries go at the end.
var secretExtensions = []secretExtension{
	{
		isPresent: func(s *Secret) bool { return s.Again },
		appendTo:  func(b []byte, _ *Secret) []byte { return b },
		readFrom:  func(_ *wire.Decoder, s *Secret) { s.Again = true },
	},
	{
		isPresent: func(s *Secret) bool { return !s.Encoding.IsZero() },
		appendTo: func(b []byte, s *Secret) []byte {
			b = wire.AppendSize(b, s.Encoding.ContentBytes)
			b = wire.AppendUvarint(b, s.Encoding.TableBytes)
			return wire.AppendUint32(b, s.Encoding.Checksum)
		},
		readFrom: func(d *wire.Decoder, s *Secret) {
			s.Encoding = Encoding{ContentBytes: d.ReadSize(), TableBytes: uint32(d.ReadInt()), Checksum: d.ReadUint32()}
		},
	},
	{
		isPresent: func(s *Secret) bool { return s.ResendOf != FileID{} },
		appendTo:  func(b []byte, s *Secret) []byte { return AppendFileID(b, s.ResendOf) },
		readFrom:  func(d *wire.Decoder, s *Secret) { s.ResendOf = ReadFileID(d) },
	},
	{
		isPresent: func(s *Secret) bool { return s.Delta != nil },
		appendTo:  func(b []byte, s *Secret) []byte { return appendDelta(b, s.Delta) },
		readFrom:  func(d *wire.Decoder, s *Secret) { s.Delta = readDelta(d) },
	},
	{
		isPresent: func(s *Secret) bool { return s.IsUnfinished },
		appendTo:  func(b []byte, _ *Secret) []byte { return b },
		readFrom:  func(_ *wire.Decoder, s *Secret) { s.IsUnfinished = true },
	},
	{
		isPresent: func(s *Secret) bool { return s.Replaces != FileID{} },
		appendTo:  func(b []byte, s *Secret) []byte { return AppendFileID(b, s.Replaces) },
		readFrom:  func(d *wire.Decoder, s *Secret) { s.Replaces = ReadFileID(d) },
	},
	{
		isPresent: func(s *Secret) bool { return s.Encoding.RecodedChunkCount != 0 },
		appendTo:  func(b []byte, s *Secret) []byte { return wire.AppendSize(b, s.Encoding.RecodedChunkCount) },
		readFrom:  func(d *wire.Decoder, s *Secret) { s.Encoding.RecodedChunkCount = d.ReadSize() },
	},
	{
		isPresent: func(s *Secret) bool { return s.HasSuccessor },
		appendTo:  func(b []byte, _ *Secret) []byte { return b },
		readFrom:  func(_ *wire.Decoder, s *Secret) { s.HasSuccessor = true },
	},
	{
		isPresent: (*Secret).IsBundle,
		appendTo:  func(b []byte, s *Secret) []byte { return wire.AppendSize(b, s.MemberTableBytes) },
		readFrom:  func(d *wire.Decoder, s *Secret) { s.MemberTableBytes = d.ReadSize() },
	},
	{
		isPresent: func(s *Secret) bool { return s.DataSet != "" },
		appendTo:  func(b []byte, s *Secret) []byte { return wire.AppendBytes(b, s.DataSet) },
		readFrom:  func(d *wire.Decoder, s *Secret) { s.DataSet = d.ReadString() },
	},
	{
		isPresent: func(s *Secret) bool { return s.Encoding.HasLightModel },
		appendTo:  func(b []byte, _ *Secret) []byte { return b },
		readFrom:  func(_ *wire.Decoder, s *Secret) { s.Encoding.HasLightModel = true },
	},
	{
		isPresent: func(s *Secret) bool { return s.IsExport },
		appendTo:  func(b []byte, _ *Secret) []byte { return b },
		readFrom:  func(_ *wire.Decoder, s *Secret) { s.IsExport = true },
	},
	{
		isPresent: func(s *Secret) bool { return s.CorrectedDigest != 0 },
		appendTo:  func(b []byte, s *Secret) []byte { return wire.AppendUint64(b, s.CorrectedDigest) },
		readFrom:  func(d *wire.Decoder, s *Secret) { s.CorrectedDigest = d.ReadUint64() },
	},
	{
		isPresent: func(s *Secret) bool { return s.PredatesStore },
		appendTo:  func(b []byte, _ *Secret) []byte { return b },
		readFrom:  func(_ *wire.Decoder, s *Secret) { s.PredatesStore = true },
	},
}

// getFlags returns a bit for each entry of secretExtensions that is present.
func (s *Secret) getFlags() (flags uint64) {
	for bit, extension := range secretExtensions {
		if extension.isPresent(s) {
			flags |= 1 << bit
		}
	}
	return flags
}

// AppendSecret appends the plaintext encoding of secret.
func AppendSecret(b []byte, secret Secret) []byte {
	b = wire.AppendBytes(b, secret.Path)
	b = wire.AppendUvarint(b, secret.Version)
	b = wire.AppendTime(b, secret.ModTime)
	b = append(b, secret.SHA256[:]...)
	b = wire.AppendBytes(b, secret.Checkpoints)
	b = append(b, secret.Key[:]...)
	return AppendOptionalFields(b, &secret)
}

// AppendOptionalFields appends the flags of secret, and the fields that they announce.
func AppendOptionalFields(b []byte, secret *Secret) []byte {
	b = wire.AppendUvarint(b, secret.getFlags())
	for _, extension := range secretExtensions {
		if extension.isPresent(secret) {
			b = extension.appendTo(b, secret)
		}
	}
	return b
}

// ReadSecret reverses [AppendSecret]. It fails on an optional field that this version does not know.
func ReadSecret(d *wire.Decoder) Secret {
	secret := Secret{
		Path:        d.ReadString(),
		Version:     d.ReadUvarint(),
		ModTime:     d.ReadTime(),
		SHA256:      [sha256.Size]byte(d.ReadFixed(sha256.Size)),
		Checkpoints: d.ReadString(),
		Key:         [KeyBytes]byte(d.ReadFixed(KeyBytes)),
	}
	ReadOptionalFields(d, &secret)
	return secret
}

// ReadOptionalFields reverses [AppendOptionalFields] into a secret that has no optional field yet.
func ReadOptionalFields(d *wire.Decoder, secret *Secret) {
	flags := d.ReadUvarint()
	if flags>>len(secretExtensions) != 0 {
		d.Failf("flags %#x announce a field of a newer version of courier: upgrade this node", flags)
	}
	for bit, extension := range secretExtensions {
		if flags&(1<<bit) != 0 {
			extension.readFrom(d, secret)
		}
	}
	if secret.getFlags() != flags {
		d.Failf("flags %#x announce an empty field", flags)
	}
}
