package station

import (
	"encoding/json"
	"path/filepath"
	"sync/atomic"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/role"
	"courier/internal/storage/statefile"
)

const (
	keyGenerationsFormat statefile.Format = "courier key generations 1"
	// revocationDelay is the time in which the first contact of a new key can bring the revocation of the old one.
	revocationDelay = 5 * time.Second
)

// memberKeys has the keys under which members were accepted. No signature shows that before their bundle closes.
type memberKeys struct {
	// earlier has the members that had no bundle at the start, by the generation of their key, except for the present one.
	earlier map[uint64]custody.IDSet
	// firstContactAt is nil until the first contact of this run.
	firstContactAt atomic.Pointer[time.Time]
}

// loadMemberKeys also records the key of this run. A run that is not recorded has had the first key.
func (s *Service) loadMemberKeys() {
	if s.hasFirstKey() {
		return
	}
	path := filepath.Join(role.LocateStore(s.Directory, fleet.RoleStation), "key-generations")
	var saved map[fleet.Epoch]uint64
	if body, err := keyGenerationsFormat.Read(s.FS, path); err != nil || json.Unmarshal(body, &saved) != nil {
		saved = nil
	}
	generations, builders := map[fleet.Epoch]uint64{s.Node.Epoch: s.Identity.Generation}, map[uint64]*custody.IDSetBuilder{}
	for first, last := range s.store.Members().GetPendingIDs().Ranges() {
		generation := max(saved[first.Epoch], 1)
		if generations[first.Epoch] = generation; generation == s.Identity.Generation {
			continue
		}
		if builders[generation] == nil {
			builders[generation] = &custody.IDSetBuilder{}
		}
		builders[generation].AddRange(first, int(last.Sequence-first.Sequence)+1)
	}
	s.memberKeys.earlier = map[uint64]custody.IDSet{}
	waiting := s.store.Members().GetWaitingIDs()
	for generation, builder := range builders {
		if members := builder.Build().Intersect(waiting); !members.IsEmpty() {
			s.memberKeys.earlier[generation] = members
		}
	}
	body, err := json.Marshal(generations)
	if err == nil {
		err = keyGenerationsFormat.Write(s.FS, path, body)
	}
	if err != nil {
		s.Logger.Warn("cannot record the key of this run, so its small files may need 'courier recover' after a restart", "error", err)
	}
}

// listMembersBeyondCutOff returns the members that a revoked key has accepted, and that its cut-off excludes.
func (s *Service) listMembersBeyondCutOff() custody.IDSet {
	var rejected custody.IDSetBuilder
	for generation, members := range s.memberKeys.earlier {
		for id := range members.All() {
			if s.Node.Keyring.IsBeyondCutOff(id, generation) {
				rejected.AddRange(id, 1)
			}
		}
	}
	return rejected.Build()
}

// mayLackRevocation reports that the present key must not sign the members of an earlier one yet.
func (s *Service) mayLackRevocation(isConnected bool) bool {
	if len(s.memberKeys.earlier) == 0 {
		return false
	}
	if isConnected {
		s.memberKeys.firstContactAt.CompareAndSwap(nil, new(time.Now()))
	}
	start := s.memberKeys.firstContactAt.Load()
	return start == nil || time.Since(*start) < revocationDelay
}
