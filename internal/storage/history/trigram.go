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

// ListLiterals describes the paths of station that p matches, for a search in a database. Each of them is or is below one of
// paths, and contains one of texts. Either is nil if p allows no such statement.
func (p Pattern) ListLiterals(station fleet.NodeID) (paths, texts []string) {
	hasOnlyPaths := true
	for _, m := range p.matchers {
		if !m.appliesTo(station) {
			continue
		}
		literals := []string{m.text}
		if m.glob != "" {
			literals = listGlobLiterals(m.text)
		}
		// Normalization changes only other characters, and those three, which it also makes of others.
		isUnstable := func(character rune) bool { return character >= utf8.RuneSelf || strings.ContainsRune("K;`", character) }
		stable := strings.FieldsFunc(strings.Join(literals, "K"), isUnstable)
		if len(stable) == 0 {
			return nil, nil
		}
		// An ancestor that normalization cannot change holds the path.
		ancestor := m.text
		if index := strings.IndexFunc(ancestor, isUnstable); index >= 0 {
			ancestor = ancestor[:max(strings.LastIndexByte(ancestor[:index], '/'), 0)]
		}
		hasOnlyPaths = hasOnlyPaths && m.scope == scopePath && m.glob == "" && ancestor != ""
		paths, texts = append(paths, ancestor), append(texts, slices.MaxFunc(stable, func(a, b string) int { return len(a) - len(b) }))
	}
	if !hasOnlyPaths {
		paths = nil
	}
	return paths, texts
}
