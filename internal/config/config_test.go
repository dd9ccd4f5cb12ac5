package config

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

func TestParseAcceptsEditorVariants(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("quota = \"1.5TB\"\r\n")
	if err != nil {
		t.Fatal(err)
	}
	for name, document := range map[string]string{
		"no final newline":         `quota = "1.5TB"`,
		"byte order mark and CRLF": "\uFEFFquota = \"1.5TB\"\r\n",
		"UTF-16":                   utf16,
		"spaces and lower case":    "\tquota=' 1.5 tb ' # comment\n",
		"integer":                  "quota = 1_500_000_000_000\n",
	} {
		t.Run(name, func(t *testing.T) {
			settings, err := Parse(FileName, []byte(document))
			if err != nil || settings.Quota != 1.5e12 {
				t.Errorf("Parse(%q) = quota %d, error %v; expected 1.5 TB", document, settings.Quota, err)
			}
		})
	}
}

func TestParseErrorNamesLineAndKey(t *testing.T) {
	for line, expected := range map[string]string{
		`qouta = "2TB"`:                  `unknown key "qouta"`,
		`quota = "1,5TB"`:                "comma is ambiguous",
		`quota = 2TB`:                    "quota = 2TB",
		`quota = -5`:                     "quota",
		`quota = "99EB"`:                 `invalid size "99EB"`,
		`peers = ["truck"]`:              `peers: invalid address "truck"`,
		`peers = "a:1"`:                  "expected a list",
		`listen = ":70000"`:              "listen: invalid address",
		`discovery = "no"`:               `discovery = "no"`,
		`loss_tolerance = 300`:           "loss_tolerance: 300 is outside",
		`policy = "fastest"`:             "policy: ",
		`quota = “2TB”`:                  "U+201C",
		`loss_tolerance = "3"`:           "expected int, found string",
		`log_level = "loud"`:             "log_level",
		"output_directory = \"caf\xe9\"": "UTF-8",
	} {
		_, err := Parse(FileName, []byte("# comment\n\n"+line+"\n"))
		if err == nil || !strings.HasPrefix(err.Error(), "courier.toml:3: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) error = %v, expected line 3 and %q", line, err, expected)
		}
	}
}

func TestParseRefusesTwoSpellingsOfAKey(t *testing.T) {
	for document, expected := range map[string]string{
		"quota = '1TB'\nQuota = '1GB'":                           `courier.toml:2: key "Quota" is spelled "quota" on line 1`,
		"[[watch]]\ndirectory = 'a'\n[[Watch]]\ndirectory = 'b'": `courier.toml:3: key "Watch" is spelled "watch" on line 1`,
	} {
		if _, err := Parse(FileName, []byte(document)); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("Parse(%q) error = %v, expected %q", document, err, expected)
		}
	}
}

func TestIndexKeyLinesCountsArrayTables(t *testing.T) {
	lines := indexKeyLines([]byte("a = 1\n[[w]]\nb = 1\n[[w]]\nb = 2\n[[w.r]]\nc = 3\n"))
	for key, expected := range map[string]int{"a": 1, "w[0].b": 3, "w[1]": 4, "w[1].b": 5, "w[1].r[0].c": 7} {
		if lines[key] != expected {
			t.Errorf("line of %s = %d, expected %d", key, lines[key], expected)
		}
	}
}

func TestWriteThenLoadKeepsSettings(t *testing.T) {
	directory, settings := t.TempDir(), Default()
	settings.Quota, settings.Discovery, settings.Peers = 123456789, false, []string{"127.0.0.1:9"}
	if err := Write(directory, settings); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(directory)
	if err != nil || loaded.Quota != settings.Quota || loaded.Discovery || len(loaded.Peers) != 1 || loaded.Listen != settings.Listen {
		t.Errorf("Load = %+v, %v; expected %+v", loaded, err, settings)
	}
}

func TestDurationSet(t *testing.T) {
	for text, expected := range map[string]time.Duration{"90s": 90 * time.Second, "1h 30m": 90 * time.Minute, "1.5d": 36 * time.Hour} {
		var parsed Duration
		if err := parsed.Set(text); err != nil || parsed.Duration != expected {
			t.Errorf("Set(%q) = %v, %v; expected %v", text, parsed, err, expected)
		}
	}
	for _, text := range []string{"", "30", "-1s", "d", "1h2d", "200000d"} {
		if err := new(Duration).Set(text); err == nil {
			t.Errorf("Set(%q) succeeded, expected an error", text)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte("quota = \"2TB\"\npeers = [\"a:1\"]\nloss_tolerance = 99\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := Parse(FileName, content); err != nil && !strings.HasPrefix(err.Error(), FileName+":") {
			t.Errorf("error %q does not name the file", err)
		}
	})
}
