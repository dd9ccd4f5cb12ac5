package scenario

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxTitleLines is the number of lines that may precede a header row.
const maxTitleLines = 20

// zipSignature begins an .xlsx or .ods file.
const zipSignature = "PK\x03\x04"

var (
	lineEndReplacer    = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	columnNameReplacer = strings.NewReplacer(" ", "_", "-", "_")
)

// ReadText returns the text of the file at path with "\n" as its line end. A byte order mark
// selects UTF-8 or UTF-16; without one, the bytes are not converted.
func ReadText(path string) (string, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return "", fmt.Errorf("decode %s: %w", path, err)
	}
	return lineEndReplacer.Replace(string(data)), nil
}

// schema names the columns of one CSV file.
type schema struct {
	fileName           string
	required, optional []string
}

// row gives typed access to the cells of one CSV record. The first invalid cell sets err, and
// the values returned from then on are meaningless.
type row struct {
	columns     map[string]int
	cells       []string
	decimalMark byte // see parseNumber
	err         error
}

// readTable calls parseRow for each record of the CSV file at path that is not blank. Errors name the file and line.
func readTable(path string, layout schema, parseRow func(*row)) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	if strings.HasPrefix(text, zipSignature) {
		return fmt.Errorf("%s is a workbook or a ZIP archive; save it as CSV", path)
	}
	head, err := findHeader(text, layout)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	// Blank lines replace the title and the header, so that the reader's line numbers are the file's.
	body := strings.Repeat("\n", head.lineNumber) + text[head.endOffset:]
	current := row{columns: head.columns, decimalMark: findDecimalMark(body, head)}
	reader := newReader(body, head.delimiter)
	for {
		current.cells, err = reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if !slices.ContainsFunc(current.cells, isFilled) {
			continue
		}
		if len(current.cells) > head.columnCount && slices.ContainsFunc(current.cells[head.columnCount:], isFilled) {
			current.setError("the row has %d cells and the header has %d; quote cells that contain %q", len(current.cells), head.columnCount, head.delimiter)
		}
		if parseRow(&current); current.err != nil {
			lineNumber, _ := reader.FieldPos(0)
			return fmt.Errorf("%s line %d: %w", path, lineNumber, current.err)
		}
	}
}

func isFilled(cell string) bool { return strings.TrimSpace(cell) != "" }

func newReader(text string, delimiter rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma = delimiter
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = delimiter != '\t'
	reader.ReuseRecord = true
	return reader
}

// header is the header row of a CSV file.
type header struct {
	columns     map[string]int
	columnCount int
	delimiter   rune
	lineNumber  int
	endOffset   int
}

// findHeader returns the first line of text that has every required column under some delimiter.
func findHeader(text string, layout schema) (header, error) {
	missing := layout.required
	head := header{}
	for line := range strings.Lines(text) {
		head.endOffset += len(line)
		if head.lineNumber++; head.lineNumber > maxTitleLines+1 {
			break
		}
		for _, head.delimiter = range ",;\t|" {
			names, err := newReader(line, head.delimiter).Read()
			if err != nil {
				continue
			}
			for i, name := range names {
				names[i] = columnNameReplacer.Replace(strings.ToLower(strings.TrimSpace(name)))
			}
			absent := slices.DeleteFunc(slices.Clone(layout.required), func(name string) bool { return slices.Contains(names, name) })
			if len(absent) == 0 {
				head.columnCount = len(names)
				head.columns, err = indexColumns(names, layout)
				return head, err
			}
			if len(absent) < len(missing) {
				missing = absent
			}
		}
	}
	return header{}, fmt.Errorf("no header row has all the columns %s (missing: %s)", strings.Join(layout.required, ", "), strings.Join(missing, ", "))
}

// indexColumns maps the columns of layout to their indexes in names. Other columns are ignored.
func indexColumns(names []string, layout schema) (map[string]int, error) {
	columns := map[string]int{}
	for index, name := range names {
		if !slices.Contains(layout.required, name) && !slices.Contains(layout.optional, name) {
			continue
		}
		if _, exists := columns[name]; exists {
			return nil, fmt.Errorf("the header has the column %s twice", name)
		}
		columns[name] = index
	}
	return columns, nil
}

func (r *row) setError(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, arguments...)
	}
}

// getText returns the trimmed cell of column, or "" if there is none.
func (r *row) getText(column string) string {
	if index, exists := r.columns[column]; exists && index < len(r.cells) {
		return strings.TrimSpace(r.cells[index])
	}
	return ""
}

// getNumber returns the number in column, which must be within low to high.
func (r *row) getNumber(column string, low, high float64) float64 {
	text := r.getText(column)
	value, err := parseNumber(text, r.decimalMark)
	switch {
	case text == "":
		r.setError("%s is empty", column)
	case err != nil:
		r.setError("%s %q %w", column, text, err)
	case value < low || value > high:
		r.setError("%s is %s, expected %g to %g", column, text, low, high)
	}
	return value
}

// getOptionalNumber is getNumber with a default for an empty cell.
func (r *row) getOptionalNumber(column string, low, high, defaultValue float64) float64 {
	if r.getText(column) == "" {
		return defaultValue
	}
	return r.getNumber(column, low, high)
}

// getCount returns the integer in column, which must be within 0 to high.
func (r *row) getCount(column string, high int64) int64 {
	value := r.getNumber(column, 0, float64(high))
	if value != math.Trunc(value) {
		r.setError("%s is %s, expected an integer", column, r.getText(column))
	}
	return int64(value)
}

// getChoice returns the element of choices that the cell of column names, ignoring letter case.
// An empty cell gives defaultValue, or an error if that is "".
func getChoice[T ~string](r *row, column string, defaultValue T, choices ...T) T {
	text := r.getText(column)
	if text == "" && defaultValue != "" {
		return defaultValue
	}
	for _, choice := range choices {
		if strings.EqualFold(text, string(choice)) {
			return choice
		}
	}
	r.setError("%s is %q, expected one of %v", column, text, choices)
	return ""
}
