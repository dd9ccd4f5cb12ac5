package test

import (
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"courier/internal/clitest"
	"courier/internal/config"
)

func checkDocumented(t *testing.T, page string, names []string) {
	t.Helper()
	document, err := os.ReadFile("../docs/" + page)
	if err != nil || len(names) == 0 {
		t.Fatalf("check %d names against %s: %v", len(names), page, err)
	}
	for _, name := range names {
		if !strings.Contains(string(document), "`"+name+"`") {
			t.Errorf("docs/%s does not mention `%s`", page, name)
		}
	}
}

func TestEveryConfigurationKeyIsDocumented(t *testing.T) {
	var keys []string
	for field := range reflect.TypeFor[config.Config]().Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		keys = append(keys, key)
	}
	checkDocumented(t, "configuration.md", keys)
}

func TestEveryCommandIsDocumented(t *testing.T) {
	var commands []string
	for _, match := range regexp.MustCompile(`(?m)^  ([a-z]+)  `).FindAllStringSubmatch(clitest.MustRun(t, "--help"), -1) {
		if match[1] != "help" {
			commands = append(commands, match[1])
		}
	}
	checkDocumented(t, "cli.md", commands)
}

func TestDeploymentGuideEnrollsAFleet(t *testing.T) {
	t.Parallel()
	runScript(t, t.TempDir(), readShellBlocks(t, "../docs/deployment.md", "Enroll the fleet"))
}
