package rollout

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"courier/internal/fleet"
)

var nodesByName = map[string]Node{
	"base":    {Role: fleet.RoleBase, Platform: "amd64", IsActive: true},
	"volcano": {Role: fleet.RoleStation, Platform: "amd64", IsActive: true},
	"glacier": {Role: fleet.RoleStation, Platform: "amd64", IsActive: true},
	"ridge":   {Role: fleet.RoleStation, Platform: "arm64", IsActive: true},
	"truck-1": {Role: fleet.RoleRelay, Platform: "arm64", IsActive: true},
	"truck-2": {Role: fleet.RoleRelay, Platform: "arm64", IsActive: true},
	"drone-1": {Role: fleet.RoleRelay, Platform: "armv7", IsActive: true},
	"overdue": {Role: fleet.RoleRelay, Platform: "armv7"},
	"unknown": {Role: fleet.RoleRelay, IsActive: true},
}

// formatStages writes each stage as "PREREQUISITE>PLATFORM[RECIPIENTS]", with "?" after a trial.
func formatStages(stages []*Stage) string {
	var texts []string
	for _, stage := range stages {
		text := fmt.Sprintf("%s%v", stage.Platform, stage.Recipients)
		if stage.IsTrial {
			text += "?"
		}
		if stage.Prerequisite != nil {
			text = stage.Prerequisite.Recipients[0] + ">" + text
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, " ")
}

func TestPlanStages(t *testing.T) {
	for name, test := range map[string]struct{ platforms, nodes, selected, expected string }{
		"a relay is preferred to a station": {"arm64", "ridge truck-2 truck-1", "", "arm64[truck-2]? truck-2>arm64[ridge truck-1]"},
		"each platform has a trial": {"amd64 arm64 armv7", "volcano glacier truck-1 truck-2 overdue drone-1", "",
			"arm64[truck-1]? truck-1>armv7[drone-1]? truck-1>amd64[volcano]? volcano>amd64[glacier] truck-1>arm64[truck-2] drone-1>armv7[overdue]"},
		"an unknown platform gets only tried binaries": {"amd64 arm64 armv7", "unknown truck-1 volcano", "",
			"arm64[truck-1]? truck-1>amd64[volcano]? volcano>amd64[unknown] truck-1>arm64[unknown]"},
		"an inactive node tries nothing": {"arm64 armv7", "truck-1 overdue", "", "arm64[truck-1]? truck-1>arm64[]"},
		"the base precedes the relay": {"amd64 arm64", "truck-1 volcano base", "",
			"amd64[base]? base>arm64[truck-1]? truck-1>amd64[volcano]? volcano>amd64[] truck-1>arm64[]"},
		"a selected node is first": {"amd64 arm64", "truck-1 volcano glacier", "glacier",
			"amd64[glacier]? glacier>arm64[truck-1]? glacier>amd64[volcano] truck-1>arm64[]"},
		"one binary needs no reported platform": {"arm64", "unknown volcano", "unknown", "arm64[unknown]? unknown>arm64[volcano]"},
		"only stations":                         {"amd64", "volcano glacier", "", ErrNoTrialNode.Error()},
		"no relay has the platform":             {"armv7", "truck-1 unknown", "", ErrNoTrialNode.Error()},
		"selected without a platform":           {"amd64 arm64", "unknown truck-1", "unknown", "the first node unknown has not reported its platform, so push only its binary"},
		"selected without a binary":             {"amd64 arm64", "drone-1 truck-1", "drone-1", "the first node drone-1 runs on armv7, for which the upgrade has no binary"},
		"two selected for one binary":           {"arm64", "truck-1 truck-2", "truck-1 truck-2", "truck-2 and another first node would try the same files"},
	} {
		t.Run(name, func(t *testing.T) {
			var nodes []Node
			for nodeName := range strings.FieldsSeq(test.nodes) {
				node := nodesByName[nodeName]
				node.Name = nodeName
				node.IsSelected = slices.Contains(strings.Fields(test.selected), nodeName)
				nodes = append(nodes, node)
			}
			stages, err := PlanStages(strings.Fields(test.platforms), nodes)
			actual := formatStages(stages)
			if err != nil {
				actual = err.Error()
			}
			if actual != test.expected {
				t.Errorf("PlanStages(%q, %+v) = %q, expected %q", test.platforms, nodes, actual, test.expected)
			}
		})
	}
}
