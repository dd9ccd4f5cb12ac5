package base

import (
	"cmp"
	"errors"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/storage/history"
)

// basisRetention exceeds the time for which a station refers to a delta. It is measured on the station's clock
// by its reports, so a blackout does not shorten it.
const basisRetention = manifest.BasisLease + 24*time.Hour

// maxBacklogAge is the age from which a basis stays only for the deltas that the catalogue names.
const maxBacklogAge = 60 * 24 * time.Hour

// deltaReport is the part of the requests to the stations that names no file.
type deltaReport struct {
	mutex    sync.Mutex
	unusable custody.IDSet // from the store
	orphaned custody.IDSet // from findOrphanedIncrements
}

// publishChange sets field, which belongs to r, and leaves the operator's requests as they are.
func (r *deltaReport) publishChange(self *node.Node, field *custody.IDSet, ids custody.IDSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*field = ids
	reported := r.unusable.Union(r.orphaned)
	self.WithState(func(state *node.State) {
		state.Ledger.ChangeRequests(func(all *custody.Request) { all.Resend = all.Resend.SelectFiles().Union(reported) })
	})
}

// computeAllowance divides half of unusedBytes among the stations. The other half covers the acks that reach a
// station before the next allowance. Only three significant bits remain, so that the hint rarely changes.
func computeAllowance(ledger *custody.Ledger, unusedBytes int64) int64 {
	var stationCount int64
	for _, profile := range ledger.Profiles() {
		if profile.Role == fleet.RoleStation {
			stationCount++
		}
	}
	sizeBytes := unusedBytes / 2 / max(stationCount, 1)
	shift := max(bits.Len64(uint64(sizeBytes))-3, 0)
	return sizeBytes >> shift << shift
}

// listReplacements returns the ID of the pending replacement of each version that has one.
func (s *Service) listReplacements() map[manifest.FileID]manifest.FileID {
	replacements, settled := map[manifest.FileID]manifest.FileID{}, s.Node.ListSettled()
	for _, entry := range s.backlog.GetView(0).ListDeltas(history.Filter{}) {
		if entry.Replaces != (manifest.FileID{}) && !settled.Contains(entry.ID) {
			replacements[entry.Replaces] = entry.ID
		}
	}
	return replacements
}

// applyReplacements removes each version that has a replacement in files. That is expired if its version is, unless a
// mark says that only the payload was.
func applyReplacements(files []undeliveredFile, expired custody.IDSet) []undeliveredFile {
	replacements := map[manifest.FileID]manifest.FileID{}
	for index, file := range files {
		if file.Replaces == (manifest.FileID{}) {
			continue
		}
		replacements[file.Replaces] = file.ID
		if expired.Contains(file.Replaces) && !expired.Contains(manifest.MarkUnusable(file.Replaces)) {
			files[index].state = fleet.FileExpired
		}
	}
	return slices.DeleteFunc(files, func(file undeliveredFile) bool {
		replacement, isReplaced := replacements[cmp.Or(file.Replaces, file.ID)]
		return isReplaced && replacement != file.ID
	})
}

// findOrphanedReplacements returns [manifest.MarkUnusable] of the replacements of expired versions. A station that has
// lost its store cannot tell which version a part replaces.
func findOrphanedReplacements(files []undeliveredFile) custody.IDSet {
	var marks []manifest.FileID
	for _, file := range files {
		if file.state == fleet.FileExpired && file.Replaces != (manifest.FileID{}) {
			marks = append(marks, manifest.MarkUnusable(file.ID))
		}
	}
	return custody.NewIDSet(marks...)
}

// countExpiredFiles omits the versions that a station has expired only to replace them.
func (s *Service) countExpiredFiles() int {
	var expired custody.IDSet
	s.Node.WithState(func(state *node.State) { expired = state.Ledger.Settled().Subtract(state.Ledger.Delivered()) })
	files := expired.SelectFiles()
	count := int(files.Len())
	if !slices.ContainsFunc(slices.Collect(files.All()), func(id manifest.FileID) bool { return expired.Contains(manifest.MarkUnusable(id)) }) {
		return count
	}
	for _, file := range s.readUndelivered(history.Filter{}).listWithExpired() {
		if file.isPending() && files.Contains(cmp.Or(file.Replaces, file.ID)) {
			count--
		}
	}
	return count
}

func getPathKey(entry *catalogue.Entry) history.PathKey {
	return history.PathKey{Station: entry.ID.Station, Path: entry.Path}
}

// maintainChains acts on the reports that a contact has brought from the stations.
func (s *Service) maintainChains() {
	list := s.readUndelivered(history.Filter{})
	undelivered := slices.Clone(list.special)
	orphaned := findOrphanedReplacements(undelivered)
	undelivered = slices.DeleteFunc(undelivered, func(file undeliveredFile) bool { return !file.isPending() })
	s.deltaReport.publishChange(s.Node, &s.deltaReport.orphaned, orphaned.Union(s.findOrphanedIncrements(undelivered)))
	s.publishStagedFiles(undelivered)

	// A chain can change its path, so any delta that was accepted within the lease of a basis may refer to it.
	referenceTimes := map[fleet.NodeID][]fleet.Time{}
	isReferenced, isResent := map[history.PathKey]bool{}, map[history.PathKey]bool{}
	for _, file := range undelivered {
		if file.HasReference {
			referenceTimes[file.ID.Station] = append(referenceTimes[file.ID.Station], file.AcceptedAt)
			isReferenced[getPathKey(file.Entry)] = true
		} else if !file.ID.IsFile() {
			isResent[getPathKey(file.Entry)] = true
		}
	}
	for _, station := range s.backlog.ListStations() { // findSettledTimes needs the oldest pending file of each.
		for file := range list.iterateOrdinary(history.Filter{Station: station}) {
			if file.isPending() {
				undelivered = append(undelivered, file)
				break
			}
		}
	}
	sortByAcceptance(undelivered)
	var settledTimes map[fleet.NodeID]fleet.Time
	s.Node.WithState(func(state *node.State) { settledTimes = findSettledTimes(state, undelivered) })
	now := s.Clock.Now()
	err := s.store.ReleaseBasisFiles(func(entry *history.Entry) bool {
		if isReferenced[entry.PathKey()] {
			return true
		}
		times, end := referenceTimes[entry.ID.Station], fleet.ConvertTime(entry.AcceptedAt.UTC().Add(basisRetention))
		next, _ := slices.BinarySearch(times, entry.AcceptedAt)
		age := now.Sub(entry.SettledAt.UTC()).Abs()
		if age > maxBacklogAge && s.Node.Keyring.IsRevoked(entry.ID.Station) { // No report will follow.
			return false
		}
		if age < manifest.BasisLease { // The station's clock may have jumped.
			return true
		}
		var isOfLostStore bool
		s.Node.WithState(func(state *node.State) { isOfLostStore = mayHaveUnreportedDeltas(state, entry.ID) })
		return isOfLostStore || settledTimes[entry.ID.Station] <= end || next < len(times) && times[next] <= end
	})
	err = errors.Join(err, s.store.RemoveDamagedBasisFiles(func(key history.PathKey) bool { return isResent[key] }))
	if err != nil {
		s.Logger.Warn("cannot remove an unused basis", "error", err)
	}
}

// mayHaveUnreportedDeltas reports whether the station has lost the store that accepted id, and a relay may still
// bring a delta of that store. An operator ends the wait for an overdue relay by marking it as lost.
func mayHaveUnreportedDeltas(state *node.State, id manifest.FileID) bool {
	restoredAt, isRestored := state.Ledger.FindRestoreAfter(id.Station, id.Epoch)
	if !isRestored {
		return false
	}
	for member, profile := range state.Ledger.Profiles() {
		if member == id.Station && profile.Time.UTC().Sub(restoredAt.UTC()) < maxBacklogAge ||
			profile.Role == fleet.RoleRelay && state.Scheduler.IsOverdue(member) && state.Ledger.GetMark(member).State != custody.RelayLost {
			return true
		}
	}
	return false
}

// findSettledTimes returns for each station a time before which it accepted no pending file. The catalogue cannot
// prove that, because a cut contact brings the reports without it. A station that has lost its store does not know
// either, so every relay that is not missing must also have reported since, and have no older file.
func findSettledTimes(state *node.State, pending []undeliveredFile) map[fleet.NodeID]fleet.Time {
	const maxOutlineErrorSeconds = 5 * 60 // see [custody.Outline.AcceptedAt]
	oldestListed := map[fleet.NodeID]fleet.Time{}
	for _, file := range slices.Backward(pending) {
		oldestListed[file.ID.Station] = file.AcceptedAt
	}
	ledger, relayTime := state.Ledger, fleet.Time(math.MaxInt64)
	state.Scheduler.SetTime(state.Now())
	for id, profile := range ledger.Profiles() {
		if profile.Role == fleet.RoleRelay && !state.Scheduler.IsMissing(id) {
			relayTime = min(relayTime, profile.Time)
		}
	}
	heldTimes := map[fleet.NodeID]fleet.Time{}
	for chunk := range ledger.HeldChunks() {
		for _, record := range ledger.ListHolders(chunk) {
			for holding := range record.Body.(*custody.Holdings).All() {
				if !ledger.Settled().Contains(chunk.FileID(holding.Offset)) {
					heldTimes[chunk.Station] = min(cmp.Or(heldTimes[chunk.Station], relayTime), holding.Outline.AcceptedAt())
				}
			}
		}
	}
	times := map[fleet.NodeID]fleet.Time{}
	for id, profile := range ledger.Profiles() {
		if health := ledger.GetHealth(id); health != nil && health.Backlog != nil {
			oldest := min(cmp.Or(health.Backlog.OldestPendingAt, profile.Time), cmp.Or(heldTimes[id], relayTime))
			times[id] = oldest
			if listed, exists := oldestListed[id]; exists && listed <= oldest+maxOutlineErrorSeconds { // It may never arrive.
				times[id] = max(oldest, fleet.ConvertTime(profile.Time.UTC().Add(-maxBacklogAge)))
			}
		}
	}
	return times
}

// findOrphanedIncrements returns [manifest.MarkUnusable] of the increments whose path has a delivered version of a
// later run, unless a pending version of an earlier run may need them. The store that sent them may be lost, and
// then only an expiry by its successor frees the relays.
func (s *Service) findOrphanedIncrements(pending []undeliveredFile) custody.IDSet {
	referringRuns := map[manifest.FileID]bool{}
	for _, file := range pending {
		if file.HasReference && file.isVersion() {
			referringRuns[manifest.FileID{Station: file.ID.Station, Epoch: file.ID.Epoch}] = true
		}
	}
	var marks []manifest.FileID
	for _, file := range pending {
		if file.isVersion() {
			continue
		}
		latest, _ := s.history.GetLatest(getPathKey(file.Entry)) // After an error the increment stays.
		if latest == nil || latest.ID.Epoch == file.ID.Epoch {
			continue
		}
		s.Node.WithState(func(state *node.State) {
			order := state.Ledger.CompareRuns(file.ID.Station, latest.ID.Epoch, file.ID.Epoch)
			isOrphaned := order > 0 || order == 0 && latest.AcceptedAt > file.AcceptedAt
			for run := range referringRuns {
				if run.Station == file.ID.Station && run.Epoch != latest.ID.Epoch && state.Ledger.CompareRuns(run.Station, run.Epoch, latest.ID.Epoch) <= 0 {
					isOrphaned = false
				}
			}
			if isOrphaned {
				marks = append(marks, manifest.MarkUnusable(file.ID))
			}
		})
	}
	return custody.NewIDSet(marks...)
}
