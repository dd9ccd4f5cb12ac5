package history

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/unicode/norm"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// checkMatch returns whether pattern matches path at the station "north", and checks the prefilter.
func checkMatch(t *testing.T, pattern Pattern, path string) bool {
	t.Helper()
	id := manifest.FileID{Station: fleet.ComputeNodeID("north")}
	isMatch := pattern.matchesFile(id, path)
	if isMatch && !pattern.mayMatch(id.Station, []byte(path)) {
		t.Fatalf("the prefilter of %q rejects the matching path %q", pattern.matchers[0].text, path)
	}
	var filter PathFilter
	if filter.Add(AppendPathProbe(nil, path)); isMatch && !filter.PassesAny(pattern.ListProbes(id.Station)) {
		t.Fatalf("the probes of %q reject the matching path %q", pattern.matchers[0].text, path)
	}
	names := strings.Split(norm.NFC.String(path), "/")
	hasNames := func(required []string) bool {
		return !slices.ContainsFunc(required, func(name string) bool { return !slices.Contains(names, name) })
	}
	if required := pattern.listRequiredNames(); isMatch && required != nil && !slices.ContainsFunc(required, hasNames) {
		t.Fatalf("the names %q of %q reject the matching path %q", required, pattern.matchers[0].text, path)
	}
	paths, texts := pattern.ListLiterals(id.Station)
	isInRange := paths == nil || slices.ContainsFunc(paths, func(r PathRange) bool { return r.First <= path && path < r.End })
	if isMatch && (!isInRange || texts != nil && !slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(path, text) })) {
		t.Fatalf("the literals %q and %q of %q reject the matching path %q", paths, texts, pattern.matchers[0].text, path)
	}
	return isMatch
}

func TestPatternsAndSearchesFindPaths(t *testing.T) {
	const photo, dayFile = "site/camera [2]/frame-0412.jpg", "sds/2027/HHZ.D/XX.S1..HHZ.D.2027.002"
	const never, bySearch, byPattern, byPath = 0, 1, 2, 3
	for path, expectedByText := range map[string]map[string]int{
		photo: {
			"0412": bySearch, "frame-04": bySearch, "camera [2]": byPath, "[2]/fra": bySearch, "/site/": byPath, "./" + photo: byPath, "*.jpg": byPath,
			"0413": never, "camera 2": never, "site/frame": never, "*.jp": never, "/frame-0412.jpg": bySearch,
			"north/" + photo: byPattern, "north/site": byPattern, "south/" + photo: never, "north/frame": never, "north": never,
			"base/delivered/north/" + photo: bySearch, `"north/site/camera [2]"`: bySearch,
		},
		dayFile: {
			"HHZ*002": bySearch, "HHZ*003": never, "*HHZ*002": byPath, "sds*S1*002": bySearch, "2027.00[12]": bySearch, "{BHZ,HHZ}.D.2027": bySearch,
			"north/sds/**/*.002": byPattern, "north/*.002": bySearch, "2027/**/XX*": bySearch,
		},
		"Zu\u0308rich/a":   {"Z\u00fcrich": byPath, "Zu\u0308rich": byPath, "Z?rich/*": byPath, "\u00fcri": bySearch, "Zurich": never},
		"Z\u00fcrich/a":    {"Zu\u0308rich": byPath, "north/Zu\u0308*": byPattern},
		"site/273\u212a/a": {"site/273K": byPath, "273K": byPath},
		"caf\xe9/a":        {`"caf\xe9/a"`: bySearch, "caf\xe9": byPath, "caf\xe8": never},
	} {
		for text, expected := range expectedByText {
			pattern, patternErr := ParsePattern(text)
			search, searchErr := ParseSearch(text)
			requireSuccess(t, patternErr, searchErr)
			for level, parsed := range map[int]Pattern{bySearch: search, byPattern: pattern, byPath: pattern.RestrictToPaths()} {
				if isMatch := checkMatch(t, parsed, path); isMatch != (level <= expected) {
					t.Errorf("%q at strictness %d matches %q = %t, expected %t", text, level, path, isMatch, !isMatch)
				}
			}
		}
	}
}

func TestPrefilterRejectsPathsWithoutLiteralText(t *testing.T) {
	const path = "sds/2027/XX/S042/H00.D/XX.S042..H00.D.2027.005"
	for _, text := range []string{"*[xyz]", "*[0-9][a-z]*", "*.[0-9][0-9][6-9]", "*{a,b}?", "[a-z][0-9]"} {
		pattern, err := ParseSearch(text)
		if err != nil || pattern.mayMatch(1, []byte(path)) {
			t.Errorf("the prefilter of %q passes %q (error %v)", text, path, err)
		}
	}
}

func TestAlternativesShareAPrefilterWhileItsStateHasBits(t *testing.T) {
	for prefixLength, expectedCount := range map[int]int{0: 1, 27: 2, 28: 3} {
		prefix := strings.Repeat("a", prefixLength)
		pattern, err := ParseSearch("*" + prefix + ".{jpg,png,tif}")
		requireSuccess(t, err)
		if count := len(pattern.matchers[0].prefilters); count != expectedCount {
			t.Errorf("a prefix of %d characters gives %d prefilters, expected %d", prefixLength, count, expectedCount)
		}
		for suffix, expected := range map[string]bool{".jpg": true, ".png": true, ".tif": true, ".jng": false, ".jpgx": false} {
			if mayMatch := pattern.mayMatch(1, []byte("site/"+prefix+suffix)); mayMatch != expected {
				t.Errorf("mayMatch(%q) = %t, expected %t", prefix+suffix, mayMatch, expected)
			}
		}
	}
}

func checkPrefilter(t *testing.T, text, path string) {
	search, _ := ParseSearch(text) // An invalid text has no matchers.
	pattern, _ := ParsePattern(text)
	for _, matcher := range append(search.matchers, pattern.matchers...) {
		checkMatch(t, Pattern{matchers: []pathMatcher{matcher}}, path)
	}
}

func TestPrefilterPassesEveryMatch(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	generateText := func(tokens ...string) (text string) {
		for range 1 + random.IntN(5) {
			text += tokens[random.IntN(len(tokens))]
		}
		return text
	}
	for range 5000 {
		text := generateText("a", "b", "/", "*", "**", "?", "[ab]", "[^a]", "{a,b/}", "{,a}", `\*`, `\a`, "]", ",", "é", "a/", `\/`, "[/]")
		search, searchErr := ParseSearch(text)
		pattern, patternErr := ParsePattern(text)
		requireSuccess(t, searchErr, patternErr)
		for _, matcher := range append(search.matchers, pattern.matchers...) {
			for range 20 {
				checkMatch(t, Pattern{matchers: []pathMatcher{matcher}}, generateText("a", "b", "/", "a/", "*", "]", ",", "é", "e\u0301", "\xa9"))
			}
		}
	}
}

func FuzzPrefilter(f *testing.F) {
	f.Add("**/{a,b}*.[0-9]?", "x/b.1é")
	f.Add(strings.Repeat("?", 70), strings.Repeat("a", 70))
	f.Add(strings.Repeat("{a,b}", 6), "bbbbbb")
	f.Fuzz(checkPrefilter)
}
