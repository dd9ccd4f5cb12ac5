package monitor

import (
	"cmp"
	"slices"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/identity"
	"courier/internal/monitor/diagnosis"
	"courier/internal/node"
	"courier/internal/role"
)

// fleetSnapshot is the ledger's immutable records about every node, for use outside the node's mutex.
type fleetSnapshot struct {
	self  fleet.NodeID
	nodes map[fleet.NodeID]nodeRecords
}

type nodeRecords struct {
	certificate *identity.Certificate
	profile     custody.Profile
	health      *custody.Health
	state       api.MemberState
	lastSeen    fleet.Time
}

func (m *Monitor) takeFleetSnapshot() fleetSnapshot {
	snapshot := fleetSnapshot{self: m.Node.Identity.ID, nodes: map[fleet.NodeID]nodeRecords{}}
	m.Node.WithState(func(s *node.State) {
		now := s.Now()
		for _, certificate := range role.ListCertificates(m.Node, s) {
			id := certificate.ID
			state := diagnosis.GetMemberState(s.Scheduler, id, now)
			profile, lastSeen := s.Ledger.GetProfile(id), s.Scheduler.GetLastSeenTime(id)
			if m.Node.Keyring.IsRevoked(id) {
				state = api.MemberRevoked
			} else if state == api.MemberActive && profile == nil && lastSeen == 0 {
				state = api.MemberNeverSeen
			}
			snapshot.nodes[id] = nodeRecords{
				certificate: certificate, profile: *cmp.Or(profile, &custody.Profile{}), health: s.Ledger.GetHealth(id), state: state, lastSeen: lastSeen,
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

func (f fleetSnapshot) listMembers(report *backlogReport) []api.Member {
	members := []api.Member{}
	for id, records := range f.nodes {
		if id != f.self {
			member := records.describeMember(report.loadByRelay[id])
			if visits := records.profile.Visits; len(visits) > 0 && records.certificate.Role == fleet.RoleRelay {
				member.LastPeer = f.getNodeName(visits[len(visits)-1].Peer)
			}
			member.NeededFiles = report.neededByRelay[id]
			if report.deliveries != nil && records.certificate.Role == fleet.RoleStation {
				member.Delivery = new(*cmp.Or(report.deliveries[id], &api.Delivery{}))
				if backlog := member.Backlog; backlog != nil && backlog.PendingFiles > 0 {
					member.Delivery.UnnamedBytes = backlog.PendingBytes / int64(backlog.PendingFiles) * int64(member.Delivery.UnnamedFiles)
				}
			}
			members = append(members, member)
		}
	}
	roleOrder := []string{"base", "station", "relay"}
	slices.SortFunc(members, func(a, b api.Member) int {
		return cmp.Or(slices.Index(roleOrder, a.Role)-slices.Index(roleOrder, b.Role), display.CompareNames(a.Name, b.Name))
	})
	return members
}

func (r nodeRecords) describeMember(load relayLoad) api.Member {
	member := api.Member{
		Name: r.certificate.Name, Role: r.certificate.Role.String(), Kind: r.certificate.Kind,
		State: r.state, LastSeenAt: convertToTime(r.lastSeen), ReportedAt: convertToTime(r.profile.Time),
		UsedBytes: r.profile.Usage.UsedBytes, QuotaBytes: r.profile.Usage.QuotaBytes,
	}
	if r.certificate.Role == fleet.RoleRelay {
		member.HeldFiles = load.fileCount
		// A profile from the start of a contact lacks the pieces that the relay took during it.
		if visits := r.profile.Visits; len(visits) > 0 && visits[len(visits)-1].LinkBytes == 0 {
			member.UsedBytes = max(member.UsedBytes, min(load.sizeBytes, member.QuotaBytes))
		}
	}
	if health := r.health; health != nil {
		member.Version, member.WarningCodes, member.Backlog = health.GetVersion(), health.WarningCodes, decodeBacklog(health.Backlog)
		member.DamagedPieces, member.ClockSkewSeconds = health.DamagedPieces, health.ClockSkewSeconds
	}
	return member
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
