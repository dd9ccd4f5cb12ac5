package role

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/display"
)

// missingData has the files that make a day incomplete, by date and by cause.
type missingData map[string]map[string]*fileGroup

const causePending = "not delivered yet"

type fileGroup struct {
	fileCount   int
	exampleName string
}

func (m missingData) addUndelivered(file api.File) {
	cause := string(file.State)
	switch file.State {
	case fleet.FileAccepted, fleet.FileProtected, fleet.FileReconciling:
		cause = causePending
	case fleet.FileChanging:
		cause = "still being written"
	default:
	}
	m.addFile(file, file.ListDates(), cause)
}

// addLost adds a result of [Service.ListLost].
func (m missingData) addLost(file api.File) {
	file.State = fleet.FileAccepted // It counts on the dates of an undelivered file.
	m.addFile(file, file.ListDates(), "missing at the base")
}

// addUnfinished adds a result of [Service.ListUnfinished], except on dates that have another cause.
func (m missingData) addUnfinished(file api.File) {
	const cause = "delivered only unfinished"
	dates := api.ListDatesBetween(file.ModifiedAt.Add(-api.ClosingTime), file.ModifiedAt)
	m.addFile(file, slices.DeleteFunc(dates, func(date string) bool { return m[date] != nil && m[date][cause] == nil }), cause)
}

func (m missingData) addFile(file api.File, dates []string, cause string) {
	for _, date := range dates {
		if m[date] == nil {
			m[date] = map[string]*fileGroup{}
		}
		if m[date][cause] == nil {
			m[date][cause] = &fileGroup{exampleName: cmp.Or(file.Path.Quote(), file.ID, "a watched directory")}
		}
		m[date][cause].fileCount += 1 + file.OtherFileCount
	}
}

// describeDate returns why date is incomplete, or "" if nothing is known to be missing.
func (m missingData) describeDate(date string) string {
	var clauses []string
	for _, cause := range slices.Sorted(maps.Keys(m[date])) {
		group, separator := m[date][cause], ":"
		if group.fileCount > 1 {
			separator = ", such as"
		}
		clauses = append(clauses, fmt.Sprintf("%s %s%s %s", display.FormatCount(group.fileCount, "file"), cause, separator, group.exampleName))
	}
	return strings.Join(clauses, "; ")
}
