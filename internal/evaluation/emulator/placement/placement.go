// Package placement assigns the nodes of a scenario to machines and ports. The result depends only on
// the arguments, so every machine computes the same one without communicating.
package placement

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"

	"courier/internal/evaluation/scenario"
)

// Machine is a computer that runs one share of a scenario.
type Machine struct {
	Host string `json:"host"`
	// FirstPort is the port of the machine's first node. Its other nodes use the following ports.
	FirstPort int `json:"first_port"`
	CoreCount int `json:"core_count"`
}

// ParseMachine parses HOST:FIRST_PORT or HOST:FIRST_PORT/CORES. The default is 1 core.
func ParseMachine(text string) (Machine, error) {
	address, coreText, hasCores := strings.Cut(strings.TrimSpace(text), "/")
	if !hasCores {
		coreText = "1"
	}
	host, portText, addressErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	coreCount, coreErr := strconv.ParseUint(coreText, 10, 12)
	if cmp.Or(addressErr, portErr, coreErr) != nil || host == "" || port == 0 || coreCount == 0 {
		return Machine{}, fmt.Errorf("invalid machine %q: expected HOST:FIRST_PORT or HOST:FIRST_PORT/CORES, with numbers above 0", text)
	}
	return Machine{host, int(port), int(coreCount)}, nil
}

// Slot is where a node runs.
type Slot struct {
	MachineIndex int
	Port         int
}

// PlaceNodes returns the slot of each node. In the order of their estimated work, the base, and each
// node with at least the work of an average machine, get the largest free machine to themselves. Each other
// node goes to the machine that then has the least work per core. machines must not be empty.
func PlaceNodes(s *scenario.Scenario, machines []Machine) ([]Slot, error) {
	work := estimateWork(s)
	nodeIndexes := sortIndexes(len(work), func(index int) int64 { return work[index] })
	free := sortIndexes(len(machines), func(index int) int64 { return int64(machines[index].CoreCount) })
	var totalWork int64
	for _, nodeWork := range work {
		totalWork += nodeWork
	}
	slots, loads := make([]Slot, len(work)), make([]int64, len(machines))
	for _, nodeIndex := range nodeIndexes {
		isBusy := s.Nodes[nodeIndex].Role == scenario.RoleBase || work[nodeIndex]*int64(len(machines)) >= totalWork
		if isBusy && len(free) > 1 && loads[free[0]] == 0 {
			slots[nodeIndex].MachineIndex, free = free[0], free[1:]
			continue
		}
		chosen := slices.MinFunc(free, func(a, b int) int {
			return cmp.Compare((loads[a]+work[nodeIndex])*int64(machines[b].CoreCount), (loads[b]+work[nodeIndex])*int64(machines[a].CoreCount))
		})
		slots[nodeIndex].MachineIndex = chosen
		loads[chosen] += work[nodeIndex]
	}
	return slots, assignPorts(s, slots, machines)
}

// sortIndexes returns the indexes below count by descending key.
func sortIndexes(count int, getKey func(index int) int64) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(getKey(b), getKey(a)) })
	return indexes
}

// estimateWork returns a positive weight for each node, and the largest for the base. The weights are integers, so
// that processors that round differently agree. The fleet's files, its bytes and its idle processes count once each, and
// its contacts once at each end. The base handles all files and bytes again.
func estimateWork(s *scenario.Scenario) []int64 {
	const unit = 1 << 30
	fileCounts, byteCounts, contactCounts := make([]int64, len(s.Nodes)), make([]int64, len(s.Nodes)), make([]int64, len(s.Nodes))
	for _, file := range s.Files {
		fileCounts[file.Station]++
		byteCounts[file.Station] += file.SizeBytes
	}
	for _, contact := range s.Contacts {
		contactCounts[contact.NodeA]++
		contactCounts[contact.NodeB]++
	}
	scaleShare := func(count, total int64) int64 { return int64(float64(count) / float64(max(total, 1)) * unit) }
	work, offeredBytes := make([]int64, len(s.Nodes)), s.OfferedBytes()
	for index := range work {
		work[index] = unit/int64(len(work)) + scaleShare(fileCounts[index], int64(len(s.Files))) +
			scaleShare(byteCounts[index], offeredBytes) + scaleShare(contactCounts[index], int64(len(s.Contacts)))
	}
	baseWork := max(work[s.BaseIndex()]+2*unit, slices.Max(work)+1)
	for index, node := range s.Nodes {
		if node.Role == scenario.RoleBase {
			work[index] = baseWork
		}
	}
	return work
}

// assignPorts leaves the port after that of a base group's member to its group.
func assignPorts(s *scenario.Scenario, slots []Slot, machines []Machine) error {
	portCounts, owners, hasGroup := make([]int, len(machines)), map[string]int{}, s.CountNodes(scenario.RoleBase) > 1
	takePort := func(machineIndex int) (int, error) {
		slot := Slot{machineIndex, machines[machineIndex].FirstPort + portCounts[machineIndex]}
		portCounts[machineIndex]++
		address := slot.GetAddress(machines)
		if slot.Port > math.MaxUint16 {
			return 0, fmt.Errorf("machine %d needs the address %s, expected a port up to %d", machineIndex, address, math.MaxUint16)
		}
		if owner, isTaken := owners[address]; isTaken {
			return 0, fmt.Errorf("machines %d and %d both need the address %s, expected first ports that are further apart", owner, machineIndex, address)
		}
		owners[address] = machineIndex
		return slot.Port, nil
	}
	for index := range slots {
		var err error
		if slots[index].Port, err = takePort(slots[index].MachineIndex); err == nil && hasGroup && s.Nodes[index].Role == scenario.RoleBase {
			_, err = takePort(slots[index].MachineIndex)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// GetAddress returns the HOST:PORT at which other machines reach the node.
func (s Slot) GetAddress(machines []Machine) string {
	return net.JoinHostPort(machines[s.MachineIndex].Host, strconv.Itoa(s.Port))
}
