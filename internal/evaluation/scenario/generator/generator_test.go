package generator

import (
	"cmp"
	"math"
	"os"
	"os/exec"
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

func TestOutputEqualsTheReferenceGenerator(t *testing.T) {
	const script = "../../../../../shared/scenarios/generate.py"
	_, statErr := os.Stat(script)
	if _, err := exec.LookPath("python3"); err != nil || statErr != nil {
		t.Skip("python3 or the reference generator is missing")
	}
	for _, name := range []string{"smoke", "dropout"} {
		directory := t.TempDir()
		if output, err := exec.CommandContext(t.Context(), "python3", script, name, directory, "--seed", "7").CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", script, err, output)
		}
		expected, err := scenario.Load(directory)
		if err != nil {
			t.Fatal(err)
		}
		actual := generatePreset(t, name, "")
		for _, s := range []*scenario.Scenario{actual, expected} { // rows with equal times may be in any order
			slices.SortFunc(s.Files, func(a, b scenario.File) int { return cmp.Compare(a.Path, b.Path) })
			slices.SortStableFunc(s.Faults, func(a, b scenario.Fault) int { return a.Node - b.Node })
			slices.SortStableFunc(s.Contacts, func(a, b scenario.Contact) int { return cmp.Or(a.NodeA-b.NodeA, a.NodeB-b.NodeB) })
		}
		isEqual := []bool{
			slices.Equal(actual.Nodes, expected.Nodes), slices.Equal(actual.Contacts, expected.Contacts),
			slices.Equal(actual.Files, expected.Files), slices.Equal(actual.Faults, expected.Faults),
		}
		if slices.Contains(isEqual, false) {
			t.Errorf("%s: equality of nodes, contacts, files and faults is %v", name, isEqual)
		}
	}
}

func TestEveryPresetIsAValidScenario(t *testing.T) {
	for _, name := range ListPresets() {
		generated, directory := generatePreset(t, name, smallWorkload), t.TempDir()
		if err := generated.Save(directory); err != nil {
			t.Fatal(err)
		}
		if loaded, err := scenario.Load(directory); err != nil || !reflect.DeepEqual(loaded, generated) {
			t.Errorf("%s does not load as it was generated: %v", name, err)
		}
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
		"\nofered_days = 3":              "line 2: unknown key ofered_days",
		"\n":                             "is empty",
		"relay_bytes = 'large'":          `invalid size "large"`,
		"offered_days = '3'":             "found string in",
		"extends = “smoke”":              "use ASCII quotes",
		"[[groups]]\n[[Groups]]":         `line 2: key "Groups" is spelled`,
		"extends = 'mars'":               `unknown preset "mars"`,
		"files_per_day = 10":             "outside min_file_bytes",
		"files_per_day = 2000000000":     "files_per_day is 2000000000",
		"weekly_loss = nan":              "weekly_loss is NaN",
		"vehicles.drone.mbit_s = [9, 1]": "vehicles.drone.mbit_s is [9 1]",

		"groups = [{ kind = 'drone', count = 1, route = ['station', 'pole'] }]": `group 1: route has "pole"`,
	} {
		if _, err := ParseDescription(text); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("ParseDescription(%q) returned %v, expected %q", text, err, expectedError)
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
