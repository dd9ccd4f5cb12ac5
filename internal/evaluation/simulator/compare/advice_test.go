package compare_test

import (
	"slices"
	"strings"
	"testing"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/scenariotest"
	"courier/internal/evaluation/simulator/compare"
)

func TestAdviceNamesTheLimitingStationAndWhatEachSiteGains(t *testing.T) {
	// The feeder passes the junction every 2,000 s, but meets the carrier only every 20,000 s.
	b := scenariotest.NewBuilder().SetQuota("near", 1e6)
	var stops []scenario.Stop
	for start := 0.0; start < 100_000; start += 2000 {
		if start < 40_000 {
			b.AddFile(start, 1).AddFile(start, 9)
		}
		b.AddContact(start+100, 50, "station", "feeder").AddContact(start+1200, 50, "near", "carrier").AddContact(start+1500, 200, "carrier", "base")
		if int(start)%20_000 == 18_000 {
			b.AddContact(start+800, 200, "feeder", "carrier")
		}
		for node, offset := range map[int]float64{3: 500, 4: 900} {
			stops = append(stops, scenario.Stop{StartSeconds: start + offset, EndSeconds: start + offset + 50, Node: node, Site: "junction", MbitPerSecond: 8})
		}
	}
	s := b.Build()
	s.Nodes[2].Role, s.Stops = scenario.RoleStation, stops
	for index := 1; index < len(s.Files); index += 2 {
		s.Files[index].Station = 2
	}
	s.Sort()
	comparison, err := compare.Runner{}.ComparePolicies(t.Context(), s, []string{"utility"}, 2, func(*compare.Outcome) {})
	if err != nil {
		t.Fatal(err)
	}
	if sentence := comparison.Sizing.DescribeLimitingStation(); !strings.Contains(sentence, "is station: it offers 10% of all bytes and 100% of the slowest") {
		t.Errorf("the sentence is %q, expected it to name the station with the feeder", sentence)
	}
	table := comparison.Sizing.BuildSiteTable()
	for _, test := range []struct {
		site         string
		column       int
		expectedText string
	}{{"junction", 1, "(-9"}, {"junction", 2, "(-9"}, {"station", 2, "(-9"}, {"near", 2, "0%)"}, {"base", 2, "-"}, {"all sites", 3, "%)"}} {
		index := slices.IndexFunc(table, func(row []string) bool { return row[0] == test.site })
		if index < 0 || !strings.Contains(table[index][test.column], test.expectedText) {
			t.Errorf("the table %q lacks %q in column %d of %s", table, test.expectedText, test.column, test.site)
		}
	}
}

func TestAdviceTriesTheLimitingStationAmongBusierOnes(t *testing.T) {
	b, busyNames := scenariotest.NewBuilder(), []string{"north", "east", "south", "west"}
	for start := 0.0; start < 40_000; start += 2000 {
		for index, name := range busyNames {
			b.AddContact(start+100*float64(index), 50, name, "carrier")
		}
		b.AddContact(start+1500, 200, "carrier", "base")
	}
	s := b.AddFile(0, 1).AddFile(0, 1).AddContact(30_000, 50, "station", "van").AddContact(31_000, 50, "van", "base").Build()
	for index := range s.Nodes {
		if slices.Contains(busyNames, s.Nodes[index].Name) {
			s.Nodes[index].Role, s.Files[1].Station = scenario.RoleStation, index
		}
	}
	s.Sort()
	comparison, err := compare.Runner{}.ComparePolicies(t.Context(), s, []string{"utility"}, 1, func(*compare.Outcome) {})
	if err != nil {
		t.Fatal(err)
	}
	advice := comparison.Outcomes[0].Advice
	if first := advice.Sites[0]; advice.LimitingStation != "station" || first.Site != "station" || *first.Gateway > advice.ByteP99/10 || first.Depot != nil {
		t.Errorf("the advice is %+v, expected a gateway at the station with one call to save nine tenths of byte_p99", advice)
	}
}
