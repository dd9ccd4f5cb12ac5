package monitor

import (
	"math"
	"slices"
	"sync"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/monitor/diagnosis"
	"courier/internal/node"
)

// remainingWorkCache keeps the results of findRemainingWork while the ledger is unchanged, because
// the driver's page and the contact hook ask several times a second.
type remainingWorkCache struct {
	mutex    sync.Mutex
	revision uint64
	results  map[directionKey]api.RemainingWork
}

// directionKey has the inputs of a result other than the ledger.
type directionKey struct {
	sender, receiver fleet.NodeID
	// freeBytesLog is the free space in quarter octaves. The exact value changes with every write to the disk.
	freeBytesLog int
}

// addRemainingWork explains each contact in status that is done with work left. Files that this node
// could not hand over take precedence over those that it could not take.
func (m *Monitor) addRemainingWork(status *api.Status) {
	self := m.Node.Identity
	for index := range status.Contacts {
		described := &status.Contacts[index]
		if !described.Done {
			continue
		}
		if described.IsLimited {
			if self.Role != fleet.RoleBase && described.PeerRole != fleet.RoleStation.String() && status.PendingFiles > 0 {
				described.RemainingWork = api.RemainingWork{ReasonCode: api.ReasonLinkLimits, RemainingFiles: status.PendingFiles}
			}
			continue
		}
		peer := fleet.ComputeNodeID(described.Peer)
		if self.Role != fleet.RoleBase && described.PeerRole != fleet.RoleStation.String() {
			var freeBytes int64
			m.Node.WithState(func(s *node.State) { freeBytes = s.Scheduler.EstimateFreeBytes(peer) })
			described.RemainingWork = m.findRemainingWork(self.ID, peer, freeBytes)
			// A retired peer, or a station that waits for a better relay, is no reason to tell anyone.
			described.IsBlocked = !slices.Contains([]api.Reason{"", api.ReasonRelayRetired, api.ReasonWithheld}, described.ReasonCode)
		}
		if described.ReasonCode == "" && self.Role != fleet.RoleStation && described.PeerRole != fleet.RoleBase.String() {
			described.RemainingWork = m.findRemainingWork(peer, self.ID, status.QuotaBytes-status.UsedBytes)
			// A relay that leaves with a full load has done its job.
			described.IsBlocked = !slices.Contains([]api.Reason{"", api.ReasonRelayRetired, api.ReasonWithheld, api.ReasonRelayFull}, described.ReasonCode)
		}
	}
}

func (m *Monitor) findRemainingWork(sender, receiver fleet.NodeID, freeBytes int64) api.RemainingWork {
	cache := &m.remainingWork
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	key := directionKey{sender, receiver, int(4 * math.Log2(float64(max(freeBytes, 1))))}
	var direction *diagnosis.Direction
	m.Node.WithState(func(s *node.State) {
		if cache.results == nil || cache.revision != s.Ledger.Revision() {
			cache.revision, cache.results = s.Ledger.Revision(), map[directionKey]api.RemainingWork{}
		}
		if _, isCached := cache.results[key]; !isCached {
			s.Scheduler.SetTime(s.Now())
			direction = diagnosis.CaptureDirection(s.Scheduler, sender, receiver, freeBytes)
		}
	})
	if direction != nil {
		cache.results[key] = direction.FindRemainingWork()
	}
	return cache.results[key]
}
