package history

import (
	"encoding/binary"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"
)

// maxPrefilterCount bounds the expansion of a glob's braces.
const maxPrefilterCount = 64

// globToken matches the first token of a valid glob: stars, a class, an escape or one character.
var globToken = regexp.MustCompile(`(?s)^(\*+|\[[!^]?\]?(\\.|[^\]])*\]|\\?.)`)

// globPrefilter rejects most paths that a glob without braces does not match, in one pass and without
// backtracking. It is a bit-parallel automaton: bit n of its state is set if the input so far matches the
// first n characters of the glob, not counting stars. It does not distinguish non-ASCII characters.
type globPrefilter struct {
	// A byte moves the state bits to those in its advance mask, and keeps those in its stay mask.
	masks [256]struct{ advance, stay uint64 }
	// finalBit accepts at the end of a name.
	finalBit uint64
	// restartBit is 1 if a match may start after each slash, and otherwise 0.
	restartBit uint64
}

// compilePrefilters returns prefilters of which at least one passes each path that the valid glob matches.
// It returns nil if that takes more than maxPrefilterCount.
func compilePrefilters(glob string, scope matchScope) (prefilters []globPrefilter) {
	var expandBraces func(tokens []string, rest string)
	expandBraces = func(tokens []string, rest string) {
		for rest != "" && rest[0] != '{' {
			token := globToken.FindString(rest)
			tokens, rest = append(tokens, token), rest[len(token):]
		}
		alternatives, suffix := splitAlternatives(rest)
		if alternatives == nil {
			prefilters = append(prefilters, compilePrefilter(tokens, scope))
		}
		for _, alternative := range alternatives {
			if len(prefilters) <= maxPrefilterCount {
				expandBraces(slices.Clip(tokens), alternative+suffix)
			}
		}
	}
	expandBraces(nil, glob)
	if len(prefilters) > maxPrefilterCount {
		return nil
	}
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
	f := globPrefilter{finalBit: 1}
	if scope == scopeName {
		f.restartBit = 1
	}
	isDoubleStar := func(index int) bool {
		return index >= 0 && index < len(tokens) && strings.HasPrefix(tokens[index], "**")
	}
	for index, token := range tokens {
		if token == "/" && (isDoubleStar(index-1) || isDoubleStar(index+1)) {
			continue // It may match nothing.
		}
		// Once the state has no bit left, the rest of the glob counts as "**".
		matchesAnything := isDoubleStar(index) || f.finalBit<<1 == 0
		isStar := matchesAnything || token == "*"
		if !isStar {
			f.finalBit <<= 1
		}
		for value := range f.masks {
			if matchesAnything || isStar && value != '/' || !utf8.RuneStart(byte(value)) {
				f.masks[value].stay |= f.finalBit
			}
			if !isStar && mayStartWith(token, byte(value)) {
				f.masks[value].advance |= f.finalBit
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
	state := uint64(1)
	for _, value := range path {
		previous, masks := state, &f.masks[value]
		state = state<<1&masks.advance | state&masks.stay
		if value == '/' {
			state |= f.restartBit
			if isFinal := previous&f.finalBit != 0; isFinal || state == 0 {
				return isFinal
			}
		}
	}
	return state&f.finalBit != 0
}

func isASCII(text []byte) bool {
	var bits uint64
	for ; len(text) >= 8; text = text[8:] {
		bits |= binary.LittleEndian.Uint64(text)
	}
	for _, value := range text {
		bits |= uint64(value)
	}
	return bits&0x8080808080808080 == 0
}
