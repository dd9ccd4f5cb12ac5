package history

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// Outcome is how a file was settled. The values are part of the disk format.
type Outcome uint8

// The outcomes. A station records only Delivered and Expired.
const (
	// Delivered: the file took its path.
	Delivered Outcome = iota
	// Expired: an operator gave the file up.
	Expired
	// Duplicate: an identical file had been delivered, so nothing was written.
	Duplicate
	// Late: the file went to the versions directory, because its version was not the newest.
	Late
	// Conflict: the file went to the versions directory, because its path could not be created.
	Conflict
	// Unconfirmed: the file went to the versions directory, because release 0.3.0 or 0.4.0 could not tell whether
	// its version was the newest. An entry with IsRevision replaces this one.
	Unconfirmed
	// revised is no entry's outcome. A summary counts revisions under it, so that every file counts once.
	revised
)

// isVersion reports whether an entry with this outcome can be the latest of its path.
func (o Outcome) isVersion() bool { return o == Delivered || o == Expired }

// Entry describes a settled file.
type Entry struct {
	ID         manifest.FileID
	Path       string
	SizeBytes  int64
	ModTime    time.Time
	SHA256     [sha256.Size]byte
	Version    uint64
	AcceptedAt fleet.Time
	SettledAt  fleet.Time
	Priority   manifest.Priority
	Outcome    Outcome
	// StationName is the directory that the base delivered to. A station leaves it empty.
	StationName string
	// Origin is where a station read the file, in the encoding of package station. The base leaves it empty.
	Origin string
	// ResendOf is [manifest.Secret.ResendOf].
	ResendOf manifest.FileID
	// Position is set only at the base, for a resend that its station could not call the newest version. It is the ID of
	// a file with the same version, which ResendOf is not if that is itself such a resend.
	Position manifest.FileID
	// SavedBytes is how much smaller than SizeBytes the payload was that travelled.
	SavedBytes int64
	// IsUnfinished is [manifest.Secret.IsUnfinished].
	IsUnfinished bool
	// IsRevision reports that the entry replaces an [Unconfirmed] one of the same ID.
	IsRevision bool
	// IsImported reports that an earlier base has delivered the file, and that the entry is from its station's row.
	IsImported bool
	// DataSet is [manifest.Secret.DataSet].
	DataSet string
	manifest.Correction

	// IsSuperseded reports that another entry is the result of [History.GetLatest] for the path.
	// It is set by lookups and scans, and not stored.
	IsSuperseded bool
}

// NewEntry returns an entry with the fields that come from a file's manifest.
func NewEntry(header manifest.Header, secret manifest.Secret) Entry {
	travelledBytes := header.SizeBytes
	if secret.Delta != nil {
		travelledBytes += secret.Delta.PartBytes
	}
	return Entry{
		ID: secret.GetFileID(header), SizeBytes: secret.GetContentBytes(header), AcceptedAt: header.AcceptedAt, Priority: header.Priority,
		Path: secret.Path, ModTime: secret.ModTime, SHA256: secret.SHA256, Version: secret.Version, ResendOf: secret.ResendOf,
		SavedBytes: max(secret.GetContentBytes(header)-travelledBytes, 0), IsUnfinished: secret.IsUnfinished, DataSet: secret.DataSet,
		Correction: secret.Correction,
	}
}

// GetPayloadBytes returns the size of what travelled.
func (e *Entry) GetPayloadBytes() int64 { return e.SizeBytes - e.SavedBytes }

// The flags that announce the optional fields at the end of an entry.
const (
	hasResendOf = 1 << iota
	hasSavedBytes
	isUnfinished
	isRevision
	hasDataSet
	hasCorrectedDigest
	predatesStore
)

func (e *Entry) getFlags() (flags uint64) {
	if e.IsResend() {
		flags |= hasResendOf
	}
	if e.SavedBytes != 0 {
		flags |= hasSavedBytes
	}
	if e.IsUnfinished {
		flags |= isUnfinished
	}
	if e.IsRevision {
		flags |= isRevision
	}
	if e.DataSet != "" {
		flags |= hasDataSet
	}
	if e.CorrectedDigest != 0 {
		flags |= hasCorrectedDigest
	}
	if e.PredatesStore {
		flags |= predatesStore
	}
	return flags
}

func (e *Entry) appendOptionalFields(b []byte) []byte {
	flags := e.getFlags()
	if flags != 0 {
		b = wire.AppendUvarint(b, flags)
	}
	if flags&hasResendOf != 0 {
		b = manifest.AppendFileID(b, e.ResendOf)
	}
	if flags&hasSavedBytes != 0 {
		b = wire.AppendSize(b, e.SavedBytes)
	}
	if flags&hasDataSet != 0 {
		b = wire.AppendBytes(b, e.DataSet)
	}
	if flags&hasCorrectedDigest != 0 {
		b = wire.AppendUint64(b, e.CorrectedDigest)
	}
	return b
}

func (e *Entry) readOptionalFields(d *wire.Decoder) {
	flags := d.ReadUvarint()
	if flags&hasResendOf != 0 {
		e.ResendOf = manifest.ReadFileID(d)
	}
	if flags&hasSavedBytes != 0 {
		e.SavedBytes = d.ReadSize()
	}
	if flags&hasDataSet != 0 {
		e.DataSet = d.ReadString()
	}
	if flags&hasCorrectedDigest != 0 {
		e.CorrectedDigest = d.ReadUint64()
	}
	e.PredatesStore = flags&predatesStore != 0
	e.IsUnfinished = flags&isUnfinished != 0
	e.IsRevision = flags&isRevision != 0
	if flags == 0 || flags != e.getFlags() {
		d.Failf("flags %#x announce an empty or unknown field", flags)
	}
}

// AppendEntry appends the encoding of entry. The fields that a [Filter] tests come first.
func AppendEntry(b []byte, entry Entry) []byte {
	b = manifest.AppendFileID(b, entry.ID)
	b = wire.AppendVarint(b, entry.AcceptedAt)
	b = wire.AppendBytes(b, entry.Path)
	b = wire.AppendSize(b, entry.SizeBytes)
	b = wire.AppendTime(b, entry.ModTime)
	b = append(b, entry.SHA256[:]...)
	b = wire.AppendUvarint(b, entry.Version)
	b = wire.AppendVarint(b, entry.SettledAt)
	b = append(b, byte(entry.Priority), byte(entry.Outcome))
	b = wire.AppendBytes(wire.AppendBytes(b, entry.StationName), entry.encodeOrigin())
	return entry.appendOptionalFields(b)
}

// DecodeEntry reverses [AppendEntry].
func DecodeEntry(record []byte) (Entry, error) {
	d := wire.NewDecoder(record)
	entry := Entry{
		ID:          manifest.ReadFileID(d),
		AcceptedAt:  fleet.Time(d.ReadVarint()),
		Path:        d.ReadString(),
		SizeBytes:   d.ReadSize(),
		ModTime:     d.ReadTime(),
		SHA256:      [sha256.Size]byte(d.ReadFixed(sha256.Size)),
		Version:     d.ReadUvarint(),
		SettledAt:   fleet.Time(d.ReadVarint()),
		Priority:    manifest.Priority(d.ReadBounded(uint64(manifest.PriorityBulk))),
		Outcome:     Outcome(d.ReadBounded(uint64(Unconfirmed))),
		StationName: d.ReadString(),
		Origin:      d.ReadString(),
	}
	entry.decodeOrigin()
	if d.Len() > 0 {
		entry.readOptionalFields(d)
	}
	if err := d.Finish(); err != nil {
		return Entry{}, fmt.Errorf("decode history entry: %w", err)
	}
	return entry, nil
}

// importedPrefix and positionPrefix start an origin field that has [Entry.IsImported] and [Entry.Position], in that order. No source
// path has these bytes. Earlier releases ignore the field at the base, whereas a new flag would make them reject the entry.
const (
	importedPrefix = "\x01"
	positionPrefix = "\x00"
)

func (e *Entry) encodeOrigin() string {
	origin := e.Origin
	if e.HasPosition() {
		origin = string(manifest.AppendFileID([]byte(positionPrefix), e.Position))
	}
	if e.IsImported {
		return importedPrefix + origin
	}
	return origin
}

// decodeOrigin reverses encodeOrigin.
func (e *Entry) decodeOrigin() {
	e.Origin, e.IsImported = strings.CutPrefix(e.Origin, importedPrefix)
	if encoded, hasPosition := strings.CutPrefix(e.Origin, positionPrefix); hasPosition {
		d := wire.NewDecoder([]byte(encoded))
		if position := manifest.ReadFileID(d); d.Finish() == nil && position != (manifest.FileID{}) {
			e.Position, e.Origin = position, ""
		}
	}
}

// GetPosition returns the ID that orders the entry among the versions of its path.
func (e *Entry) GetPosition() manifest.FileID { return cmp.Or(e.Position, e.ResendOf, e.ID) }

// HasPosition reports whether [Entry.Position] is set.
func (e *Entry) HasPosition() bool { return e.Position != manifest.FileID{} }

// IsResend reports whether the entry has a ResendOf.
func (e *Entry) IsResend() bool { return e.ResendOf != manifest.FileID{} }

// IsOldDuplicate reports whether the base dropped the entry as a resend of a version that was not the newest.
// Unlike other duplicates it is no new version, and so has no version number.
func (e *Entry) IsOldDuplicate() bool {
	return e.Outcome == Duplicate && e.IsResend() && e.Version == 0
}

// IsSameAcceptance reports whether other, which has the same [ContentKey], is a reissue of e or its original.
// A station reissues a pending file under a new ID and keeps AcceptedAt, which a requested resend does not.
func (e *Entry) IsSameAcceptance(other *Entry) bool {
	return e.ID != other.ID && cmp.Or(e.ResendOf, e.ID) == cmp.Or(other.ResendOf, other.ID) && e.AcceptedAt == other.AcceptedAt
}

// PathKey identifies the versions of one path.
type PathKey struct {
	Station fleet.NodeID
	Path    string
}

// Overlaps reports whether k and other are the same path, or one is an ancestor of the other.
func (k PathKey) Overlaps(other PathKey) bool {
	if len(k.Path) > len(other.Path) {
		k, other = other, k
	}
	rest, hasPrefix := strings.CutPrefix(other.Path, k.Path)
	return k.Station == other.Station && hasPrefix && (rest == "" || rest[0] == '/')
}

// ContentKey is equal for files that are duplicates of each other.
type ContentKey struct {
	PathKey
	modTimeSeconds     int64
	modTimeNanoseconds int
	sha256             [sha256.Size]byte
}

// PathKey returns the entry's station and path.
func (e *Entry) PathKey() PathKey { return PathKey{e.ID.Station, e.Path} }

// ContentKey returns the entry's station, path, modification time and hash.
func (e *Entry) ContentKey() ContentKey {
	return ContentKey{e.PathKey(), e.ModTime.Unix(), e.ModTime.Nanosecond(), e.SHA256}
}
