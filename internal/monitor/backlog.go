package monitor

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/monitor/diagnosis"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/scheduler"
)

const (
	// maxSynchronousFiles is the largest backlog that is diagnosed for each request.
	maxSynchronousFiles = 2048
	// maxAwaitedRecords is the largest catalogue for whose first diagnosis a request waits.
	maxAwaitedRecords = 2048
	// refreshInterval separates the background diagnoses of a larger backlog while the node changes.
	refreshInterval = 10 * time.Second
	// maxReportAge bounds the age of such a diagnosis on an idle node, where relays still become overdue.
	maxReportAge = 10 * time.Minute
)

// FileSource is the part of [role.Service] that describes files.
type FileSource interface {
	ScanPendingFiles(visit func(diagnosis.File, diagnosis.Result))
	ListFiles(ctx context.Context, query api.FileQuery, emit func(api.File) error) error
}

// FleetSource is the [FileSource] of the base.
type FleetSource interface {
	// CountCatalogueRecords takes constant time. Each record has a pending file.
	CountCatalogueRecords() int
	// GetMemberCounts describes the bundles that the stations have announced.
	GetMemberCounts() scheduler.MemberCounts
	// ListDeliveries returns new values by station, with the delivered files and UnnamedFiles.
	ListDeliveries() map[fleet.NodeID]*api.Delivery
	// AddLatency takes constant time.
	AddLatency(station fleet.NodeID, delivery *api.Delivery)
}

func (m *Monitor) countCatalogueRecords() int {
	if source, isBase := m.Files.(FleetSource); isBase {
		return source.CountCatalogueRecords()
	}
	return 0
}

// backlogReport is the part of the status whose cost is proportional to the pending files.
type backlogReport struct {
	diagnosis.Summary
	warnings    []api.Warning
	loadByRelay map[fleet.NodeID]relayLoad
	// neededByRelay has [api.Member.NeededFiles].
	neededByRelay map[fleet.NodeID]int
	deliveries    map[fleet.NodeID]*api.Delivery // nil except at the base
	// isCounting marks the empty report that stands in for the first.
	isCounting bool
	// createdAt and nodeChanged identify the state that the report describes.
	createdAt   time.Time
	nodeChanged <-chan struct{}
}

// relayLoad is what a relay's holdings list of the pending files.
type relayLoad struct {
	fileCount int
	sizeBytes int64
}

func (m *Monitor) buildBacklogReport() *backlogReport {
	report := &backlogReport{createdAt: m.Clock.Now(), neededByRelay: map[fleet.NodeID]int{}}
	m.Node.WithState(func(s *node.State) { report.nodeChanged = s.Changed() })
	if source, isBase := m.Files.(FleetSource); isBase {
		report.deliveries = source.ListDeliveries()
	}
	m.Files.ScanPendingFiles(report.addFile)
	report.loadByRelay = m.measureRelayLoads()
	// A relay's warnings would only repeat those of the base and the stations, and later.
	if m.Node.Identity.Role != fleet.RoleRelay {
		report.warnings = m.listFileWarnings(&report.Summary)
	}
	return report
}

func (r *backlogReport) addFile(file diagnosis.File, result diagnosis.Result) {
	r.AddFile(file, result)
	count := max(file.MemberCount, 1)
	for _, relay := range result.NeededRelays {
		r.neededByRelay[relay] += count
	}
	if r.deliveries == nil {
		return
	}
	delivery := cmp.Or(r.deliveries[file.ID.Station], &api.Delivery{})
	if acceptedAt := file.AcceptedAt.UTC(); delivery.PendingFiles == 0 || acceptedAt.Before(delivery.OldestPendingAt) {
		delivery.OldestPendingAt = acceptedAt
	}
	delivery.PendingFiles += count
	delivery.PendingBytes += file.SizeBytes
	r.deliveries[file.ID.Station] = delivery
}

// getBacklogReport is exact, except that a large backlog is as of the last refresh.
func (m *Monitor) getBacklogReport() *backlogReport {
	if !m.isBacklogLarge() {
		return m.buildBacklogReport()
	}
	report := m.largeBacklog.Load()
	if report == nil && m.countCatalogueRecords() > maxAwaitedRecords {
		return &backlogReport{isCounting: true}
	} else if report == nil {
		report = m.buildBacklogReport()
		m.largeBacklog.Store(report)
	}
	return report
}

// refreshBacklogReport keeps the diagnosis of a large backlog off the paths of a status request and
// of the start of a contact.
func (m *Monitor) refreshBacklogReport() {
	var nodeChanged <-chan struct{}
	m.Node.WithState(func(s *node.State) { nodeChanged = s.Changed() })
	switch report := m.largeBacklog.Load(); {
	case !m.isBacklogLarge():
		m.largeBacklog.Store(nil)
	case report == nil || report.nodeChanged != nodeChanged || m.Clock.Now().Sub(report.createdAt).Abs() > maxReportAge:
		m.largeBacklog.Store(m.buildBacklogReport())
	}
}

func (m *Monitor) isBacklogLarge() bool {
	if m.countCatalogueRecords() > maxSynchronousFiles {
		return true
	}
	var storedCount, announcedCount int64
	m.Node.WithState(func(s *node.State) {
		storedCount = int64(s.Scheduler.FileCount())
		if m.Node.Identity.Role != fleet.RoleBase {
			return
		}
		for _, record := range s.Ledger.ListCatalogueRecords() {
			if announced, ok := record.Body.(*custody.Catalogue); ok && announcedCount <= maxSynchronousFiles {
				announcedCount += announced.Files.Subtract(s.Ledger.Settled()).Len()
			}
		}
	})
	return max(storedCount, announcedCount) > maxSynchronousFiles
}

func (m *Monitor) addBacklog(status *api.Status, report *backlogReport) {
	status.Waiting, status.StalledFiles = report.ListReasonTotals(), report.Stalled.FileCount
	status.OldestPendingAt = convertToTime(report.Pending.OldestAcceptedAt)
	status.Warnings = append(status.Warnings, report.warnings...)
	switch m.Node.Identity.Role {
	case fleet.RoleStation:
		status.UnprotectedFiles, status.UnprotectedBytes = report.Unprotected.FileCount, report.Unprotected.SizeBytes
		status.ExposedFiles, status.ExposedBytes = report.Exposed.FileCount, report.Exposed.SizeBytes
		for _, watch := range status.Watches {
			status.ExposedFiles += watch.UnacceptedFiles
			status.ExposedBytes += watch.UnacceptedBytes
		}
	default:
		status.PendingFiles, status.PendingBytes = report.Pending.FileCount, report.Pending.SizeBytes
		_, status.PieceCount = m.countInventory()
	}
}

// addStationTotals follows addBacklog and the list of members.
func (m *Monitor) addStationTotals(status *api.Status, report *backlogReport) {
	status.IsCounting = report.isCounting
	for _, member := range status.Fleet {
		if backlog := member.Backlog; backlog != nil && report.isCounting {
			status.PendingFiles += backlog.PendingFiles
			status.PendingBytes += backlog.PendingBytes
		} else if member.Delivery != nil {
			m.Files.(FleetSource).AddLatency(fleet.ComputeNodeID(member.Name), member.Delivery)
			status.UnnamedFiles += member.Delivery.UnnamedFiles
			status.UnnamedBytes += member.Delivery.UnnamedBytes
		}
	}
}

// GetStatusWithInventory returns the store's status. At a relay and at the base, it adds the number of
// stored pieces, and as PendingFiles that of their files.
func (m *Monitor) GetStatusWithInventory() api.Status {
	status := m.GetStoreStatus()
	if m.Node.Identity.Role != fleet.RoleStation {
		status.PendingFiles, status.PieceCount = m.countInventory()
	}
	return status
}

func (m *Monitor) countInventory() (fileCount, pieceCount int) {
	role.ScanInventory(m.Node, func(_ *node.State, file *scheduler.File) {
		pieceCount += file.Indexes.Len()
		if file.ID.CarriesFiles() {
			fileCount += file.CountFiles()
		}
	})
	return fileCount, pieceCount
}

func (m *Monitor) measureRelayLoads() map[fleet.NodeID]relayLoad {
	var records []*custody.Record
	var settled custody.IDSet
	var memberCounts scheduler.MemberCounts
	m.Node.WithState(func(s *node.State) {
		settled, memberCounts = s.Ledger.Settled(), s.Scheduler.GetMemberCounts()
		for chunk := range s.Ledger.HeldChunks() {
			records = append(records, s.Ledger.ListHolders(chunk)...)
		}
	})
	if source, isBase := m.Files.(FleetSource); isBase {
		maps.Copy(memberCounts, source.GetMemberCounts())
	}
	loadByRelay := map[fleet.NodeID]relayLoad{}
	for _, record := range records {
		holdings, load := record.Body.(*custody.Holdings), loadByRelay[record.Author]
		settledOffsets := settled.SelectChunk(holdings.Chunk)
		for file := range holdings.All() {
			if !settledOffsets.Contains(file.Offset) {
				if id := holdings.Chunk.FileID(file.Offset); id.CarriesFiles() {
					load.fileCount += memberCounts.CountFiles(id)
				}
				load.sizeBytes += int64(file.Outline.SizeBytes()) * int64(file.Indexes.Len()) / int64(max(file.Outline.K, 1))
			}
		}
		loadByRelay[record.Author] = load
	}
	return loadByRelay
}

// listFileWarnings reports the pending files that need an operator.
func (m *Monitor) listFileWarnings(summary *diagnosis.Summary) (warnings []api.Warning) {
	if group := summary.ByReason[api.ReasonBaseFull]; group.FileCount > 0 {
		warnings = append(warnings, api.NewWarning("base_full", "the base has no space for %s; free its disk or raise its quota", m.describeGroup(group)))
	}
	if group := summary.ByReason[api.ReasonRelaysTooSmall]; group.FileCount > 0 {
		warnings = append(warnings, api.NewWarning("relays_too_small", "the relays together cannot carry %s; add a larger relay or a disk", m.describeGroup(group)))
	}
	if group := summary.Stalled; group.FileCount > 0 {
		warnings = append(warnings, api.NewWarning("files_stalled", "no progress despite contacts for %s; see 'courier files --stalled'", m.describeGroup(group)))
	}
	return warnings
}

// describeGroup returns the size of group and the path of its oldest file, or else that file's ID.
func (m *Monitor) describeGroup(group diagnosis.Group) string {
	name := group.OldestID.String()
	_ = m.Files.ListFiles(context.Background(), api.FileQuery{Pattern: api.Path(name)}, func(file api.File) error {
		name = cmp.Or(file.Path.Quote(), name)
		return nil
	})
	return fmt.Sprintf("%s (%s), such as %s", display.FormatCount(group.FileCount, "file"), display.FormatBytes(group.SizeBytes), name)
}
