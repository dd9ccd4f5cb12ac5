package mirror

import (
	"cmp"
	"fmt"
	"io/fs"
	"strconv"
	"time"

	"courier/internal/format/wire"
)

// A serial names a command or the content of a file. The leader of a term counts them from 1.
type serial struct{ term, number uint64 }

func (s serial) String() string {
	return strconv.FormatUint(s.term, 10) + "-" + strconv.FormatUint(s.number, 10)
}

func (s serial) compare(other serial) int {
	return cmp.Or(cmp.Compare(s.term, other.term), cmp.Compare(s.number, other.number))
}

func (s serial) isAfter(other serial) bool { return s.compare(other) > 0 }

func appendSerial(b []byte, s serial) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(b, s.term), s.number)
}

func readSerial(d *wire.Decoder) serial { return serial{d.ReadUvarint(), d.ReadUvarint()} }

type operationKind uint8

const (
	// kindPut gives the name a whole file. In a content area, other and offset are the occupant of [vfs.RenameDescription].
	kindPut operationKind = iota + 1
	kindWrite
	kindTruncate
	kindPunchHole
	kindSetMode
	kindSetTime
	kindMakeDirectory
	kindRemove
	// kindDiscard removes the file if it is a regular one of sizeBytes, and so no stub.
	kindDiscard
	// kindRename and kindLink have their source in other.
	kindRename
	kindLink
)

// An operation changes one name. Each kind uses only some of the fields.
type operation struct {
	kind              operationKind
	name, other       name
	offset, sizeBytes int64
	mode              fs.FileMode
	modTime           time.Time
	mayReplace        bool
	// isCopiedAhead reports that a member may have the blob, or be fetching it.
	isCopiedAhead bool
	// content names the staged file and the blob of a put.
	content serial
	// digest is the SHA-256 of the blob, or empty if data has the bytes.
	digest, data []byte
	// sourcePath, which is not encoded, is where the leader has left the staged file.
	sourcePath string
}

func (o *operation) hasBlob() bool { return len(o.digest) > 0 }

func (o *operation) getBlob() blob { return blob{o.content, o.sizeBytes, o.digest} }

// isDelivery reports whether o is a put of a file that other programs may take.
func (l *Layout) isDelivery(o *operation) bool { return o.kind == kindPut && l.isContent(o.name) }

func appendOperation(b []byte, o *operation) []byte {
	b = wire.AppendBytes(wire.AppendBytes(append(b, byte(o.kind)), o.name), o.other)
	b = wire.AppendUvarint(wire.AppendSize(wire.AppendSize(b, o.offset), o.sizeBytes), o.mode)
	b = appendSerial(wire.AppendBool(wire.AppendBool(wire.AppendTime(b, o.modTime), o.mayReplace), o.isCopiedAhead), o.content)
	return wire.AppendBytes(wire.AppendBytes(b, o.digest), o.data)
}

// decodeOperations returns operations that refer to encoded.
func (l *Layout) decodeOperations(encoded []byte) ([]*operation, error) {
	d := wire.NewDecoder(encoded)
	operations := wire.ReadList(d, func(d *wire.Decoder) *operation {
		o := &operation{
			kind: operationKind(d.ReadUint8()), name: l.readName(d), other: name(d.ReadString()), offset: d.ReadSize(), sizeBytes: d.ReadSize(),
			mode: fs.FileMode(d.ReadBounded(1<<32 - 1)), modTime: d.ReadTime(), mayReplace: d.ReadBool(), isCopiedAhead: d.ReadBool(),
			content: readSerial(d), digest: d.ReadBytes(), data: d.ReadBytes(),
		}
		if o.kind < kindPut || o.kind > kindLink || (o.other != "" || o.kind >= kindRename) && l.findArea(o.other) == nil {
			d.Failf("unknown operation %d on %q and %q", o.kind, o.name, o.other)
		}
		return o
	})
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("decode a command, which may be from a later release: %w", err)
	}
	return operations, nil
}

func (l *Layout) readName(d *wire.Decoder) name {
	n := name(d.ReadString())
	if l.findArea(n) == nil {
		d.Failf("%q is in no replicated directory", n)
	}
	return n
}

// A blob is a file that travels by itself.
type blob struct {
	id        serial
	sizeBytes int64
	digest    []byte
}

type commandKind uint8

const (
	// commandInline has its operations in body.
	commandInline commandKind = iota + 1
	// commandSegment has its operations in a file of sizeBytes, whose XXH64 is body.
	commandSegment
	// commandBarrier changes nothing. With a body, which is a SHA-256, it waits for the blob of its serial.
	commandBarrier
)

// A command is an entry of the log, and also the description of its own content. Except for barriers, the commands of
// a term are committed in the order of their serials.
type command struct {
	kind commandKind
	id   serial
	// sizeBytes is that of the segment, and blobBytes that of the blobs which a member must fetch with it.
	sizeBytes, blobBytes int64
	body                 []byte
}

func (c *command) encode() []byte {
	return append(wire.AppendSize(wire.AppendSize(appendSerial([]byte{byte(c.kind)}, c.id), c.sizeBytes), c.blobBytes), c.body...)
}

func (c *command) hasContent() bool {
	return c.kind == commandSegment || c.kind == commandBarrier && len(c.body) > 0
}

func decodeCommand(encoded []byte) (command, error) {
	d := wire.NewDecoder(encoded)
	c := command{commandKind(d.ReadUint8()), readSerial(d), d.ReadSize(), d.ReadSize(), d.ReadRest()}
	if c.kind < commandInline || c.kind > commandBarrier {
		d.Failf("unknown command %d, which may be from a later release", c.kind)
	}
	return c, d.Finish()
}

// A touchSet has the names of operations that can be repeated together after a crash, whichever of them had taken
// effect. A name has either one exclusive operation, or any number that only overwrite.
type touchSet map[name]bool

// isExclusive reports whether a repeat of o could act on the result of a later operation on its names, or the reverse.
func (l *Layout) isExclusive(o *operation) bool { return o.kind >= kindRemove || l.isDelivery(o) }

func (s touchSet) conflictsWith(l *Layout, o *operation) bool {
	isExclusive, isTouched := s[o.name]
	_, isOtherTouched := s[o.other]
	return isOtherTouched || isTouched && (isExclusive || l.isExclusive(o))
}

func (s touchSet) add(l *Layout, o *operation) {
	if s[o.name] = l.isExclusive(o); o.other != "" {
		s[o.other] = true
	}
}
