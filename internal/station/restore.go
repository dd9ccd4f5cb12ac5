package station

import (
	"slices"
	"sync"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/station/store"
)

// offerReporter is the store as contacts see it. Every offer starts with the file's manifest.
type offerReporter struct {
	*store.Station
	node *node.Node
}

var _ node.MemberLister = offerReporter{}

// GetMemberIDs implements [node.MemberLister].
func (r offerReporter) GetMemberIDs() custody.IDSet { return r.Members().GetPendingIDs() }

func (r offerReporter) GetManifest(id manifest.FileID) (*manifest.Manifest, error) {
	r.node.MarkOffered(id)
	if id.IsBundle() {
		r.node.MarkMembersOffered(r.Members().GetMembers(id))
	} else if !id.IsFile() {
		if version, _ := r.GetFile(id); version != nil { // The base delivers a replacement under the ID of its version.
			r.node.MarkOffered(version.ID)
		}
	}
	return r.Station.GetManifest(id)
}

// gapCache has the last ID of each range of settled files that ends with one that the store lacks.
type gapCache struct {
	mutex        sync.Mutex
	settledCount int64
	ids          []manifest.FileID
}

func (s *Service) listGaps() []manifest.FileID {
	var settled, delivered custody.IDSet
	s.Node.WithState(func(state *node.State) {
		settled = state.Ledger.Settled().SelectStation(s.Identity.ID).SelectFiles()
		delivered = state.Ledger.Delivered()
	})
	s.gaps.mutex.Lock()
	defer s.gaps.mutex.Unlock()
	if count := settled.Len(); count != s.gaps.settledCount {
		var lastIDs []manifest.FileID
		own := s.Node.Lineage.GetState()
		for _, last := range settled.Ranges() {
			// A restored store expires the inquiries that it abandons, and keeps no record of them.
			if mayBeInquiry := !own.RestoredAt.IsZero() && own.HasRun(last.Epoch) && !delivered.Contains(last); !mayBeInquiry {
				lastIDs = append(lastIDs, last)
			}
		}
		s.gaps.settledCount, s.gaps.ids = count, s.store.SelectUnknown(slices.Values(lastIDs))
	}
	return s.gaps.ids
}

// precedesRestore reports whether the store has lost anything that happened after it accepted id, which may
// include an expiry of id or a later version of its path. A gap reveals a restored disk image.
func (s *Service) precedesRestore(id manifest.FileID) (precedesRestore bool) {
	if id.Epoch == s.Node.Epoch {
		return false
	}
	if own := s.Node.Lineage.GetState(); !own.RestoredAt.IsZero() && !slices.Contains(own.Epochs, id.Epoch) {
		return true
	}
	gaps := s.listGaps()
	s.Node.WithState(func(state *node.State) {
		precedesRestore = slices.ContainsFunc(gaps, func(gap manifest.FileID) bool {
			return gap.Epoch == id.Epoch && (gap.Sequence > id.Sequence || gap.GetBlock() != id.GetBlock()) || state.Ledger.CompareRuns(id.Station, gap.Epoch, id.Epoch) > 0
		})
	})
	return precedesRestore
}

func (s *Service) addRestoreStatus(status *api.Status) {
	if s.Node.IsCatchingUp() {
		status.AddWarning("store_behind", "the store was restored or replaced, and no relay has told it yet which files it has lost")
	}
}
