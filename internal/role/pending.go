package role

import (
	"slices"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/monitor/diagnosis"
	"courier/internal/node"
	"courier/internal/scheduler"
)

// ScanBatchSize bounds the files that are examined per acquisition of the node's mutex.
const ScanBatchSize = 512

// ScanInBatches calls visit for each item under the node's mutex, which it releases between batches.
func ScanInBatches[Item any](self *node.Node, items []Item, visit func(*node.State, Item)) {
	for batch := range slices.Chunk(items, ScanBatchSize) {
		self.WithState(func(state *node.State) {
			state.Scheduler.SetTime(state.Now())
			for _, item := range batch {
				visit(state, item)
			}
		})
	}
}

// ScanInventory calls visit under the node's mutex for each stored file.
func ScanInventory(self *node.Node, visit func(*node.State, *scheduler.File)) {
	var files []*scheduler.File
	self.WithState(func(state *node.State) {
		files = slices.AppendSeq(make([]*scheduler.File, 0, state.Scheduler.FileCount()), state.Scheduler.Files())
	})
	ScanInBatches(self, files, func(state *node.State, file *scheduler.File) {
		if !file.Indexes.IsEmpty() { // It was not removed between two batches.
			visit(state, file)
		}
	})
}

// ScanPendingFiles implements [Service] for the files in the node's store.
func (c *Core) ScanPendingFiles(visit func(diagnosis.File, diagnosis.Result)) {
	baseFreeBytes := c.GetBaseFreeBytes()
	ScanInventory(c.Node, func(state *node.State, stored *scheduler.File) {
		if file := (diagnosis.File{Header: stored.Header, MemberCount: stored.CountFiles()}); file.ID.CarriesFiles() {
			visit(file, diagnosis.DiagnoseFile(state.Scheduler, file, baseFreeBytes))
		}
	})
}

// GetBaseFreeBytes returns the base's free space as this node knows it.
func (c *Core) GetBaseFreeBytes() (freeBytes int64) {
	if c.Identity.Role == fleet.RoleBase {
		return c.Node.Store.GetUsage().FreeBytes()
	}
	c.Node.WithState(func(state *node.State) { freeBytes = state.Scheduler.EstimateFreeBytes(state.Scheduler.BaseID()) })
	return freeBytes
}

// AddDiagnosis sets the protection, the reason, the piece counts and the holders of file, which
// describes pending. baseFreeBytes is a result of [Core.GetBaseFreeBytes].
func (c *Core) AddDiagnosis(file *api.File, pending diagnosis.File, baseFreeBytes int64) {
	c.Node.WithState(func(state *node.State) {
		state.Scheduler.SetTime(state.Now())
		c.AddDiagnosisLocked(state, file, pending, baseFreeBytes)
	})
}

// AddDiagnosisLocked is [Core.AddDiagnosis] within [ScanInBatches].
func (c *Core) AddDiagnosisLocked(state *node.State, file *api.File, pending diagnosis.File, baseFreeBytes int64) {
	now := state.Now()
	result := diagnosis.DiagnoseFile(state.Scheduler, pending, baseFreeBytes)
	isCarrier := !pending.ID.IsFile() && pending.ID.String() != file.ID
	if isCarrier && pending.ID.IsBundle() {
		file.BundleID = pending.ID.String()
	} else if isCarrier {
		file.ReplacementID = pending.ID.String()
	}
	if !pending.ID.CarriesFiles() && !isCarrier {
		file.State = fleet.FilePartial
	} else if result.IsProtected && file.State == fleet.FileAccepted {
		file.State = fleet.FileProtected
	}
	file.ReasonCode, file.RequiredPieces = result.Reason, int(pending.K)
	file.IsExpedited = state.Ledger.Expedited().Contains(pending.ID)
	file.BasePieces, file.DistinctPieces = result.BasePieceCount, result.DistinctPieceCount
	for _, holder := range result.Holders {
		described := api.Holder{
			Name: c.GetNodeName(holder.ID), State: diagnosis.GetMemberState(state.Scheduler, holder.ID, now), PieceCount: holder.Indexes.Len(),
		}
		if profile := state.Ledger.GetProfile(holder.ID); profile != nil {
			described.ReportedAt = profile.Time.UTC()
		}
		file.Holders = append(file.Holders, described)
	}
}
