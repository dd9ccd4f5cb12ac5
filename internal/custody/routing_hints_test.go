package custody

import (
	"errors"
	"math"
	"reflect"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

func TestRoutingHintsSurviveEncodingAndARestart(t *testing.T) {
	for name, hint := range map[string]Hint{
		"trips":         &Trips{[]Trip{{7, 100, 0, 900}, {0, 200, 0, 0}}},
		"stay account":  &StayAccount{CreditSeconds: 310, SignalledAt: 12},
		"backlog order": &BacklogOrder{IsNewestFirst: true, BacklogEnd: 1_800_000_000},
		"uplink":        &Uplink{BytesPerSecond: 12e6, IsUp: true, ChangedAt: 55},
		"plan":          &Plan{5, -3, []fleet.NodeID{1, 2, 3}, []PlannedContact{{0, 60, [2]uint16{0, 2}, 1e6}, {40, 0, [2]uint16{2, 1}, 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			record, err := DecodeRecord(newRecord(1, Version{Incarnation{1, 1}, 1}, hint, nil).Encode())
			if err != nil {
				t.Fatal(err)
			}
			restarted := NewLedger(1, 2, nil)
			restarted.Merge(record)
			if restored := restarted.GetHint(1, hint.Kind(), Chunk{}); !reflect.DeepEqual(restored, hint) {
				t.Errorf("the next run has %+v, expected %+v", restored, hint)
			}
		})
	}
}

func TestLargestPlanFitsARecord(t *testing.T) {
	plan := &Plan{Nodes: make([]fleet.NodeID, MaxPlannedNodeCount)}
	for index := range int32(MaxPlannedContactCount) {
		plan.Contacts = append(plan.Contacts, PlannedContact{index * 200, 1 << 28, [2]uint16{MaxPlannedNodeCount - 1, 200}, math.MaxUint32})
	}
	if _, err := DecodeRecord(newRecord(1, Version{Incarnation{1, 1}, 1}, plan, nil).Encode()); err != nil {
		t.Error(err)
	}
}

func TestPlanWithInvalidEndsIsRefused(t *testing.T) {
	for _, ends := range [][2]uint16{{0, 0}, {0, 2}} {
		plan := &Plan{Nodes: []fleet.NodeID{1, 2}, Contacts: []PlannedContact{{Ends: ends}}}
		if _, err := DecodeRecord(newRecord(1, Version{Incarnation{1, 1}, 1}, plan, nil).Encode()); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("decoding the ends %v returned %v, expected %v", ends, err, wire.ErrMalformed)
		}
	}
}
