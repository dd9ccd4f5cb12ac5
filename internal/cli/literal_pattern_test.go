package cli

import (
	"testing"

	"courier/internal/api"
)

func TestDestructiveCommandsRefuseAPatternWithoutAName(t *testing.T) {
	for pattern, isValid := range map[api.Path]bool{"/": false, "./": false, "//": false, ".//": false, "": true, "/camera/": true, "...": true} {
		if _, err := preferLiteralPattern(t.Context(), nil, pattern); (err == nil) != isValid {
			t.Errorf("preferLiteralPattern(%q) returned %v, expected it to be valid: %t", pattern, err, isValid)
		}
	}
}
