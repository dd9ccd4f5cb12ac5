package cli

import (
	"encoding/json"
	"io"
	"text/tabwriter"
)

// printJSON writes value as one line.
func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printJSONLines writes each of values as one line.
func printJSONLines[T any](output io.Writer, values []T) error {
	for _, value := range values {
		if err := printJSON(output, value); err != nil {
			return err
		}
	}
	return nil
}

// newTableWriter aligns tab-separated columns. The caller must flush it.
func newTableWriter(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}
