package effort

import (
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/statefile"
)

const queueFormat statefile.Format = "courier improvements 1"

// An Entry is a payload that a method would shrink.
type Entry struct {
	ID           manifest.FileID
	Method       Method
	ContentBytes int64
}

// A queue has the entries that are waiting or being improved. It is not safe for concurrent use.
type queue struct {
	entries map[manifest.FileID]Entry
	// waiting has the IDs by method, oldest first. It may also have removed ones.
	waiting      [methodCount][]manifest.FileID
	contentBytes [methodCount]int64 // of entries
	isChanged    bool
}

func (q *queue) addEntry(entry Entry) {
	if waiting := &q.waiting[entry.Method]; len(*waiting) > 2*len(q.entries) {
		*waiting = slices.DeleteFunc(*waiting, func(id manifest.FileID) bool { return !q.contains(id) })
	}
	q.removeEntry(entry.ID)
	q.entries[entry.ID], q.isChanged = entry, true
	q.contentBytes[entry.Method] += entry.ContentBytes
	q.waiting[entry.Method] = append(q.waiting[entry.Method], entry.ID)
}

func (q *queue) contains(id manifest.FileID) bool {
	_, isFound := q.entries[id]
	return isFound
}

func (q *queue) removeEntry(id manifest.FileID) {
	if entry, isFound := q.entries[id]; isFound {
		q.contentBytes[entry.Method] -= entry.ContentBytes
		q.isChanged = true
		delete(q.entries, id)
	}
}

// findNext returns the waiting entry that should be improved first, and a function that ends its waiting. Contacts take old
// files first. The fast methods outrun a link, so they start there too. Recoding would be overtaken, so it starts from the newest.
func (q *queue) findNext(models Models) (entry Entry, take func()) {
	for fast := &q.waiting[Fast]; len(*fast) > 0; *fast = (*fast)[1:] {
		if entry, isFound := q.entries[(*fast)[0]]; isFound {
			return entry, func() { *fast = (*fast)[1:] }
		}
	}
	for method := Recoding; method < methodCount && models.Allows(method); method++ {
		for slow := &q.waiting[method]; len(*slow) > 0; *slow = (*slow)[:len(*slow)-1] {
			if entry, isFound := q.entries[(*slow)[len(*slow)-1]]; isFound {
				return entry, func() { *slow = (*slow)[:len(*slow)-1] }
			}
		}
	}
	return Entry{}, nil
}

func encodeEntries(entries []Entry) []byte {
	slices.SortFunc(entries, func(a, b Entry) int { return a.ID.Compare(b.ID) })
	return wire.AppendList(nil, entries, func(b []byte, entry Entry) []byte {
		return wire.AppendSize(wire.AppendUvarint(manifest.AppendFileID(b, entry.ID), int(entry.Method)), entry.ContentBytes)
	})
}

// decodeEntries returns none if body is malformed.
func decodeEntries(body []byte) []Entry {
	d := wire.NewDecoder(body)
	entries := wire.ReadList(d, func(d *wire.Decoder) Entry {
		return Entry{manifest.ReadFileID(d), Method(d.ReadBounded(uint64(methodCount - 1))), d.ReadSize()}
	})
	if d.Finish() != nil {
		return nil
	}
	return entries
}
