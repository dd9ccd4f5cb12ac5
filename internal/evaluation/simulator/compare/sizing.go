package compare

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"courier/internal/evaluation/scenario"
	"courier/internal/format/display"
)

// minUpgradeGain is the share of byte_p99 that an upgrade must save to count. Smaller differences also
// arise from the nodes' random choices.
const minUpgradeGain = 0.1

// resource is a part of a fleet that can be doubled.
type resource struct {
	name string
	// The resource is the disks of the nodes with diskRole, or the links that [scenario.ClassifyLink] gives linkRole.
	diskRole, linkRole scenario.Role
}

var resources = []resource{
	{name: "the link rate at the stations", linkRole: scenario.RoleStation},
	{name: "the link rate between relays", linkRole: scenario.RoleRelay},
	{name: "the link rate at the base", linkRole: scenario.RoleBase},
	{name: "the disk of the stations", diskRole: scenario.RoleStation},
	{name: "the disk of the relays", diskRole: scenario.RoleRelay},
	{name: "the quota of the base", diskRole: scenario.RoleBase},
}

// multiplyResources returns s with factor times each of selected.
func multiplyResources(s *scenario.Scenario, factor float64, selected ...resource) *scenario.Scenario {
	changed := *s
	changed.Nodes, changed.Contacts = slices.Clone(s.Nodes), slices.Clone(s.Contacts)
	for _, r := range selected {
		for index, node := range s.Nodes {
			if node.Role == r.diskRole {
				changed.Nodes[index].DiskBytes = scenario.ScaleBytes(node.DiskBytes, factor)
			}
		}
		for index, contact := range s.Contacts {
			if scenario.ClassifyLink(s.Nodes[contact.NodeA].Role, s.Nodes[contact.NodeB].Role) == r.linkRole {
				changed.Contacts[index].MbitPerSecond *= factor
			}
		}
	}
	return &changed
}

// Sizing is the outcomes of one policy on variations of a fleet, which show what limits it.
type Sizing struct {
	scenario *scenario.Scenario
	// doubled is parallel to resources.
	doubled                               []*Outcome
	unchanged, allDoubled, unlimitedDisks *Outcome
	sites                                 []*SiteGains
}

// startSizing runs the variations of s in group. The result is complete when group is.
func (r Runner) startSizing(ctx context.Context, group *errgroup.Group, s *scenario.Scenario, policyName string) *Sizing {
	z := &Sizing{scenario: s, doubled: make([]*Outcome, len(resources))}
	startRun := func(outcome **Outcome, factor float64, selected ...resource) {
		group.Go(func() (err error) {
			*outcome, err = r.RunPolicy(ctx, multiplyResources(s, factor, selected...), policyName)
			return err
		})
	}
	unchangedDone := make(chan struct{})
	group.Go(func() (err error) {
		defer close(unchangedDone)
		z.unchanged, err = r.RunPolicy(ctx, s, policyName)
		return err
	})
	startRun(&z.allDoubled, 2, resources...)
	disks := slices.DeleteFunc(slices.Clone(resources), func(r resource) bool { return r.diskRole == "" })
	startRun(&z.unlimitedDisks, 1000, disks...)
	for index := range resources {
		startRun(&z.doubled[index], 2, resources[index])
	}
	if <-unchangedDone; z.unchanged != nil {
		z.sites = r.startAdvice(ctx, group, s, policyName, z.findLimitingStation().Name)
	}
	return z
}

// computeGain returns the share of byte_p99 that outcome saves or, if that is infinite without an
// upgrade, the share of the undelivered bytes.
func (z *Sizing) computeGain(outcome *Outcome) float64 {
	if z.unchanged.ByteP99.IsInfinite() {
		return float64(outcome.DeliveredBytes-z.unchanged.DeliveredBytes) / float64(z.unchanged.OfferedBytes-z.unchanged.DeliveredBytes)
	}
	return 1 - float64(outcome.ByteP99/z.unchanged.ByteP99)
}

// DescribeBottleneck names the resource whose doubling gains most.
func (z *Sizing) DescribeBottleneck() string {
	best := slices.MaxFunc(z.doubled, func(a, b *Outcome) int {
		return cmp.Or(cmp.Compare(z.computeGain(a), z.computeGain(b)), cmp.Compare(b.ByteP99, a.ByteP99))
	})
	switch {
	case z.computeGain(best) >= minUpgradeGain:
		return fmt.Sprintf("The bottleneck is %s: doubling it takes %s.", resources[slices.Index(z.doubled, best)].name, z.describeChange(best))
	case z.computeGain(z.allDoubled) >= minUpgradeGain:
		return fmt.Sprintf("No single link or disk is the bottleneck, but doubling all of them takes %s.", z.describeChange(z.allDoubled))
	default:
		return fmt.Sprintf("The bottleneck is how often and how fast the relays travel: doubling every link rate and disk takes %s.", z.describeChange(z.allDoubled))
	}
}

func (z *Sizing) describeChange(outcome *Outcome) string {
	if z.unchanged.ByteP99.IsInfinite() {
		return fmt.Sprintf("the delivered bytes from %s to %s", display.FormatBytes(z.unchanged.DeliveredBytes), display.FormatBytes(outcome.DeliveredBytes))
	}
	return fmt.Sprintf("byte_p99 from %s to %s", z.unchanged.ByteP99, outcome.ByteP99)
}

// BuildUpgradeTable returns a header row and a row for each variation.
func (z *Sizing) BuildUpgradeTable() [][]string {
	rows := [][]string{{"doubled", "byte_p50", "byte_p99"}}
	addRow := func(name string, o *Outcome) {
		rows = append(rows, []string{name, o.ByteP50.String(), o.ByteP99.String()})
	}
	addRow("nothing", z.unchanged)
	for index, outcome := range z.doubled {
		addRow(resources[index].name, outcome)
	}
	addRow("all of these", z.allDoubled)
	return rows
}

// BuildDiskTable returns a header row and, for each role and kind, the smallest quota beside the most that
// one node stores when quotas do not bind.
func (z *Sizing) BuildDiskTable() [][]string {
	type usage struct{ quotaBytes, peakBytes int64 }
	rows := [][]string{{"disk of", "quota", "needed"}}
	for _, role := range []scenario.Role{scenario.RoleStation, scenario.RoleRelay, scenario.RoleBase} {
		usageByKind := map[string]usage{}
		for index, node := range z.scenario.Nodes {
			if u := usageByKind[node.Kind]; node.Role == role {
				usageByKind[node.Kind] = usage{min(cmp.Or(u.quotaBytes, node.DiskBytes), node.DiskBytes), max(u.peakBytes, z.unlimitedDisks.PeakBytes[index])}
			}
		}
		for _, kind := range slices.Sorted(maps.Keys(usageByKind)) {
			needed := display.FormatBytes(usageByKind[kind].peakBytes)
			if role == scenario.RoleBase {
				needed += ", and " + display.FormatBytes(z.scenario.OfferedBytes()) + " for the delivered files"
			}
			rows = append(rows, []string{strings.TrimSpace(display.EscapeControl(kind) + " " + string(role)), display.FormatBytes(usageByKind[kind].quotaBytes), needed})
		}
	}
	return rows
}
