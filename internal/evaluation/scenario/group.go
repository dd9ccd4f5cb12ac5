package scenario

import (
	"fmt"
	"slices"
)

// Group makes the base a base group. Its first member is the base in [Scenario.Nodes], whose name it has in the fleet.
type Group struct {
	// OtherMembers is empty for a single base.
	OtherMembers []Node
	// Faults are not in [Scenario.Faults], because they stop no contact. Their Node is 0 for the first member, 1 for the next, and so on.
	Faults []Fault
}

// ListMembers returns the machines of the base, of which a single base has one.
func (s *Scenario) ListMembers() []Node {
	return append([]Node{s.Nodes[s.BaseIndex()]}, s.Group.OtherMembers...)
}

// CheckQuorum returns an error if the faults ever leave a base group without a majority.
func (s *Scenario) CheckQuorum() error {
	memberCount := 1 + len(s.Group.OtherMembers)
	faults := slices.DeleteFunc(slices.Clone(s.Group.Faults), func(f Fault) bool { return !f.Kind.StopsNode() && f.Kind != FaultDiskFull })
	for _, fault := range faults {
		stopped := map[int]bool{fault.Node: true}
		for _, other := range faults {
			if other.TimeSeconds <= fault.TimeSeconds && fault.TimeSeconds < other.RecoverySeconds() {
				stopped[other.Node] = true
			}
		}
		if 2*len(stopped) >= memberCount {
			return fmt.Errorf("faults stop %d of the %d members of the base at %s s, which only the emulator supports", len(stopped), memberCount, formatNumber(fault.TimeSeconds))
		}
	}
	return nil
}
