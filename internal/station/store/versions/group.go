package versions

import (
	"fmt"
	"slices"
	"strings"

	"courier/internal/format/wire"
	"courier/internal/station/store/directory"
	"courier/internal/storage/database"
)

// A group is the rows of names and entries for up to groupLength versions.
type group struct{ names, entries []byte }

// encodeGroups uses the capacity of memory.
func encodeGroups(memory []byte, entries []directory.Entry) (groups []group) {
	var encoded []byte
	for members := range slices.Chunk(entries, groupLength) {
		start := len(memory)
		for index := range members {
			memory = append(append(memory, members[index].Secret.Path...), 0)
		}
		middle := len(memory)
		for _, entry := range members {
			entry.Secret.Path = ""
			encoded = directory.AppendEntry(encoded[:0], &entry)
			memory = wire.AppendBytes(memory, encoded)
		}
		groups = append(groups, group{memory[start:middle], memory[middle:]})
	}
	return groups
}

// appendRange appends the versions with the numbers first to last for which isMatch, unless it is nil, is true.
func appendRange(entries []directory.Entry, tx *database.Tx, first, last int64, isMatch func(number int64, path string) bool) (_ []directory.Entry, err error) {
	for row := range tx.Query("SELECT first, paths FROM names WHERE first BETWEEN ? AND ? ORDER BY first", first-first%groupLength, last) {
		var paths [groupLength]string // empty for the versions that are skipped
		groupFirst, names, count := row.GetInt(0), row.GetString(1), 0
		for index := range min(groupLength, last-groupFirst+1) {
			var path string
			path, names, _ = strings.Cut(names, "\x00")
			if number := groupFirst + index; number >= first && path != "" && (isMatch == nil || isMatch(number, path)) {
				paths[index], count = path, int(index)+1
			}
		}
		if count > 0 {
			if entries, err = appendGroup(entries, tx, groupFirst, paths[:count]); err != nil {
				break
			}
		}
	}
	return entries, err
}

// appendGroup appends the versions of one group that have a path in paths.
func appendGroup(entries []directory.Entry, tx *database.Tx, first int64, paths []string) ([]directory.Entry, error) {
	for row := range tx.Query("SELECT entries FROM entries WHERE first = ?", first) {
		list := wire.NewDecoder(row.GetBytes(0))
		for _, path := range paths {
			encoded := list.ReadBytes()
			if path == "" {
				continue
			}
			d := wire.NewDecoder(encoded)
			entries = append(entries, directory.ReadEntry(d))
			if err := d.Finish(); err != nil {
				return nil, fmt.Errorf("%w: the entry of %q: %w", database.ErrDamaged, path, err)
			}
			entries[len(entries)-1].Secret.Path = strings.Clone(path) // It must not keep the other names in memory.
		}
		return entries, nil
	}
	return nil, fmt.Errorf("%w: version %d has a name and no entry", database.ErrDamaged, first)
}
