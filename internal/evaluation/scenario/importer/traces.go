package importer

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// readONE reads the external events of the simulator The ONE.
func (c *converter) readONE(_, text string) error {
	c.normalizeNode = func(host string) (string, error) { return getHostAddress(host), nil }
	var trace linkTrace
	err := readLines(text, func(fields []string) error {
		if len(fields) > 1 && slices.Contains([]string{"c", "s", "de", "a", "dr", "r"}, fields[1]) {
			c.countNote("message events ignored")
			_, err := trace.parseTime(fields[0])
			return err
		}
		if len(fields) < 5 || fields[1] != "conn" {
			return errors.New("expected TIME CONN NODE NODE up|down [INTERFACE]")
		}
		from, to := getHostAddress(fields[2]), getHostAddress(fields[3])
		if from != fields[2] || to != fields[3] {
			c.countNote("events with host name prefixes removed, as The ONE does")
		}
		return trace.addEvent(fields[0], from, to, fields[4], append(fields, "")[5])
	})
	c.addLinkWindows(&trace)
	return err
}

var hostPattern = regexp.MustCompile(`^\D*0*(\d+)$`)

// getHostAddress returns the number that identifies a host in The ONE, or host itself if it has none.
func getHostAddress(host string) string { return hostPattern.ReplaceAllString(host, "$1") }

// readDTNSim2 reads a trace of the simulator dtnsim2.
func (c *converter) readDTNSim2(_, text string) error {
	var trace linkTrace
	err := readLines(text, func(fields []string) error {
		if len(fields) != 5 || fields[2] != "<->" {
			return errors.New("expected @TIME NODE <-> NODE up|down")
		}
		return trace.addEvent(strings.TrimPrefix(fields[0], "@"), fields[1], fields[3], fields[4], "")
	})
	if trace.hasLostEvents() {
		c.addPlausibleWindows(&trace)
	} else {
		c.addLinkWindows(&trace)
	}
	return err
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
