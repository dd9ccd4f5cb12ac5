package config

import (
	"strings"
	"testing"
)

func TestWatchErrorsNameTheLine(t *testing.T) {
	for keys, expected := range map[string]string{
		`prefix = "../x"`:                       "c.toml:3: watch[0].prefix",
		`remove_when = "always"`:                "c.toml:3: watch[0].remove_when",
		`max_delay = "1s"`:                      "c.toml:3: watch[0].max_delay",
		`ignore = [""]`:                         "c.toml:3: watch[0].ignore",
		`loss_tolerance = 300`:                  "c.toml:3: watch[0].loss_tolerance",
		"[[watch]]":                             "c.toml:3: watch[1].directory",
		"[[watch]]\ndirectory = '/other/data/'": "c.toml:3: watch[1].prefix",
		"[[watch.rule]]\npattern = '*'\npriority = 'high'": "c.toml:5: watch[0].rule[0].priority",
	} {
		_, err := Parse("c.toml", []byte("[[watch]]\ndirectory = '/data'\n"+keys))
		if err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("Parse with %q: error = %v, expected the prefix %q", keys, err, expected)
		}
	}
}
