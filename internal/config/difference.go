package config

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

var commentPattern = regexp.MustCompile(`(?m)^(#.*)?\n`)

// FormatChanges is [Format] without comments, and so without the keys that have their default value.
func FormatChanges(settings Config) (string, error) {
	document, err := Format(settings)
	return commentPattern.ReplaceAllString(document, ""), err
}

// DescribePatch returns the keys and watches of document that the [Patch] in content removes, and those that it
// adds, as lines that start with "-" and "+".
func DescribePatch(document string, content []byte) (string, error) {
	current, err := Parse("reported settings", []byte(document))
	if err != nil {
		return "", err
	}
	patch, err := ParsePatch("patch", content)
	if err != nil {
		return "", err
	}
	patched, err := current.ApplyPatch("patch", content)
	before, beforeErr := listEntries(current)
	after, afterErr := listEntries(patched)
	difference := formatAbsentEntries("- ", before, after) + formatAbsentEntries("+ ", after, before)
	return cmp.Or(difference, "  no change\n"), errors.Join(err, beforeErr, afterErr, patch.CheckUnwatch(current))
}

// listEntries returns the TOML of each top-level key and of each watch and link.
func listEntries(settings Config) ([]string, error) {
	encoded, err := toml.Marshal(settings)
	var entries []string
	isTopLevel := true
	for line := range strings.Lines(commentPattern.ReplaceAllString(string(encoded), "")) {
		startsTable := line == "[[watch]]\n" || line == "[[link]]\n" || line == "[upload]\n"
		if isTopLevel = isTopLevel && !startsTable; isTopLevel || startsTable {
			entries = append(entries, "")
		}
		entries[len(entries)-1] += line
	}
	return entries, err
}

// formatAbsentEntries returns the entries that others lacks, with prefix before each line.
func formatAbsentEntries(prefix string, entries, others []string) string {
	var text strings.Builder
	for _, entry := range entries {
		if !slices.Contains(others, entry) {
			for line := range strings.Lines(entry) {
				text.WriteString(prefix + line)
			}
		}
	}
	return text.String()
}
