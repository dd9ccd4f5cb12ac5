package importer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/generator"
	"courier/internal/evaluation/simulator/bound"
	"courier/internal/format/display"
)

const (
	// defaultLoadShare is the default size of a workload, as a share of what the contacts can deliver
	// after its last offer.
	defaultLoadShare = 0.1
	// The default file count keeps manifests small beside the files.
	minDefaultMeanBytes = 100_000
	maxDefaultFileCount = 2000
	// maxDefaultTotalBytes keeps the largest of that many files under the 64 GB that a station accepts.
	maxDefaultTotalBytes = 1e12
)

func (c *converter) assignRoles() error {
	nodes := c.scenario.Nodes
	for _, identifier := range c.Stations {
		if err := c.setRole(identifier, scenario.RoleStation); err != nil {
			return err
		}
	}
	if c.Base != "" {
		if err := c.setRole(c.Base, scenario.RoleBase); err != nil {
			return err
		}
	} else if relays := c.listRelaysByContactCount(); len(relays) > 0 {
		nodes[relays[0]].Role = scenario.RoleBase
		c.addNote("%s, which has the most contacts, made the base", nodes[relays[0]].Name)
	} else {
		return errors.New("every node is a station, so none can be the base")
	}
	if len(c.Stations) == 0 {
		return c.selectStation()
	}
	return nil
}

func (c *converter) setRole(identifier string, role scenario.Role) error {
	normalized, err := c.normalizeNode(strings.ToLower(identifier))
	index, exists := c.nodeIndexes[normalized]
	if err != nil || !exists { // it may be the name in the scenario
		index = slices.IndexFunc(c.scenario.Nodes, func(node scenario.Node) bool { return node.Name == identifier })
	}
	if index < 0 {
		const exampleCount = 10
		identifiers := slices.Sorted(maps.Keys(c.nodeIndexes))
		return fmt.Errorf("the %s %q has no contact; nodes with contacts include %s", role, identifier,
			strings.Join(identifiers[:min(exampleCount, len(identifiers))], ", "))
	}
	if node := &c.scenario.Nodes[index]; node.Role == scenario.RoleRelay || node.Role == role {
		node.Role = role
		return nil
	}
	return fmt.Errorf("node %q is both a station and the base", identifier)
}

// listRelaysByContactCount returns the indexes of the relays, the one with the most contacts first.
func (c *converter) listRelaysByContactCount() (relays []int) {
	contactCounts := make([]int, len(c.scenario.Nodes))
	for _, contact := range c.scenario.Contacts {
		contactCounts[contact.NodeA]++
		contactCounts[contact.NodeB]++
	}
	for index, node := range c.scenario.Nodes {
		if node.Role == scenario.RoleRelay {
			relays = append(relays, index)
		}
	}
	slices.SortStableFunc(relays, func(a, b int) int { return contactCounts[b] - contactCounts[a] })
	return relays
}

// selectStation picks a node that has a path to the base and needs relays for it: preferably, of
// the half with the most contacts, the one that meets the base least often.
func (c *converter) selectStation() error {
	base, directCounts := c.scenario.BaseIndex(), make([]int, len(c.scenario.Nodes))
	for _, contact := range c.scenario.Contacts {
		if contact.NodeA == base || contact.NodeB == base {
			directCounts[contact.NodeA+contact.NodeB-base]++
		}
	}
	relays := c.listRelaysByContactCount()
	slices.SortStableFunc(relays[:(len(relays)+1)/2], func(a, b int) int { return directCounts[a] - directCounts[b] })
	for _, relay := range relays {
		if _, _, hasPath := c.findDeliverablePeriod(relay); hasPath {
			c.scenario.Nodes[relay].Role = scenario.RoleStation
			c.addNote("%s, which has %s with the base, made the station", c.scenario.Nodes[relay].Name, display.FormatCount(directCounts[relay], "contact"))
			return nil
		}
	}
	return errors.New("no node has a path to the base")
}

// findDeliverablePeriod returns the start of station's first contact, and the middle of its last
// one from which there is a path to the base.
func (c *converter) findDeliverablePeriod(station int) (startSeconds, endSeconds float64, hasPath bool) {
	probe := c.scenario
	probe.Files = nil
	for _, contact := range probe.Contacts {
		if contact.NodeA == station || contact.NodeB == station {
			probe.Files = append(probe.Files, scenario.File{Station: station, TimeSeconds: contact.StartSeconds},
				scenario.File{Station: station, TimeSeconds: (contact.StartSeconds + contact.EndSeconds) / 2})
		}
	}
	for index, arrivalSeconds := range bound.ComputeEarliestArrivals(&probe) {
		if !math.IsInf(arrivalSeconds, 1) {
			endSeconds, hasPath = max(endSeconds, probe.Files[index].TimeSeconds), true
		}
	}
	return probe.Files[0].TimeSeconds, endSeconds, hasPath
}

// countDeliverableBytes returns the bound of the bytes that station can deliver from startSeconds on.
func (c *converter) countDeliverableBytes(station int, startSeconds float64) int64 {
	probe := c.scenario
	probe.Files = []scenario.File{{Station: station, TimeSeconds: startSeconds, SizeBytes: scenario.MaxBytes}}
	return bound.New(&probe).CountBytesWithin(probe.EndSeconds(), 1)
}

func (c *converter) addWorkload() error {
	for station, node := range c.scenario.Nodes {
		if node.Role != scenario.RoleStation {
			continue
		}
		startSeconds, endSeconds, hasPath := c.findDeliverablePeriod(station)
		if !hasPath {
			return fmt.Errorf("no sequence of contacts leads from the station %s to the base", node.Name)
		}
		offeredSeconds := cmp.Or(c.OfferedSeconds, (endSeconds-startSeconds)/2)
		workload := generator.Workload{FileCount: c.FileCount, TotalBytes: c.TotalBytes, StartSeconds: startSeconds, EndSeconds: startSeconds + offeredSeconds}
		if workload.TotalBytes == 0 {
			share := defaultLoadShare / float64(c.scenario.CountNodes(scenario.RoleStation))
			workload.TotalBytes = min(scenario.ScaleBytes(c.countDeliverableBytes(station, workload.EndSeconds), share), maxDefaultTotalBytes)
		}
		if workload.TotalBytes == 0 {
			return fmt.Errorf("the station %s has no path to the base at the end of its offers, %g s", node.Name, workload.EndSeconds)
		}
		if workload.FileCount == 0 {
			workload.FileCount = int(min(max(workload.TotalBytes/minDefaultMeanBytes, 1), maxDefaultFileCount))
		}
		c.scenario.Files = append(c.scenario.Files, workload.GenerateFiles(station, c.Seed)...)
		c.addNote("%s offered %s, %s in total, within %s of its first contact", node.Name,
			display.FormatCount(workload.FileCount, "generated file"), display.FormatBytes(workload.TotalBytes), scenario.Latency(offeredSeconds))
	}
	c.scenario.Sort()
	return nil
}
