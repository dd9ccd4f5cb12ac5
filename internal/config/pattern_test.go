package config

import (
	"strings"
	"testing"
)

func TestPatternMeansWhatItsAuthorMeant(t *testing.T) {
	watch := Watch{Directory: "/data/sds/"}
	for text, test := range map[string]struct{ matched, unmatched string }{
		"events":            {"2027/events/a", "events2/a"},
		"events/":           {"2027/events/a", "a"},
		"/events":           {"events/a", "2027/events/a"},
		"./events":          {"events/a", "2027/events/a"},
		"/2027/events":      {"2027/events/a", "events/a"},
		"/data":             {"data/a", "a"},
		"/data/sds/scratch": {"scratch/a", "2027/scratch/a"},
		`\[NEW\]`:           {"[NEW]/a", "N/a"},
		`\!important`:       {"!important", "important"},
		"*.[0-9a-f]":        {"a/b.7", "a/b.x"},
		"*.HH{Z,N}.*":       {"XX..HHN.D", "XX..HHE.D"},
		"**/raw/*.jpg":      {"a/b/raw/c.jpg", "raw/a/c.jpg"},
		"My Pictures":       {"My Pictures/a", "My"},
		"$RECYCLE.BIN":      {"$RECYCLE.BIN/a", "a"},
	} {
		pattern, err := watch.ParsePattern(text)
		if err != nil || !pattern.Matches(test.matched) || pattern.Matches(test.unmatched) {
			t.Errorf("ParsePattern(%q) = %+v, %v; expected it to match %q and not %q", text, pattern, err, test.matched, test.unmatched)
		}
	}
}

func TestAmbiguousPatternIsRefused(t *testing.T) {
	watch := Watch{Directory: "/data/sds"}
	for expected, texts := range map[string][]string{
		"negation":            {"!*.jpg"},
		"prefixes":            {"- *.log", "(?i)*.jpg"},
		"regular expressions": {`.*\.log$`, "a|b"},
		"brackets":            {"[NEW]", "[2024-old] photos", "a["},
		"braces":              {"{1234}", "*.{jpg, png}"},
		"separate":            {`scratch\old`, `scratch\*`},
		"space":               {"scratch "},
		"its own string":      {"*.log, *.bak", "*.log *.bak", "# logs"},
		"inside":              {"/data/other/x", "/mnt/disk/sds/scratch", "~/x", "../x", "/", ".", "a//b"},
	} {
		for _, text := range texts {
			if _, err := watch.ParsePattern(text); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("ParsePattern(%q) error = %v, expected it to contain %q", text, err, expected)
			}
		}
	}
}

func FuzzWatchPattern(f *testing.F) {
	f.Add(`/a/**/{b,c}[0-9]\[`, "a/x/b1[")
	f.Fuzz(func(t *testing.T, text, relativePath string) {
		pattern, err := (&Watch{Directory: "/data"}).ParsePattern(text)
		if err == nil && pattern.Matches(relativePath) && !pattern.Matches(relativePath+"/child") {
			t.Errorf("pattern %q matches %q and not its child", text, relativePath)
		}
	})
}
