package audit

import (
	"slices"
	"strings"
	"testing"

	"courier/internal/evaluation/scenario"
)

func TestChecker(t *testing.T) {
	file := File{Path: "station/a", ID: "id-a", SizeBytes: 10, SHA256: "aa", ModTimeNanos: 5}
	deliverModified := func(modify func(*File)) Event {
		modified := file
		modify(&modified)
		return Event{Node: "base", Delivered: &modified}
	}
	reportStatus := func(node string, status Status) Event { return Event{Node: node, Status: &status} }
	reportPieces := func(count int) Event {
		return Event{Node: "relay", Inventory: &Inventory{PieceCounts: map[string]int{file.ID: count}}}
	}
	injectFault := func(node string, kind scenario.FaultKind) Event { return Event{Node: node, Fault: &Fault{Kind: kind}} }
	findPayload := func(sizeBytes int64) Event { return Event{Node: "relay", Disk: &Disk{PayloadBytes: sizeBytes}} }
	reportBundle := func(count int) Event {
		return Event{Node: "relay", Inventory: &Inventory{PieceCounts: map[string]int{"bundle": count}}}
	}
	reportCarrier := func(id string) Event { return Event{Node: "station", Carriers: Carriers{id: {"unknown", file.ID}}} }
	delivery := Event{Node: "base", Delivered: &file}
	replica, finalTree := Event{Node: "member", Replica: &file}, Event{Node: "member", FinalTree: true}
	sameID := File{Path: "station/b", ID: file.ID}

	for name, test := range map[string]struct {
		events            []Event
		expectedViolation string
	}{
		"delivery, ack and reclamation": {[]Event{
			reportPieces(4), delivery, reportStatus("station", Status{DeliveredFiles: 1}), reportPieces(0), findPayload(0),
		}, ""},
		"reused ID":            {[]Event{{Node: "station", Offered: &sameID}, {Node: "station", Accepted: &sameID}}, "has the ID"},
		"wrong content":        {[]Event{deliverModified(func(f *File) { f.SHA256 = "bb" })}, "SHA-256 bb"},
		"wrong mtime":          {[]Event{deliverModified(func(f *File) { f.ModTimeNanos = 6 })}, "mtime 6"},
		"unknown path":         {[]Event{deliverModified(func(f *File) { f.Path = "x" })}, "never offered"},
		"second delivery":      {[]Event{delivery, delivery}, "delivered again"},
		"replica":              {[]Event{delivery, reportStatus("base", Status{DeliveredFiles: 1}), replica, finalTree}, ""},
		"second replica":       {[]Event{delivery, replica, replica}, "delivered again"},
		"wrong replica":        {[]Event{delivery, {Node: "member", Replica: deliverModified(func(f *File) { f.SHA256 = "bb" }).Delivered}}, "SHA-256 bb"},
		"missing replica":      {[]Event{injectFault("member", scenario.FaultCrash), delivery, reportStatus("base", Status{DeliveredFiles: 1}), finalTree}, "0 of the 1"},
		"ack before delivery":  {[]Event{reportStatus("relay", Status{DeliveredFiles: 1})}, "are acked"},
		"quota exceeded":       {[]Event{reportStatus("relay", Status{UsedBytes: 101})}, "quota of 100"},
		"source lost in crash": {[]Event{injectFault("station", scenario.FaultCrash), reportStatus("station", Status{})}, "retention"},
		"source lost in wipe":  {[]Event{injectFault("station", scenario.FaultWipe), reportStatus("station", Status{})}, ""},
		"evicted piece":        {[]Event{reportPieces(4), reportPieces(3)}, "3 pieces"},
		"evicted bundle":       {[]Event{reportBundle(4), reportBundle(3), delivery, reportCarrier("bundle")}, "relay dropped pieces of bundle"},
		"acked bundle":         {[]Event{reportBundle(4), delivery, reportBundle(0), reportCarrier("bundle")}, ""},
		"replaced bundle":      {[]Event{reportCarrier("bundle"), reportBundle(4), reportBundle(0), reportCarrier("other")}, ""},
		"corrupt piece":        {[]Event{reportPieces(4), injectFault("relay", scenario.FaultCorrupt), reportPieces(3)}, ""},
		"payload without ack":  {[]Event{delivery, reportStatus("relay", Status{PendingFiles: 1}), findPayload(10)}, ""},
		"prefix without ack":   {[]Event{reportStatus("relay", Status{UsedBytes: 10}), findPayload(10)}, ""},
		"payload after ack":    {[]Event{delivery, reportStatus("relay", Status{DeliveredFiles: 1}), findPayload(10)}, "reclamation"},
		"pending after ack": {[]Event{
			delivery, reportStatus("relay", Status{PendingFiles: 1, DeliveredFiles: 1}), findPayload(0),
		}, "reclamation"},
	} {
		t.Run(name, func(t *testing.T) {
			checker := NewChecker([]scenario.Node{
				{Name: "base", Role: scenario.RoleBase, DiskBytes: 100},
				{Name: "member", Role: scenario.RoleBase, DiskBytes: 100},
				{Name: "station", Role: scenario.RoleStation, DiskBytes: 100},
				{Name: "relay", Role: scenario.RoleRelay, DiskBytes: 100},
			})
			for _, event := range slices.Concat([]Event{{Node: "station", Offered: &file}, {Node: "station", Accepted: &file}}, test.events) {
				checker.CheckEvent(event)
			}
			violations := checker.ListViolations()
			if len(violations) != min(1, len(test.expectedViolation)) || !strings.Contains(strings.Join(violations, ""), test.expectedViolation) {
				t.Errorf("ListViolations() = %q, expected only %q", violations, test.expectedViolation)
			}
		})
	}
}
