package importer

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"courier/internal/evaluation/scenario"
)

// format is an input syntax.
type format struct {
	name string
	// signature matches text of this format and of no other.
	signature *regexp.Regexp
	read      func(c *converter, path, text string) error
}

var formats = []format{
	{"hdtn", regexp.MustCompile(`(?i)"contacts"\s*:`), (*converter).readHDTN},
	{"ion", regexp.MustCompile(`(?im)^\s*a\w*\s+contact\s`), (*converter).readION},
	{"one", regexp.MustCompile(`(?im)^\s*[\d.]+\s+CONN\s`), (*converter).readONE},
	{"dtnsim2", regexp.MustCompile(`(?m)^\s*@\S+\s+\S+\s+<->\s`), (*converter).readDTNSim2},
	{"dieselnet", regexp.MustCompile(`(?m)^\s*([[:xdigit:]]{2}:){5}`), (*converter).readDieselNet},
}

// ListFormats returns the values of [Options.Format].
func ListFormats() []string {
	names := make([]string, len(formats))
	for i, f := range formats {
		names[i] = f.name
	}
	return names
}

func (c *converter) readPath(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if info.IsDir() {
		return c.readDieselNetDirectory(path)
	}
	return c.readFile(path)
}

func (c *converter) readFile(path string) error {
	text, err := scenario.ReadText(path)
	if err != nil {
		return err
	}
	if err := c.readText(path, text); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (c *converter) readText(path, text string) error {
	index := slices.IndexFunc(formats, func(f format) bool {
		return f.name == c.Format || c.Format == "" && f.signature.MatchString(text)
	})
	if index < 0 {
		return fmt.Errorf("no contacts in any of the formats %s", strings.Join(ListFormats(), ", "))
	}
	return formats[index].read(c, path, text)
}

// readLines calls parseFields with the lower-case fields of each line that is not blank or a comment.
func readLines(text string, parseFields func(fields []string) error) error {
	lineNumber := 0
	for line := range strings.Lines(text) {
		lineNumber++
		content, _, _ := strings.Cut(line, "#")
		if fields := strings.Fields(strings.ToLower(content)); len(fields) > 0 {
			if err := parseFields(fields); err != nil {
				return fmt.Errorf("line %d: %w", lineNumber, err)
			}
		}
	}
	return nil
}

// maxValue limits every number in an input.
const maxValue = 1e15

// parseValue reads a non-negative number. name identifies it in the error.
func parseValue(name, text string) (float64, error) {
	value, err := strconv.ParseFloat(text, 64)
	if err != nil || !(value >= 0 && value <= maxValue) {
		return 0, fmt.Errorf("%s is %q, expected a number from 0 to %g", name, text, float64(maxValue))
	}
	return value, nil
}
