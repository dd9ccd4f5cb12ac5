package history

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// A key is a keyKind followed by a hash of hashBits. The hashed values stay in the log, so a lookup reads
// each entry that has its key and compares them. Keys are part of the format of a table.
type key uint64

const (
	hashBits = 46
	keyBits  = hashBits + 2
)

// A keyKind names the lookup that a key serves.
type keyKind uint64

const (
	byID keyKind = iota
	byPath
	byContent
	byClaim
)

func newKey(kind keyKind, value []byte) key {
	return key(kind<<hashBits) | key(xxhash.Sum64(value)>>(64-hashBits))
}

func computeIDKey(id manifest.FileID) key {
	return newKey(byID, manifest.AppendFileID(make([]byte, 0, 32), id))
}

func (k PathKey) appendTo(b []byte) []byte { return append(wire.AppendUint32(b, k.Station), k.Path...) }

func (k PathKey) computeKey() key { return newKey(byPath, k.appendTo(make([]byte, 0, 256))) }

func (k ContentKey) computeKey() key {
	b := wire.AppendVarint(append(make([]byte, 0, 256), k.sha256[:]...), k.modTimeSeconds)
	return newKey(byContent, k.appendTo(wire.AppendUvarint(b, k.modTimeNanoseconds)))
}

// listKeys returns the keys under which an entry can be found.
func (e *Entry) listKeys() []key {
	keys := append(make([]key, 0, 3), computeIDKey(e.ID))
	if e.Outcome.isVersion() {
		keys = append(keys, e.PathKey().computeKey())
	}
	if e.Outcome != Expired {
		keys = append(keys, e.ContentKey().computeKey())
	}
	return keys
}

// A storedEntry is an entry and its offset in the first replica.
type storedEntry struct {
	*Entry
	offset int64
}

func (k key) getKind() keyKind { return keyKind(k >> hashBits) }

// keepsOnlyLatest reports whether the lookup of k returns one of many entries, so that the index can forget the others.
func (k key) keepsOnlyLatest() bool { return k.getKind() == byPath }

// selectLatest returns, of entries that have k and are in the order of the log, the first with the highest
// version of each path. There are several only if their hashes collide.
func (k key) selectLatest(entries []storedEntry) (latest []storedEntry) {
	for _, entry := range entries {
		i := slices.IndexFunc(latest, func(other storedEntry) bool { return other.PathKey() == entry.PathKey() })
		if i < 0 {
			latest = append(latest, entry)
		} else if entry.Version > latest[i].Version {
			latest[i] = entry
		}
	}
	return latest
}

func listOffsets(entries []storedEntry) (offsets []int64) {
	for _, entry := range entries {
		offsets = append(offsets, entry.offset)
	}
	return offsets
}
