package history

import (
	"bytes"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/text/unicode/norm"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/database"
	"courier/internal/storage/recordlog"
)

// Each complete segment has a Bloom filter of the names in its paths, so that a scan for a name reads few others. All bits of
// a name are in one block, and the table has the same block of all segments together. docs/formats/history.md has the hash.
const (
	nameBlockCount = 32
	nameBlockBytes = 512
	nameBitCount   = 8
	// maxProbedNameCount bounds the cost of a pattern with many slashes.
	maxProbedNameCount = 16
)

type nameFilter [nameBlockCount][nameBlockBytes]byte

// nameBits locates a name in a nameFilter.
type nameBits struct {
	block int
	bits  [nameBitCount]uint16
}

func hashName(name []byte) (n nameBits) {
	hash := xxhash.Sum64(name)
	n.block = int(hash % nameBlockCount)
	for index := range n.bits {
		const multiplier = 0x9e3779b97f4a7c15
		hash *= multiplier
		n.bits[index] = uint16(hash >> 52)
	}
	return n
}

func (n *nameBits) areSetIn(block []byte) bool {
	return !slices.ContainsFunc(n.bits[:], func(bit uint16) bool { return block[bit/8]&(1<<(bit%8)) == 0 })
}

// buildNameFilter reads the entries of a segment.
func buildNameFilter(log *recordlog.Log, entries offsetRange) (*nameFilter, error) {
	filter := &nameFilter{}
	return filter, log.ScanRange(entries.start, entries.end, func(_ int64, record []byte) error {
		d := wire.NewDecoder(record)
		manifest.ReadFileID(d)
		d.ReadVarint()
		path := d.ReadBytes()
		if !isASCII(path) {
			path = norm.NFC.Bytes(path)
		}
		for name := range bytes.SplitSeq(path, []byte("/")) {
			n := hashName(name)
			for _, bit := range n.bits {
				filter[n.block][bit/8] |= 1 << (bit % 8)
			}
		}
		return d.Err()
	})
}

// buildNameFilters returns the filters of the segments that u completes, from u.rows.firstSegment on.
func (u *update) buildNameFilters() (filters []*nameFilter, err error) {
	for index, s := range u.rows.segments {
		entries := offsetRange{start: s.startOffset, end: u.end}
		if index+1 < len(u.rows.segments) {
			entries.end = u.rows.segments[index+1].startOffset
		} else if !u.rows.isLastComplete {
			break
		}
		filter, err := buildNameFilter(u.log, entries)
		if err != nil {
			return nil, err
		}
		filters = append(filters, filter)
	}
	return filters, nil
}

func writeNameFilters(tx *database.Tx, firstSegment int, filters []*nameFilter) {
	for block := range nameBlockCount {
		for index, filter := range filters {
			tx.Exec("REPLACE INTO names VALUES (?, ?, ?)", block, firstSegment+index, filter[block][:])
		}
	}
}

// listRequiredNames returns lists of names. Each path that p matches has all names of one list. The result is nil if p
// allows no such statement.
func (p *Pattern) listRequiredNames() (alternatives [][]string) {
	for _, m := range p.matchers {
		if m.scope > scopePath {
			return nil
		}
		if alternatives = append(alternatives, strings.Split(m.text, "/")); m.glob != "" {
			names := listLiteralNames(m.text)
			if len(names) == 0 {
				return nil
			}
			alternatives = append(alternatives, names)
		}
	}
	return alternatives
}

// listLiteralNames returns the names of a valid glob that have no wildcard and precede its first brace, without their escapes.
func listLiteralNames(glob string) (names []string) {
	name, isLiteral := "", true
	for glob += "/"; glob != "" && glob[0] != '{'; {
		token := globToken.FindString(glob)
		glob = glob[len(token):]
		if character := strings.TrimPrefix(token, `\`); character != "/" {
			name, isLiteral = name+character, isLiteral && !strings.Contains("*?[", token[:1])
			continue
		}
		if isLiteral && name != "" {
			names = append(names, name)
		}
		name, isLiteral = "", true
	}
	return names
}

// omitSegments returns segments without those whose filters rule pattern out. After an error it omits none.
func (t *table) omitSegments(segments []offsetRange, pattern *Pattern) []offsetRange {
	alternatives := pattern.listRequiredNames()
	if len(alternatives) == 0 || len(segments) < 2 {
		return segments
	}
	segmentsLacking := map[string]map[int]bool{}
	for _, name := range slices.Backward(slices.Concat(alternatives...)) { // The last name of a path is the rarest.
		if segmentsLacking[name] != nil || len(segmentsLacking) == maxProbedNameCount {
			continue
		}
		n, isLacking := hashName([]byte(name)), map[int]bool{}
		err := t.transact(func(tx *database.Tx) error {
			for row := range tx.Query("SELECT segment, bits FROM names WHERE block = ? AND segment BETWEEN ? AND ?", n.block, segments[0].number, segments[len(segments)-1].number) {
				if block := row.GetBytes(1); len(block) == nameBlockBytes && !n.areSetIn(block) {
					isLacking[int(row.GetInt(0))] = true
				}
			}
			return nil
		})
		if err != nil {
			return segments
		}
		segmentsLacking[name] = isLacking
	}
	return slices.DeleteFunc(segments, func(s offsetRange) bool {
		return !slices.ContainsFunc(alternatives, func(names []string) bool {
			return !slices.ContainsFunc(names, func(name string) bool { return segmentsLacking[name][s.number] })
		})
	})
}
