package utility

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/scheduler"
	"courier/internal/scheduler/forecast"
)

// visitsPerStay is the number of contacts of a vehicle with a station or the base: arrival and departure.
const visitsPerStay = 2

// forecastStationBytes returns what a peer that comes from the base can load at a station before it
// returns there. A station has every file and knows its first holders, so it makes the best use of that space.
func forecastStationBytes(node *scheduler.Scheduler, model *forecast.Model, peer scheduler.Peer) float32 {
	contactBytes, profile := model.GetContactBytes(peer.Kind), node.Ledger().GetProfile(peer.ID)
	if contactBytes >= forecast.UnlimitedBytes || profile == nil || !isFromBase(profile) {
		return 0
	}
	isStationVisit := func(visit custody.Visit) bool { return visit.PeerRole == fleet.RoleStation }
	for id, other := range node.Ledger().Profiles() {
		if other.VehicleKind == peer.Kind && node.GetHopCount(id) == 1 && slices.ContainsFunc(other.Visits, isStationVisit) {
			return visitsPerStay * contactBytes
		}
	}
	return 0
}

// isFromBase reports whether a relay has had one stay at the base, and no more, since it last met a station.
func isFromBase(profile *custody.Profile) bool {
	visitCount := 0
	for _, visit := range profile.Visits {
		switch visit.PeerRole {
		case fleet.RoleStation:
			visitCount = 0
		case fleet.RoleBase:
			visitCount++
		case fleet.RoleRelay:
		}
	}
	return visitCount > 0 && visitCount <= visitsPerStay
}
