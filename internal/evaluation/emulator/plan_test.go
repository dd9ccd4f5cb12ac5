package emulator

import (
	"testing"

	"courier/internal/evaluation/scenario"
)

func TestOnlyContactsThatOverlapAtANodeShareAContactGroup(t *testing.T) {
	sessions := planSessions(&scenario.Scenario{Nodes: make([]scenario.Node, 4), Contacts: []scenario.Contact{
		{StartSeconds: 0, EndSeconds: 1000, NodeA: 0, NodeB: 1},
		{StartSeconds: 0, EndSeconds: 100, NodeA: 2, NodeB: 0},
		{StartSeconds: 200, EndSeconds: 300, NodeA: 2, NodeB: 3},
		{StartSeconds: 305, EndSeconds: 400, NodeA: 3, NodeB: 2}, // before the previous cut is noticed
		{StartSeconds: 500, EndSeconds: 600, NodeA: 2, NodeB: 1},
	}})
	if len(sessions[2]) != 3 || len(sessions[3]) != 1 {
		t.Fatalf("nodes 2 and 3 have %d and %d sessions, expected 3 and 1", len(sessions[2]), len(sessions[3]))
	}
	outer, inner := sessions[0][0].contactGroup, sessions[3][0].contactGroup
	if len(outer.contacts) != 3 || len(inner.contacts) != 2 {
		t.Errorf("the contact groups have %d and %d contacts, expected 3 and 2", len(outer.contacts), len(inner.contacts))
	}
	for index, expected := range []*contactGroupPlan{outer, inner, outer} {
		if sessions[2][index].contactGroup != expected {
			t.Errorf("session %d of node 2 is in the wrong contact group", index)
		}
	}
	if endSeconds := sessions[3][0].endSeconds; endSeconds != 400+silenceSeconds {
		t.Errorf("the session of node 3 ends at %v s, expected %v s", endSeconds, 400+silenceSeconds)
	}
}
