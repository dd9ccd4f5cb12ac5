package custody

import (
	"encoding/hex"
	"testing"

	"courier/internal/format/manifest"
)

func TestRequestRecordsKeepTheirReleasedEncodings(t *testing.T) {
	first, second := NewIDSet(manifest.FileID{Station: 1, Epoch: 2, Sequence: 3}), NewIDSet(manifest.FileID{Station: 1, Epoch: 4, Sequence: 5})
	for _, test := range []struct {
		hint     Hint
		expected string
	}{
		{&Request{Station: 1, Expedite: first, Resend: second}, "140000000101020000000102030102000000010405"},
		{&ResendQueries{Station: 1, Queries: []ResendQuery{{first, []byte("s"), []byte("b")}}}, "1c0000000101010200000001020301730162"},
		{&StandingPatterns{Recipient: 1, SourceDigest: []byte("d"), Patterns: []StandingPattern{{6, []byte("s")}}}, "1e00000001016401000000060173"},
		{&PatternMatches{Station: 1, Files: first}, "1f000000010102000000010203"},
	} {
		if actual := hex.EncodeToString(test.hint.appendTo([]byte{byte(test.hint.Kind())})); actual != test.expected {
			t.Errorf("kind %d is encoded as %s, expected %s", test.hint.Kind(), actual, test.expected)
		}
	}
}
