package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestExecuteExitCodesAndMessages(t *testing.T) {
	t.Setenv(nodeDirectoryVariable, "")
	t.Chdir(t.TempDir())
	for path, content := range map[string]string{"node/courier.toml": "\nqouta = 1\n", "a/x": "1", "b/x": "2"} {
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for commandLine, expected := range map[string]struct {
		exitCode int
		output   string
	}{
		"--version":                        {0, "courier version "},
		"completion bash":                  {0, "complete -o default"},
		"__complete wait --until c":        {0, "contact-done"},
		"completion tcsh":                  {2, `unknown command "tcsh"`},
		"sned":                             {2, "send"},
		"config chek":                      {2, `unknown command "chek"`},
		"status":                           {2, nodeDirectoryVariable},
		"status -d node --jsno":            {2, "unknown flag"},
		"status -d node":                   {1, "not running"},
		"status -d typo":                   {1, `directory "typo" does not exist`},
		"wait -d node":                     {2, `"until" not set`},
		"wait -d node --until done":        {2, "contact-done"},
		"files -d node --since 01/02/2027": {2, "expected a date"},
		"config check -d node":             {1, `courier.toml:2: unknown key "qouta"`},
		"config check -d unmounted":        {1, "mount"},
		"send -d node":                     {2, "at least 1 arg"},
		"send -d node --priority high a":   {2, "urgent"},
		"send -d node -n --root b a":       {2, "outside --root"},
		"send -d node -n a/x b/x":          {1, "same path"},
		"send -d node -n a a":              {0, "would offer 1 file"},
		"send -d node -n --root . .":       {0, "would offer 2 files (2 B), 1 skipped"},
	} {
		var output strings.Builder
		exitCode := Execute(t.Context(), strings.Fields(commandLine), &output, &output)
		if exitCode != expected.exitCode || !strings.Contains(output.String(), expected.output) {
			t.Errorf("courier %s: exit code %d, output %q; expected %d and %q", commandLine, exitCode, &output, expected.exitCode, expected.output)
		}
	}
}

func TestOnlyHelpAllShowsResearchOptions(t *testing.T) {
	for command, option := range map[string]string{"": "scorecard", "simulate --death-oracle": "--death-oracle", "run": "--policy"} {
		for flag, isExpected := range map[string]bool{"--help": false, "--help-all": true} {
			var output strings.Builder
			exitCode := Execute(t.Context(), append(strings.Fields(command), flag), &output, &output)
			if isShown := strings.Contains(output.String(), option); exitCode != 0 || isShown != isExpected {
				t.Errorf("courier %s %s: exit code %d, shows %s = %t; expected 0 and %t", command, flag, exitCode, option, isShown, isExpected)
			}
		}
	}
}

func TestEveryCommandTakesHelpAll(t *testing.T) {
	for _, command := range []string{"status", "connect", "relay", "relay mark", "init node"} {
		var output strings.Builder
		if exitCode := Execute(t.Context(), append(strings.Fields(command), "--help-all"), &output, &output); exitCode != 0 || !strings.Contains(output.String(), "courier "+command) {
			t.Errorf("courier %s --help-all: exit code %d, output %q; expected 0 and its help", command, exitCode, &output)
		}
	}
}
