package hook

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestVariablesArriveUninterpreted(t *testing.T) {
	const value = "a b; $(touch injected) `id`\n\xff"
	directory := t.TempDir()
	command := Command{[]string{"sh", "-c", `printf %s "$VALUE" > output`}, directory, time.Minute}
	if err := command.Run(t.Context(), map[string]string{"VALUE": value}); err != nil {
		t.Fatal(err)
	}
	if output, err := os.ReadFile(filepath.Join(directory, "output")); string(output) != value {
		t.Errorf("the hook received %q (error %v), expected %q", output, err, value)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for name, test := range map[string]struct {
		arguments    []string
		timeout      time.Duration
		expectedText string
	}{
		"exit status":     {[]string{"sh", "-c", "echo no uplink >&2; exit 7"}, time.Minute, `exit status 7; stderr: "no uplink"`},
		"long stderr":     {[]string{"sh", "-c", "seq 100000 >&2; exit 1"}, time.Minute, `100000"`},
		"timeout":         {[]string{"sh", "-c", "sleep 600 & wait"}, 50 * time.Millisecond, "timeout after 50ms"},
		"missing program": {[]string{"./absent"}, time.Minute, "no such file"},
	} {
		t.Run(name, func(t *testing.T) {
			err := Command{test.arguments, t.TempDir(), test.timeout}.Run(t.Context(), nil)
			if err == nil || !strings.Contains(err.Error(), test.expectedText) || len(err.Error()) > 2*maxStderrBytes {
				t.Errorf("Run(%q) = %v, expected a short error containing %q", test.arguments, err, test.expectedText)
			}
		})
	}
}
