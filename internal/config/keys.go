package config

import (
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// CheckKeySpelling returns an error, and its line, if a well-formed document spells one key in two
// letter cases. The decoder matches both to one field without reporting a duplicate, so that
// [[Watch]] would discard every earlier [[watch]].
func CheckKeySpelling(document []byte) (line int, err error) {
	type spelling struct {
		key  string
		line int
	}
	firstSpellings := map[string]spelling{}
	var parser unstable.Parser
	for parser.Reset(document); parser.NextExpression(); {
		for parts := parser.Expression().Key(); parts.Next(); {
			key, line := string(parts.Node().Data), parser.Shape(parts.Node().Raw).Start.Line
			if first, isRepeated := firstSpellings[strings.ToLower(key)]; !isRepeated {
				firstSpellings[strings.ToLower(key)] = spelling{key, line}
			} else if first.key != key {
				return line, fmt.Errorf("key %q is spelled %q on line %d: use one spelling", key, first.key, first.line)
			}
		}
	}
	return 0, nil
}

// indexKeyLines maps each key and table of a well-formed document, spelled as
// in [KeyError], to its line number.
func indexKeyLines(document []byte) map[string]int {
	lines := map[string]int{}
	tableCounts := map[string]int{}
	currentTable := ""
	var parser unstable.Parser
	for parser.Reset(document); parser.NextExpression(); {
		expression := parser.Expression()
		key, line := "", 0
		if expression.Kind == unstable.KeyValue {
			key = currentTable
		}
		for parts := expression.Key(); parts.Next(); {
			line = parser.Shape(parts.Node().Raw).Start.Line
			key = strings.TrimPrefix(key+"."+strings.ToLower(string(parts.Node().Data)), ".")
			if expression.Kind == unstable.ArrayTable && parts.IsLast() {
				tableCounts[key]++
			}
			if count := tableCounts[key]; count > 0 {
				key = fmt.Sprintf("%s[%d]", key, count-1)
			}
		}
		if expression.Kind != unstable.KeyValue {
			currentTable = key
		}
		lines[key] = line
	}
	return lines
}
