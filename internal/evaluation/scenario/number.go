package scenario

import (
	"errors"
	"regexp"
	"strconv"
	"strings"
)

// unknownDecimalMark is the decimal mark of a file in which no cell determines it.
const unknownDecimalMark = 0

var (
	errNotNumber       = errors.New("is not a number")
	errAmbiguousNumber = errors.New("is ambiguous: remove the thousands separator, or append a 0 to the decimals")

	numericColumns = []string{"disk_bytes", "start_s", "end_s", "mbit_s", "rtt_ms", "loss_percent", "time_s", "size_bytes", "duration_s", "value"}

	// numberPatterns match a number with an optional thousands separator, by decimal mark.
	numberPatterns = map[byte]*regexp.Regexp{
		'.': regexp.MustCompile(`^[-+]?(\d*|[1-9]\d{0,2}([,'’_\pZ]\d{3})+)(\.\d*)?([eE][-+]?\d+)?$`),
		',': regexp.MustCompile(`^[-+]?(\d*|[1-9]\d{0,2}([.'’_\pZ]\d{3})+)(,\d*)?([eE][-+]?\d+)?$`),
	}
)

// parseNumber reads a number as a spreadsheet writes it. decimalMark ('.' or ',') decides between
// the two readings of a text such as "1,234"; with unknownDecimalMark that text is an error.
func parseNumber(text string, decimalMark byte) (float64, error) {
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
		return float64(integer), nil
	}
	pointValue, isPointValid := parseWithDecimalMark(text, '.')
	commaValue, isCommaValid := parseWithDecimalMark(text, ',')
	switch {
	case !isPointValid && !isCommaValid:
		return 0, errNotNumber
	case !isPointValid:
		return commaValue, nil
	case !isCommaValid || pointValue == commaValue || decimalMark == '.':
		return pointValue, nil
	case decimalMark == ',':
		return commaValue, nil
	default:
		return 0, errAmbiguousNumber
	}
}

func parseWithDecimalMark(text string, decimalMark byte) (value float64, isValid bool) {
	text = strings.Replace(text, "−", "-", 1)
	if !numberPatterns[decimalMark].MatchString(text) {
		return 0, false
	}
	value, err := strconv.ParseFloat(strings.Map(func(r rune) rune {
		switch {
		case r == rune(decimalMark):
			return '.'
		case strings.ContainsRune("0123456789+-eE", r):
			return r
		default:
			return -1
		}
	}, text), 64)
	return value, err == nil
}

// findDecimalMark returns the decimal mark of the first numeric cell that is valid under only one.
// Without such a cell, a comma-separated file uses the point and any other has unknownDecimalMark.
func findDecimalMark(body string, head header) byte {
	reader := newReader(body, head.delimiter)
	for {
		cells, err := reader.Read()
		if err != nil {
			break // readTable reports a syntax error when it reaches it.
		}
		current := row{columns: head.columns, cells: cells}
		for _, column := range numericColumns {
			text := current.getText(column)
			if !strings.ContainsAny(text, ".,") {
				continue
			}
			_, isPointValid := parseWithDecimalMark(text, '.')
			_, isCommaValid := parseWithDecimalMark(text, ',')
			if isPointValid && !isCommaValid {
				return '.'
			}
			if isCommaValid && !isPointValid {
				return ','
			}
		}
	}
	if head.delimiter == ',' {
		return '.'
	}
	return unknownDecimalMark
}
