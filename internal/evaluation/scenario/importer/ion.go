package importer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"
)

// ionEntry is a contact, whose value is bytes a second, or a range, whose value is light seconds.
type ionEntry struct{ startSeconds, endSeconds, value, confidence float64 }

// ionTable has the entries of each sender and receiver. They ascend by time and do not overlap.
type ionTable map[[2]string][]ionEntry

// findOverlapping returns the entries of pair that overlap a period, and the index of the first.
func (t ionTable) findOverlapping(pair [2]string, startSeconds, endSeconds float64) (overlapping []ionEntry, index int) {
	entries := t[pair]
	index = sort.Search(len(entries), func(i int) bool { return entries[i].endSeconds > startSeconds })
	entries = entries[index:]
	return entries[:sort.Search(len(entries), func(i int) bool { return entries[i].startSeconds >= endSeconds })], index
}

// ionReader executes the ionrc commands of JPL's Interplanetary Overlay Network that change a contact plan.
type ionReader struct {
	*converter
	contacts, ranges ionTable

	referenceSeconds float64
	// A plan has a dated time once it states a date, and an undated one if a relative time has no
	// dated reference.
	isReferenceDated, hasDatedTime, hasUndatedTime bool
}

func (c *converter) readION(_, text string) error {
	c.normalizeNode = parseIONNode
	r := ionReader{converter: c, contacts: ionTable{}, ranges: ionTable{}}
	// In a file with sections for several of ION's programs, q ends only a section.
	hasSections, hasQuit := strings.Contains(text, "## begin "), false
	err := readLines(text, func(fields []string) error {
		if hasQuit {
			c.countNote("commands after q ignored")
			return nil
		}
		hasQuit = (fields[0] == "q" || fields[0] == "quit") && !hasSections
		return r.executeCommand(fields)
	})
	if err != nil {
		return err
	}
	return r.addWindows()
}

// executeCommand selects the command by its first character, as ionadmin does.
func (r *ionReader) executeCommand(fields []string) error {
	verb, object := fields[0][:1], append(fields, "")[1]
	table := map[string]ionTable{"contact": r.contacts, "range": r.ranges}[object]
	switch {
	case verb == "@":
		return r.setReference(cmp.Or(fields[0][1:], object))
	case verb == "a" && table != nil:
		return r.addEntry(table, object, fields[2:])
	case verb == "c" && object == "contact":
		return r.changeContact(fields[2:])
	case verb == "d" && table != nil:
		return r.deleteEntries(table, object, fields[2:])
	default:
		r.countNote(fmt.Sprintf("%q commands ignored", strings.TrimSpace(fields[0]+" "+object)))
		return nil
	}
}

// setReference executes "@ TIME". The time 0 is the moment at which the plan is loaded.
func (r *ionReader) setReference(text string) (err error) {
	if text == "0" {
		r.referenceSeconds, r.isReferenceDated = 0, false
		return nil
	}
	r.referenceSeconds, err = r.parseTime(text)
	r.isReferenceDated = r.isReferenceDated || strings.Contains(text, "/")
	return err
}

// isUnscheduled reports whether startText marks a registration or a hypothetical contact.
func isUnscheduled(startText string) bool { return startText == "-1" || startText == "0" }

func (r *ionReader) addEntry(table ionTable, object string, arguments []string) error {
	if len(arguments) != 5 && len(arguments) != 6 {
		return fmt.Errorf("a %s has %d arguments, expected START STOP FROM TO VALUE [CONFIDENCE]", object, len(arguments))
	}
	if object == "contact" && (isUnscheduled(arguments[0]) || arguments[1] == "0") {
		r.countNote("registration and hypothetical contacts omitted")
		return nil
	}
	entry := ionEntry{endSeconds: math.Inf(1), confidence: 1}
	var startErr, endErr error
	entry.startSeconds, startErr = r.parseTime(arguments[0])
	if arguments[1] != "-1" {
		entry.endSeconds, endErr = r.parseTime(arguments[1])
	}
	pair, pairErr := parseIONPair(arguments[2], arguments[3])
	if err := cmp.Or(startErr, endErr, pairErr, r.parseValues(&entry, arguments[4:])); err != nil {
		return err
	}
	switch overlapping, index := table.findOverlapping(pair, entry.startSeconds, entry.endSeconds); {
	case entry.endSeconds <= entry.startSeconds:
		r.countNote(object + "s without duration omitted")
	case object == "contact" && (entry.value == 0 || entry.confidence == 0):
		r.countNote(unusableContactNote)
	case len(overlapping) > 0:
		r.countNote(object + "s that overlap an earlier one in the same direction omitted, as ION does")
	default:
		table[pair] = slices.Insert(table[pair], index, entry)
	}
	return nil
}

const (
	unusableContactNote = "contacts with a rate or confidence of 0 omitted"
	absentEntryNote     = "changes and deletions of a scheduled contact or range that is not in the plan ignored"
)

func (r *ionReader) changeContact(arguments []string) error {
	if len(arguments) != 4 && len(arguments) != 5 {
		return fmt.Errorf("c contact has %d arguments, expected START FROM TO RATE [CONFIDENCE]", len(arguments))
	}
	pair, index, err := r.findEntry(r.contacts, arguments)
	if index < 0 {
		return err
	}
	return r.parseValues(&r.contacts[pair][index], arguments[3:])
}

func (r *ionReader) deleteEntries(table ionTable, object string, arguments []string) error {
	if len(arguments) != 3 {
		return fmt.Errorf("d %s has %d arguments, expected START|* FROM TO", object, len(arguments))
	}
	if arguments[0] == "*" {
		pair, err := parseIONPair(arguments[1], arguments[2])
		delete(table, pair)
		return err
	}
	pair, index, err := r.findEntry(table, arguments)
	if index >= 0 {
		table[pair] = slices.Delete(table[pair], index, index+1)
	}
	return err
}

// findEntry returns the entry that the arguments START FROM TO name. index is -1 if there is none.
func (r *ionReader) findEntry(table ionTable, arguments []string) (pair [2]string, index int, err error) {
	startSeconds := math.Inf(-1)
	if !isUnscheduled(arguments[0]) {
		startSeconds, err = r.parseTime(arguments[0])
	}
	pair, pairErr := parseIONPair(arguments[1], arguments[2])
	if err := cmp.Or(err, pairErr); err != nil {
		return pair, -1, err
	}
	index, exists := slices.BinarySearchFunc(table[pair], startSeconds, func(e ionEntry, seconds float64) int { return cmp.Compare(e.startSeconds, seconds) })
	if !exists {
		r.countNote(absentEntryNote)
		return pair, -1, nil
	}
	return pair, index, nil
}

// parseValues sets the value of entry and, if arguments has one, its confidence.
func (r *ionReader) parseValues(entry *ionEntry, arguments []string) (err error) {
	if entry.value, err = r.parseNumber("the rate or distance", arguments[0]); err != nil || len(arguments) == 1 {
		return err
	}
	if entry.confidence, err = parseValue("the confidence", arguments[1]); err != nil || entry.confidence > 1 {
		return fmt.Errorf("the confidence is %q, expected 0 to 1; a light time belongs in an \"a range\" command", arguments[1])
	}
	return nil
}

// parseNumber reads an integer in the notation of C, as ION does, or any other decimal number.
func (r *ionReader) parseNumber(name, text string) (float64, error) {
	integer, err := strconv.ParseInt(text, 0, 64)
	if err != nil {
		return parseValue(name, text)
	}
	if decimal, err := strconv.ParseInt(text, 10, 64); err == nil && decimal != integer {
		r.countNote("numbers with a leading 0 read as octal, as ION does")
	}
	return parseValue(name, strconv.FormatInt(integer, 10))
}

func (r *ionReader) parseTime(text string) (float64, error) {
	seconds, err := r.parseNumber("the time", text)
	if err == nil {
		seconds += r.referenceSeconds
		r.hasUndatedTime = r.hasUndatedTime || !r.isReferenceDated
	} else {
		date, err := time.Parse("2006/1/2-15:4:5", text)
		if err != nil {
			return 0, fmt.Errorf("the time is %q, expected +SECONDS or yyyy/mm/dd-hh:mm:ss", text)
		}
		seconds, r.hasDatedTime = float64(date.Unix()), true
	}
	if r.hasDatedTime && r.hasUndatedTime {
		return 0, fmt.Errorf("the time %q mixes dates with relative times: precede each relative time with @ yyyy/mm/dd-hh:mm:ss", text)
	}
	return seconds, nil
}

func parseIONPair(fromText, toText string) ([2]string, error) {
	from, fromErr := parseIONNode(fromText)
	to, toErr := parseIONNode(toText)
	return [2]string{from, to}, cmp.Or(fromErr, toErr)
}

// parseIONNode returns a node number as ION prints it. The input is NUMBER or ALLOCATOR.NUMBER in the
// notation of C, and the allocator is the high 32 bits.
func parseIONNode(text string) (string, error) {
	number, err := strconv.ParseUint(text, 0, 64)
	if allocatorText, nodeText, isQualified := strings.Cut(text, "."); isQualified {
		allocator, allocatorErr := strconv.ParseUint(allocatorText, 0, 32)
		node, nodeErr := strconv.ParseUint(nodeText, 0, 32)
		number, err = allocator<<32|node, cmp.Or(allocatorErr, nodeErr)
	}
	switch {
	case err != nil || number == 0:
		return "", fmt.Errorf("the node is %q, expected NUMBER or ALLOCATOR.NUMBER above 0, where a leading 0 means octal", text)
	case number>>32 == 0:
		return strconv.FormatUint(number, 10), nil
	default:
		return fmt.Sprintf("%d.%d", number>>32, uint32(number)), nil
	}
}

// addWindows converts the final plan. A contact without an end lasts until [Options.EndSeconds] if that
// is set, and otherwise until the last other contact ends.
func (r *ionReader) addWindows() error {
	planEndSeconds := 0.0
	for pair, entries := range r.contacts {
		for _, entry := range entries {
			if entry.value == 0 || entry.confidence == 0 {
				r.countNote(unusableContactNote)
				continue
			}
			if entry.confidence < 1 {
				r.countNote("contacts with a confidence below 1 taken as certain")
			}
			if !math.IsInf(entry.endSeconds, 1) {
				planEndSeconds = max(planEndSeconds, entry.endSeconds)
			}
			r.windows = append(r.windows, window{
				from: pair[0], to: pair[1], startSeconds: entry.startSeconds, endSeconds: entry.endSeconds, isOneWay: true,
				mbitPerSecond: entry.value * 8 / 1e6, rttMilliseconds: 1000 * r.computeRoundTripSeconds(pair, entry),
			})
		}
	}
	for i, w := range r.windows {
		if !math.IsInf(w.endSeconds, 1) || r.EndSeconds > 0 {
			continue
		}
		if w.startSeconds >= planEndSeconds {
			return errors.New("a contact with the stop time -1 starts after every other has ended: set the end of the scenario with --end")
		}
		r.countNote("contacts with the stop time -1 ended with the last other contact")
		r.windows[i].endSeconds = planEndSeconds
	}
	return nil
}

// computeRoundTripSeconds adds the longest light time of each direction during contact. A direction
// without a range has that of the other.
func (r *ionReader) computeRoundTripSeconds(pair [2]string, contact ionEntry) float64 {
	totalSeconds, directionCount := 0.0, 0.0
	for _, direction := range [][2]string{pair, {pair[1], pair[0]}} {
		if ranges, _ := r.ranges.findOverlapping(direction, contact.startSeconds, contact.endSeconds); len(ranges) > 0 {
			totalSeconds += slices.MaxFunc(ranges, func(a, b ionEntry) int { return cmp.Compare(a.value, b.value) }).value
			directionCount++
		}
	}
	return 2 * totalSeconds / max(directionCount, 1)
}
