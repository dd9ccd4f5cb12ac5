package history

import (
	"testing"

	"courier/internal/format/manifest"
)

func TestGlobDistinguishesBytesThatAreNotUTF8(t *testing.T) {
	for _, test := range []struct {
		pattern, path string
		isExpected    bool
	}{
		{"\xf1\xe5\\[1\\].jpg", "\xf1\xe5[1].jpg", true},
		{"\xf1\xe5\\[1\\].jpg", "\xe7\xe0[1].jpg", false},
		{"\x95\\\\1", "\x94\\1", false},
		{"\xf1*", "\xe7\xe0", false},
		{"\xf1*", "\uFFFD", false},
		{"\xf1?.jpg", "\xf1\xe5.jpg", true},
	} {
		pattern, err := ParsePattern(test.pattern)
		requireSuccess(t, err)
		if isMatch := pattern.mayMatch(1, []byte(test.path)) && pattern.matchesFile(manifest.FileID{}, test.path); isMatch != test.isExpected {
			t.Errorf("pattern %q matches %q: %t, expected %t", test.pattern, test.path, isMatch, test.isExpected)
		}
	}
}
