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
	"one with a link that is up at the end": {
		"0 CONN 1 2 up\n200000 CONN 1 2 down\n200010 CONN 2 3 up\n200500 C M1 1 3 1k\n",
		"0 200000 node-1 node-2 8 5;200010 200500 node-2 node-3 8 5;", "ended with the last event: 1",
	},
	"one with repeated events": {
		"0 CONN 1 2 down\n5 CONN 1 2 up\n6 CONN 2 1 up\n100000 CONN 1 2 down\n100020 CONN 1 2 up\n100030 CONN 1 2 down\n",
		"5 100000 node-1 node-2 8 5;100020 100030 node-1 node-2 8 5;", "already in that state ignored: 2",
	},
	"one with two interfaces and leading zeros": {
		"0 CONN n00 01 up wifi\n2 CONN 0 1 up bt\n4 CONN 0 1 down bt\n9 C M1 0 1 5\n", "0 9 node-0 node-1 8 5;", "prefixes removed",
	},
	"dtnsim2 with a link that is up at the end": {
		"@0 1 <-> 2 up\n@10 2 <-> 3 up\n@200000 1 <-> 2 down\n",
		"0 200000 node-1 node-2 8 5;10 200000 node-2 node-3 8 5;", "ended with the last event: 1",
	},
	"dtnsim2 with many lost events": {
		strings.Repeat("@1 1 <-> 2 up\n", 101) + "@9000 2 <-> 1 up\n@9060 1 <-> 2 down\n@9100 2 <-> 3 up\n@900000 2 <-> 3 down\n",
		"9000 9060 node-2 node-1 8 5;", "over a day omitted because the trace has lost events: 1",
	},
	"hdtn with unequal light times, both rate keys and a 64-bit node": {
		`{"contacts": [{"source": 1, "dest": 18446744073709551615, "endTime": 90, "rateBitsPerSec": 0, "rate": 3, "owlt": 1},
			{"source": 18446744073709551615, "dest": 1, "endTime": 90, "rate": 3, "owlt": 3}]}`,
		"0 90 node-1 node-18446744073709551615 8 4000;", "an unlimited one",
	},
	"ion with a reset reference time": {"@ +500\n@ 0\nadd contact +1 +9 1 2 125000\nq\na contact +1 +9 2 3 5", "1 9 node-1 node-2 1 5;", "after q"},
	"ion with changes and deletions": {
		"a contact +0 +9 1 2 5\na contact +10 +19 1 2 5\na contact +0 +9 2 3 5\na contact +10 +19 2 3 5\na range +0 +9 1 2 1\n" +
			"c contact +0 1 2 250000\nd contact +10 1 2\nd contact * 2 3\nd range +0 1 2\nd contact +0 2 1\nd contact -1 1 1",
		"0 9 node-1 node-2 2 5;", "that is not in the plan ignored: 2",
	},
	"ion with a contact that never ends": {
		"a contact +5 -1 1 2 125000\na contact +10 +60 2 3 125000\na contact 0 +90 1 3 5", "5 60 node-1 node-2 1 5;10 60 node-2 node-3 1 5;", "hypothetical",
	},
	"ion with asymmetric ranges": {
		"a range +0 +99 2 1 5\na range +0 +99 1 2 1\na contact +0 +99 1 2 125000", "0 99 node-1 node-2 1 6000;", "made two-way",
	},
	"ion with several spellings of a number": {
		"a contact +0 +010 01 0x10 125000\na contact +20 +30 0.16 1 125000\na contact +40 +50 1 4294967298 125000",
		"0 8 node-1 node-16 1 5;20 30 node-16 node-1 1 5;40 50 node-1 node-1-2 1 5;", "octal",
	},
	"ion with overlapping contacts": {"a contact +10 +20 1 2 125000\na contact +5 +11 1 2 5", "10 20 node-1 node-2 1 5;", "overlap an earlier one"},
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
	options.Base, options.Stations = "3", []string{"01"}
	for text, expectedError := range map[string]string{
		"a contact +0 +9 1 3 5 2":                        `the confidence is "2"`,
		"a contact +0 +9 1 08 5":                         `the node is "08"`,
		"a contact +0 -1 1 3 5":                          "--end",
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
