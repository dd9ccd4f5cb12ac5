package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"courier/internal/evaluation/scenario"
)

// newFleet returns a base, 10 stations of which the first has most of the files, and 90 relays.
func newFleet() *scenario.Scenario {
	s := &scenario.Scenario{Nodes: []scenario.Node{{Name: "base", Role: scenario.RoleBase}}}
	for index := 1; index <= 100; index++ {
		node := scenario.Node{Name: fmt.Sprint("node-", index), Role: scenario.RoleRelay}
		if index <= 10 {
			node.Role = scenario.RoleStation
			s.Files = append(s.Files, scenario.File{Station: index, SizeBytes: 10})
		} else {
			s.Contacts = append(s.Contacts, scenario.Contact{NodeA: index, NodeB: 1 + index%10}, scenario.Contact{NodeA: index})
			s.Files = append(s.Files, scenario.File{Station: 1, SizeBytes: 10})
		}
		s.Nodes = append(s.Nodes, node)
	}
	return s
}

func TestBusyNodesGetTheLargestMachinesAndTheRestIsBalanced(t *testing.T) {
	machines := []Machine{{"a", 100, 1}, {"b", 100, 4}, {"c", 100, 8}, {"d", 100, 2}, {"e", 100, 1}}
	slots, err := PlaceNodes(newFleet(), machines)
	if err != nil {
		t.Fatal(err)
	}
	nodeCounts := make([]int, len(machines))
	for _, slot := range slots {
		nodeCounts[slot.MachineIndex]++
	}
	if actual := []string{slots[0].GetAddress(machines), slots[1].GetAddress(machines)}; !slices.Equal(actual, []string{"c:100", "b:100"}) {
		t.Errorf("the base and the busy station are at %q, expected c:100 and b:100", actual)
	}
	for index, expectedCount := range []int{25, 1, 1, 50, 25} {
		if count := nodeCounts[index]; count < expectedCount*9/10 || count > expectedCount*11/10 {
			t.Errorf("machine %d has %d nodes, expected %d within 10%%", index, count, expectedCount)
		}
	}
}

func TestPortsMustNotOverlapOrOverflow(t *testing.T) {
	for expectedText, machines := range map[string][]Machine{
		"both need the address a:110": {{"a", 110, 2}, {"a", 100, 1}},
		"expected a port up to":       {{"a", 65500, 1}},
	} {
		if _, err := PlaceNodes(newFleet(), machines); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("PlaceNodes(%v) = %v, expected an error with %q", machines, err, expectedText)
		}
	}
}

func TestParseMachine(t *testing.T) {
	for text, expected := range map[string]Machine{
		"a:7": {"a", 7, 1}, " a:7/8": {"a", 7, 8}, "[::1]:7/2": {"::1", 7, 2}, "a": {}, ":7": {}, "a:0": {}, "a:70000": {}, "a:7/0": {}, "a:7/": {},
	} {
		if machine, err := ParseMachine(text); machine != expected || (err != nil) != (expected == Machine{}) {
			t.Errorf("ParseMachine(%q) = %v, %v, expected %v", text, machine, err, expected)
		}
	}
}
