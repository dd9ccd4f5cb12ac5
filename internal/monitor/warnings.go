package monitor

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/display"
)

const (
	quotaWarningFraction = 0.9
	maxClockSkew         = 10 * time.Minute
)

func listOwnWarnings(status api.Status, storeErrors map[string]error) []api.Warning {
	warnings := []api.Warning{}
	for _, operation := range slices.Sorted(maps.Keys(storeErrors)) {
		warnings = append(warnings, api.NewFault("store_error", "disk error (%s): %v", operation, storeErrors[operation]))
	}
	if float64(status.UsedBytes) >= quotaWarningFraction*float64(status.QuotaBytes) {
		warnings = append(warnings, api.NewWarning("quota_low", "only %s of %s is free",
			display.FormatBytes(status.QuotaBytes-status.UsedBytes), display.FormatBytes(status.QuotaBytes)))
	}
	if status.DamagedPieces > 0 {
		warnings = append(warnings, api.NewWarning("damaged_pieces", "%s failed verification since the node started; check its disk",
			display.FormatCount(status.DamagedPieces, "piece")))
	}
	if skew := (time.Duration(status.ClockSkewSeconds) * time.Second).Abs(); skew >= maxClockSkew {
		warnings = append(warnings, api.NewWarning("clock_skew", "the system clock is wrong by %s; transfers are not affected", display.FormatDuration(skew)))
	}
	return warnings
}

// listFleetWarnings summarizes the members that need an operator.
func listFleetWarnings(members []api.Member) (warnings []api.Warning) {
	var overdue, unhealthy []string
	var neededCount int
	for _, member := range slices.SortedStableFunc(slices.Values(members), func(a, b api.Member) int { return b.NeededFiles - a.NeededFiles }) {
		// A relay without a real-time clock is normal.
		codes := slices.DeleteFunc(slices.Clone(member.WarningCodes), func(code string) bool { return code == "clock_skew" })
		if member.State == api.MemberOverdue {
			overdue, neededCount = append(overdue, member.Name), neededCount+min(member.NeededFiles, 1)
		} else if member.State == api.MemberActive && len(codes) > 0 {
			unhealthy = append(unhealthy, fmt.Sprintf("%s (%s)", member.Name, display.JoinNames(codes)))
		}
	}
	if len(overdue) > 0 {
		var needed string
		if neededCount > 0 {
			needed = fmt.Sprintf("; needed pieces are on the first %d", neededCount)
		}
		warnings = append(warnings, api.NewWarning("member_overdue", "%s overdue: %s%s", display.FormatCount(len(overdue), "node"), display.JoinNames(overdue), needed))
	}
	if len(unhealthy) > 0 {
		warnings = append(warnings, api.NewWarning("member_unhealthy", "problems reported by %s", display.JoinNames(unhealthy)))
	}
	return warnings
}

// listClockWarnings compares the clocks of the base and the stations, which never meet. A relay dates
// each visit by its host's clock, so the clocks disagree if its last round trip runs backwards.
func (f fleetSnapshot) listClockWarnings() []api.Warning {
	ownVisits := f.nodes[f.self].profile.Visits
	if len(ownVisits) == 0 {
		return nil
	}
	var later custody.Visit
	remainingLegs := 2
	for _, visit := range slices.Backward(f.nodes[ownVisits[len(ownVisits)-1].Peer].profile.Visits) {
		if visit.PeerRole == fleet.RoleRelay || remainingLegs == 0 {
			continue
		}
		if later.Peer != 0 && later.Peer != visit.Peer {
			if skew := visit.Start.UTC().Sub(later.Start.UTC()); skew >= maxClockSkew {
				return []api.Warning{api.NewWarning("clocks_disagree", "the clock of %s is at least %s ahead of the clock of %s",
					f.getNodeName(visit.Peer), display.FormatDuration(skew), f.getNodeName(later.Peer))}
			}
			remainingLegs--
		}
		later = visit
	}
	return nil
}
