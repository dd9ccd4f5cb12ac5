package simulator_test

import (
	"reflect"
	"slices"
	"testing"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/scenariotest"
)

func TestMeteredLinkCarriesOnlyWhatItPermits(t *testing.T) {
	for name, test := range map[string]struct {
		minPriority                          scenario.Priority
		maxBytes, minLinkBytes, maxLinkBytes int64
	}{
		"urgent files":       {scenario.PriorityUrgent, 0, 1e6, 1.1e6},
		"no file":            {scenario.PriorityNone, 0, 1, 20e3},
		"budget for one":     {scenario.PriorityBulk, 3e6, 1e6, 1.1e6},
		"budget for both":    {scenario.PriorityBulk, 7e6, 6e6, 7e6},
		"budget for a hello": {scenario.PriorityBulk, 5000, 1, 5000},
	} {
		t.Run(name, func(t *testing.T) {
			s := scenariotest.NewBuilder().AddFile(0, 5).AddFile(0, 1).AddContact(10, 100, "station", "base").
				AddContact(1000, 100, "station", "truck").AddContact(2000, 100, "truck", "base").Build()
			s.Files[1].Priority = scenario.PriorityUrgent
			s.Contacts, s.MeteredContacts = s.Contacts[1:], []scenario.MeteredContact{{Contact: s.Contacts[0], MinPriority: test.minPriority, MaxBytes: test.maxBytes}}
			directory := t.TempDir()
			if err := s.Save(directory); err != nil {
				t.Fatal(err)
			}
			loaded, err := scenario.Load(directory)
			if err != nil || !reflect.DeepEqual(loaded, s) {
				t.Fatalf("the scenario loads as %+v with the error %v, expected %+v", loaded, err, s)
			}
			result := runOperations(t, loaded, scenario.Operations{})
			if result.DeliveredFiles != 2 || result.MeteredBytes < test.minLinkBytes || result.MeteredBytes > test.maxLinkBytes {
				t.Errorf("%d files arrived and the link carried %d bytes, expected 2 and %d to %d", result.DeliveredFiles, result.MeteredBytes, test.minLinkBytes, test.maxLinkBytes)
			}
		})
	}
}

// The first 256 pending files travel alone, and later ones become members of bundles.
func TestMeteredLinkCarriesFilesBehindABacklog(t *testing.T) {
	for name, test := range map[string]struct {
		priority      scenario.Priority
		offerSeconds  float64
		maxBytes      int64
		expectedCount int
	}{
		"a bundle closes during the contact": {scenario.PriorityNormal, 200, 0, 3},
		"urgent files travel alone":          {scenario.PriorityUrgent, 50, 2.5e6, 2},
	} {
		t.Run(name, func(t *testing.T) {
			const backlogCount = 256
			b := scenariotest.NewBuilder().AddContact(100, 900, "station", "base").AddContact(2000, 10, "truck", "base")
			for range backlogCount {
				b.AddFile(0, 1)
			}
			s := b.AddFile(test.offerSeconds, 1).AddFile(test.offerSeconds, 1).AddFile(test.offerSeconds, 1).Build()
			for index := range s.Files {
				if s.Files[index].Priority = test.priority; index < backlogCount {
					s.Files[index].Priority = scenario.PriorityBulk
				}
			}
			s.Contacts, s.MeteredContacts = s.Contacts[1:], []scenario.MeteredContact{{Contact: s.Contacts[0], MinPriority: test.priority, MaxBytes: test.maxBytes}}
			if result := runOperations(t, s, scenario.Operations{}); result.DeliveredFiles != test.expectedCount {
				t.Errorf("%d files arrived over the link, expected %d", result.DeliveredFiles, test.expectedCount)
			}
		})
	}
}

func TestVehicleLinkNeitherDelaysACallAtTheBaseNorEarnsCredit(t *testing.T) {
	s := scenariotest.NewBuilder().AddFile(0, 10).AddContact(0, 100, "station", "truck").AddContact(3*scenario.Hour+300, 100, "truck", "base").
		AddContact(5*scenario.Hour, 100, "station", "truck").Build()
	linked := s.AddHourlyLinks(0, 10e6)
	call := s.Contacts[1]
	if !slices.ContainsFunc(linked.MeteredContacts, func(c scenario.MeteredContact) bool {
		return c.StartSeconds < call.StartSeconds && c.EndSeconds > call.EndSeconds
	}) {
		t.Fatalf("none of the links %+v covers the call at the base", linked.MeteredContacts)
	}
	result := runOperations(t, linked, scenario.Operations{})
	checkLatency(t, result.ByteP99, call.StartSeconds+10)
	if result.MeteredBytes == 0 || result.VehicleContactSeconds > 300 {
		t.Errorf("the link carried %d bytes and the truck had %g s of contacts, expected some bytes and at most 300 s", result.MeteredBytes, result.VehicleContactSeconds)
	}
}
