// Package demo is the built-in scenario of "courier demo" and the narration of its history.
package demo

import (
	"fmt"

	"courier/internal/evaluation/scenario"
)

// The nodes of the demo.
const (
	BaseName    = "kessock"
	StationName = "govan"
	RelayCount  = 12
	// DestroyedRelayCount relays are the first to leave the station. They are destroyed before they meet another node, so that
	// pieces are lost under any scheduling policy.
	DestroyedRelayCount = 3
)

const (
	baseIndex = iota
	stationIndex
	firstRelayIndex
)

const (
	dayCount       = 60 // an upper bound: the run ends with the last ack
	contactSeconds = 5 * scenario.Minute
	// contactShare is the part of all data that one contact can carry.
	contactShare = 0.4
	// overheadBytes is an allowance for the manifest, signatures and gossip of one file.
	overheadBytes = 4096
	minLoadBytes  = 1 << 20
	// GroupSpeed is that of the demo with a base group, whose elections take real time. Its relays follow each other at
	// intervals of groupStepSeconds instead of an hour.
	GroupSpeed       = 300
	groupStepSeconds = contactSeconds / 2
)

// ListSampleFiles returns a day of a station's output, for the emulator to generate.
func ListSampleFiles() []scenario.File {
	files := []scenario.File{{Path: "survey/line-07.segy", SizeBytes: 12e6}}
	for hour := range 24 {
		files = append(files, scenario.File{Path: fmt.Sprintf("seismic/hour-%02d.mseed", hour), SizeBytes: 750e3})
	}
	for index := range 5 {
		files = append(files, scenario.File{Path: fmt.Sprintf("camera/clip-%d.mp4", index), SizeBytes: 4e6})
	}
	return files
}

// EstimateDiskBytes returns the space that s needs if every node holds all files, the station with
// as much parity again and the base with its output.
func EstimateDiskBytes(s *scenario.Scenario) int64 {
	return int64(len(s.Nodes)+2*len(s.ListMembers())) * estimateLoadBytes(s)
}

func estimateLoadBytes(s *scenario.Scenario) int64 {
	return max(minLoadBytes, s.OfferedBytes()+int64(len(s.Files))*overheadBytes)
}

// NewScenario returns the demo for files, of which only the paths and sizes are used. Each relay
// makes a round trip of 24 steps, and halfway to the base meets one that is behind it. With a memberCount
// above 1, the first member of the base group is destroyed halfway through its first contact.
func NewScenario(files []scenario.File, memberCount int) *scenario.Scenario {
	s, stepSeconds := &scenario.Scenario{}, scenario.Hour
	if memberCount > 1 {
		stepSeconds = groupStepSeconds
	}
	for _, file := range files {
		s.Files = append(s.Files, scenario.File{
			Station: stationIndex, Path: file.Path, SizeBytes: file.SizeBytes,
			Content: scenario.ContentRandom, Priority: scenario.PriorityNormal, LossTolerance: scenario.DefaultLossTolerance,
		})
	}
	loadBytes := estimateLoadBytes(s)
	addNode := func(name string, role scenario.Role, kind string) {
		s.Nodes = append(s.Nodes, scenario.Node{Name: name, Role: role, Kind: kind, DiskBytes: 1e9 + 4*loadBytes})
	}
	addContact := func(startSeconds float64, nodeA, nodeB int) {
		s.Contacts = append(s.Contacts, scenario.Contact{
			StartSeconds: startSeconds, EndSeconds: startSeconds + contactSeconds, NodeA: nodeA, NodeB: nodeB,
			MbitPerSecond:   contactShare * float64(loadBytes) * 8 / 1e6 / contactSeconds,
			RTTMilliseconds: scenario.DefaultRTTMilliseconds,
		})
	}

	addNode(BaseName, scenario.RoleBase, "")
	for number := 2; number <= memberCount; number++ {
		member := s.Nodes[baseIndex]
		member.Name = fmt.Sprint(BaseName, "-", number)
		s.Group.OtherMembers = append(s.Group.OtherMembers, member)
		s.Group.Faults = []scenario.Fault{{TimeSeconds: (DestroyedRelayCount+1+6.5)*stepSeconds + contactSeconds/2, Kind: scenario.FaultDestroy}}
	}
	addNode(StationName, scenario.RoleStation, "")
	kinds := []string{"drone", "snowmobile", "truck"}
	for number := range RelayCount {
		relay, kind := firstRelayIndex+number, kinds[number%len(kinds)]
		addNode(fmt.Sprintf("%s-%d", kind, number/len(kinds)+1), scenario.RoleRelay, kind)
		firstSeconds := float64(1+number) * stepSeconds
		if number < DestroyedRelayCount {
			addContact(firstSeconds, stationIndex, relay)
			s.Faults = append(s.Faults, scenario.Fault{
				TimeSeconds: DestroyedRelayCount*stepSeconds + max(stepSeconds/2, 1.5*contactSeconds), Node: relay, Kind: scenario.FaultDestroy,
			})
			continue
		}
		for day := range dayCount {
			departureSeconds := firstSeconds + float64(day)*24*stepSeconds
			addContact(departureSeconds, stationIndex, relay)
			if kind == "drone" {
				addContact(departureSeconds+3.25*stepSeconds, relay, relay+1)
			}
			addContact(departureSeconds+6.5*stepSeconds, relay, baseIndex)
		}
	}
	s.Sort()
	return s
}
