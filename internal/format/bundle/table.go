package bundle

import (
	"crypto/sha256"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// Limits of the format. They bound the memory of a decoded table.
const (
	MaxMemberCount = manifest.MaxMemberCount
	// MaxTotalPathBytes limits the sum of the lengths of the members' paths.
	MaxTotalPathBytes = 4 << 20
	MaxTableBytes     = 8 << 20

	maxPayloadBytes = 1 << 56
)

// AppendTable appends the member table of members. Each field is encoded relative to the previous member.
func AppendTable(b []byte, members []Member) []byte {
	b = wire.AppendUvarint(b, len(members))
	previous := &Member{Secret: manifest.Secret{ModTime: time.Unix(0, 0)}}
	for index := range members {
		b = appendMember(b, &members[index], previous)
		previous = &members[index]
	}
	return b
}

// ReadTable reverses [AppendTable] and checks the limits of the format. The caller checks each path with
// [manifest.ValidatePath] before using it.
func ReadTable(d *wire.Decoder) []Member {
	count := d.ReadBoundedCount(MaxMemberCount)
	if count == 0 {
		d.Failf("no member")
	}
	members := make([]Member, count)
	previous := &Member{Secret: manifest.Secret{ModTime: time.Unix(0, 0)}}
	var pathBytes, payloadBytes int64
	for index := 0; index < count && d.Err() == nil; index++ {
		member := &members[index]
		readMember(d, member, previous)
		pathBytes, payloadBytes = pathBytes+int64(len(member.Secret.Path)), payloadBytes+member.PayloadBytes
		switch {
		case !member.ID.IsFile() || member.Secret.IsBundle():
			d.Failf("member %s is not a version", member.ID)
		case index > 0 && (member.ID.Station != previous.ID.Station || member.ID.Compare(previous.ID) <= 0):
			d.Failf("member %s follows %s, expected ascending IDs of one station", member.ID, previous.ID)
		case pathBytes > MaxTotalPathBytes || payloadBytes > maxPayloadBytes:
			d.Failf("paths of %d bytes or payloads of %d exceed the limits %d and %d", pathBytes, payloadBytes, MaxTotalPathBytes, int64(maxPayloadBytes))
		}
		previous = member
	}
	return members
}

func appendMember(b []byte, member, previous *Member) []byte {
	secret := &member.Secret
	b = appendID(b, member.ID, previous.ID)
	b = appendPath(b, secret.Path, previous.Secret.Path)
	b = wire.AppendSize(b, member.PayloadBytes)
	b = wire.AppendVarint(b, member.AcceptedAt-previous.AcceptedAt)
	b = wire.AppendVarint(b, int64(secret.Version-previous.Secret.Version))
	b = wire.AppendVarint(b, secret.ModTime.Unix()-previous.Secret.ModTime.Unix())
	b = wire.AppendUvarint(b, secret.ModTime.Nanosecond())
	b = append(b, secret.SHA256[:]...)
	return manifest.AppendOptionalFields(b, secret)
}

func readMember(d *wire.Decoder, member, previous *Member) {
	secret := &member.Secret
	member.ID = readID(d, previous.ID)
	secret.Path = readPath(d, previous.Secret.Path)
	member.PayloadBytes = d.ReadSize()
	member.AcceptedAt = previous.AcceptedAt + fleet.Time(d.ReadVarint())
	secret.Version = previous.Secret.Version + uint64(d.ReadVarint())
	secret.ModTime = time.Unix(previous.Secret.ModTime.Unix()+d.ReadVarint(), int64(d.ReadBounded(uint64(time.Second-1))))
	secret.SHA256 = [sha256.Size]byte(d.ReadFixed(sha256.Size))
	manifest.ReadOptionalFields(d, secret)
}

// appendID appends the distance from an earlier ID of the same run, or else 0 and the whole ID.
func appendID(b []byte, id, previous manifest.FileID) []byte {
	if id.Station == previous.Station && id.Epoch == previous.Epoch && id.Sequence > previous.Sequence {
		return wire.AppendUvarint(b, id.Sequence-previous.Sequence)
	}
	return manifest.AppendFileID(append(b, 0), id)
}

func readID(d *wire.Decoder, previous manifest.FileID) manifest.FileID {
	distance := uint32(d.ReadBounded(manifest.FirstPartSequence))
	if distance == 0 {
		return manifest.ReadFileID(d)
	}
	previous.Sequence += distance
	return previous
}

// appendPath appends the lengths of the prefix and the suffix that path shares with previous, and the bytes between them.
func appendPath(b []byte, path, previous string) []byte {
	maxSharedBytes := min(len(path), len(previous))
	var prefixBytes, suffixBytes int
	for prefixBytes < maxSharedBytes && path[prefixBytes] == previous[prefixBytes] {
		prefixBytes++
	}
	for prefixBytes+suffixBytes < maxSharedBytes && path[len(path)-1-suffixBytes] == previous[len(previous)-1-suffixBytes] {
		suffixBytes++
	}
	b = wire.AppendUvarint(wire.AppendUvarint(b, prefixBytes), suffixBytes)
	return wire.AppendBytes(b, path[prefixBytes:len(path)-suffixBytes])
}

func readPath(d *wire.Decoder, previous string) string {
	prefixBytes := int(d.ReadBounded(uint64(len(previous))))
	suffixBytes := int(d.ReadBounded(uint64(len(previous) - prefixBytes)))
	middle := d.ReadFixed(d.ReadBoundedCount(manifest.MaxPathBytes - prefixBytes - suffixBytes))
	return previous[:prefixBytes] + string(middle) + previous[len(previous)-suffixBytes:]
}
