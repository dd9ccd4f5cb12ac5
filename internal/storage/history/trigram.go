package history

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/text/unicode/norm"

	"courier/internal/fleet"
)

const pathFilterBits = 2048

// A PathFilter is a Bloom filter of a few dozen paths and their trigrams. It rules out most patterns that match none of them.
type PathFilter [pathFilterBits / 64]uint64

// A Probe is the bits that a [PathFilter] must have.
type Probe []uint16

func appendTrigrams(probe Probe, text string) Probe {
	for index := 2; index < len(text); index++ {
		const multiplier = 0x9e3779b1
		trigram := uint32(text[index-2])<<16 | uint32(text[index-1])<<8 | uint32(text[index])
		probe = append(probe, uint16(trigram*multiplier/(1<<32/pathFilterBits)))
	}
	return probe
}

// AppendPathProbe appends the probe for exactly path.
func AppendPathProbe(probe Probe, path string) Probe {
	hash := xxhash.Sum64String(path)
	probe = append(probe, uint16(hash%pathFilterBits), uint16(hash>>16%pathFilterBits), uint16(hash>>32%pathFilterBits))
	return appendTrigrams(probe, norm.NFC.String(path))
}

// Add takes a result of [AppendPathProbe].
func (f *PathFilter) Add(probe Probe) {
	for _, bit := range probe {
		f[bit/64] |= 1 << (bit % 64)
	}
}

// PassesAny reports whether f has every bit of one of probes.
func (f *PathFilter) PassesAny(probes []Probe) bool {
	return slices.ContainsFunc(probes, func(probe Probe) bool {
		for _, bit := range probe {
			if f[bit/64]&(1<<(bit%64)) == 0 {
				return false
			}
		}
		return true
	})
}

// ListProbes returns probes of which one passes the filter of each path of station that p matches.
func (p Pattern) ListProbes(station fleet.NodeID) (probes []Probe) {
	if len(p.matchers) == 0 {
		return []Probe{nil}
	}
	for _, m := range p.matchers {
		if m.appliesTo(station) {
			probes = append(probes, m.probes...)
		}
	}
	return probes
}

// listGlobLiterals returns the runs of literal characters. It omits slashes, which match nothing beside "**".
func listGlobLiterals(glob string) []string {
	literals := []string{""}
	for glob != "" {
		token := globToken.FindString(glob)
		rest := glob[len(token):]
		if token == "{" {
			_, rest = splitAlternatives(glob)
		}
		if glob = rest; slices.Contains([]byte(`*?[{/\`), token[0]) {
			literals = append(literals, "")
		} else {
			literals[len(literals)-1] += token
		}
	}
	return literals
}

func compileGlobProbe(glob string) (probe Probe) {
	for _, literal := range listGlobLiterals(glob) {
		probe = appendTrigrams(probe, literal)
	}
	return probe
}

// A PathRange is the paths from First up to and excluding End, in the order of their bytes.
type PathRange struct{ First, End string }

// ListLiterals describes the paths of station that p matches, for a search in a database. Each of them is in one of
// ranges, and contains one of texts. Either is nil if p allows no such statement.
func (p Pattern) ListLiterals(station fleet.NodeID) (ranges []PathRange, texts []string) {
	hasOnlyRanges := true
	for _, m := range p.matchers {
		if !m.appliesTo(station) {
			continue
		}
		literals := []string{m.text}
		if m.glob != "" {
			literals = listGlobLiterals(m.text)
		}
		stable := strings.FieldsFunc(strings.Join(literals, "K"), isUnstable)
		if len(stable) == 0 {
			return nil, nil
		}
		paths := m.getPathRange()
		hasOnlyRanges = hasOnlyRanges && m.scope == scopePath && paths.First != ""
		ranges, texts = append(ranges, paths), append(texts, slices.MaxFunc(stable, compareLengths))
	}
	if !hasOnlyRanges {
		ranges = nil
	}
	return ranges, texts
}

// isUnstable is true for the characters that normalization changes, and for the three in ASCII that it makes of others.
func isUnstable(character rune) bool {
	return character >= utf8.RuneSelf || strings.ContainsRune("K;`", character)
}

// getPathRange is for a matcher of scopePath. The range starts with "" if its text does not start with a stable character.
func (m *pathMatcher) getPathRange() PathRange {
	length := strings.IndexFunc(m.text, func(character rune) bool {
		return isUnstable(character) || m.glob != "" && strings.ContainsRune(`*?[{\`, character)
	})
	if length < 0 {
		return PathRange{m.text, m.text + "0"} // The digit follows the slash.
	}
	prefix := strings.TrimSuffix(m.text[:length], "/") // "a/**" matches "a".
	if prefix == "" {
		return PathRange{}
	}
	return PathRange{prefix, prefix[:len(prefix)-1] + string([]byte{prefix[len(prefix)-1] + 1})}
}
