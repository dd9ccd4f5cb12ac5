package rules

import (
	"fmt"
	"reflect"
	"strings"
)

// DescribeEvent returns an event as text for a trace. It omits the fields that are zero.
func DescribeEvent(e Event) string {
	var text strings.Builder
	text.WriteString(strings.TrimSuffix(reflect.TypeOf(e).Name(), "Event"))
	var lines []FileLine
	for field, value := range reflect.ValueOf(e).Fields() {
		switch typed := value.Interface().(type) {
		case []byte:
		case []FileLine:
			lines = append(lines, typed...)
		case FileKey:
			fmt.Fprint(&text, " ", typed)
		default:
			if !value.IsZero() {
				fmt.Fprintf(&text, " %s=%v", field.Name, typed)
			}
		}
	}
	for _, line := range lines {
		fmt.Fprint(&text, "\n\t\t", line)
	}
	return text.String()
}

func (l FileLine) String() string {
	return fmt.Sprintf("%s %s (%d bytes, %.8s, unfinished: %t) %s, pieces %v of %d, holders %v: %s",
		l.ID, l.Path, l.SizeBytes, l.SHA256, l.Unfinished, l.State, l.PieceIndexes, l.RequiredPieces, l.Holders, l.Reason)
}
