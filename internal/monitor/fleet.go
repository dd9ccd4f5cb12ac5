package monitor

import (
	"cmp"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/node"
)

// A member is overdue when its silence exceeds both minOverdueSilence and overdueGapFactor times
// the longest gap between its recorded contacts, and always beyond maxUsualSilence.
const (
	overdueGapFactor  = 2
	minOverdueSilence = fleet.Time(48 * time.Hour / time.Second)
	maxUsualSilence   = fleet.Time(14 * 24 * time.Hour / time.Second)
)

// fleetSnapshot is the ledger's immutable records about every node, for use outside the node's mutex.
type fleetSnapshot struct {
	self  fleet.NodeID
	now   fleet.Time
	nodes map[fleet.NodeID]nodeRecords
}

type nodeRecords struct {
	certificate *identity.Certificate
	profile     custody.Profile
	health      *custody.Health
	mark        custody.Mark
	newsTime    fleet.Time
	isRevoked   bool
}

func (m *Monitor) takeFleetSnapshot() fleetSnapshot {
	snapshot := fleetSnapshot{self: m.Node.Identity.ID, nodes: map[fleet.NodeID]nodeRecords{}}
	m.Node.WithState(func(s *node.State) {
		snapshot.now = s.Now()
		for _, fact := range s.Ledger.Facts() {
			enrollment, ok := fact.Body.(*custody.Certificate)
			if !ok {
				continue
			}
			id := enrollment.Node
			if certificate, found := m.Node.Keyring.GetCertificate(id); found {
				snapshot.nodes[id] = nodeRecords{
					certificate: certificate, profile: *cmp.Or(s.Ledger.GetProfile(id), &custody.Profile{}),
					health: s.Ledger.GetHealth(id), mark: s.Ledger.GetMark(id),
					newsTime: s.Scheduler.GetNewsTime(id, snapshot.now), isRevoked: m.Node.Keyring.IsRevoked(id),
				}
			}
		}
	})
	return snapshot
}

func (f fleetSnapshot) getNodeName(id fleet.NodeID) string {
	if records, found := f.nodes[id]; found {
		return records.certificate.Name
	}
	return id.String()
}

func (f fleetSnapshot) listMembers() []api.Member {
	lastSeenByNode := map[fleet.NodeID]fleet.Time{}
	for _, records := range f.nodes {
		for _, visit := range records.profile.Visits {
			// A visit dated in the future would hide its peer's silence until that date.
			if visit.End() <= f.now {
				lastSeenByNode[visit.Peer] = max(lastSeenByNode[visit.Peer], visit.End())
			}
		}
	}
	members := []api.Member{}
	for id, records := range f.nodes {
		if id != f.self {
			members = append(members, records.describeMember(f.now, max(lastSeenByNode[id], records.newsTime)))
		}
	}
	roleOrder := []string{"base", "station", "relay"}
	slices.SortFunc(members, func(a, b api.Member) int {
		return cmp.Or(slices.Index(roleOrder, a.Role)-slices.Index(roleOrder, b.Role), cmp.Compare(a.Name, b.Name))
	})
	return members
}

func (r nodeRecords) describeMember(now, lastSeen fleet.Time) api.Member {
	member := api.Member{
		Name: r.certificate.Name, Role: r.certificate.Role.String(), Kind: r.certificate.Kind,
		State: r.getState(now, lastSeen), LastSeenAt: convertToTime(lastSeen), ReportedAt: convertToTime(r.profile.Time),
		UsedBytes: r.profile.Usage.UsedBytes, QuotaBytes: r.profile.Usage.QuotaBytes,
	}
	if health := r.health; health != nil {
		member.Version, member.WarningCodes, member.Backlog = health.SoftwareVersion, health.WarningCodes, decodeBacklog(health.Backlog)
		member.DamagedPieces, member.ClockSkewSeconds = health.DamagedPieces, health.ClockSkewSeconds
	}
	return member
}

func (r nodeRecords) getState(now, lastSeen fleet.Time) api.MemberState {
	isAwayOver := r.mark.State == custody.RelayAway && r.mark.Until <= now
	switch {
	case r.isRevoked:
		return api.MemberRevoked
	case r.mark.State != custody.RelayActive && !isAwayOver:
		return api.MemberState(r.mark.State.String())
	case lastSeen > 0 && now-max(lastSeen, r.mark.Until) > computeUsualSilence(r.profile.Visits):
		return api.MemberOverdue
	default:
		return api.MemberActive
	}
}

func computeUsualSilence(visits []custody.Visit) fleet.Time {
	var longestGap fleet.Time
	for index := 1; index < len(visits); index++ {
		longestGap = max(longestGap, min(visits[index].Start-visits[index-1].End(), maxUsualSilence))
	}
	return min(max(overdueGapFactor*longestGap, minOverdueSilence), maxUsualSilence)
}

// ListVisits calls emit for the recent contacts of all known relays.
func (m *Monitor) ListVisits(emit func(api.Visit) error) error {
	snapshot := m.takeFleetSnapshot()
	for _, records := range snapshot.nodes {
		if records.certificate.Role != fleet.RoleRelay {
			continue
		}
		for _, visit := range records.profile.Visits {
			err := emit(api.Visit{
				Relay: records.certificate.Name, Peer: snapshot.getNodeName(visit.Peer),
				PeerRole: visit.PeerRole.String(), StartedAt: convertToTime(visit.Start),
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}
