package history

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// A key names one lookup. A lookup reads each entry that the key selects, and compares it.
type key struct {
	kind    keyKind
	PathKey             // of an ID, only the station
	epoch   fleet.Epoch // of an ID
	number  uint32      // the sequence of an ID, or a checksum of a content
}

type keyKind uint8

const (
	byID   keyKind = iota
	byPath         // selects only the latest version
	byContent
	byClaim
	byPathOnly // selects every entry of a path
)

func getIDKey(id manifest.FileID) key {
	return key{byID, PathKey{Station: id.Station}, id.Epoch, id.Sequence}
}

// compare is the order of the tables. Rows are inserted in it, because day files continue thousands of directories in
// turn, whose pages do not fit in the cache.
func (k PathKey) compare(other PathKey) int {
	return cmp.Or(cmp.Compare(k.Station, other.Station), strings.Compare(k.Path, other.Path))
}

func (k PathKey) getKey() key { return key{kind: byPath, PathKey: k} }

func (k PathKey) getClaimKey() key { return key{kind: byClaim, PathKey: k} }

func (k ContentKey) getKey() key {
	b := wire.AppendVarint(append(make([]byte, 0, 64), k.sha256[:]...), k.modTimeSeconds)
	return key{kind: byContent, PathKey: k.PathKey, number: uint32(xxhash.Sum64(wire.AppendUvarint(b, k.modTimeNanoseconds)))}
}

// A storedEntry is an entry and its offset in the first replica.
type storedEntry struct {
	*Entry
	offset int64
}

// selectLatest returns the first with the highest version, of entries that are in the order of the log.
func selectLatest(entries []storedEntry) []storedEntry {
	if len(entries) <= 1 {
		return entries
	}
	return []storedEntry{slices.MaxFunc(entries, func(a, b storedEntry) int { return cmp.Compare(a.Version, b.Version) })}
}
