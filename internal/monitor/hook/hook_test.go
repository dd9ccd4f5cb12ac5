package hook

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestVariablesArriveUninterpreted(t *testing.T) {
	const value = "a b; $(touch injected) `id`\n\xff"
	directory := t.TempDir()
	command := Command{Arguments: []string{"sh", "-c", `printf %s "$VALUE" > output`}, Directory: directory, Timeout: time.Minute}
	if err := command.Run(t.Context(), map[string]string{"VALUE": value}); err != nil {
		t.Fatal(err)
	}
	if output, err := os.ReadFile(filepath.Join(directory, "output")); string(output) != value {
		t.Errorf("the hook received %q (error %v), expected %q", output, err, value)
	}
}

func TestErrorNamesTheCauseAndOnlyTheLogHasTheOutput(t *testing.T) {
	const password = "hunter2"
	for name, test := range map[string]struct {
		arguments    []string
		timeout      time.Duration
		expectedText string
	}{
		"exit status":              {[]string{"sh", "-c", "echo hunter2 >&2; exit 7"}, time.Minute, "exit status 7"},
		"long stderr":              {[]string{"sh", "-c", "seq 100000 >&2; echo hunter2 >&2; exit 1"}, time.Minute, "exit status 1"},
		"timeout":                  {[]string{"./hunter2", "-c", "sleep 600 & wait"}, 50 * time.Millisecond, "timeout after 50ms"},
		"missing program":          {[]string{"./upload --password hunter2"}, time.Minute, "no such file"},
		"command line as one word": {[]string{"curl -u me:hunter2"}, time.Minute, "not found in $PATH"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			if err := os.Symlink("/bin/sh", filepath.Join(directory, password)); err != nil {
				t.Fatal(err)
			}
			var log strings.Builder
			command := Command{Arguments: test.arguments, Directory: directory, Timeout: test.timeout, Logger: slog.New(slog.NewTextHandler(&log, nil))}
			err := command.Run(t.Context(), nil)
			if err == nil || !strings.Contains(err.Error(), test.expectedText) || strings.Contains(err.Error(), password) {
				t.Errorf("Run(%q) = %.100v, expected an error with %q and without %q", test.arguments, err, test.expectedText, password)
			}
			if !strings.Contains(log.String(), password) || log.Len() > 2*maxStderrBytes {
				t.Errorf("Run(%q) logged %q, expected a short record with %q", test.arguments, log.String(), password)
			}
		})
	}
}
