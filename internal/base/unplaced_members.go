package base

import (
	"sync"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/storage/history"
)

// memberCache keeps the few history entries that can make a delivered member count as missing, so that a marker that is
// checked after every batch reads each entry once.
type memberCache struct {
	mutex     sync.Mutex
	examined  custody.IDSet
	conflicts map[manifest.FileID]*history.Entry
	// originals has the [history.Entry.ResendOf] of each examined resend.
	originals map[manifest.FileID]manifest.FileID
}

// selectUnplacedMembers returns the delivered files in required that are not at their paths: those with a path conflict
// that no later version has ended, and those that the base asks for again. After an error it returns all of required.
func (s *Service) selectUnplacedMembers(required custody.IDSet) custody.IDSet {
	var requested custody.IDSet
	s.Node.WithState(func(state *node.State) {
		for _, station := range required.ListStations() {
			requested = requested.Union(state.Ledger.ResendRequested().SelectStation(station))
		}
	})
	if requested = requested.Intersect(s.deliveries.ListDelivered()); !requested.IsEmpty() {
		requested = requested.Subtract(s.listResentFiles())
	}
	c := &s.memberCache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for added := requested; !added.IsEmpty(); { // A request names the latest resend of a member.
		if c.examineEntries(s.history, added) != nil {
			return required
		}
		var originalIDs []manifest.FileID
		for id, originalID := range c.originals {
			if added.Contains(id) {
				originalIDs = append(originalIDs, originalID)
			}
		}
		added = custody.NewIDSet(originalIDs...).Subtract(requested)
		requested = requested.Union(added)
	}
	if s.history.MayHaveConflicts() && c.examineEntries(s.history, required) != nil {
		return required
	}
	var conflictIDs []manifest.FileID
	for id, conflict := range c.conflicts {
		if !required.Contains(id) {
			continue
		} else if latest, _ := s.history.GetLatest(conflict.PathKey()); latest == nil || latest.Version <= conflict.Version { // also after an error
			conflictIDs = append(conflictIDs, id)
		}
	}
	return required.Intersect(requested).Union(custody.NewIDSet(conflictIDs...))
}

// examineEntries reads those entries of ids that it has not read before. It requires mutex.
func (c *memberCache) examineEntries(h *history.History, ids custody.IDSet) error {
	if c.conflicts == nil {
		c.conflicts, c.originals = map[manifest.FileID]*history.Entry{}, map[manifest.FileID]manifest.FileID{}
	}
	ids = ids.Subtract(c.examined).Intersect(h.CollectIDs())
	err := h.VisitInCommitOrder(ids, func(entry *history.Entry) {
		if entry.Outcome == history.Conflict {
			c.conflicts[entry.ID] = entry
		}
		if entry.IsResend() {
			c.originals[entry.ID] = entry.ResendOf
		}
	})
	if err == nil {
		c.examined = c.examined.Union(ids)
	}
	return err
}
