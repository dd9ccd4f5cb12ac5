package api

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"unicode/utf8"
)

// Path is a file path of arbitrary bytes. In JSON, a byte that is not part of
// valid UTF-8 is written as the lone surrogate U+DC00 + byte, as Python's
// "surrogateescape" does, whereas encoding/json would replace it with U+FFFD.
type Path string

// escapePattern matches one JSON escape or surrogate pair. Its group captures
// the hexadecimal digits of an escaped byte.
var escapePattern = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|\\udc([89a-f][0-9a-f])|\\u....|\\.`)

// Quote returns the path for display on one line: unchanged if it consists of
// printable characters, and otherwise as a Go string literal.
func (p Path) Quote() string {
	isPlain := true
	for index := 0; index < len(p) && isPlain; index++ {
		isPlain = p[index] >= ' ' && p[index] <= '~' && p[index] != '"' && p[index] != '\\'
	}
	if isPlain { // Quoting would take longer than listing the file.
		return string(p)
	} else if quoted := strconv.Quote(string(p)); len(quoted) != len(p)+2 {
		return quoted
	}
	return string(p)
}

// MarshalJSON implements [json.Marshaler].
func (p Path) MarshalJSON() ([]byte, error) {
	encoded := append(make([]byte, 0, len(p)+2), '"')
	for rest := string(p); rest != ""; {
		character, size := utf8.DecodeRuneInString(rest)
		switch {
		case character == utf8.RuneError && size == 1:
			encoded = fmt.Appendf(encoded, `\udc%02x`, rest[0])
		case character == '"' || character == '\\':
			encoded = append(encoded, '\\', rest[0])
		case character < ' ':
			encoded = fmt.Appendf(encoded, `\u%04x`, character)
		default:
			encoded = append(encoded, rest[:size]...)
		}
		rest = rest[size:]
	}
	return append(encoded, '"'), nil
}

// UnmarshalJSON implements [json.Unmarshaler].
func (p *Path) UnmarshalJSON(encoded []byte) error {
	if len(encoded) < 2 || encoded[0] != '"' {
		return json.Unmarshal(encoded, (*string)(p))
	}
	rest := encoded[1 : len(encoded)-1]
	var decoded []byte
	for bytes.IndexByte(rest, '\\') >= 0 {
		match := escapePattern.FindSubmatchIndex(rest)
		if match == nil {
			return fmt.Errorf("decode path %s: incomplete escape", encoded)
		}
		decoded = append(decoded, rest[:match[0]]...)
		var err error
		if match[2] >= 0 {
			decoded, err = hex.AppendDecode(decoded, rest[match[2]:match[3]])
		} else {
			var character string
			err = json.Unmarshal(fmt.Appendf(nil, `"%s"`, rest[match[0]:match[1]]), &character)
			decoded = append(decoded, character...)
		}
		if err != nil {
			return fmt.Errorf("decode path %s: %w", encoded, err)
		}
		rest = rest[match[1]:]
	}
	*p = Path(append(decoded, rest...))
	return nil
}
