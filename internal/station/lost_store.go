package station

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
)

// listUnknownIDs returns the unsettled versions and parts of this station that gossip mentions and its store
// lacks, because the store was emptied or restored from a backup.
func (s *Service) listUnknownIDs() (versions, parts []manifest.FileID) {
	var mentioned iter.Seq[manifest.FileID]
	s.Node.WithState(func(state *node.State) { mentioned = state.Ledger.IterateMentionedFiles(s.Identity.ID) })
	for _, id := range s.store.SelectUnknown(mentioned) {
		if id.IsFile() {
			versions = append(versions, id)
		} else if !id.IsExport() {
			parts = append(parts, id)
		}
	}
	return versions, parts
}

// listUnknownFiles returns the versions of listUnknownIDs, those that one of its parts may replace, and its bundles.
// Those stand for their members, which no other node need know by name.
func (s *Service) listUnknownFiles() []manifest.FileID {
	ids, parts := s.listUnknownIDs()
	if len(parts) > 0 {
		var expired custody.IDSet
		s.Node.WithState(func(state *node.State) {
			expired = state.Ledger.Settled().SelectStation(s.Identity.ID).Subtract(state.Ledger.Delivered())
		})
		ids = append(ids, slices.DeleteFunc(s.store.SelectUnknown(expired.SelectFiles().All()), func(id manifest.FileID) bool {
			return !expired.Contains(manifest.MarkUnusable(id))
		})...)
		ids = append(ids, slices.DeleteFunc(parts, isNotBundle)...)
	}
	s.unknownFileCount.Store(int64(len(ids)))
	return ids
}

func isNotBundle(id manifest.FileID) bool { return !id.IsBundle() }

// giveUpUnknownFiles returns the unknown parts once an operator has expired every unknown file. Only the
// base can read which part replaces which version.
func (s *Service) giveUpUnknownFiles(ids []manifest.FileID) (parts []manifest.FileID) {
	s.review.givenUpMutex.Lock()
	defer s.review.givenUpMutex.Unlock()
	unknown := custody.NewIDSet(s.listUnknownFiles()...)
	s.review.givenUp = s.review.givenUp.Union(custody.NewIDSet(ids...))
	versions, parts := s.listUnknownIDs()
	if hasReplaced := unknown.Len() > int64(len(versions)); !hasReplaced || !unknown.Subtract(s.review.givenUp).IsEmpty() {
		return nil
	}
	return parts
}

// listCompleteUnknownVersions returns the versions that the store lacks and that other nodes can still deliver. Any
// of them may be a delta.
func (s *Service) listCompleteUnknownVersions() []manifest.FileID {
	versions, _ := s.listUnknownIDs()
	s.Node.WithState(func(state *node.State) {
		versions = slices.DeleteFunc(versions, func(id manifest.FileID) bool { return !hasEnoughPieces(state.Scheduler, id) })
	})
	return versions
}

// checkLostSuccessors fails if the relays can deliver both a payload in ids and a later version that is not in ids,
// and that the store has lost. The station cannot replace that version, so it cannot defer the expiry either.
func (s *Service) checkLostSuccessors(ids []manifest.FileID) (err error) {
	expired, unusable := custody.NewIDSet(ids...), s.getUnusableDeltas()
	versions := slices.DeleteFunc(s.listCompleteUnknownVersions(), expired.Contains)
	s.Node.WithState(func(state *node.State) {
		for _, id := range ids {
			index := slices.IndexFunc(versions, func(later manifest.FileID) bool {
				if later.Epoch == id.Epoch {
					return !id.IsFile() || later.Sequence > id.Sequence
				}
				return state.Ledger.CompareRuns(id.Station, later.Epoch, id.Epoch) >= 0
			})
			if index >= 0 && id.Epoch != s.Node.Epoch && !unusable.Contains(id) && hasEnoughPieces(state.Scheduler, id) {
				err = fmt.Errorf("%w: nothing was expired: the later file %s, which only relays have, may need the pieces of %s; wait for its delivery, or expire it too",
					api.ErrInvalidRequest, versions[index], id)
				return
			}
		}
	})
	if err != nil {
		return err
	}
	return s.checkUnheardRelays(ids)
}

// listUnheardRelays returns the names of the relays that are not missing, and of which nothing is known since the restore
// of the store. Each may hold a protected delta of which no other node has heard.
func (s *Service) listUnheardRelays() (names []string) {
	own := s.Node.Lineage.GetState()
	if own.RestoredAt.IsZero() {
		return nil
	}
	s.Node.WithState(func(state *node.State) {
		restoredAt := fleet.ConvertTime(own.RestoredAt)
		if restoredAt > state.Now() { // The clock was ahead, so no report would count.
			return
		}
		state.Scheduler.SetTime(state.Now())
		for _, member := range s.listQueriedNodes(state) {
			if member.Role == fleet.RoleRelay && state.Ledger.GetProfile(member.ID) != nil && !state.Scheduler.IsMissing(member.ID) &&
				state.Scheduler.GetLastSeenTime(member.ID) < restoredAt {
				names = append(names, member.Name)
			}
		}
	})
	slices.Sort(names)
	return slices.Compact(names)
}

// checkUnheardRelays fails if ids has an intact pending file from before the restore, and a relay may have
// a later version of which the station has not heard.
func (s *Service) checkUnheardRelays(ids []manifest.FileID) error {
	names, own := s.listUnheardRelays(), s.Node.Lineage.GetState()
	if len(names) == 0 {
		return nil
	}
	for _, id := range ids {
		file, err := s.store.GetFile(id)
		if err != nil {
			return err
		}
		if file != nil && file.State == fleet.FileAccepted && !file.IsInquiry && !own.HasRun(id.Epoch) {
			return fmt.Errorf("%w: nothing was expired: a later version may need the pieces of %s, and these relays have not reported since the restore: %s; "+
				"let them call, or mark them lost", api.ErrInvalidRequest, id, strings.Join(names, ", "))
		}
	}
	return nil
}
