package history

import (
	"encoding/binary"
	"math/bits"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"
)

// maxCombinationCount bounds the expansion of a glob's braces.
const maxCombinationCount = 64

// globToken matches the first token of a valid glob: stars, a class, an escape or one character.
var globToken = regexp.MustCompile(`(?s)^(\*+|\[[!^]?\]?(\\.|[^\]])*\]|\\?.)`)

// globPrefilter rejects most paths that match none of some globs without braces, in one pass and without
// backtracking. It is a bit-parallel automaton whose state has a range of bits for each glob. Bit n of a range
// is set if the input so far matches the first n characters of the glob, not counting stars. It does not
// distinguish non-ASCII characters.
type globPrefilter struct {
	// A byte moves the state bits to those in its advance mask, and keeps those in its stay mask.
	masks [256]struct{ advance, stay uint64 }
	// startBits and finalBits are the first and the last bit of each range. finalBits accept at the end of a name.
	startBits, finalBits uint64
	// restartBits is startBits if a match may start after each slash, and otherwise 0.
	restartBits uint64
}

// compilePrefilters returns prefilters of which at least one passes each path that the valid glob matches.
// It returns nil if the braces have more than maxCombinationCount combinations.
func compilePrefilters(glob string, scope matchScope) (prefilters []globPrefilter) {
	combinationCount := 0
	var expandBraces func(tokens []string, rest string)
	expandBraces = func(tokens []string, rest string) {
		for rest != "" && rest[0] != '{' {
			token := globToken.FindString(rest)
			tokens, rest = append(tokens, token), rest[len(token):]
		}
		alternatives, suffix := splitAlternatives(rest)
		if alternatives == nil {
			combinationCount++
			prefilters = appendPrefilter(prefilters, compilePrefilter(tokens, scope))
		}
		for _, alternative := range alternatives {
			if combinationCount <= maxCombinationCount {
				expandBraces(slices.Clip(tokens), alternative+suffix)
			}
		}
	}
	expandBraces(nil, glob)
	if combinationCount > maxCombinationCount {
		return nil
	}
	return prefilters
}

// appendPrefilter merges next into the last of prefilters if their states fit in 64 bits, and otherwise appends it.
func appendPrefilter(prefilters []globPrefilter, next globPrefilter) []globPrefilter {
	if len(prefilters) == 0 {
		return append(prefilters, next)
	}
	last := &prefilters[len(prefilters)-1]
	shift := bits.Len64(last.finalBits)
	if shift > bits.LeadingZeros64(next.finalBits) {
		return append(prefilters, next)
	}
	for value, masks := range next.masks {
		last.masks[value].advance |= masks.advance << shift
		last.masks[value].stay |= masks.stay << shift
	}
	last.startBits |= next.startBits << shift
	last.finalBits |= next.finalBits << shift
	last.restartBits |= next.restartBits << shift
	return prefilters
}

// splitAlternatives splits "{a,b}suffix". alternatives is nil if glob has no closing brace.
func splitAlternatives(glob string) (alternatives []string, suffix string) {
	depth, start := 0, 1
	for index := 0; index < len(glob); index++ {
		switch character := glob[index]; {
		case character == '\\':
			index++
		case character == '{':
			depth++
		case character == '}' && depth == 1:
			return append(alternatives, glob[start:index]), glob[index+1:]
		case character == '}':
			depth--
		case character == ',' && depth == 1:
			alternatives = append(alternatives, glob[start:index])
			start = index + 1
		}
	}
	return nil, ""
}

func compilePrefilter(tokens []string, scope matchScope) globPrefilter {
	f := globPrefilter{startBits: 1, finalBits: 1}
	if scope == scopeName {
		f.restartBits = 1
	}
	isDoubleStar := func(index int) bool {
		return index >= 0 && index < len(tokens) && strings.HasPrefix(tokens[index], "**")
	}
	for index, token := range tokens {
		if token == "/" && (isDoubleStar(index-1) || isDoubleStar(index+1)) {
			continue // It may match nothing.
		}
		// Once the state has no bit left, the rest of the glob counts as "**".
		matchesAnything := isDoubleStar(index) || f.finalBits<<1 == 0
		isStar := matchesAnything || token == "*"
		if !isStar {
			f.finalBits <<= 1
		}
		for value := range f.masks {
			if matchesAnything || isStar && value != '/' || !utf8.RuneStart(byte(value)) {
				f.masks[value].stay |= f.finalBits
			}
			if !isStar && mayStartWith(token, byte(value)) {
				f.masks[value].advance |= f.finalBits
			}
		}
	}
	if scope >= scopePrefix {
		f.masks['/'] = f.masks[maskedSlash[0]]
	}
	return f
}

// mayStartWith reports whether token, which matches one character, may match one that starts with value.
func mayStartWith(token string, value byte) bool {
	if value < utf8.RuneSelf {
		return doublestar.MatchUnvalidated(token, string(rune(value)))
	}
	return token == "?" || len(token) > 1 || token[0] >= utf8.RuneSelf
}

func (f *globPrefilter) mayMatch(path []byte) bool {
	state := f.startBits
	for _, value := range path {
		previous, masks := state, &f.masks[value]
		state = state<<1&masks.advance | state&masks.stay
		if value == '/' {
			state |= f.restartBits
			if isFinal := previous&f.finalBits != 0; isFinal || state == 0 {
				return isFinal
			}
		}
	}
	return state&f.finalBits != 0
}

func isASCII(text []byte) bool {
	var union uint64
	for ; len(text) >= 8; text = text[8:] {
		union |= binary.LittleEndian.Uint64(text)
	}
	for _, value := range text {
		union |= uint64(value)
	}
	return union&0x8080808080808080 == 0
}
