package importer

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"

	"courier/internal/evaluation/scenario"
)

// linkEvent is a line of a trace that reports a link going up or down.
type linkEvent struct {
	window // endSeconds is not set
	isUp   bool
}

func parseLinkEvent(timeText, nodeA, nodeB, state string) (linkEvent, error) {
	if state != "up" && state != "down" {
		return linkEvent{}, fmt.Errorf("the link state is %q, expected up or down", state)
	}
	seconds, err := parseValue("the time", timeText)
	return linkEvent{window{from: nodeA, to: nodeB, startSeconds: seconds}, state == "up"}, err
}

// readONE reads the external events of the simulator The ONE.
func (c *converter) readONE(_, text string) error {
	var events []linkEvent
	err := readLines(text, func(fields []string) error {
		if len(fields) > 1 && slices.Contains([]string{"c", "s", "de", "a", "dr", "r"}, fields[1]) {
			c.countNote("message events ignored")
			return nil
		}
		if len(fields) < 5 || fields[1] != "conn" {
			return errors.New("expected TIME CONN NODE NODE up|down")
		}
		event, err := parseLinkEvent(fields[0], c.trimHostPrefix(fields[2]), c.trimHostPrefix(fields[3]), fields[4])
		events = append(events, event)
		return err
	})
	c.pairEvents(events)
	return err
}

// trimHostPrefix returns the number that identifies a host in The ONE.
func (c *converter) trimHostPrefix(host string) string {
	number := cmp.Or(strings.TrimLeftFunc(host, func(r rune) bool { return !unicode.IsDigit(r) }), host)
	if number != host {
		c.countNote("host name prefixes removed, as The ONE does")
	}
	return number
}

// readDTNSim2 reads a trace of the simulator dtnsim2.
func (c *converter) readDTNSim2(_, text string) error {
	var events []linkEvent
	err := readLines(text, func(fields []string) error {
		if len(fields) != 5 || fields[2] != "<->" {
			return errors.New("expected @TIME NODE <-> NODE up|down")
		}
		event, err := parseLinkEvent(strings.TrimPrefix(fields[0], "@"), fields[1], fields[3], fields[4])
		events = append(events, event)
		return err
	})
	c.pairEvents(events)
	return err
}

// pairEvents converts up and down events into windows.
func (c *converter) pairEvents(events []linkEvent) {
	slices.SortStableFunc(events, func(a, b linkEvent) int { return cmp.Compare(a.startSeconds, b.startSeconds) })
	hasLostEvents := findUnbalancedPairs(events)
	open := map[[2]string][]window{}
	for _, event := range events {
		switch pair := event.getPair(); {
		case event.isUp && len(open[pair]) > 0 && hasLostEvents[pair]:
			// Waiting for the next down event would invent a contact of days or months.
			c.countNote("up events without a down event omitted")
			open[pair][0] = event.window
		case event.isUp:
			open[pair] = append(open[pair], event.window)
		case len(open[pair]) > 0 && len(hasLostEvents) > 0 && event.startSeconds-open[pair][0].startSeconds > scenario.Day:
			c.countNote("contacts of over a day omitted because the trace has lost events")
			open[pair] = nil
		case len(open[pair]) > 0:
			open[pair][0].endSeconds = event.startSeconds
			c.windows, open[pair] = append(c.windows, open[pair][0]), open[pair][1:]
		default:
			c.countNote("down events without an up event omitted")
		}
	}
	for _, windows := range open {
		for range windows {
			c.countNote("up events without a down event omitted")
		}
	}
}

// findUnbalancedPairs returns the pairs with an up or down event that lacks its counterpart. For
// any other pair, consecutive up events are overlapping contacts.
func findUnbalancedPairs(events []linkEvent) map[[2]string]bool {
	balances, isUnbalanced := map[[2]string]int{}, map[[2]string]bool{}
	for _, event := range events {
		pair := event.getPair()
		if event.isUp {
			balances[pair]++
		} else {
			balances[pair]--
		}
		if balances[pair] < 0 {
			isUnbalanced[pair] = true
		}
	}
	for pair, balance := range balances {
		if balance > 0 {
			isUnbalanced[pair] = true
		}
	}
	return isUnbalanced
}

// parseDieselNetDay returns the day that the name of a DieselNet file, MDDYYYY, states.
func parseDieselNetDay(path string) (time.Time, error) {
	name := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	return time.Parse("01022006", fmt.Sprintf("%08s", name))
}

func (c *converter) readDieselNetDirectory(directory string) error {
	if c.Format = cmp.Or(c.Format, "dieselnet"); c.Format != "dieselnet" {
		return fmt.Errorf("%s is a directory, expected a file of format %s", directory, c.Format)
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if _, err := parseDieselNetDay(entry.Name()); err != nil {
			c.countNote("files not named MDDYYYY ignored")
		} else if err := c.readFile(filepath.Join(directory, entry.Name())); err != nil {
			return err
		}
	}
	return nil
}

// readDieselNet reads one day of transfers between the buses of UMass DieselNet.
func (c *converter) readDieselNet(path, text string) error {
	day, err := parseDieselNetDay(path)
	if err != nil {
		day = time.Unix(0, 0).UTC() // a single file needs no date
	}
	isRead := map[window]bool{}
	return readLines(text, func(fields []string) error {
		if len(fields) < 4 {
			return errors.New("expected SENDER RECEIVER HH:MM:SS BYTES")
		}
		start, err := time.Parse(time.DateTime, day.Format(time.DateOnly)+" "+fields[2])
		if err != nil {
			return fmt.Errorf("the time is %q, expected HH:MM:SS", fields[2])
		}
		byteCount, err := parseValue("the byte count", fields[3])
		w := window{from: fields[0], to: fields[1], startSeconds: float64(start.Unix())}
		w.endSeconds = w.startSeconds + byteCount*8/1e6/c.MbitPerSecond
		if isRead[w] {
			c.countNote("repeated rows omitted")
		} else {
			c.countNote("one-way transfers made two-way contacts that last as long as their bytes need")
			c.windows, isRead[w] = append(c.windows, w), true
		}
		return err
	})
}
