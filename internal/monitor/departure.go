package monitor

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/scheduler"
)

const (
	throughputSampleCount = 10
	maxRemainingTime      = 30 * 24 * time.Hour
)

// describeDeparture answers "Can I drive off?". remaining is 0 if it is unknown.
func describeDeparture(status api.Status, remaining time.Duration) api.Departure {
	for _, warning := range status.Warnings {
		if warning.Severity == api.SeverityFault {
			return api.Departure{State: api.DepartureFault, Message: "fault: " + display.EscapeControl(warning.Message)}
		}
	}
	transferring := selectTransferring(status.Contacts)
	switch {
	case len(status.Contacts) == 0:
		return api.Departure{State: api.DepartureNoContact, Message: "no contact"}
	case len(transferring) == 0 && status.IsCheckingStore():
		return api.Departure{State: api.DepartureTransferring, Message: "transferring with " + joinPeerNames(status.Contacts) + ", checking the disk"}
	case len(transferring) == 0:
		return describeFinishedContacts(status)
	case len(transferring) == 1 && transferring[0].IsUnloaded && !status.IsCheckingStore():
		return describeUnloaded(transferring[0])
	}
	departure := api.Departure{State: api.DepartureTransferring, Message: "transferring with " + joinPeerNames(transferring)}
	if remaining > 0 {
		departure.RemainingSeconds = int64(math.Ceil(remaining.Seconds()))
		departure.Message += fmt.Sprintf(", up to %s left", display.FormatDuration(max(remaining, time.Second)))
	}
	return departure
}

// describeUnloaded keeps the state transferring, because an autopilot that left without the acks would keep its disk
// and the station's full for another round trip.
func describeUnloaded(base api.Contact) api.Departure {
	message := fmt.Sprintf("transferring with %s: all is unloaded, waiting for the acks", base.Peer)
	if base.AckWaitSeconds > 0 {
		message += fmt.Sprintf(", about %s left", display.FormatDuration(time.Duration(base.AckWaitSeconds)*time.Second))
	}
	return api.Departure{State: api.DepartureTransferring, Message: message, RemainingSeconds: base.AckWaitSeconds, IsUnloaded: true}
}

// describeFinishedContacts reports the most serious remaining work of status.Contacts, which are all done.
func describeFinishedContacts(status api.Status) api.Departure {
	describeWork := func(state api.DepartureState, peer api.Contact) api.Departure {
		return api.Departure{State: state, ReasonCode: peer.ReasonCode, Message: fmt.Sprintf("%s with %s: %s; %s left",
			state, peer.Peer, api.ReasonMessages[peer.ReasonCode], display.FormatCount(peer.RemainingFiles, "file"))}
	}
	if index := slices.IndexFunc(status.Contacts, func(c api.Contact) bool { return c.IsBlocked }); index >= 0 {
		return describeWork(api.DepartureBlocked, status.Contacts[index])
	}
	peers := joinPeerNames(status.Contacts)
	// The driver must learn this at the base, not at the end of a trip to the station.
	if slices.Contains(api.ListWarningCodes(status.Warnings), "marked_lost") {
		message := fmt.Sprintf("blocked with %s: %s", peers, api.ReasonMessages[api.ReasonRelayLost])
		return api.Departure{State: api.DepartureBlocked, ReasonCode: api.ReasonRelayLost, Message: message}
	}
	if index := slices.IndexFunc(status.Contacts, func(c api.Contact) bool { return c.ReasonCode != "" }); index >= 0 {
		return describeWork(api.DepartureDone, status.Contacts[index])
	}
	return api.Departure{State: api.DepartureDone, Message: fmt.Sprintf("done with %s: everything is on disk", peers)}
}

func selectTransferring(contacts []api.Contact) []api.Contact {
	return slices.DeleteFunc(slices.Clone(contacts), func(contact api.Contact) bool { return contact.Done })
}

func joinPeerNames(contacts []api.Contact) string {
	names := make([]string, len(contacts))
	for index, contact := range contacts {
		names[index] = contact.Peer
	}
	return display.JoinNames(names)
}

// estimateRemainingTime returns 0 unless this node is a relay and payload is moving.
func (m *Monitor) estimateRemainingTime(status api.Status) time.Duration {
	bytesPerSecond := m.throughput.getBytesPerSecond()
	if m.Node.Identity.Role != fleet.RoleRelay || bytesPerSecond == 0 {
		return 0
	}
	var seconds float64
	for _, contact := range selectTransferring(status.Contacts) {
		seconds += float64(m.estimateRemainingBytes(fleet.ComputeNodeID(contact.Peer), status.QuotaBytes-status.UsedBytes)) / bytesPerSecond
	}
	return time.Duration(min(seconds, maxRemainingTime.Seconds()) * float64(time.Second))
}

// estimateRemainingBytes returns the bytes that would give this relay and peer k pieces of each
// other's files, within their free space. The scheduler may find that fewer are worth sending.
func (m *Monitor) estimateRemainingBytes(peer fleet.NodeID, freeBytes int64) int64 {
	var (
		profile *custody.Profile
		health  *custody.Health
	)
	m.Node.WithState(func(s *node.State) { profile, health = s.Ledger.GetProfile(peer), s.Ledger.GetHealth(peer) })
	if profile == nil {
		return 0
	}
	var ownBytes, sharedBytes, outgoingBytes int64
	role.ScanInventory(m.Node, func(s *node.State, file *scheduler.File) {
		chunk, offset := custody.LocateFile(file.ID)
		own, theirs, k := file.Indexes, s.Ledger.GetHoldings(peer, chunk).FindIndexes(offset), int(file.K)
		outgoingCount := max(min(own.Subtract(theirs).Len(), k-theirs.Len()), 0)
		incomingCount := max(min(theirs.Subtract(own).Len(), k-own.Len()), 0)
		ownBytes += int64(min(own.Len(), k)) * file.PieceBytes()
		sharedBytes += int64(theirs.Len()-incomingCount) * file.PieceBytes()
		outgoingBytes += int64(outgoingCount) * file.PieceBytes()
	})
	switch {
	case profile.Role == fleet.RoleBase:
		return outgoingBytes
	case profile.Role == fleet.RoleRelay:
		return min(outgoingBytes, profile.Usage.FreeBytes()) + max(min(profile.Usage.UsedBytes-sharedBytes, freeBytes), 0)
	case health != nil && health.Backlog != nil:
		return max(min(health.Backlog.PendingBytes-ownBytes, freeBytes), 0)
	default:
		return 0
	}
}

// throughputMeter averages payload throughput over the latest samples of an uninterrupted transfer.
type throughputMeter struct {
	mutex   sync.Mutex
	samples []throughputSample
}

type throughputSample struct {
	time       time.Time
	totalBytes int64
}

func (t *throughputMeter) addSample(now time.Time, totalBytes int64, isTransferring bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !isTransferring {
		t.samples = nil
		return
	}
	t.samples = append(t.samples[max(len(t.samples)-throughputSampleCount, 0):], throughputSample{now, totalBytes})
}

func (t *throughputMeter) getBytesPerSecond() float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.samples) < 2 {
		return 0
	}
	first, last := t.samples[0], t.samples[len(t.samples)-1]
	return float64(last.totalBytes-first.totalBytes) / last.time.Sub(first.time).Seconds()
}
