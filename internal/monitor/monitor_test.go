package monitor

import (
	"reflect"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/identity"
)

func TestDescribeDeparture(t *testing.T) {
	done, busy := api.Contact{Peer: "base", Done: true}, api.Contact{Peer: "drone"}
	fault := api.Warning{Severity: api.SeverityFault, Message: "disk\nerror"}
	for expected, status := range map[string]api.Status{
		"no contact":                                {},
		"done with base: everything is on disk":     {Contacts: []api.Contact{done}, Warnings: []api.Warning{api.NewWarning("clock_skew", "skew")}},
		"transferring with drone, up to 3 min left": {Contacts: []api.Contact{done, busy}},
		`fault: disk\nerror`:                        {Contacts: []api.Contact{done}, Warnings: []api.Warning{fault}},
	} {
		if message := describeDeparture(status, 3*time.Minute).Message; message != expected {
			t.Errorf("message for %+v = %q, expected %q", status.Contacts, message, expected)
		}
	}
}

// transmitHealth returns what a peer decodes from a published report.
func transmitHealth(health *custody.Health) (record *custody.Record, err error) {
	ledger := custody.NewLedger(1, 1, zeroSigner{})
	ledger.Publish(health)
	for published := range ledger.Records() {
		record, err = custody.DecodeRecord(published.Encode())
	}
	return record, err
}

type zeroSigner struct{}

func (zeroSigner) Sign([]byte) []byte { return make([]byte, 64) }

func TestBacklogSurvivesGossip(t *testing.T) {
	expected := api.Backlog{
		PendingFiles: 300_000, PendingBytes: 12e12, UnprotectedFiles: 3, UnprotectedBytes: 4, ExposedFiles: 5, ExposedBytes: 6, RefusedFiles: 7,
		OldestPendingAt: convertToTime(1.8e9), BaseNewsAt: convertToTime(1.7e9), DaysUntilFull: new(2.5),
	}
	record, err := transmitHealth(&custody.Health{SoftwareVersion: "0.1.0+3f9c2a1", Backlog: encodeBacklog(expected)})
	if err != nil {
		t.Fatal(err)
	}
	if actual := decodeBacklog(record.Body.(*custody.Health).Backlog); !reflect.DeepEqual(*actual, expected) {
		t.Errorf("backlog = %+v, expected %+v", actual, expected)
	}
	t.Logf("a station's report has %d bytes", record.SizeBytes())
}

func TestHealthWithUnsafeLabelsIsRejected(t *testing.T) {
	for _, health := range []*custody.Health{
		{SoftwareVersion: "\x1b[2J"},
		{SoftwareVersion: "1", WarningCodes: []string{"caf\xe9"}},
		{SoftwareVersion: "1", WarningCodes: []string{"quota_low", "quota_low"}},
	} {
		if _, err := transmitHealth(health); err == nil {
			t.Errorf("%+v was decoded, expected an error", health)
		}
	}
}

func TestClockWarningFollowsTheLastRoundTrip(t *testing.T) {
	const base, station, relay = 1, 2, 3
	for name, test := range map[string]struct {
		hours         []fleet.Time // of alternate visits to the base and the station
		expectedCount int
	}{
		"clocks agree":    {[]fleet.Time{10, 11, 12}, 0},
		"station behind":  {[]fleet.Time{10, 1, 12}, 1},
		"station ahead":   {[]fleet.Time{10, 99, 12}, 1},
		"since corrected": {[]fleet.Time{10, 99, 12, 13, 14}, 0},
	} {
		var visits []custody.Visit
		for index, hour := range test.hours {
			visits = append(visits, custody.Visit{Peer: []fleet.NodeID{base, station}[index%2], Start: hour * 3600})
		}
		snapshot := fleetSnapshot{self: base, nodes: map[fleet.NodeID]nodeRecords{
			base:  {certificate: &identity.Certificate{Name: "base"}, profile: custody.Profile{Visits: []custody.Visit{{Peer: relay}}}},
			relay: {profile: custody.Profile{Visits: visits}},
		}}
		if warnings := snapshot.listClockWarnings(); len(warnings) != test.expectedCount {
			t.Errorf("%s: warnings = %v, expected %d", name, warnings, test.expectedCount)
		}
	}
}
