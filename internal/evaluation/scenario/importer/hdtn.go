package importer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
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
		getNode := func(name string, number json.Number) string {
			node, parseErr := strconv.ParseUint(strings.TrimSuffix(cmp.Or(string(number), "0"), ".0"), 10, 64)
			if parseErr != nil {
				err = cmp.Or(err, fmt.Errorf("%s is %s, expected a node number", name, number))
			}
			return strconv.FormatUint(node, 10)
		}
		w := window{
			from:            getNode("source", contact.Source),
			to:              getNode("dest", contact.Dest),
			startSeconds:    getValue("startTime", contact.StartTime),
			endSeconds:      getValue("endTime", contact.EndTime),
			mbitPerSecond:   getValue("rateBitsPerSec", contact.RateBitsPerSec) / 1e6,
			rttMilliseconds: 2000 * getValue("owlt", contact.Owlt),
			isOneWay:        true,
		}
		if contact.RateBitsPerSec == "" {
			w.mbitPerSecond = getValue("rate", contact.Rate)
		}
		if err != nil {
			return fmt.Errorf("contacts[%d]: %w", index, err)
		}
		c.windows = append(c.windows, w)
	}
	return nil
}
