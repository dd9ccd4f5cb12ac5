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
)

const (
	baseIndex = iota
	stationIndex
	firstRelayIndex
)

const (
	// The first relays to leave the station are destroyed before they meet another node, so that
	// pieces are lost under any scheduling policy.
	destroyedRelayCount = 3
	dayCount            = 60 // an upper bound: the run ends with the last ack
	contactSeconds      = 5 * scenario.Minute
	// contactShare is the part of all data that one contact can carry.
	contactShare = 0.4
	// overheadBytes is an allowance for the manifest, signatures and gossip of one file.
	overheadBytes = 4096
	minLoadBytes  = 1 << 20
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
	return int64(len(s.Nodes)+2) * estimateLoadBytes(s)
}

func estimateLoadBytes(s *scenario.Scenario) int64 {
	return max(minLoadBytes, s.OfferedBytes()+int64(len(s.Files))*overheadBytes)
}

// NewScenario returns the demo for files, of which only the paths and sizes are used. Each relay
// makes a daily round trip, and halfway to the base meets one that is behind it.
func NewScenario(files []scenario.File) *scenario.Scenario {
	s := &scenario.Scenario{}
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
	addNode(StationName, scenario.RoleStation, "")
	kinds := []string{"drone", "snowmobile", "truck"}
	for number := range RelayCount {
		relay, kind := firstRelayIndex+number, kinds[number%len(kinds)]
		addNode(fmt.Sprintf("%s-%d", kind, number/len(kinds)+1), scenario.RoleRelay, kind)
		firstSeconds := float64(1+number) * scenario.Hour
		if number < destroyedRelayCount {
			addContact(firstSeconds, stationIndex, relay)
			s.Faults = append(s.Faults, scenario.Fault{
				TimeSeconds: (destroyedRelayCount + 0.5) * scenario.Hour, Node: relay, Kind: scenario.FaultDestroy,
			})
			continue
		}
		for day := range dayCount {
			departureSeconds := firstSeconds + float64(day)*scenario.Day
			addContact(departureSeconds, stationIndex, relay)
			if kind == "drone" {
				addContact(departureSeconds+3.25*scenario.Hour, relay, relay+1)
			}
			addContact(departureSeconds+6.5*scenario.Hour, relay, baseIndex)
		}
	}
	s.Sort()
	return s
}
