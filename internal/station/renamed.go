package station

import (
	"maps"
	"slices"

	"courier/internal/custody/catalogue"
	"courier/internal/format/manifest"
)

// maxRenameCount limits dayRecord.Renames, and so the report to the base.
const maxRenameCount = 10_000

// rename states that the file Successor starts with the content of the version Unfinished, which has another path.
type rename struct {
	Unfinished string `json:"unfinished"`
	Successor  string `json:"successor"`
}

func (s *Service) addRename(unfinished, successor manifest.FileID) {
	s.withDays(func(days *dayTracker) {
		days.Renames = append(days.Renames[len(days.Renames)/maxRenameCount:], rename{unfinished.String(), successor.String()})
		days.isChanged = true
	})
	s.publisher.exceptions.hasNewRename.Store(true)
}

// listRenames returns the successor of each renamed unfinished version.
func (s *Service) listRenames() map[manifest.FileID]manifest.FileID {
	var renames []rename
	s.withDays(func(days *dayTracker) { renames = days.Renames })
	successorIDs := map[manifest.FileID]manifest.FileID{}
	for _, r := range renames {
		unfinished, unfinishedErr := manifest.ParseFileID(r.Unfinished)
		if successor, err := manifest.ParseFileID(r.Successor); err == nil && unfinishedErr == nil {
			successorIDs[unfinished] = successor
		}
	}
	return successorIDs
}

// listRenamedEntries gives each undelivered successor its own entry, because the base needs every successor of an entry.
func (s *Service) listRenamedEntries() (entries []catalogue.Entry) {
	successorIDs, delivered := s.listRenames(), s.Node.ListDelivered()
	for _, id := range slices.SortedFunc(maps.Keys(successorIDs), manifest.FileID.Compare) {
		if successor := successorIDs[id]; !delivered.Contains(successor) {
			entries = append(entries, catalogue.EncodeRenames(map[manifest.FileID]manifest.FileID{id: successor})...)
			delete(successorIDs, id)
		}
	}
	return append(catalogue.EncodeRenames(successorIDs), entries...)
}
