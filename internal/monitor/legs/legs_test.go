package legs

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"courier/internal/api"
)

func TestSummarizeDividesContactsByDayAndShowsSilentLegs(t *testing.T) {
	midnight := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	station, base := api.ContactEnd{Name: "govan", Role: "station"}, api.ContactEnd{Name: "base", Role: "base"}
	drone := api.ContactEnd{Name: "d1", Role: "relay", Kind: "drone"}
	contacts := []api.LoggedContact{
		{Nodes: [2]api.ContactEnd{base, drone}, StartedAt: midnight.Add(-time.Hour), DurationSeconds: 100, LinkBytes: 10e6, MbitPerSecond: 16, RateSource: api.RateEstimated},
		{Nodes: [2]api.ContactEnd{drone, station}, StartedAt: midnight.Add(-25 * time.Second), DurationSeconds: 100, LinkBytes: 100e6, MbitPerSecond: 8, RateSource: api.RateMeasured},
	}
	for grouping, expected := range map[Grouping][]string{
		ByKind: {"04 govan drone 25/25 8", "04 drone base 10/200 0", "05 govan drone 75/75 8", "05 drone base 0/0 0"},
		ByRole: {"04 govan relays 25/25 8", "04 relays base 10/200 0", "05 govan relays 75/75 8", "05 relays base 0/0 0"},
		ByNode: {"04 govan d1 25/25 8", "04 d1 base 10/200 0", "05 govan d1 75/75 8"},
	} {
		var rows []string
		for _, l := range Summarize(contacts, api.Period{Until: midnight.Add(day)}, grouping) {
			rows = append(rows, fmt.Sprintf("%s %s %s %d/%d %g", l.Day[8:], l.From, l.To, l.UsedBytes/1e6, l.CapacityBytes/1e6, l.MedianMbitPerSecond))
		}
		if !slices.Equal(rows, expected) {
			t.Errorf("by %s the rows are %q, expected %q", grouping, rows, expected)
		}
	}
}
