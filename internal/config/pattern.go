package config

import (
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/unicode/norm"

	"courier/internal/format/manifest"
)

// WatchPattern selects paths in a watched directory. It compares them in Unicode's composed form (NFC), because
// macOS writes decomposed names that look the same.
type WatchPattern struct {
	glob       string
	isAnchored bool // glob matches a path from the directory, not a name at any depth
}

// ambiguousSpellings match patterns that mean one thing as a glob and another in the syntax of rsync,
// Syncthing, Git or a regular expression. They are applied after [unambiguousParts] is removed.
var ambiguousSpellings = []struct {
	expression *regexp.Regexp
	hint       string
}{
	{regexp.MustCompile(`^!`), `negation is not supported: list what to match, or write \! for a literal "!"`},
	{regexp.MustCompile(`^[-+] |^#include |^\(\?[a-z]\)`), "the prefixes of rsync and Syncthing are not supported: write only the pattern"},
	{regexp.MustCompile(`^\^|\$$|\|`), "regular expressions are not supported: use *, ?, ** and {a,b}"},
	{regexp.MustCompile(`[\[\]]`), `brackets take only ranges such as [0-9]: write {a,b,c} for one of several characters, or \[ and \] for literal brackets`},
	{regexp.MustCompile(`[{}]`), `braces take alternatives such as {a,b}: write \{ and \} for literal braces`},
	{regexp.MustCompile(`\\`), `separate directories with "/"`},
	{regexp.MustCompile(`^\s|\s$`), "remove the leading or trailing space"},
	{regexp.MustCompile(`\*.*([,;] *| )\*\.|^#`), `give each pattern its own string, without comments; write \# for a literal "#"`},
	{regexp.MustCompile(`^~/|(^|/)\.{0,2}(/|$)`), `expected a path inside the watched directory, without "~", "." or ".."`},
}

// unambiguousParts matches escaped punctuation, classes of ranges, and alternatives.
var unambiguousParts = regexp.MustCompile(`\\[!#$^|+\[\]{}() -]|\[[!^]?([[:alnum:]]-[[:alnum:]])+\]|\{[^{}\s,][^{},]*(,([^{}\s,][^{},]*)?)+\}`)

// ParsePattern parses an ignore pattern or the pattern of a rule. As in .gitignore, a pattern with a
// slash before its end starts at the watched directory, and any other matches a name at any depth.
// An absolute path inside the directory stands for that path.
func (w *Watch) ParsePattern(text string) (WatchPattern, error) {
	if text == "" {
		return WatchPattern{}, errors.New("a pattern is empty or missing")
	}
	if len(text) > manifest.MaxPathBytes {
		return WatchPattern{}, fmt.Errorf("pattern of %d bytes exceeds the limit %d", len(text), manifest.MaxPathBytes)
	}
	glob := strings.TrimSuffix(norm.NFC.String(text), "/")
	isAnchored := strings.Contains(glob, "/")
	glob, isAbsolute := strings.CutPrefix(glob, path.Join("/", norm.NFC.String(w.Directory))+"/")
	if isAbsolute && !path.IsAbs(w.Directory) || w.resemblesAbsolutePath(glob) {
		return WatchPattern{}, fmt.Errorf("pattern %q is not inside directory %q: write it relative to the directory", text, w.Directory)
	}
	glob = strings.TrimPrefix(strings.TrimPrefix(glob, "./"), "/")
	remainder := unambiguousParts.ReplaceAllString(glob, "x")
	for _, spelling := range ambiguousSpellings {
		if spelling.expression.MatchString(remainder) {
			return WatchPattern{}, fmt.Errorf("pattern %q: %s", text, spelling.hint)
		}
	}
	if !doublestar.ValidatePattern(glob) {
		return WatchPattern{}, fmt.Errorf("pattern %q: %w", text, doublestar.ErrBadPattern)
	}
	return WatchPattern{glob, isAnchored}, nil
}

// resemblesAbsolutePath reports whether glob starts at the root of the file system, rather than at the
// watched directory: it starts like the directory's path, or leads through the directory's name.
func (w *Watch) resemblesAbsolutePath(glob string) bool {
	names := strings.Split(glob, "/")
	if len(names) < 3 || names[0] != "" {
		return false
	}
	return strings.HasPrefix(w.Directory, "/"+names[1]+"/") || slices.Contains(names[:len(names)-1], path.Base(w.Directory))
}

// Matches reports whether p matches relativePath or one of its ancestor directories.
func (p WatchPattern) Matches(relativePath string) bool {
	for !p.MatchesExactly(relativePath) {
		slash := strings.LastIndexByte(relativePath, '/')
		if slash < 0 {
			return false
		}
		relativePath = relativePath[:slash]
	}
	return true
}

// MatchesExactly is Matches without the ancestors.
func (p WatchPattern) MatchesExactly(relativePath string) bool {
	if !p.isAnchored {
		relativePath = path.Base(relativePath)
	}
	// A scan tests each file against each pattern, and most differ at one end.
	if p.glob != "" && relativePath != "" && (excludesByte(p.glob[0], relativePath[0]) || excludesByte(p.glob[len(p.glob)-1], relativePath[len(relativePath)-1])) {
		return false
	}
	return doublestar.MatchUnvalidated(p.glob, norm.NFC.String(relativePath))
}

// excludesByte reports whether globByte is a literal that differs from pathByte. Normalization yields no such literal from other bytes,
// except K from the kelvin sign.
func excludesByte(globByte, pathByte byte) bool {
	return globByte != pathByte && (globByte == '.' || 'a' <= globByte && globByte <= 'z' || 'A' <= globByte && globByte <= 'Z' && globByte != 'K')
}
