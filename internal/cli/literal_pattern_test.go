package cli

import (
	"io"
	"strings"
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

func TestRequestChangesRefuseAPatternWithoutAName(t *testing.T) {
	for _, arguments := range [][]string{{"cancel", "/"}, {"expedite", "./"}, {"expedite", "--standing", "/"}} {
		command := newRequestCommand()
		command.SetArgs(append(arguments, "-d", t.TempDir()))
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "has no name") {
			t.Errorf("request %q returned %v, expected an error about the pattern", arguments, err)
		}
	}
}
