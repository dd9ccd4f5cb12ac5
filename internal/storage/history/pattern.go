package history

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/unicode/norm"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// Pattern selects files by ID or by path. The zero value matches every file. Paths are compared in
// Unicode's composed form, because macOS stores names decomposed and keyboards type them composed.
type Pattern struct {
	id *manifest.FileID
	// matchers are the interpretations of the pattern's text. A file needs to match only one.
	matchers []pathMatcher
}

// matchScope is the part of a path that a [pathMatcher] compares.
type matchScope int

const (
	// scopeName is the name of the file or of an ancestor directory.
	scopeName matchScope = iota
	// scopePath is the whole path of the file or of an ancestor directory.
	scopePath
	// scopePrefix is any start of the path. From here on, a wildcard also matches a slash.
	scopePrefix
	// scopeSubstring is any part of the path.
	scopeSubstring
)

// pathMatcher matches text literally, since file names may contain special characters, and as a glob.
type pathMatcher struct {
	// station is 0 for every station.
	station   fleet.NodeID
	scope     matchScope
	text      string
	textBytes []byte
	// glob is empty unless text is a valid glob.
	glob       string
	prefilters []globPrefilter
	// literal is the longest text that each match of glob contains.
	literal []byte
	// probes has one for text, and one for glob.
	probes []Probe
}

// ParsePattern accepts a file ID, or a path or glob that matches a file or one of its ancestor
// directories. As in .gitignore, text without a slash matches a name at any depth, and a leading slash
// prevents that. Other text with a slash is also read as STATION/PATH.
func ParsePattern(text string) (Pattern, error) {
	if len(text) > manifest.MaxPathBytes {
		return Pattern{}, fmt.Errorf("pattern of %d bytes exceeds the limit %d", len(text), manifest.MaxPathBytes)
	}
	if id, err := manifest.ParseFileID(text); err == nil {
		return Pattern{id: &id}, nil
	}
	text = strings.TrimSuffix(strings.TrimPrefix(text, "./"), "/")
	var p Pattern
	switch stationName, rest, hasSlash := strings.Cut(text, "/"); {
	case text == "":
	case !hasSlash:
		p.addMatcher(0, scopeName, text)
	case stationName == "":
		p.addMatcher(0, scopePath, rest)
	default:
		p.addMatcher(0, scopePath, text)
		p.addMatcher(fleet.ComputeNodeID(stationName), scopePath, rest)
	}
	return p, nil
}

// ParseSearch accepts what a person types or pastes to find a file. The result matches all that
// [ParsePattern] does, text anywhere in a path, and STATION/PATH below any directory. A glob that starts
// with a star must still reach the end of a name, so that "*.jp" does not find "a.jpg".
func ParseSearch(text string) (Pattern, error) {
	if unquoted, err := strconv.Unquote(text); err == nil && text[0] == '"' { // as lists print unusual names
		text = unquoted
	}
	p, err := ParsePattern(text)
	if len(p.matchers) == 0 {
		return p, err
	}
	text = strings.Trim(strings.TrimPrefix(text, "./"), "/")
	p = Pattern{}
	p.addMatcher(0, scopeSubstring, text)
	for {
		stationName, rest, hasSlash := strings.Cut(text, "/")
		if !hasSlash || len(p.matchers) == maxMatcherCount {
			break
		}
		p.addMatcher(fleet.ComputeNodeID(stationName), scopePrefix, rest)
		text = rest
	}
	// The cost of a match grows exponentially with the braces, and the search page has no authentication.
	if slices.ContainsFunc(p.matchers, func(m pathMatcher) bool { return m.lacksPrefilters() }) {
		return Pattern{}, fmt.Errorf("the braces of %q have more than %d combinations", p.matchers[0].text, maxCombinationCount)
	}
	return p, nil
}

// maxMatcherCount bounds the cost of a search text with many slashes.
const maxMatcherCount = 16

// GetID returns the ID that p selects, if it is a pattern of that kind.
func (p Pattern) GetID() (id manifest.FileID, isID bool) {
	if p.id == nil {
		return id, false
	}
	return *p.id, true
}

// RestrictToPaths returns p without the interpretation as STATION/PATH.
func (p Pattern) RestrictToPaths() Pattern {
	p.matchers = slices.DeleteFunc(slices.Clone(p.matchers), func(m pathMatcher) bool { return m.station != 0 })
	return p
}

func (p *Pattern) addMatcher(station fleet.NodeID, scope matchScope, text string) {
	m := pathMatcher{station: station, scope: scope, text: norm.NFC.String(text)}
	m.textBytes, m.probes = []byte(m.text), []Probe{appendTrigrams(nil, m.text)}
	if strings.ContainsAny(m.text, `*?[{\`) && doublestar.ValidatePattern(m.text) {
		m.glob, m.probes = m.text, append(m.probes, compileGlobProbe(m.text))
		m.literal = []byte(slices.MaxFunc(listGlobLiterals(m.text), compareLengths))
		if scope >= scopePrefix {
			m.glob = maskSlashes(strings.ReplaceAll(m.glob, "**/", "*"))
			if m.glob[0] != '*' {
				m.glob += "*"
			}
		}
		if scope == scopeSubstring {
			m.glob = "*" + m.glob
		}
		m.prefilters = compilePrefilters(m.glob, scope)
		m.glob = maskInvalidBytes(m.glob)
	}
	p.matchers = append(p.matchers, m)
}

func compareLengths(a, b string) int { return len(a) - len(b) }

// maskedSlash is in no path, and a wildcard matches it.
const maskedSlash = "\x00"

func maskSlashes(text string) string { return strings.ReplaceAll(text, "/", maskedSlash) }

// firstByteMask starts the last 256 code points, which are for private use.
const firstByteMask = 0x10FF00

// maskInvalidBytes gives each byte that is not UTF-8 a character of its own. doublestar decodes all of them as U+FFFD.
func maskInvalidBytes(text string) string {
	if utf8.ValidString(text) {
		return text
	}
	var masked strings.Builder
	for index, character := range text {
		if character == utf8.RuneError && !strings.HasPrefix(text[index:], string(utf8.RuneError)) {
			character = firstByteMask + rune(text[index])
		}
		masked.WriteRune(character)
	}
	return masked.String()
}

func (p *Pattern) hasGlob() bool { return len(p.matchers) > 0 && p.matchers[0].glob != "" }

// mayMatch is true for every file that p matches, and false for nearly all others. It is many times
// faster than matchesFile.
func (p *Pattern) mayMatch(station fleet.NodeID, path []byte) bool {
	if len(p.matchers) == 0 {
		return true
	}
	if !isASCII(path) {
		path = norm.NFC.Bytes(path)
	}
	for i := range p.matchers {
		if m := &p.matchers[i]; m.appliesTo(station) && m.mayMatch(path) {
			return true
		}
	}
	return false
}

func (p *Pattern) matchesFile(id manifest.FileID, path string) bool {
	if p.id != nil {
		return *p.id == id
	}
	if len(p.matchers) == 0 {
		return true
	}
	path = norm.NFC.String(path)
	return slices.ContainsFunc(p.matchers, func(m pathMatcher) bool { return m.appliesTo(id.Station) && m.matchesPath(path) })
}

func (m *pathMatcher) appliesTo(station fleet.NodeID) bool {
	return m.station == 0 || m.station == station
}

func (m *pathMatcher) mayMatch(path []byte) bool {
	if !bytes.Contains(path, m.literal) {
		return false
	}
	for i := range m.prefilters {
		if m.prefilters[i].mayMatch(path) {
			return true
		}
	}
	return m.lacksPrefilters() || bytes.Contains(path, m.textBytes)
}

func (m *pathMatcher) lacksPrefilters() bool { return m.glob != "" && m.prefilters == nil }

func (m *pathMatcher) matchesPath(path string) bool {
	if m.scope == scopePrefix && strings.HasPrefix(path, m.text) || m.scope == scopeSubstring && strings.Contains(path, m.text) {
		return true
	}
	for {
		slash := strings.LastIndexByte(path, '/')
		name := path
		if m.scope == scopeName {
			name = path[slash+1:]
		}
		if name == m.text || m.matchesGlob(name) {
			return true
		}
		if slash < 0 {
			return false
		}
		path = path[:slash]
	}
}

func (m *pathMatcher) matchesGlob(name string) bool {
	if m.scope >= scopePrefix {
		name = maskSlashes(name)
	}
	return m.glob != "" && doublestar.MatchUnvalidated(m.glob, maskInvalidBytes(name))
}
