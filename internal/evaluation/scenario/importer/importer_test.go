package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/simulator/bound"
)

var defaultOptions = Options{MbitPerSecond: 8, RateFactor: 1, DiskBytes: 1e15, FileCount: 20}

// samples list each expected contact as: start, end, nodes, Mbit/s, round trip.
var samples = map[string]struct{ text, expectedContacts, expectedNote string }{
	"ion": {
		"a range +0 +900 1 2 3\n@ +100\n@ +100\na contact +0 +10 1 2 1000000 # fast\na contact +5 +20 2 1 500000\na contact -1 -1 1 1 0\n",
		"200 220 node-1 node-2 6 6000;", "unequal rates",
	},
	"ion with dates": {
		"@ 2026/03/01-01:00:00\r\na contact +0 2026/03/01-01:01:00 1.1 2 125000 0.5\r\n",
		"3600 3660 node-1-1 node-2 1 5;", "confidence below 1",
	},
	"hdtn": {
		`{"contacts": [{"source": 1, "dest": 2, "endTime": 9, "rateBitsPerSec": 2000000, "owlt": 1}, {"source": 2, "dest": 3, "startTime": 5, "endTime": 8}]}`,
		"0 9 node-1 node-2 2 2000;5 8 node-2 node-3 8 5;", "one-way contacts made two-way: 2",
	},
	"one with overlapping contacts": {
		"1.5 CONN p1 p2 up\n2 C M1 p1 p2 1k\n3 CONN 2 1 UP\n4 CONN 1 2 down\n9 CONN 1 2 down\n",
		"1.5 9 node-1 node-2 8 5;", "message events ignored: 1",
	},
	"dtnsim2 with a lost event": {
		"@1 1 <-> 2 up\n@9000 2 <-> 1 up\n@9060 1 <-> 2 down\n",
		"9000 9060 node-2 node-1 8 5;", "up events without a down event omitted: 1",
	},
	"dieselnet": {
		strings.Repeat("00:00:00:00:00:0A 00:00:00:00:00:0B 01:00:00 5000000 72.5 42.4 true\n", 2),
		"3600 3605 node-00-00-00-00-00-0a node-00-00-00-00-00-0b 8 5;", "repeated rows omitted: 1",
	},
}

func importText(t *testing.T, text string, options Options) (*scenario.Scenario, []string, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Import(path, options)
}

func requireLoadable(t *testing.T, s *scenario.Scenario) {
	t.Helper()
	directory := t.TempDir()
	if err := s.Save(directory); err != nil {
		t.Fatal(err)
	}
	if _, err := scenario.Load(directory); err != nil {
		t.Fatal(err)
	}
}

func TestImportConvertsEachFormat(t *testing.T) {
	for name, sample := range samples {
		t.Run(name, func(t *testing.T) {
			s, notes, err := importText(t, sample.text, defaultOptions)
			if err != nil {
				t.Fatal(err)
			}
			var contacts strings.Builder
			for _, c := range s.Contacts {
				fmt.Fprintf(&contacts, "%g %g %s %s %g %g;", c.StartSeconds, c.EndSeconds, s.Nodes[c.NodeA].Name, s.Nodes[c.NodeB].Name, c.MbitPerSecond, c.RTTMilliseconds)
			}
			if contacts.String() != sample.expectedContacts || !strings.Contains(strings.Join(notes, "\n"), sample.expectedNote) {
				t.Errorf("Import gave %q with notes %q, expected %q with %q", &contacts, notes, sample.expectedContacts, sample.expectedNote)
			}
		})
	}
}

func TestImportNamesTheCause(t *testing.T) {
	options := defaultOptions
	options.Base, options.Stations = "3", []string{"1"}
	for text, expectedError := range map[string]string{
		"hello":                                          "no contacts in any of the formats",
		"\na contact +0 soon 1 3 5":                      `line 2: the time is "soon"`,
		"a contact +0 2026/01/01-00:00:00 1 3 5":         "mixes dates with relative times",
		"a contact +0 +9 1 2 5":                          `the base "3" has no contact`,
		"a contact +5 +9 1 2 5\na contact +0 +4 2 3 5":   "no sequence of contacts leads",
		"{\"contacts\": [\n{,}]}":                        "line 2: invalid JSON",
		`{"contacts": [{"source": 1, "endTime": -1e3}]}`: "contacts[0]: endTime",
	} {
		if _, _, err := importText(t, text, options); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("Import(%q) returned %v, expected %q", text, err, expectedError)
		}
	}
}

func TestThirdPartyDataImportsWithAFiniteBound(t *testing.T) {
	paths, _ := filepath.Glob("../../../../../shared/data/[pt]*/*")
	if len(paths) == 0 {
		t.Skip("../shared/data is missing")
	}
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.Contains(path, "LICENSE") }) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			s, _, err := Import(path, defaultOptions)
			if err != nil {
				t.Fatal(err)
			}
			requireLoadable(t, s)
			if bound.New(s).FindByteQuantile(0.99).IsInfinite() {
				t.Error("the bound of byte_p99 is infinite")
			}
		})
	}
}

func FuzzImport(f *testing.F) {
	for _, sample := range samples {
		f.Add(sample.text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if s, _, err := importText(t, text, defaultOptions); err == nil {
			requireLoadable(t, s)
		}
	})
}
