package station

import (
	"maps"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/monitor/diagnosis"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/scheduler"
	"courier/internal/station/store"
	"courier/internal/station/store/backlog"
)

// ScanPendingFiles implements [role.Service]. The scheduler's inventory knows no dependencies, and lacks
// the files that are lost or await a replacement.
func (s *Service) ScanPendingFiles(visit func(diagnosis.File, diagnosis.Result)) {
	baseFreeBytes, payloads := s.GetBaseFreeBytes(), s.store.ListDeltaPayloads()
	for _, lost := range s.store.ListLost() {
		if payloads[lost.ID] == nil {
			payloads[lost.ID] = s.getPayload(lost)
		}
	}
	role.ScanInventory(s.Node, func(state *node.State, stored *scheduler.File) {
		if stored.ID.IsFile() && payloads[stored.ID] == nil {
			file := diagnosis.File{Header: stored.Header}
			visit(file, diagnosis.DiagnoseFile(state.Scheduler, file, baseFreeBytes))
		}
	})
	role.ScanInBatches(s.Node, s.store.Members().ListGroups(), func(state *node.State, group backlog.Group) {
		file := diagnosis.File{Header: group.Header, MemberCount: group.FileCount}
		result := diagnosis.DiagnoseFile(state.Scheduler, file, baseFreeBytes)
		file.ID, file.SizeBytes = group.OldestID, group.PayloadBytes
		visit(file, result)
	})
	role.ScanInBatches(s.Node, slices.Collect(maps.Values(payloads)), func(state *node.State, payload *store.Payload) {
		if payload.FileID.IsFile() {
			file := convertToPending(payload)
			result := diagnosis.DiagnoseFile(state.Scheduler, file, baseFreeBytes)
			file.ID, file.SizeBytes = payload.FileID, countNeededBytes(payload)
			visit(file, result)
		}
	})
}

// countNeededBytes returns the bytes that the base lacks of a version, except those of earlier versions.
func countNeededBytes(version *store.Payload) int64 {
	sizeBytes := version.SizeBytes
	for p := version.Previous; p != nil && !p.FileID.IsFile(); p = p.Previous {
		sizeBytes += p.SizeBytes
	}
	return max(sizeBytes, version.UnassuredBytes)
}

// getPayload also accepts a member that waits for its bundle, and a file that has just been settled.
func (s *Service) getPayload(file *store.File) *store.Payload {
	if payload := s.store.GetPayload(file.ID); payload != nil {
		return payload
	}
	header := manifest.Header{
		ID: file.PayloadID, SizeBytes: file.GetPayloadBytes(), AcceptedAt: file.AcceptedAt, Priority: file.Priority, K: file.K, LossTolerance: file.LossTolerance,
	}
	return &store.Payload{Header: header, FileID: file.ID, IsLost: file.State == fleet.FileSourceLost}
}

func convertToPending(p *store.Payload) diagnosis.File {
	file := diagnosis.File{Header: p.Header, IsSourceLost: p.IsLost, HasReference: p.HasReference, IsBasisAssured: p.UnassuredBytes == 0}
	if p.Previous != nil {
		file.Previous = new(convertToPending(p.Previous))
	}
	return file
}
