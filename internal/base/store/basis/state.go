package basis

import (
	"errors"
	"io/fs"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/history"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

const (
	stateFormat = statefile.Format("courier basis 2")
	// entryFormat, of release 0.2.0, has only the history entry of an early delta.
	entryFormat = statefile.Format("courier basis 1")
)

// State describes the content of a basis. The zero value describes a basis that does not exist.
type State struct {
	// Entry is the newest applied delta, with the size of the whole content. Its ID is zero if that delta is
	// unknown, and its SHA256 if the content cannot be verified.
	Entry history.Entry
	// Increment is zero if Entry.SHA256 covers the whole content. Otherwise that covers the literals of this
	// delta, of which only KnownBytes, Patches and Checksum are stored.
	Increment manifest.Delta
	// IncrementID is the newest acked increment, or zero if its bytes were known to be in a delivered version.
	IncrementID manifest.FileID
	// VersionID is a version that contains the content, or zero. It may not have been delivered yet.
	VersionID manifest.FileID
	// PrefixID is the ID under which an earlier content was delivered as an abandoned file, or zero.
	PrefixID manifest.FileID
	// IsShared reports that [File.Share] has given the file to a delivery, so that it must not change.
	IsShared bool
}

// A record is the content of the state file.
type record struct {
	State
	rewritten []manifest.Extent // the destinations of the bytes in the redo file
}

func (r *record) encode() []byte {
	b := wire.AppendBytes(wire.AppendSize(nil, r.Increment.KnownBytes), r.Increment.Patches)
	b = wire.AppendUint32(b, r.Increment.Checksum)
	for _, id := range []manifest.FileID{r.IncrementID, r.VersionID, r.PrefixID} {
		b = manifest.AppendFileID(b, id)
	}
	b = wire.AppendList(wire.AppendBool(b, r.IsShared), r.rewritten, func(b []byte, extent manifest.Extent) []byte {
		return wire.AppendSize(wire.AppendSize(b, extent.Start), extent.End)
	})
	return history.AppendEntry(b, r.Entry)
}

func decodeRecord(body []byte) (r record, err error) {
	d := wire.NewDecoder(body)
	r.State = State{
		Increment:   manifest.Delta{KnownBytes: d.ReadSize(), Patches: d.ReadString(), Checksum: d.ReadUint32()},
		IncrementID: manifest.ReadFileID(d), VersionID: manifest.ReadFileID(d), PrefixID: manifest.ReadFileID(d), IsShared: d.ReadBool(),
	}
	r.rewritten = wire.ReadBoundedList(d, manifest.MaxPatchCount+1, func(d *wire.Decoder) manifest.Extent {
		return manifest.Extent{Start: d.ReadSize(), End: d.ReadSize()}
	})
	r.Entry, err = history.DecodeEntry(d.ReadRest())
	return r, errors.Join(err, d.Finish())
}

// readRecord takes from content, which describes the content file, whatever the state file does not say.
func (f *File) readRecord(content fs.FileInfo) (r record, err error) {
	encoded, err := vfs.ReadFile(f.fs, f.Path+stateSuffix)
	if body, isIntact := stateFormat.Decode(encoded); isIntact {
		return decodeRecord(body)
	}
	body, isEntry := entryFormat.Decode(encoded)
	switch {
	case errors.Is(err, fs.ErrNotExist): // No increment was acked.
		err = nil
	case isEntry:
		r.Entry, err = history.DecodeEntry(body)
		clear(r.Entry.SHA256[:])
		if !r.Entry.ID.IsFile() {
			r.IncrementID = r.Entry.ID
		}
	default: // The path is lost, and the bytes may exist nowhere else.
		r.Entry.Path = f.id.String()
		r.IncrementID = f.id
		r.IncrementID.Sequence |= manifest.FirstBasisSequence
	}
	r.Entry.SizeBytes = content.Size()
	r.Entry.ModTime = content.ModTime()
	r.Entry.SettledAt = fleet.ConvertTime(content.ModTime())
	r.Entry.AcceptedAt = r.Entry.SettledAt
	return r, err
}
