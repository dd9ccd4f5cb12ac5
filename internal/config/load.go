package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"courier/internal/fleet"
	"courier/internal/storage/vfs"
)

// Load reads and validates the configuration file in nodeDirectory. A missing
// file gives an error wrapping [os.ErrNotExist].
func Load(nodeDirectory string) (Config, error) { return loadFile(nodeDirectory) }

// Check is [Load], and also requires the settings to suit role, and the programs and directories
// that they name to exist. It then applies checks.
func Check(nodeDirectory string, role fleet.Role, checks ...func(*Config) error) error {
	checkPaths := func(settings *Config) error { return settings.CheckPaths(vfs.OS, nodeDirectory, role) }
	_, err := loadFile(nodeDirectory, slices.Insert(checks, 0, checkPaths)...)
	return err
}

func loadFile(nodeDirectory string, checks ...func(*Config) error) (Config, error) {
	path := filepath.Join(nodeDirectory, FileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("read configuration: %w", err)
	}
	return Parse(path, content, checks...)
}

// Parse decodes content over [Default] and validates the result, also with checks. Content is
// UTF-8, or UTF-16 with a byte order mark. Errors start with "path:line:".
func Parse(path string, content []byte, checks ...func(*Config) error) (Config, error) {
	document, err := convertToUTF8(path, content)
	if err != nil {
		return Config{}, err
	}
	settings := Default()
	if err := decodeDocument(path, document, &settings); err != nil {
		return Config{}, err
	}
	for _, check := range slices.Insert(checks, 0, (*Config).Validate) {
		if err := check(&settings); err != nil {
			return Config{}, locateError(path, document, err)
		}
	}
	return settings, nil
}

func convertToUTF8(path string, content []byte) ([]byte, error) {
	document, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return document, nil
}

// decodeDocument decodes document over the struct that target points to, without validating the values.
func decodeDocument(path string, document []byte, target any) error {
	if err := toml.NewDecoder(bytes.NewReader(document)).DisallowUnknownFields().Decode(target); err != nil {
		return locateError(path, document, attachKey(document, target, err))
	}
	if line, err := CheckKeySpelling(document); err != nil {
		return fmt.Errorf("%s:%d: %w", path, line, err)
	}
	return nil
}

// attachKey converts err to a [*KeyError] if the decoder has given it no position, as it does for a number
// that a type's UnmarshalText rejects. The key is that of the first line with which document gives err.
func attachKey(document []byte, target any, err error) error {
	_, isUnknownKey := errors.AsType[*toml.StrictMissingError](err)
	if _, isLocated := errors.AsType[*toml.DecodeError](err); isLocated || isUnknownKey {
		return err
	}
	lines := bytes.SplitAfter(document, []byte("\n"))
	located, firstLine := err, len(lines)+1
	for key, line := range indexKeyLines(document) {
		if line < 1 || line >= firstLine {
			continue
		}
		prefixErr := toml.Unmarshal(slices.Concat(lines[:line]...), reflect.New(reflect.TypeOf(target).Elem()).Interface())
		if prefixErr != nil && prefixErr.Error() == err.Error() {
			located, firstLine = newKeyError(key, "%v", err), line
		}
	}
	return located
}

// locateError prefixes a decoding or validation error with its path, line and key.
func locateError(path string, document []byte, err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var keyErrors []error
		for _, entry := range unknown.Errors {
			line, _ := entry.Position()
			keyErrors = append(keyErrors, fmt.Errorf("%s:%d: %s", path, line, explainUnknownKey(entry.Key())))
		}
		return errors.Join(keyErrors...)
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, explanation := ExplainDecodeError(malformed, document)
		return fmt.Errorf("%s:%d: %s", path, line, explanation)
	}
	if invalid, ok := errors.AsType[*KeyError](err); ok {
		lines := indexKeyLines(document)
		// A required key that is absent is reported at its table's header.
		for key := invalid.Key; key != ""; key = key[:max(strings.LastIndexAny(key, ".["), 0)] {
			if line, found := lines[key]; found {
				return fmt.Errorf("%s:%d: %w", path, line, err)
			}
		}
	}
	return fmt.Errorf("%s: %w", path, err)
}

// typeErrorPattern matches the decoder's message for a value of the wrong type, which names Go fields.
var typeErrorPattern = regexp.MustCompile(`cannot decode TOML (.+) into struct field \S+ of type (\S+)`)

// ExplainDecodeError returns the line of document that caused err, and the cause in an operator's terms.
func ExplainDecodeError(err *toml.DecodeError, document []byte) (line int, explanation string) {
	line, column := err.Position()
	lines := strings.Split(string(document), "\n")
	text := lines[min(max(line, 1), len(lines))-1]
	cause := strings.TrimPrefix(err.Error(), "toml: ")
	if match := typeErrorPattern.FindStringSubmatch(cause); match != nil {
		cause = strings.Replace(cause, match[0], fmt.Sprintf("expected %s, found %s", describeType(match[2]), match[1]), 1)
	}
	if character, size := utf8.DecodeRuneInString(text[min(max(column-1, 0), len(text)):]); size > 1 {
		// Word processors substitute typographic quotes and no-break spaces.
		cause = fmt.Sprintf("unexpected character %#U (use ASCII quotes and spaces)", character)
	}
	return line, fmt.Sprintf("%s in %#.200q", cause, strings.TrimSpace(text))
}

// describeType returns the TOML form of a Go type.
func describeType(name string) string {
	element, isList := strings.CutPrefix(strings.TrimPrefix(name, "*"), "[]")
	isTable := strings.Contains(element, ".") || strings.HasPrefix(element, "map[")
	switch {
	case isList && isTable:
		return "a list of tables such as [{ key = 1 }], or one [[NAME]] section for each"
	case isList && element == "string":
		return `a list such as ["a", "b"]`
	case isList:
		return "a list such as [1, 2]"
	case isTable:
		return "a table such as { key = 1 }"
	case element == "float64":
		return "a number"
	default:
		return element
	}
}

// explainUnknownKey recognizes a top-level key that was appended after a table, and so joined it.
func explainUnknownKey(key toml.Key) string {
	name := key[len(key)-1]
	for _, field := range reflect.VisibleFields(reflect.TypeFor[patchValues]()) {
		if fieldKey, _, _ := strings.Cut(field.Tag.Get("toml"), ","); len(key) > 1 && strings.EqualFold(fieldKey, name) {
			return fmt.Sprintf("key %q must come before the first table, such as [[watch]]", name)
		}
	}
	return fmt.Sprintf("unknown key %q", strings.Join(key, "."))
}
