// Package monitor turns a node's state into what operators need to know: the complete
// [api.Status], the health report that gossip carries to the base, and the driver's signal.
package monitor

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/api"
	"courier/internal/clock"
	"courier/internal/fleet"
	"courier/internal/monitor/hook"
	"courier/internal/node"
)

const (
	sampleInterval = time.Second
	// healthInterval limits the reports of a station or the base during a lasting contact.
	healthInterval = time.Minute
	// refreshPauseFactor times the duration of a diagnosis passes before the next.
	refreshPauseFactor = 20
	// maxBusyPause limits that pause, unless the diagnoses would take over a fifth of the time. Under load they mostly wait for locks.
	maxBusyPause = 20 * time.Second
)

// Options configures [New].
type Options struct {
	Node  *node.Node
	Files FileSource
	Clock clock.Source
	// GetStoreStatus returns the fields of the status that come from the store and the contacts.
	GetStoreStatus func() api.Status
	// ListContacts returns the open contacts and the traffic of all contacts so far.
	ListContacts func() ([]api.Contact, api.Traffic)
	// IsOnTrial is [role.Options.IsOnTrial].
	IsOnTrial func() bool
	// ContactHook runs when the departure state changes, unless it has no arguments.
	ContactHook      hook.Command
	ContactHookGuard *hook.RestartGuard
}

// Monitor observes one node. It is safe for concurrent use.
type Monitor struct {
	Options
	// largeBacklog is nil while the backlog has at most maxSynchronousFiles.
	largeBacklog  atomic.Pointer[backlogReport]
	remainingWork remainingWorkCache
	throughput    throughputMeter
	hookWarning   atomic.Pointer[api.Warning]
}

// New returns a monitor. The caller starts [Monitor.Run].
func New(options Options) *Monitor { return &Monitor{Options: options} }

// Run measures throughput, runs the contact hook and keeps the health report current, until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	if len(m.ContactHook.Arguments) > 0 {
		group.Go(func() { m.runContactHook(ctx) })
	}
	group.Go(func() { m.refreshPeriodically(ctx) })
	samples, reports := time.Tick(sampleInterval), time.Tick(healthInterval)
	var healthKey string
	for {
		select {
		case <-ctx.Done():
			return
		case <-samples:
			contacts, totals := m.ListContacts()
			m.throughput.addSample(time.Now(), totals.SentPayloadBytes+totals.ReceivedPayloadBytes, len(selectTransferring(contacts)) > 0)
			// A peer derives its departure state from a relay's warnings, which change rarely.
			if len(contacts) > 0 && m.Node.Identity.Role == fleet.RoleRelay {
				m.PublishHealth()
				m.adviseStay()
			} else if len(contacts) > 0 && m.Node.Identity.Role == fleet.RoleStation {
				healthKey = m.publishChangedHealth(healthKey)
			}
		case <-reports:
			if contacts, _ := m.ListContacts(); len(contacts) > 0 {
				m.PublishHealth()
			}
		}
	}
}

// refreshPeriodically keeps the diagnosis of any backlog to a small share of one core.
func (m *Monitor) refreshPeriodically(ctx context.Context) {
	pause := refreshInterval
	if m.countCatalogueRecords() > maxAwaitedRecords {
		pause = 0
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		start := time.Now()
		m.refreshBacklogReport()
		pause = min(max(refreshInterval, refreshPauseFactor*time.Since(start)), max(maxBusyPause, 4*time.Since(start)), maxReportAge)
	}
}

// publishChangedHealth calls PublishHealth unless the refusals and the warnings still have previousKey, and returns their key.
// The rest of a station's report changes with every file.
func (m *Monitor) publishChangedHealth(previousKey string) (key string) {
	status := m.getLocalStatus()
	if key = fmt.Sprint(status.RefusedFiles, api.ListWarningCodes(status.Warnings)); key != previousKey {
		m.PublishHealth()
	}
	return key
}

// GetStatus returns the complete status.
func (m *Monitor) GetStatus() api.Status {
	status := m.getLocalStatus()
	report := m.getBacklogReport()
	m.addBacklog(&status, report)
	m.addRemainingWork(&status)
	snapshot := m.takeFleetSnapshot()
	status.Fleet = snapshot.listMembers(report)
	m.addStationTotals(&status, report)
	if m.Node.Identity.Role != fleet.RoleRelay {
		status.Warnings = append(status.Warnings, listFleetWarnings(status.Fleet)...)
		status.Warnings = append(status.Warnings, snapshot.listClockWarnings()...)
	}
	status.Departure = m.addStayAdvice(describeDeparture(status, m.estimateRemainingTime(status)), status)
	return status
}

// getLocalStatus returns the part of the status whose cost is independent of the files and the fleet.
func (m *Monitor) getLocalStatus() api.Status {
	rebuildingPeers := m.ListRebuildingPeers()
	status := m.GetStoreStatus()
	for index, contact := range status.Contacts {
		status.Contacts[index].Done = contact.Done && !slices.Contains(rebuildingPeers, contact.Peer)
	}
	var storeErrors map[string]error
	m.Node.WithState(func(s *node.State) {
		// Whole minutes keep the health report from changing with every rounding difference.
		status.ClockSkewSeconds = (m.Clock.Now().Unix() - int64(s.Now())) / 60 * 60
		status.DamagedPieces, storeErrors = s.DamagedPieceCount, s.ListErrors()
		if m.Node.Identity.Role == fleet.RoleStation {
			status.BaseNewsAt = convertToTime(s.Scheduler.GetLastReportTime(s.Scheduler.BaseID(), s.Now()))
		}
	})
	status.Warnings = append(listOwnWarnings(status, storeErrors), status.Warnings...)
	status.Warnings = append(status.Warnings, m.listStrandedWarnings()...)
	status.Warnings = append(status.Warnings, m.listGossipWarnings()...)
	if warning := m.hookWarning.Load(); warning != nil {
		status.Warnings = append(status.Warnings, *warning)
	}
	return status
}

// ListRebuildingPeers returns the connected relays that have yet to find out which pieces they can send.
// Their holdings precede the end of their warning, so only a later list of contacts shows which are done.
func (m *Monitor) ListRebuildingPeers() (names []string) {
	contacts, _ := m.ListContacts()
	m.Node.WithState(func(s *node.State) {
		for _, contact := range contacts {
			if s.Ledger.GetHealth(fleet.ComputeNodeID(contact.Peer)).HasWarning("index_rebuilding") {
				names = append(names, contact.Peer)
			}
		}
	})
	return names
}

// convertToTime maps the absent time 0 to the zero [time.Time].
func convertToTime(t fleet.Time) time.Time {
	if t <= 0 {
		return time.Time{}
	}
	return t.UTC()
}

// convertFromTime reverses [convertToTime].
func convertFromTime(t time.Time) fleet.Time { return max(fleet.ConvertTime(t), 0) }
