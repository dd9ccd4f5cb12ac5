package generator

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"courier/internal/evaluation/scenario"
)

const smallWorkload = "\nfiles_per_day = 5\nbytes_per_day = '50MB'\n"

func generatePreset(t *testing.T, name, overrides string) *scenario.Scenario {
	t.Helper()
	description, err := ParseDescription("extends = '" + name + "'" + overrides)
	if err != nil {
		t.Fatal(err)
	}
	return Generate(description, 7)
}

func requireLoadable(t *testing.T, generated *scenario.Scenario) {
	t.Helper()
	directory := t.TempDir()
	if err := generated.Save(directory); err != nil {
		t.Fatal(err)
	}
	if loaded, err := scenario.Load(directory); err != nil || !reflect.DeepEqual(loaded, generated) {
		t.Errorf("the scenario does not load as it was generated: %v", err)
	}
}

func TestEveryPresetIsAValidScenario(t *testing.T) {
	for _, name := range ListPresets() {
		t.Run(name, func(t *testing.T) { requireLoadable(t, generatePreset(t, name, smallWorkload)) })
	}
}

func TestAddedDroneChangesNoOtherTrip(t *testing.T) {
	description, err := ParseDescription("extends = 'weather'" + smallWorkload)
	if err != nil {
		t.Fatal(err)
	}
	describeOthers := func() (lines []string, contactCount int) {
		s := Generate(description, 7)
		for _, c := range s.Contacts {
			if name := s.Nodes[c.NodeB].Name; s.Nodes[c.NodeA].Role != scenario.RoleRelay && !strings.HasPrefix(name, "drone-1-11") {
				lines = append(lines, fmt.Sprintln(name, s.Nodes[c.NodeA].Name, c.StartSeconds, c.EndSeconds, c.MbitPerSecond))
			}
		}
		for _, file := range s.Files {
			lines = append(lines, fmt.Sprintln(file.Path, file.TimeSeconds, file.SizeBytes))
		}
		return lines, len(s.Contacts)
	}
	expected, previousCount := describeOthers()
	description.Groups[0].Count++
	if lines, contactCount := describeOthers(); !slices.Equal(lines, expected) || contactCount <= previousCount {
		t.Errorf("with an 11th drone there are %d contacts instead of %d, and equality of the other trips is %t", contactCount, previousCount, slices.Equal(lines, expected))
	}
}

func TestCircuitWithATimetablePassesItsDepotOneWay(t *testing.T) {
	s := generatePreset(t, "govan", smallWorkload+`weekly_loss = 0
depots = [{ site = "depot-a", disk_bytes = "8TB" }]
groups = [{ kind = "drone", count = 1, route = ["station", "depot-a", "base"], circuit = true, return_days = 2, departure_hours = [9] }]`)
	requireLoadable(t, s)
	previous := s.Contacts[0]
	for _, c := range s.Contacts {
		hour, gapDays := math.Mod(c.StartSeconds, scenario.Day)/scenario.Hour, (c.StartSeconds-previous.StartSeconds)/scenario.Day
		leg := s.Nodes[previous.NodeA].Name + " to " + s.Nodes[c.NodeA].Name
		isExpected := map[string]bool{"govan to at-depot-a": hour >= 9.5 && hour < 12, "at-depot-a to kessock": true, "kessock to govan": gapDays > 2}[leg]
		if c.NodeA != previous.NodeA && !isExpected {
			t.Errorf("the leg from %s takes %.1f days and ends at hour %.1f", leg, gapDays, hour)
		}
		previous = c
	}
	if depot := s.Nodes[len(s.Nodes)-1]; depot.DiskBytes != 8e12 || len(s.Contacts) < 20 {
		t.Errorf("the scenario has the depot %+v and %d contacts, expected 8 TB and at least 20", depot, len(s.Contacts))
	}
}

// listMeetings returns, by relay, the start times of the contacts with the node called name.
func listMeetings(s *scenario.Scenario, name string) map[int][]float64 {
	meetings := map[int][]float64{}
	for _, contact := range s.Contacts {
		if s.Nodes[contact.NodeA].Name == name {
			meetings[contact.NodeB] = append(meetings[contact.NodeB], contact.StartSeconds)
		}
	}
	return meetings
}

// TestFeatures counts the relays that show each preset's feature, and expects few of them in govan.
func TestFeatures(t *testing.T) {
	govan := generatePreset(t, "govan", smallWorkload+"weekly_loss = 0")
	for name, hasFeature := range map[string]func(s *scenario.Scenario, relay int, baseTimes []float64) bool{
		"route-change": func(_ *scenario.Scenario, _ int, times []float64) bool { return times[0] > 10*scenario.Day },
		"convoy": func(s *scenario.Scenario, relay int, times []float64) bool {
			return slices.Equal(times, listMeetings(s, baseName)[relay+1])
		},
		"shared": func(s *scenario.Scenario, relay int, _ []float64) bool {
			return listMeetings(s, "govan")[relay] != nil && listMeetings(s, "govan-2")[relay] != nil
		},
		"chain": func(s *scenario.Scenario, relay int, _ []float64) bool {
			return s.Nodes[relay].Kind == "truck" && listMeetings(s, stationName)[relay] == nil
		},
		"daylight": func(_ *scenario.Scenario, _ int, times []float64) bool {
			return !slices.ContainsFunc(times, func(seconds float64) bool { return math.Mod(seconds, scenario.Day) < 8*scenario.Hour })
		},
	} {
		countRelays := func(s *scenario.Scenario) (count int) {
			for relay, times := range listMeetings(s, baseName) {
				if hasFeature(s, relay, times) {
					count++
				}
			}
			return count
		}
		if count, govanCount := countRelays(generatePreset(t, name, smallWorkload+"weekly_loss = 0")), countRelays(govan); count < 12 || govanCount > 3 {
			t.Errorf("%d relays of %s and %d of govan show its feature, expected at least 12 and at most 3", count, name, govanCount)
		}
	}
}

func TestWeatherGroundsOnlyItsKinds(t *testing.T) {
	s := generatePreset(t, "govan", smallWorkload+"weather = [{ kinds = ['drone'], mean_clear_days = 0.1, mean_storm_days = 3000 }]")
	lastSeconds := map[string]float64{}
	for _, contact := range s.Contacts {
		lastSeconds[s.Nodes[contact.NodeB].Kind] = contact.EndSeconds
	}
	if lastSeconds["drone"] > scenario.Day || lastSeconds["truck"] < 27*scenario.Day {
		t.Errorf("last contacts by kind are %v, expected drones to stop on the first day and trucks to continue", lastSeconds)
	}
}

func TestParseDescriptionNamesTheCause(t *testing.T) {
	for text, expectedError := range map[string]string{
		"\nofered_days = 3":               "line 2: unknown key ofered_days",
		"\n":                              "is empty",
		"relay_bytes = 'large'":           `invalid size "large"`,
		"weather = { kinds = ['drone'] }": "expected a list of tables such as",
		"blackout_days = 3":               "expected a list such as [1, 2]",
		"offered_days = '3'":              "found string in",
		"extends = “smoke”":               "use ASCII quotes",
		"[[groups]]\n[[Groups]]":          `line 2: key "Groups" is spelled`,
		"extends = 'mars'":                `unknown preset "mars"`,
		"files_per_day = 10":              "outside min_file_bytes",
		"files_per_day = 2000000000":      "files_per_day is 2000000000",
		"depots = [{ site = 'base' }]":    "already has",
		"weekly_loss = nan":               "weekly_loss is NaN",
		"vehicles.drone.mbit_s = [9, 1]":  "vehicles.drone.mbit_s is [9 1]",

		"groups = [{ kind = 'drone', count = 1, route = ['station', 'pole'] }]": `group 1: route has "pole"`,
	} {
		if _, err := ParseDescription(text); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("ParseDescription(%q) returned %v, expected %q", text, err, expectedError)
		}
	}
}

func TestParseDescriptionRefusesConflicts(t *testing.T) {
	formatGroup := func(keys string) string {
		return "groups = [{ kind = 'drone', count = 1, route = ['station', 'base'], " + keys + " }]\n"
	}
	const daylight = "vehicles.drone.operating_hours = [9, 16]"
	for _, test := range []struct{ text, expectedError string }{
		{formatGroup("departure_hours = [10, 6]") + daylight, "departure_hours has 6"},
		{formatGroup("departure_hours = [16]") + daylight, "departure_hours has 16"},
		{formatGroup("disk_bytes = -1"), "group 1: disk_bytes"},
		{formatGroup("change_day = 3"), "new_route and change_day"},
		{formatGroup("new_route = ['station', 'camp']"), "new_route and change_day"},
		{formatGroup("new_route = ['station', 'camp'], change_day = 28"), "change_day starts on day 28"},
		{formatGroup("new_route = ['station', 'camp'], change_day = 3, shared = true") + "station_count = 2", "shared needs"},
		{formatGroup("circuit = true") + "depots = [{ site = 'camp' }]", `depots.site is "camp", which no route visits`},
		{"groups = [{ kind = 'drone', count = 1, route = ['station', 'camp'] }]", "no routes connect"},
		{"depots = [{ site = 'camp', disk_bytes = -1 }]", "depots.disk_bytes"},
		{"station_bytes = -1", "station_bytes"},
		{"relay_bytes = 0", "relay_bytes"},
		{"base_bytes = '9EB'", "base_bytes"},
		{"min_file_bytes = -1", "min_file_bytes"},
		{"dropout_day = 40", "dropout_day starts on day 40"},
		{"blackout_days = [30, 35]", "blackout_days starts on day 30"},
		{"blackout_days = [5, 5]", "blackout_days is [5 5]"},
		{"weather = [{ mean_clear_days = 3, mean_storm_days = 1 }]", "weather.kinds is empty"},
	} {
		if _, err := ParseDescription(test.text); err == nil || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("ParseDescription(%q) returned %v, expected %q", test.text, err, test.expectedError)
		}
	}
}

func FuzzParseDescription(f *testing.F) {
	for _, name := range ListPresets() {
		text, err := ReadPreset(name)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if description, err := ParseDescription(text); err == nil && description == nil {
			t.Error("ParseDescription returned neither a description nor an error")
		}
	})
}
