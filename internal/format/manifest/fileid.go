package manifest

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"strings"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// SequenceBlockSize divides the sequence numbers of versions into blocks, each of which a run fills from its start.
const SequenceBlockSize = 1 << 24

// FileID identifies an accepted file. Within a run, Sequence orders the versions of one block, and those that compete for a path.
type FileID struct {
	Epoch    fleet.Epoch
	Station  fleet.NodeID
	Sequence uint32
}

// String returns STATION-EPOCH-SEQUENCE, which is a valid file name on every file system.
func (id FileID) String() string {
	var fields [4 + 8]byte // A listing formats millions, for which fmt is too slow.
	binary.BigEndian.PutUint32(fields[:], uint32(id.Station))
	binary.BigEndian.PutUint64(fields[4:], uint64(id.Epoch))
	text := append(hex.AppendEncode(make([]byte, 0, 32), fields[:4]), '-')
	text = append(hex.AppendEncode(text, fields[len(fields)-5:]), '-')
	return string(strconv.AppendUint(text, uint64(id.Sequence), 10))
}

// GetBlock returns the index of the block of a version. All other IDs count as one more block.
func (id FileID) GetBlock() uint32 { return min(id.Sequence, FirstPartSequence) / SequenceBlockSize }

// IsPush reports whether id names a push, which the fleet key signs in the place of a station.
func (id FileID) IsPush() bool { return id.Station == fleet.Authority }

// ParseFileID reverses [FileID.String], ignoring letter case.
func ParseFileID(text string) (FileID, error) {
	var id FileID
	_, err := fmt.Sscanf(text, "%8x-%10x-%d", &id.Station, &id.Epoch, &id.Sequence)
	if err != nil || !strings.EqualFold(id.String(), text) {
		return FileID{}, fmt.Errorf("invalid file ID %q: expected the form 9f3a11c2-3fa9c01b22-17", text)
	}
	return id, nil
}

// MarshalText implements [encoding.TextMarshaler].
func (id FileID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *FileID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseFileID(string(text))
	return err
}

// Compare orders IDs by station, epoch and sequence.
func (id FileID) Compare(other FileID) int {
	if id.Station != other.Station {
		return cmp.Compare(id.Station, other.Station)
	}
	if id.Epoch != other.Epoch {
		return cmp.Compare(id.Epoch, other.Epoch)
	}
	return cmp.Compare(id.Sequence, other.Sequence)
}

// AppendFileID appends the encoding of id.
func AppendFileID(b []byte, id FileID) []byte {
	b = wire.AppendUint32(b, id.Station)
	b = wire.AppendUvarint(b, id.Epoch)
	return wire.AppendUvarint(b, id.Sequence)
}

// ReadFileID reverses [AppendFileID].
func ReadFileID(d *wire.Decoder) FileID {
	return FileID{
		Station:  fleet.NodeID(d.ReadUint32()),
		Epoch:    fleet.Epoch(d.ReadBounded(uint64(fleet.MaxEpoch))),
		Sequence: uint32(d.ReadBounded(math.MaxUint32)),
	}
}
