package importer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"
)

// readHDTN reads a contact plan of NASA's High-rate Delay Tolerant Networking router.
func (c *converter) readHDTN(_, text string) error {
	var plan struct {
		Contacts []struct {
			Source, Dest, StartTime, EndTime, Owlt json.Number
			RateBitsPerSec                         json.Number
			Rate                                   json.Number // Mbit/s, in older plans
		}
	}
	if err := json.Unmarshal([]byte(text), &plan); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			return fmt.Errorf("line %d: invalid JSON: %w", 1+strings.Count(text[:syntax.Offset], "\n"), err)
		}
		return err
	}
	for index, contact := range plan.Contacts {
		var err error
		getValue := func(name string, number json.Number) float64 {
			value, parseErr := parseValue(name, cmp.Or(string(number), "0")) // HDTN reads a missing field as 0
			err = cmp.Or(err, parseErr)
			return value
		}
		w := window{
			from:            fmt.Sprintf("%.0f", getValue("source", contact.Source)),
			to:              fmt.Sprintf("%.0f", getValue("dest", contact.Dest)),
			startSeconds:    getValue("startTime", contact.StartTime),
			endSeconds:      getValue("endTime", contact.EndTime),
			mbitPerSecond:   cmp.Or(getValue("rateBitsPerSec", contact.RateBitsPerSec)/1e6, getValue("rate", contact.Rate)),
			rttMilliseconds: 2000 * getValue("owlt", contact.Owlt),
			isOneWay:        true,
		}
		if err != nil {
			return fmt.Errorf("contacts[%d]: %w", index, err)
		}
		c.windows = append(c.windows, w)
	}
	return nil
}

// ionReader reads the ionrc commands of JPL's Interplanetary Overlay Network.
type ionReader struct {
	*converter
	referenceSeconds float64
	// A plan has a dated time once it states a date, and an undated one if a relative time has no
	// dated reference.
	isReferenceDated, hasDatedTime, hasUndatedTime bool
	ranges                                         map[[2]string][]window
}

func (c *converter) readION(_, text string) error {
	r := ionReader{converter: c, ranges: map[[2]string][]window{}}
	if err := readLines(text, r.parseCommand); err != nil {
		return err
	}
	for i := range c.windows {
		w := &c.windows[i]
		for _, distance := range r.ranges[w.getPair()] {
			if distance.startSeconds < w.endSeconds && w.startSeconds < distance.endSeconds {
				w.rttMilliseconds = distance.rttMilliseconds
			}
		}
	}
	return nil
}

func (r *ionReader) parseCommand(fields []string) (err error) {
	switch command := strings.Join(fields[:min(2, len(fields))], " "); {
	case command == "a contact" || command == "a range":
		return r.parseWindow(fields[1], fields[2:])
	case strings.HasPrefix(command, "@"):
		argument := strings.TrimSpace(command[1:])
		r.referenceSeconds, err = r.parseTime(argument)
		r.isReferenceDated = r.isReferenceDated || strings.Contains(argument, "/")
		return err
	default:
		r.countNote(fmt.Sprintf("%q commands ignored", command))
		return nil
	}
}

// parseWindow reads the arguments of a contact or a range: start, stop, from, to, value, confidence.
func (r *ionReader) parseWindow(kind string, arguments []string) error {
	if len(arguments) != 5 && len(arguments) != 6 {
		return fmt.Errorf("a %s has %d arguments, expected START STOP FROM TO VALUE", kind, len(arguments))
	}
	if arguments[0] == "-1" || arguments[1] == "0" {
		r.countNote("registration and hypothetical contacts omitted")
		return nil
	}
	startSeconds, startErr := r.parseTime(arguments[0])
	endSeconds, endErr := r.parseTime(arguments[1])
	value, valueErr := parseValue("the rate or distance", arguments[4])
	confidence, confidenceErr := parseValue("the confidence", append(arguments, "1")[5])
	if err := cmp.Or(startErr, endErr, valueErr, confidenceErr); err != nil {
		return err
	}
	w := window{from: arguments[2], to: arguments[3], startSeconds: startSeconds, endSeconds: endSeconds, isOneWay: true}
	switch {
	case kind == "range":
		w.rttMilliseconds = 2000 * value
		r.ranges[w.getPair()] = append(r.ranges[w.getPair()], w)
	case value == 0 || confidence == 0:
		r.countNote("contacts with a rate or confidence of 0 omitted")
	default:
		if confidence < 1 {
			r.countNote("contacts with a confidence below 1 taken as certain")
		}
		w.mbitPerSecond = value * 8 / 1e6
		r.windows = append(r.windows, w)
	}
	return nil
}

func (r *ionReader) parseTime(text string) (float64, error) {
	seconds, err := parseValue("the time", text)
	if err == nil {
		seconds += r.referenceSeconds
		r.hasUndatedTime = r.hasUndatedTime || !r.isReferenceDated
	} else {
		date, err := time.Parse("2006/1/2-15:04:05", text)
		if err != nil {
			return 0, fmt.Errorf("the time is %q, expected +SECONDS or yyyy/mm/dd-hh:mm:ss", text)
		}
		seconds, r.hasDatedTime = float64(date.Unix()), true
	}
	if r.hasDatedTime && r.hasUndatedTime {
		return 0, fmt.Errorf("the time %q mixes dates with relative times: start the plan with @ yyyy/mm/dd-hh:mm:ss", text)
	}
	return seconds, nil
}
