package exporter

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/evaluation/scenario"
	"courier/internal/fleet"
)

func TestExportKeepsTheHoursOfTheDayAndOmitsFilesThatCannotArrive(t *testing.T) {
	getTime := func(hour int) time.Time { return time.Date(2027, 1, 5, hour, 0, 0, 0, time.UTC) }
	station, relay := api.ContactEnd{Name: "A.b", Role: "station"}, api.ContactEnd{Name: "a_b", Role: "relay", Kind: "drone"}
	record := Record{
		Period: api.Period{Since: getTime(-100), Until: getTime(12)},
		Status: api.Status{Name: "base", Role: "base", QuotaBytes: 9, Fleet: []api.Member{{Name: "A.b", Role: "station", QuotaBytes: 7}}},
		Contacts: []api.LoggedContact{
			{Nodes: [2]api.ContactEnd{station, relay}, StartedAt: getTime(11), DurationSeconds: 7200, MbitPerSecond: 8, RateSource: api.RateEstimated},
		},
	}
	for _, file := range []api.File{
		{ID: "late", Station: "A.b", AcceptedAt: getTime(10)},
		{ID: "delivered", Station: "A.b", SizeBytes: 300, SavedBytes: 100, Priority: "bulk", AcceptedAt: getTime(8), DeliveredAt: getTime(12)},
		{Station: "A.b", State: fleet.FileRefused},
	} {
		record.AddFile(file)
	}
	exported, notes, err := Export(record)
	expected := &scenario.Scenario{
		Nodes: []scenario.Node{
			{Name: "base", Role: "base", DiskBytes: 9}, {Name: "a-b", Role: "station", DiskBytes: 7}, {Name: "a-b-x", Role: "relay", Kind: "drone", DiskBytes: 2e12},
		},
		Contacts: []scenario.Contact{{StartSeconds: 11 * scenario.Hour, EndSeconds: 12 * scenario.Hour, NodeA: 1, NodeB: 2, MbitPerSecond: 8, RTTMilliseconds: 5}},
		Files: []scenario.File{
			{TimeSeconds: 8 * scenario.Hour, Station: 1, Path: "delivered", SizeBytes: 300, Content: "random", Priority: "bulk", LossTolerance: 2, CompressionRatio: 1.5},
		},
	}
	if err != nil || !reflect.DeepEqual(exported, expected) || len(notes) != 4 {
		t.Errorf("Export = %+v, %q, %v; expected %+v and notes on the origin, the quota, the rate and the late file", exported, notes, err, expected)
	}
}

func TestExportAssumesARateForAParkedRelay(t *testing.T) {
	start := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	exported, notes, err := Export(Record{
		Period: api.Period{Until: start.Add(time.Hour)},
		Status: api.Status{Name: "base", Role: "base"},
		Contacts: []api.LoggedContact{{
			Nodes:     [2]api.ContactEnd{{Name: "ridge", Role: "station"}, {Name: "parked", Role: "relay"}},
			StartedAt: start, DurationSeconds: 420, RateSource: api.RateLowerBound,
		}},
	})
	if err != nil {
		t.Fatal(err)
	}
	if rate := exported.Contacts[0].MbitPerSecond; rate != 100 || !strings.Contains(strings.Join(notes, "\n"), "given 100 Mbit/s") {
		t.Errorf("the open contact has %g Mbit/s and the notes are %q, expected 100 Mbit/s in both", rate, notes)
	}
}
