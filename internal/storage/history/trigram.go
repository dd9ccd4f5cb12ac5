package history

import (
	"slices"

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

// compileGlobProbe uses the runs of literal characters. It omits slashes, which match nothing beside "**".
func compileGlobProbe(glob string) (probe Probe) {
	var literal string
	for glob != "" {
		token := globToken.FindString(glob)
		rest := glob[len(token):]
		if token == "{" {
			_, rest = splitAlternatives(glob)
		}
		if glob = rest; slices.Contains([]byte(`*?[{/\`), token[0]) {
			probe, literal = appendTrigrams(probe, literal), ""
		} else {
			literal += token
		}
	}
	return appendTrigrams(probe, literal)
}
