package events

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"strconv"
	"strings"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// Type is what has happened to a file. The values are part of the disk format.
type Type uint8

// The types. A file has at most one event of each.
const (
	Delivered Type = iota
	Archived
	Expired
	// SetCompleted follows the Delivered event of a data set's marker.
	SetCompleted
	typeCount
)

func (t Type) String() string {
	return [typeCount]string{"delivered", "archived", "expired", "set_completed"}[t]
}

// Sets has, for each type but [SetCompleted], the files to which it has happened so far.
type Sets [SetCompleted]custody.IDSet

// ErrMalformedCursor reports text that is no cursor.
var ErrMalformedCursor = errors.New("malformed cursor")

// A Cursor is the position after an event. The zero value precedes the first.
type Cursor struct {
	// Number counts the events up to the position.
	Number int64
	// Tag is that of the event's batch. It is random, so a feed that has lost the batch never issues the cursor again.
	Tag uint64
}

func (c Cursor) String() string { return fmt.Sprintf("%d-%016x", c.Number, c.Tag) }

// ParseCursor reverses [Cursor.String]. It ignores surrounding space and a byte order mark, and takes "" for the zero value.
func ParseCursor(text string) (Cursor, error) {
	if text = strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")); text == "" {
		return Cursor{}, nil
	}
	numberText, tagText, _ := strings.Cut(text, "-")
	number, _ := strconv.ParseInt(numberText, 10, 64)
	tag, _ := strconv.ParseUint(tagText, 16, 64)
	if cursor := (Cursor{number, tag}); cursor.String() == text {
		return cursor, nil
	}
	return Cursor{}, fmt.Errorf("%w %q: expected the cursor of an event, such as %s", ErrMalformedCursor, text, Cursor{42, 0x5f0c9e2a7b31d864})
}

// An Event names a file. The history has the other attributes of one that is not [Expired].
type Event struct {
	Cursor Cursor
	Type   Type
	// Time is when the feed learned of the event.
	Time fleet.Time
	ID   manifest.FileID
	// Path is set only for an expired file whose name the base knew then.
	Path string
}

const (
	// maxBatchEvents bounds a record and one step of a reader.
	maxBatchEvents = 2048
	// maxBatchPathBytes bounds a record that has paths.
	maxBatchPathBytes = 1 << 20
)

// A batch is consecutive events that become durable together.
type batch struct {
	start Cursor // the end of the previous batch
	end   Cursor
	time  fleet.Time
	runs  []eventRun
	paths []string // one for each event, or none
}

// An eventRun is the events of count consecutive IDs.
type eventRun struct {
	eventType Type
	first     manifest.FileID
	count     int
}

func (b *batch) addEvent(eventType Type, id manifest.FileID) {
	b.end.Number++
	if last := len(b.runs) - 1; last >= 0 && b.runs[last].eventType == eventType {
		next := b.runs[last].first
		if next.Sequence += uint32(b.runs[last].count); next == id && id.Sequence != 0 {
			b.runs[last].count++
			return
		}
	}
	b.runs = append(b.runs, eventRun{eventType, id, 1})
}

func (b *batch) countEvents() int { return int(b.end.Number - b.start.Number) }

func (b *batch) iterateEvents() iter.Seq[Event] {
	return func(yield func(Event) bool) {
		event := Event{Cursor: Cursor{b.start.Number, b.end.Tag}, Time: b.time}
		for _, run := range b.runs {
			event.Type = run.eventType
			for event.ID = range custody.NewIDRange(run.first, run.count).All() {
				if len(b.paths) > 0 {
					event.Path = b.paths[event.Cursor.Number-b.start.Number]
				}
				if event.Cursor.Number++; !yield(event) {
					return
				}
			}
		}
	}
}

// A batchBuilder divides the events after end into batches.
type batchBuilder struct {
	end       Cursor
	time      fleet.Time
	batches   []*batch
	pathBytes int // of the last batch
}

// getBatch returns a batch that has room for two more events.
func (builder *batchBuilder) getBatch(hasPaths bool) *batch {
	if len(builder.batches) > 0 {
		last := builder.batches[len(builder.batches)-1]
		if last.countEvents()+2 <= maxBatchEvents && (last.paths != nil) == hasPaths && builder.pathBytes < maxBatchPathBytes {
			return last
		}
		builder.end = last.end
	}
	b := &batch{start: builder.end, end: Cursor{builder.end.Number, rand.Uint64()}, time: builder.time}
	builder.batches, builder.pathBytes = append(builder.batches, b), 0
	return b
}

func (builder *batchBuilder) addExpiry(id manifest.FileID, path string) {
	b := builder.getBatch(true)
	b.addEvent(Expired, id)
	b.paths, builder.pathBytes = append(b.paths, path), builder.pathBytes+len(path)
}

// The first byte of a record.
const (
	recordCheckpoint = iota
	recordBatch
)

func appendCursor(record []byte, cursor Cursor) []byte {
	return wire.AppendUint64(wire.AppendUvarint(record, cursor.Number), cursor.Tag)
}

func readCursor(d *wire.Decoder) Cursor { return Cursor{d.ReadSize(), d.ReadUint64()} }

func (b *batch) encode() []byte {
	record := wire.AppendUint64(appendCursor([]byte{recordBatch}, b.start), b.end.Tag)
	record = wire.AppendVarint(record, b.time)
	record = wire.AppendList(record, b.runs, func(record []byte, run eventRun) []byte {
		return wire.AppendUvarint(manifest.AppendFileID(append(record, byte(run.eventType)), run.first), run.count)
	})
	return wire.AppendList(record, b.paths, wire.AppendBytes)
}

// readBatch reads what follows the first byte of a record.
func readBatch(d *wire.Decoder) *batch {
	b := &batch{start: readCursor(d)}
	b.end = Cursor{b.start.Number, d.ReadUint64()}
	b.time = fleet.Time(d.ReadVarint())
	b.runs = wire.ReadBoundedList(d, maxBatchEvents, func(d *wire.Decoder) eventRun {
		run := eventRun{Type(d.ReadBounded(uint64(typeCount - 1))), manifest.ReadFileID(d), int(d.ReadBounded(maxBatchEvents))}
		if run.count == 0 || run.first.Sequence+uint32(run.count-1) < run.first.Sequence {
			d.Failf("run of %d IDs from %s is empty or overflows", run.count, run.first)
		}
		b.end.Number += int64(run.count)
		return run
	})
	b.paths = wire.ReadBoundedList(d, maxBatchEvents, (*wire.Decoder).ReadString)
	if count := b.countEvents(); count == 0 || len(b.paths) != 0 && len(b.paths) != count {
		d.Failf("batch has %d events and %d paths", count, len(b.paths))
	}
	return b
}

// A checkpoint summarizes the batches up to end.
type checkpoint struct {
	end      Cursor
	recorded Sets
}

func (c *checkpoint) addBatches(batches []*batch) {
	var builders [typeCount]custody.IDSetBuilder
	for _, b := range batches {
		for _, run := range b.runs {
			builders[run.eventType].AddRange(run.first, run.count)
		}
		c.end = b.end
	}
	for eventType := range c.recorded {
		c.recorded[eventType] = c.recorded[eventType].Union(builders[eventType].Build())
	}
}

func (c *checkpoint) encode() []byte {
	return wire.AppendList(appendCursor([]byte{recordCheckpoint}, c.end), c.recorded[:], custody.AppendIDSet)
}

// readCheckpoint reads what follows the first byte of a record.
func readCheckpoint(d *wire.Decoder) *checkpoint {
	c := &checkpoint{end: readCursor(d)}
	copy(c.recorded[:], wire.ReadBoundedList(d, len(c.recorded), custody.ReadIDSet))
	return c
}
