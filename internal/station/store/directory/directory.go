// Package directory encodes the description of the files in a spool file, from which the station can rebuild all that it
// knows about them. docs/formats/station.md describes the layout.
package directory

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/station/spool"
	"courier/internal/storage/buffer"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

const (
	// MaxEntryCount limits the files of one spool file.
	MaxEntryCount = 1024

	// A spool file of several files starts with a copy of its directory, so that damage to its end and
	// to the index costs only the files that it hits.
	leadingFormat statefile.Format = "courier spool directory 1"
	// maxDirectoryBytes allows for a manifest and a source path of each file.
	maxDirectoryBytes = MaxEntryCount * 2 * manifest.MaxEncodedBytes
)

// Entry describes one payload.
type Entry struct {
	manifest.Header
	// Offset is that of the payload in the spool file's content.
	Offset int64
	// ManifestBytes is the size of the encoded manifest, which follows the payload. It is 0 if none is stored.
	ManifestBytes int
	Secret        manifest.Secret
	// Origin is where the station read the file.
	Origin string
	// LossReason is empty unless the payload is beyond repair.
	LossReason string
}

// Directory describes a spool file.
type Directory struct {
	// PayloadBytes includes the payloads that no longer have an entry.
	PayloadBytes int64
	Entries      []Entry
}

// TypicalEntryBytes is enough for most results of [AppendEntry].
const TypicalEntryBytes = 288

// AppendEntry appends the encoding of entry.
func AppendEntry(b []byte, entry *Entry) []byte {
	b = wire.AppendUvarint(wire.AppendSize(manifest.AppendHeader(b, entry.Header), entry.Offset), entry.ManifestBytes)
	return wire.AppendBytes(wire.AppendBytes(manifest.AppendSecret(b, entry.Secret), entry.Origin), entry.LossReason)
}

// ReadEntry reverses [AppendEntry].
func ReadEntry(d *wire.Decoder) Entry {
	return Entry{
		Header: manifest.ReadHeader(d), Offset: d.ReadSize(), ManifestBytes: int(d.ReadBounded(manifest.MaxEncodedBytes)),
		Secret: manifest.ReadSecret(d), Origin: d.ReadString(), LossReason: d.ReadString(),
	}
}

// Append appends the encoding of directory.
func Append(b []byte, directory Directory) []byte {
	b = slices.Grow(b, len(directory.Entries)*TypicalEntryBytes)
	b = wire.AppendUvarint(wire.AppendSize(b, directory.PayloadBytes), len(directory.Entries))
	for index := range directory.Entries {
		b = AppendEntry(b, &directory.Entries[index])
	}
	return b
}

// Decode reverses [Append].
func Decode(encoded []byte) (Directory, error) {
	d := wire.NewDecoder(encoded)
	directory := Directory{PayloadBytes: d.ReadSize(), Entries: wire.ReadList(d, ReadEntry)}
	if err := d.Finish(); err != nil {
		return Directory{}, fmt.Errorf("decode a spool directory: %w", err)
	}
	return directory, nil
}

// EncodeLeading returns the copy of directory that precedes the payloads. Its offsets count from the end of that copy.
func EncodeLeading(directory Directory) []byte { return leadingFormat.Encode(Append(nil, directory)) }

// WriteBatch durably stores entries, which have no manifest, and their payloads as a new spool file. It sets their offsets.
func WriteBatch(spools *spool.Directory, suffix string, entries []Entry, payloads ...[]byte) (name string, _ Directory, _ error) {
	batch := Directory{Entries: entries}
	for index := range entries {
		entries[index].Offset = batch.PayloadBytes
		batch.PayloadBytes += entries[index].SizeBytes
	}
	name, writer, err := spools.CreateFile(suffix)
	if err != nil {
		return "", batch, err
	}
	scratch := buffer.Acquire(len(entries) * TypicalEntryBytes)
	defer buffer.Release(scratch)
	if len(entries) > 1 {
		writer.Append(leadingFormat.Encode(Append(scratch[:0], batch)))
	}
	for index := range entries {
		entries[index].Offset += writer.Offset()
	}
	for _, payload := range payloads {
		writer.Append(payload)
	}
	return name, batch, writer.Commit(Append(scratch[:0], batch))
}

// ReadFile is [Read] for a file that is not open.
func ReadFile(spools *spool.Directory, name string) (Directory, error) {
	reader, err := spools.OpenFile(name)
	if err != nil {
		return Directory{}, err
	}
	defer reader.Close()
	return Read(name, reader)
}

// Read returns the directory of the spool file name. If that fails its checksums and is found elsewhere in the file,
// every entry has a LossReason.
func Read(name string, reader *spool.Reader) (Directory, error) {
	encoded, err := reader.ReadDirectory()
	if errors.Is(err, spool.ErrDamaged) || vfs.IsUnreadable(err) {
		if directory, salvageErr := salvageDirectory(name, reader); salvageErr == nil {
			return directory, nil
		}
	}
	if err != nil {
		return Directory{}, err
	}
	directory, err := Decode(encoded)
	if err != nil {
		return Directory{}, fmt.Errorf("spool %s: %w", name, err)
	}
	return directory, nil
}

func salvageDirectory(name string, reader *spool.Reader) (Directory, error) {
	start, _ := io.ReadAll(io.NewSectionReader(reader.Unverified(), 0, maxDirectoryBytes)) // the checksum decides
	encoded, hasLeadingCopy := leadingFormat.Decode(start)
	var firstOffset int64
	if hasLeadingCopy {
		firstOffset = int64(len(leadingFormat.Encode(encoded)))
	} else {
		encoded = reader.FindDirectory()
	}
	directory, err := Decode(encoded)
	for index := range directory.Entries {
		directory.Entries[index].Offset += firstOffset
		directory.Entries[index].LossReason = "the end of spool file " + name + " is damaged"
	}
	return directory, err
}
