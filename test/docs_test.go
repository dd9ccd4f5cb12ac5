package test

import (
	"cmp"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"courier/internal/cli/clitest"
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

func TestEveryWarningCodeAndMetricIsDocumented(t *testing.T) {
	var warningCodes, metricNames []string
	for path, source := range readFiles(t, "../internal", ".go") {
		if !strings.HasSuffix(path, "_test.go") {
			warningCodes = append(warningCodes, findSubmatches(`(?:(?:New|Add)(?:Warning|Fault)\(|\bcode[A-Z]\w* += )"(\w+)"`, source)...)
			metricNames = append(metricNames, findSubmatches(`\.write(?:Gauge|Counter|Age)\("(\w+)"`, source)...)
		}
	}
	checkDocumented(t, "monitoring.md", warningCodes)
	checkDocumented(t, "monitoring.md", metricNames)
}

func TestDeploymentGuideEnrollsAFleet(t *testing.T) {
	t.Parallel()
	runScript(t, t.TempDir(), readShellBlocks(t, "../docs/deployment.md", "Enroll the fleet"))
}

// readFiles returns the text of the files below root that have suffix, by path.
func readFiles(t *testing.T, root, suffix string) map[string]string {
	t.Helper()
	texts := map[string]string{}
	requireSuccess(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, suffix) {
			texts[path] = readText(t, path)
		}
		return err
	}))
	return texts
}

func readPages(t *testing.T) map[string]string {
	t.Helper()
	pages := readFiles(t, "../docs", ".md")
	pages["../README.md"] = readText(t, "../README.md")
	pages["../journal/README.md"] = readText(t, "../journal/README.md")
	return pages
}

// listAnchors returns the fragments that GitHub derives from the headings of a page.
func listAnchors(page string) []string {
	anchors := findSubmatches(`(?m)^#+ (.+)$`, strings.ToLower(page))
	for index, heading := range anchors {
		anchors[index] = strings.ReplaceAll(regexp.MustCompile(`[^\w -]`).ReplaceAllString(heading, ""), " ", "-")
	}
	return anchors
}

func TestEveryRelativeLinkResolves(t *testing.T) {
	for pagePath, page := range readPages(t) {
		for _, link := range findSubmatches(`(?:\]\(|src=")([^:)"\s]+)[)"]`, page) {
			relativePath, anchor, hasAnchor := strings.Cut(link, "#")
			target := filepath.Join(filepath.Dir(pagePath), cmp.Or(relativePath, filepath.Base(pagePath)))
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s: %v", pagePath, link, err)
			} else if hasAnchor && !slices.Contains(listAnchors(readText(t, target)), anchor) {
				t.Errorf("%s links to %s, but %s has no such heading", pagePath, link, target)
			}
		}
	}
}

// A page writes a test of test/ as `TestName`, and any other as `package.TestName`
// or, with its path below internal/, as `base/store.TestName`.
func TestEveryNamedTestExists(t *testing.T) {
	sources := readFiles(t, "../internal", "_test.go")
	maps.Copy(sources, readFiles(t, "../test", "_test.go"))
	maps.Copy(sources, readFiles(t, "../bench", "_test.go"))
	exists := map[string]bool{}
	for path, source := range sources {
		for _, name := range findSubmatches(`(?m)^func (\w+)\(`, source) {
			exists[strings.TrimPrefix(filepath.Base(filepath.Dir(path))+"."+name, "test.")] = true
			exists[strings.TrimPrefix(filepath.Dir(path), "../internal/")+"."+name] = true
		}
	}
	for pagePath, page := range readPages(t) {
		for _, name := range findSubmatches("`((?:[\\w/]+\\.)?(?:Test|Fuzz)[A-Z]\\w*)`", page) {
			if !exists[name] {
				t.Errorf("%s names %s, which does not exist", pagePath, name)
			}
		}
	}
}
