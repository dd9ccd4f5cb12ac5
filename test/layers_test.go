package test

import (
	"go/parser"
	"go/token"
	"path"
	"strings"
	"testing"
)

// readLayerDepths maps each package in the design page's table to its row, counting from 1 at the top.
func readLayerDepths(t *testing.T) map[string]int {
	t.Helper()
	_, section, _ := strings.Cut(readText(t, "../docs/design.md"), "## Packages")
	depths := map[string]int{}
	for row, packages := range findSubmatches(`(?m)^\|[^|]*\|([^|]*)\|`, section) {
		for _, name := range findSubmatches("`([\\w/]+)`", packages) {
			depths[name] = row + 1
		}
	}
	return depths
}

// findLayerDepth returns the row of the longest listed prefix of directory, or 0 if there is none.
func findLayerDepth(depths map[string]int, directory string) int {
	for directory != "." && depths[directory] == 0 {
		directory = path.Dir(directory)
	}
	return depths[directory]
}

func TestEveryImportFollowsTheLayers(t *testing.T) {
	const packagePattern = `(?:\.\.|courier)/internal/([\w/]+)`
	depths := readLayerDepths(t)
	for path, source := range readFiles(t, "../internal", ".go") {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		importer := findSubmatches(packagePattern, path)[0]
		if findLayerDepth(depths, importer) == 0 {
			t.Fatalf("the table in docs/design.md lacks package %s", importer)
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.ImportsOnly)
		requireSuccess(t, err)
		for _, declaration := range file.Imports {
			for _, imported := range findSubmatches(packagePattern, declaration.Path.Value) {
				if findLayerDepth(depths, imported) < findLayerDepth(depths, importer) {
					t.Errorf("%s imports %s, expected only packages of its own layer and below", path, imported)
				}
			}
		}
	}
}
