// Package scenariotest builds small scenarios for tests.
package scenariotest

import (
	"fmt"
	"slices"
	"testing"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/generator"
)

// Builder builds a scenario whose links move 1 MB a second. It has the nodes "base" and "station";
// any other name adds a relay.
type Builder struct{ scenario scenario.Scenario }

// NewBuilder returns a builder without contacts, files or faults.
func NewBuilder() *Builder {
	b := &Builder{}
	for _, role := range []scenario.Role{scenario.RoleBase, scenario.RoleStation} {
		index := b.ensureNode(string(role))
		b.scenario.Nodes[index].Role = role
	}
	return b
}

func (b *Builder) ensureNode(name string) int {
	if index := slices.IndexFunc(b.scenario.Nodes, func(node scenario.Node) bool { return node.Name == name }); index >= 0 {
		return index
	}
	b.scenario.Nodes = append(b.scenario.Nodes, scenario.Node{Name: name, Role: scenario.RoleRelay, DiskBytes: 1e12})
	return len(b.scenario.Nodes) - 1
}

// SetQuota sets the disk size of a node.
func (b *Builder) SetQuota(name string, megabytes int64) *Builder {
	index := b.ensureNode(name)
	b.scenario.Nodes[index].DiskBytes = megabytes * 1e6
	return b
}

// AddContact links two nodes from startSeconds for durationSeconds.
func (b *Builder) AddContact(startSeconds, durationSeconds float64, nameA, nameB string) *Builder {
	b.scenario.Contacts = append(b.scenario.Contacts, scenario.Contact{
		StartSeconds: startSeconds, EndSeconds: startSeconds + durationSeconds, NodeA: b.ensureNode(nameA), NodeB: b.ensureNode(nameB), MbitPerSecond: 8,
	})
	return b
}

// AddFile offers a file to the station.
func (b *Builder) AddFile(seconds float64, megabytes int64) *Builder {
	b.scenario.Files = append(b.scenario.Files, scenario.File{
		TimeSeconds: seconds, Station: b.ensureNode("station"), Path: fmt.Sprint("file-", len(b.scenario.Files)), SizeBytes: megabytes * 1e6,
		Content: scenario.ContentRandom, Priority: scenario.PriorityNormal, LossTolerance: scenario.DefaultLossTolerance,
	})
	return b
}

// AddFault adds a fault.
func (b *Builder) AddFault(seconds float64, name string, kind scenario.FaultKind, durationSeconds, value float64) *Builder {
	b.scenario.Faults = append(b.scenario.Faults, scenario.Fault{
		TimeSeconds: seconds, Node: b.ensureNode(name), Kind: kind, DurationSeconds: durationSeconds, Value: value,
	})
	return b
}

// Build returns the scenario.
func (b *Builder) Build() *scenario.Scenario {
	b.scenario.Sort()
	return &b.scenario
}

// Generate returns the scenario of a fleet description in TOML.
func Generate(t testing.TB, descriptionText string, seed uint32) *scenario.Scenario {
	t.Helper()
	description, err := generator.ParseDescription(descriptionText)
	if err != nil {
		t.Fatal(err)
	}
	return generator.Generate(description, seed)
}
