package history

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/bmatcuk/doublestar/v4"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// Filter selects files. A zero field matches every file.
type Filter struct {
	Pattern Pattern
	Station fleet.NodeID
	// Since (inclusive) and Until (exclusive) bound the acceptance time.
	Since, Until time.Time
	// IsNewestFirst reverses the order of a scan.
	IsNewestFirst bool
	// SkipsVersionLookup makes a scan leave [Entry.IsSuperseded] unset, which saves a lookup for each match.
	SkipsVersionLookup bool
}

// Matches reports whether f selects a file.
func (f *Filter) Matches(id manifest.FileID, acceptedAt fleet.Time, path string) bool {
	return f.matchesHeader(id, acceptedAt) && f.Pattern.matchesFile(id, path)
}

func (f *Filter) matchesHeader(id manifest.FileID, acceptedAt fleet.Time) bool {
	return (f.Station == 0 || f.Station == id.Station) && f.overlapsPeriod(acceptedAt, acceptedAt)
}

func (f *Filter) overlapsPeriod(oldest, newest fleet.Time) bool {
	return (f.Since.IsZero() || !newest.UTC().Before(f.Since)) && (f.Until.IsZero() || oldest.UTC().Before(f.Until))
}

// Pattern selects files by ID or by path. The zero value matches every file.
type Pattern struct {
	id   *manifest.FileID
	text string
	// literals occur in every matching path. Searching for them is much faster than matching a glob.
	literals [][]byte
	isGlob   bool
}

// ParsePattern accepts a file ID, or a path or glob that matches a file or one of its ancestor
// directories. As in .gitignore, text without a slash matches a name at any depth. A glob also
// matches its own text, since file names may contain its special characters.
func ParsePattern(text string) (Pattern, error) {
	if len(text) > manifest.MaxPathBytes {
		return Pattern{}, fmt.Errorf("pattern of %d bytes exceeds the limit %d", len(text), manifest.MaxPathBytes)
	}
	if id, err := manifest.ParseFileID(text); err == nil {
		return Pattern{id: &id}, nil
	}
	text = strings.TrimSuffix(strings.TrimPrefix(text, "./"), "/")
	if !strings.ContainsAny(text, `*?[{\`) || !doublestar.ValidatePattern(text) {
		return Pattern{text: text, literals: [][]byte{[]byte(text)}}, nil
	}
	return Pattern{text: text, literals: findLiterals(text), isGlob: true}, nil
}

// findLiterals returns the runs of ordinary characters before the first and after the
// last class, alternative or escape of glob.
func findLiterals(glob string) [][]byte {
	if first := strings.IndexAny(glob, `[{\`); first >= 0 {
		glob = glob[:first] + "*" + glob[strings.LastIndexAny(glob, `]}\`)+1:]
	}
	var literals [][]byte
	for literal := range strings.FieldsFuncSeq(glob, func(r rune) bool { return r == '*' || r == '?' }) {
		literals = append(literals, []byte(strings.Trim(literal, "/"))) // a slash next to ** may match nothing
	}
	return literals
}

// containsLiterals is true for every path that p matches, and false for most others.
func (p *Pattern) containsLiterals(path []byte) bool {
	for _, literal := range p.literals {
		if !bytes.Contains(path, literal) {
			return false
		}
	}
	return true
}

func (p *Pattern) matchesFile(id manifest.FileID, path string) bool {
	if p.id != nil {
		return *p.id == id
	}
	if p.text == "" {
		return true
	}
	isAnchored := strings.Contains(p.text, "/")
	for {
		slash := strings.LastIndexByte(path, '/')
		name := path
		if !isAnchored {
			name = path[slash+1:]
		}
		if name == p.text || p.isGlob && doublestar.MatchUnvalidated(p.text, name) {
			return true
		}
		if slash < 0 {
			return false
		}
		path = path[:slash]
	}
}
