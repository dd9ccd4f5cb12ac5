package scheduler

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// BuildPlan converts contacts, whose times count from start, into the hint that nodes exchange. It returns an error if
// a contact is invalid or the plan exceeds a limit of [custody.Plan].
func BuildPlan(contacts []fleet.PlannedContact, start fleet.Time) (*custody.Plan, error) {
	if len(contacts) > custody.MaxPlannedContactCount {
		return nil, fmt.Errorf("the plan has %d contacts, above the limit of %d", len(contacts), custody.MaxPlannedContactCount)
	}
	contacts = slices.SortedStableFunc(slices.Values(contacts), func(a, b fleet.PlannedContact) int { return cmp.Compare(a.StartSeconds, b.StartSeconds) })
	plan, indexes := &custody.Plan{Start: start}, map[fleet.NodeID]uint16{}
	for _, c := range contacts {
		firstSeconds := math.Floor(contacts[0].StartSeconds)
		plan.Start = start + fleet.Time(firstSeconds)
		if !(c.StartSeconds <= c.EndSeconds && c.EndSeconds-firstSeconds <= custody.MaxPlanSeconds && c.MbitPerSecond > 0) {
			return nil, fmt.Errorf("the contact of %s and %s is from %.0f to %.0f s at %g Mbit/s, expected a rate above 0 and an end within %d s of the plan's start",
				c.NameA, c.NameB, c.StartSeconds, c.EndSeconds, c.MbitPerSecond, custody.MaxPlanSeconds)
		}
		planned := custody.PlannedContact{
			StartSeconds: int32(c.StartSeconds - firstSeconds), DurationSeconds: int32(c.EndSeconds - c.StartSeconds),
			BytesPerSecond: uint32(min(math.Ceil(c.MbitPerSecond*1e6/8), math.MaxUint32)),
		}
		for end, name := range [2]string{c.NameA, c.NameB} {
			id := fleet.ComputeNodeID(name)
			if _, exists := indexes[id]; !exists {
				indexes[id], plan.Nodes = uint16(len(plan.Nodes)), append(plan.Nodes, id)
			}
			planned.Ends[end] = indexes[id]
		}
		if len(plan.Nodes) > custody.MaxPlannedNodeCount {
			return nil, fmt.Errorf("the plan names over %d nodes", custody.MaxPlannedNodeCount)
		}
		if planned.Ends[0] == planned.Ends[1] {
			return nil, fmt.Errorf("a contact joins %q and %q, which have the same ID", c.NameA, c.NameB)
		}
		plan.Contacts = append(plan.Contacts, planned)
	}
	return plan, nil
}

// ImportPlan replaces the plan that was imported at this node, and retains plan. It sets plan.ImportedAt to now.
func (s *Scheduler) ImportPlan(now fleet.Time, plan *custody.Plan) {
	plan.ImportedAt = now
	s.ledger.Publish(plan)
}
