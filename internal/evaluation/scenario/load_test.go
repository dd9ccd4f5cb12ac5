package scenario

import (
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

const contactsHeader = "start_s,end_s,node_a,node_b,mbit_s\n"

var sampleFiles = map[string]string{
	"nodes.csv":    "name,role,kind,disk_bytes\nb,base,,2000000000000\ns,station,,5000\nr,relay,drone,7000\n",
	"contacts.csv": contactsHeader + "2400,3000,r,b,8\n1200,1500,s,r,12.5\n",
	"files.csv":    "time_s,station,path,size_bytes,priority\n9,s,\"a,b\",100,\n3,s,c,0,urgent\n",
	"faults.csv":   "time_s,node,fault,duration_s,value\n5,r,clock_skew,,-60\n",
}

func loadSample(t *testing.T, overrides map[string]string) (*Scenario, error) {
	t.Helper()
	directory, files := t.TempDir(), maps.Clone(sampleFiles)
	maps.Copy(files, overrides)
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return Load(directory)
}

var sampleScenario = &Scenario{
	Nodes:    []Node{{"b", RoleBase, "", 2e12, Rates{}}, {"s", RoleStation, "", 5000, Rates{}}, {"r", RoleRelay, "drone", 7000, Rates{}}},
	Contacts: []Contact{{1200, 1500, 1, 2, 12.5, 5, 0}, {2400, 3000, 2, 0, 8, 5, 0}},
	Files:    []File{{3, 1, "c", 0, ContentRandom, PriorityUrgent, 2, 0, 0}, {9, 1, "a,b", 100, ContentRandom, PriorityNormal, 2, 0, 0}},
	Faults:   []Fault{{5, 2, FaultClockSkew, 0, -60}},
}

func TestLoadReadsSpreadsheetForms(t *testing.T) {
	plain := sampleFiles["contacts.csv"]
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(plain, ",", "\t"))
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"plain":                     plain,
		"byte order mark and CRLF":  "\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n"),
		"UTF-16 with tabs":          utf16,
		"title and blank rows":      "Season plan,,,,\n,,,,\n" + plain + "\n,,,,\n",
		"decimal comma":             "sep=;\nstart_s;end_s;node_a;node_b;mbit_s\n2.400;3.000;r;b;8\n1.200;1.500;s;r;12,5\n",
		"thousands and exponents":   contactsHeader + "\"2,400\",3E+03,r,b,8.0\n1 200,1'500,s,r,12.5\n",
		"reordered and capitalized": "Node A, Node B, Mbit_s, Note, Start_s, End_s\nR, B, 8, late, 2400, 3000\n s , r , 12.5,, 1200, 1500",
	} {
		t.Run(name, func(t *testing.T) {
			if loaded, err := loadSample(t, map[string]string{"contacts.csv": text}); err != nil || !reflect.DeepEqual(loaded, sampleScenario) {
				t.Errorf("Load = %+v, %v, expected %+v", loaded, err, sampleScenario)
			}
		})
	}
}

func TestLoadNamesTheCause(t *testing.T) {
	const filesHeader = "time_s,station,path,size_bytes\n"
	for _, test := range []struct{ fileName, text, expectedError string }{
		{"nodes.csv", "name,role\nb,base\n", "missing: disk_bytes"},
		{"nodes.csv", "name,role,disk_bytes\ns,station,1\n", "has 0 bases"},
		{"nodes.csv", "name,role,disk_bytes\nb,base,1\nb,station,1\n", `line 3: name "b" is not unique`},
		{"contacts.csv", "title\n" + contactsHeader + "\n0,9,s,x,1\n", `line 4: node_b "x" is not in nodes.csv`},
		{"contacts.csv", contactsHeader + "9,0,s,r,1\n", "end_s 0 is before start_s 9"},
		{"contacts.csv", contactsHeader + "0,9,s,r,1\n8,20,r,s,1\n", "overlap"},
		{"contacts.csv", contactsHeader + "0,9,s,r,12,5\n", "the row has 6 cells"},
		{"contacts.csv", contactsHeader + "0,NaN,s,r,1\n", `end_s "NaN" is not a number`},
		{"contacts.csv", "start_s;end_s;node_a;node_b;mbit_s\n0;9;s;r;1,250\n", `mbit_s "1,250" is ambiguous`},
		{"files.csv", filesHeader + "0,s,../x,1\n", `path is "../x"`},
		{"files.csv", filesHeader + "0,r,x,1\n", "has the role relay"},
		{"files.csv", filesHeader + "0,s,x,1.5\n", "expected an integer"},
		{"faults.csv", "time_s,node,fault\n0,r,melt\n", `fault is "melt"`},
		{"faults.csv", "time_s,node,fault\n0,r,rollback\n", "value is empty"},
	} {
		t.Run(test.expectedError, func(t *testing.T) {
			_, err := loadSample(t, map[string]string{test.fileName: test.text})
			if err == nil || !strings.Contains(strings.SplitN(err.Error(), test.fileName, 2)[1], test.expectedError) {
				t.Errorf("Load of %q returned %v, expected %q", test.text, err, test.expectedError)
			}
		})
	}
}

// FuzzLoad checks that whatever loads is unchanged by Save and Load.
func FuzzLoad(f *testing.F) {
	f.Add(sampleFiles["nodes.csv"], sampleFiles["contacts.csv"], sampleFiles["files.csv"], sampleFiles["faults.csv"])
	f.Fuzz(func(t *testing.T, nodes, contacts, files, faults string) {
		loaded, err := loadSample(t, map[string]string{"nodes.csv": nodes, "contacts.csv": contacts, "files.csv": files, "faults.csv": faults})
		if err != nil {
			return
		}
		directory := t.TempDir()
		if err := loaded.Save(directory); err != nil {
			t.Fatal(err)
		}
		if reloaded, err := Load(directory); err != nil || !reflect.DeepEqual(reloaded, loaded) {
			t.Errorf("Load after Save = %+v, %v, expected %+v", reloaded, err, loaded)
		}
	})
}
