package base

import (
	"maps"
	"slices"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/dataset"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/storage/history"
)

// listMissingMembers returns the required files of set that keep its marker waiting.
func (s *Service) listMissingMembers(set dataset.Set) custody.IDSet {
	return s.listAbsentMembers(set).Union(s.selectUnplacedMembers(set.Required))
}

// listAbsentMembers returns the required files of set that the base does not have: those that are undelivered, and
// those that it has lost since. A resend stands for its original.
func (s *Service) listAbsentMembers(set dataset.Set) custody.IDSet {
	missing, archival := set.Required.Subtract(s.deliveries.ListDelivered()), s.Node.GetArchival()
	if !archival.IsRequired && !missing.Intersect(s.Node.ListDelivered()).IsEmpty() && s.countUnrecorded() == 0 {
		missing = missing.Subtract(s.Node.ListDelivered()) // The operator has accepted the gap in the history.
	}
	missing = missing.Union(set.Required.Intersect(*s.possiblyLost.Load())).Subtract(archival.Archived).Subtract(archival.Exempt)
	if missing.IsEmpty() && s.Node.WasRestored() { // checkBacklog may not have run since the import.
		missing = s.deliveries.SelectAbsentImports(set.Required.Subtract(archival.Archived).Subtract(archival.Exempt))
	}
	if missing.Intersect(s.Node.ListSettled()).IsEmpty() {
		return missing
	}
	return missing.Subtract(s.listResentFiles())
}

// releaseMarker implements [store.Options.ReleaseMarker]. The binary before a trial may not read a marker's history entry.
func (s *Service) releaseMarker(id manifest.FileID, set dataset.Set) bool {
	if s.possiblyLost.Load() == nil { // Open is still running.
		return false
	}
	var isReadable bool
	s.Node.WithState(func(state *node.State) { isReadable = state.Ledger.GetHealth(s.Identity.ID).SupportsBundles() })
	if (isReadable || s.IsOnTrial == nil || !s.IsOnTrial()) && s.listMissingMembers(set).IsEmpty() {
		return true
	}
	s.Node.WithState(func(state *node.State) { state.Ledger.AddStagedFile(id) })
	return false
}

// addDataSet does nothing unless encoded describes a set.
func (s *Service) addDataSet(file *api.File, encoded string) {
	set, isMarker := dataset.Decode(encoded)
	if !isMarker {
		return
	}
	var refused custody.IDSet
	if file.AwaitsArchive {
		refused = set.Required.Intersect(s.store.ListRefusedUploads())
	}
	missing, station := s.listMissingMembers(set).Union(refused), fleet.ComputeNodeID(file.Station)
	var problems custody.IDSet
	if !missing.IsEmpty() {
		lostIDs := slices.Collect(maps.Keys(s.readExceptions().isLost))
		problems = s.Node.ListSettled().Union(custody.NewIDSet(lostIDs...))
	}
	var undelivered *undeliveredList
	role.AddDataSet(file, set, missing, problems, func(id manifest.FileID) api.MissingMember {
		if entry, _ := s.history.GetEntry(id); entry != nil { // After an error the ID names it.
			return api.MissingMember{Path: api.Path(entry.Path), State: fleet.FileDelivered, HasPathConflict: entry.Outcome == history.Conflict || refused.Contains(id)}
		}
		if undelivered == nil {
			undelivered = s.readUndelivered(history.Filter{Station: station})
			s.addExpiredLostFiles(undelivered)
		}
		for _, member := range append(undelivered.listOrdinary(custody.NewIDSet(id)), undelivered.special...) {
			if member.ID == id && member.isPending() {
				return api.MissingMember{Path: api.Path(member.Path), State: fleet.FileSourceLost}
			} else if member.ID == id {
				return api.MissingMember{Path: api.Path(member.Path), State: member.state}
			}
		}
		if undelivered.acked.Contains(id) {
			return api.MissingMember{State: fleet.FileDelivered}
		} else if undelivered.settled.Contains(id) {
			return api.MissingMember{State: fleet.FileExpired}
		}
		return api.MissingMember{State: fleet.FileSourceLost}
	})
}
