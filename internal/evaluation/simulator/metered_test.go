package simulator_test

import (
	"reflect"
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
