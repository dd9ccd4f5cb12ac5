// Package catalogue carries the names of a station's files to the base ahead of their data.
//
// Entries are compressed in groups and sealed to the base's key, so that relays, which all carry
// them, spend few bytes and learn no name. docs/formats/records.md describes the encoding.
package catalogue

import (
	"bytes"
	"compress/flate"
	"crypto/hpke"
	"errors"
	"io"
	"math"
	"slices"
	"sync"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

const (
	domain = "courier catalogue 1\x00"
	// maxPlaintextBytes limits the entries of one record before compression.
	maxPlaintextBytes = 2 << 20
	minEntryBytes     = 11
	// referenceFlag is added to the byte of Entry.K.
	referenceFlag = 0x80
	// replacementFlag is added to the byte of Entry.LossTolerance, and announces Entry.Replaces.
	replacementFlag = 0x80
)

// The states of the entries that are not files.
const (
	// StateUnavailable: the base asked for a settled file again, and its source is gone or changed.
	// The entry has only an ID and a reason.
	StateUnavailable fleet.FileState = "unavailable"
	// StateDirectory: Path is the prefix of a watched directory, and ModTime is when a file in it last
	// appeared or changed.
	StateDirectory fleet.FileState = "directory"
)

// ReasonUnknownFile, followed by the ID, is the reason of a [StateUnavailable] entry for a file of a lost store.
const ReasonUnknownFile = "the station has no record of file "

// ReasonResendArchived is the reason of a [StateUnavailable] entry on which the base archives the file. It
// is part of the wire format, because a released base cannot read a record that has a new state.
const ReasonResendArchived = "its resend is archived"

// ReasonUnacknowledged is the reason of a [StateUnavailable] entry whose ID has only a station, and whose Path is an
// encoded set of IDs: the station's delivered files of which it has no valid ack. It is part of the wire format.
const ReasonUnacknowledged = "delivered, and the acks are lost or revoked"

// ReasonInquiry marks the pending entry of a file that its station has not stored. It is part of the wire format.
const ReasonInquiry = "not accepted: the station only asked whether the base had this file, and kept no copy"

// encodedStates has the states of an [Entry]. Their indexes are part of the wire format.
var encodedStates = []fleet.FileState{
	fleet.FileAccepted,
	fleet.FileSourceLost, // It travels with only an ID, and [Reader] applies it to that accepted file.
	fleet.FileExpired,
	fleet.FileRefused,
	fleet.FileFailed,
	StateUnavailable,
	fleet.FileChanging, // AcceptedAt is since when the file has had data that is not accepted.
	StateDirectory,
}

// CompareStates orders two states by their encoding, in which every exception follows [fleet.FileAccepted].
func CompareStates(a, b fleet.FileState) int {
	return slices.Index(encodedStates, a) - slices.Index(encodedStates, b)
}

// Entry describes one file.
type Entry struct {
	// ID has only a station if the file was never accepted.
	ID        manifest.FileID
	Path      string
	SizeBytes int64
	ModTime   fleet.Time
	// AcceptedAt of a file that is not accepted is since when it has had such data, or else ModTime.
	AcceptedAt    fleet.Time
	K             uint8
	LossTolerance uint8
	Priority      manifest.Priority
	State         fleet.FileState
	Reason        string
	// HasReference reports that the pieces alone do not rebuild the file.
	HasReference bool
	// Replaces is [manifest.Secret.Replaces].
	Replaces manifest.FileID
}

// HasID reports whether the station accepted the file.
func (e *Entry) HasID() bool {
	return e.State != fleet.FileRefused && e.State != fleet.FileFailed && e.State != fleet.FileChanging && e.State != StateDirectory
}

// ConvertToHeader returns those fields of the manifest's header that e has.
func (e *Entry) ConvertToHeader() manifest.Header {
	return manifest.Header{ID: e.ID, SizeBytes: e.SizeBytes, AcceptedAt: e.AcceptedAt, Priority: e.Priority, K: e.K, LossTolerance: e.LossTolerance}
}

// A compressor allocates about 1 MB.
var compressors = sync.Pool{New: func() any {
	writer, _ := flate.NewWriter(nil, flate.DefaultCompression) // It fails only on an invalid level.
	return writer
}}

// A decompressor allocates about 40 kB, which is ten times the entries of a range.
var decompressors = sync.Pool{New: func() any { return flate.NewReader(nil) }}

// sealEntries encodes as many entries of station as fit in one record.
func sealEntries(station fleet.NodeID, entries []Entry, baseKey hpke.PublicKey) ([]byte, error) {
	return SealText(domain, station, encodeEntries(entries), baseKey)
}

// SealText compresses what author tells the base, and seals it under domain.
func SealText(domain string, author fleet.NodeID, plaintext []byte, baseKey hpke.PublicKey) ([]byte, error) {
	return sealWithTrailer(domain, author, plaintext, nil, baseKey)
}

func sealWithTrailer(domain string, author fleet.NodeID, plaintext, trailer []byte, baseKey hpke.PublicKey) ([]byte, error) {
	var compressed bytes.Buffer
	compressor := compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&compressed)
	_, err := compressor.Write(plaintext)
	if err := errors.Join(err, compressor.Close()); err != nil {
		return nil, err
	}
	return hpke.Seal(baseKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), wire.AppendUint32([]byte(domain), author), append(compressed.Bytes(), trailer...))
}

// openEntries reverses sealEntries.
func openEntries(station fleet.NodeID, sealed []byte, baseKey hpke.PrivateKey) ([]Entry, error) {
	plaintext, err := OpenText(domain, station, sealed, baseKey)
	if err != nil {
		return nil, err
	}
	return decodeEntries(station, plaintext)
}

// OpenText reverses [SealText].
func OpenText(domain string, author fleet.NodeID, sealed []byte, baseKey hpke.PrivateKey) ([]byte, error) {
	compressed, err := hpke.Open(baseKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), wire.AppendUint32([]byte(domain), author), sealed)
	if err != nil {
		return nil, err
	}
	decompressor, plaintext := decompressors.Get().(io.Reader), bytes.NewBuffer(make([]byte, 0, min(8*len(compressed), maxPlaintextBytes)+bytes.MinRead))
	defer decompressors.Put(decompressor)
	if err = decompressor.(flate.Resetter).Reset(bytes.NewReader(compressed), nil); err == nil {
		_, err = plaintext.ReadFrom(io.LimitReader(decompressor, maxPlaintextBytes+1))
	}
	return plaintext.Bytes(), err
}

// encodeEntries writes IDs and times as differences, which repeat and so compress well.
func encodeEntries(entries []Entry) []byte {
	var b []byte
	var previous Entry
	for _, entry := range entries {
		entryOffset := len(b)
		b = append(b, byte(slices.Index(encodedStates, entry.State)), byte(entry.Priority))
		b = wire.AppendBytes(b, entry.Reason)
		b = wire.AppendUvarint(b, entry.ID.Epoch^previous.ID.Epoch)
		b = wire.AppendUvarint(b, entry.ID.Sequence-previous.ID.Sequence)
		b = wire.AppendBytes(b, entry.Path)
		b = wire.AppendVarint(b, entry.AcceptedAt-previous.AcceptedAt)
		b = wire.AppendVarint(b, entry.AcceptedAt-entry.ModTime)
		if entry.HasReference {
			entry.K |= referenceFlag
		}
		b = append(wire.AppendSize(b, entry.SizeBytes), entry.K, entry.LossTolerance)
		if entry.Replaces != (manifest.FileID{}) {
			b[len(b)-1] |= replacementFlag
			b = manifest.AppendFileID(b, entry.Replaces)
		}
		if len(b) > maxPlaintextBytes {
			return b[:entryOffset]
		}
		previous = entry
	}
	return b
}

func decodeEntries(station fleet.NodeID, plaintext []byte) ([]Entry, error) {
	d := wire.NewDecoder(plaintext)
	if len(plaintext) > maxPlaintextBytes {
		d.Failf("entries exceed %d bytes", maxPlaintextBytes)
	}
	entries := make([]Entry, 0, min(len(plaintext)/minEntryBytes, RangeSize))
	entry := Entry{ID: manifest.FileID{Station: station}}
	for d.Len() > 0 && d.Err() == nil {
		entry.State = encodedStates[d.ReadBounded(uint64(len(encodedStates)-1))]
		entry.Priority = manifest.Priority(d.ReadBounded(uint64(manifest.PriorityBulk)))
		entry.Reason = d.ReadString()
		entry.ID.Epoch ^= fleet.Epoch(d.ReadBounded(uint64(fleet.MaxEpoch)))
		entry.ID.Sequence += uint32(d.ReadBounded(math.MaxUint32))
		entry.Path = d.ReadString()
		entry.AcceptedAt += fleet.Time(d.ReadVarint())
		entry.ModTime = entry.AcceptedAt - fleet.Time(d.ReadVarint())
		entry.SizeBytes, entry.K, entry.LossTolerance = d.ReadSize(), d.ReadUint8(), d.ReadUint8()
		entry.HasReference = entry.K&referenceFlag != 0
		entry.K &^= referenceFlag
		entry.Replaces = manifest.FileID{}
		if entry.LossTolerance&replacementFlag != 0 {
			entry.LossTolerance &^= replacementFlag
			entry.Replaces = manifest.ReadFileID(d)
		}
		entries = append(entries, entry)
	}
	if err := d.Finish(); err != nil {
		return nil, err
	}
	return entries, nil
}
