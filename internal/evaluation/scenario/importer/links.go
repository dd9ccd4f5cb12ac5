package importer

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"courier/internal/evaluation/scenario"
)

// linkTrace is the up and down events of a trace.
type linkTrace struct {
	// links has the events of each link, and linkIndexes its index there.
	links       [][]linkEvent
	linkIndexes map[linkID]int
	// endSeconds is the time of the last event of any kind.
	endSeconds float64
}

// linkID identifies a link: a pair of nodes can have one for each radio.
type linkID struct {
	pair  [2]string
	radio string
}

type linkEvent struct {
	window // endSeconds is not set
	isUp   bool
}

func (t *linkTrace) parseTime(text string) (float64, error) {
	seconds, err := parseValue("the time", text)
	t.endSeconds = max(t.endSeconds, seconds)
	return seconds, err
}

func (t *linkTrace) addEvent(timeText, from, to, state, radio string) error {
	if state != "up" && state != "down" {
		return fmt.Errorf("the link state is %q, expected up or down", state)
	}
	seconds, err := t.parseTime(timeText)
	event := linkEvent{window{from: from, to: to, startSeconds: seconds}, state == "up"}
	id := linkID{event.getPair(), radio}
	if t.linkIndexes == nil {
		t.linkIndexes = map[linkID]int{}
	}
	if _, exists := t.linkIndexes[id]; !exists {
		t.linkIndexes[id] = len(t.links)
		t.links = append(t.links, nil)
	}
	t.links[t.linkIndexes[id]] = append(t.links[t.linkIndexes[id]], event)
	return err
}

// iterateLinks yields the events of each link in order of time.
func (t *linkTrace) iterateLinks() iter.Seq[[]linkEvent] {
	for _, events := range t.links {
		slices.SortStableFunc(events, func(a, b linkEvent) int { return cmp.Compare(a.startSeconds, b.startSeconds) })
	}
	return slices.Values(t.links)
}

// hasLostEvents reports whether so many events lack their counterpart that the recorder must have lost
// events throughout. A link that is up at the start or at the end of the trace lacks none.
func (t *linkTrace) hasLostEvents() bool {
	const minLostCount, minLostShare = 100, 0.01
	lostCount, eventCount := 0, 0
	for events := range t.iterateLinks() {
		openCount := 0
		for index, event := range events {
			switch {
			case event.isUp:
				openCount++
			case openCount > 0:
				openCount--
			case index > 0:
				lostCount++
			}
		}
		lostCount += max(openCount-1, 0)
		eventCount += len(events)
	}
	return lostCount >= minLostCount && float64(lostCount) > minLostShare*float64(eventCount)
}

// addLinkWindows converts each period in which a link is up into a window.
//
// Up events that are each followed by their own down event are overlapping contacts. Elsewhere an event
// for a link that is already in its state has no effect, as in The ONE.
func (c *converter) addLinkWindows(trace *linkTrace) {
	for events := range trace.iterateLinks() {
		pairedCount := countPairedEvents(events)
		var open []linkEvent
		for index, event := range events {
			switch {
			case event.isUp && (len(open) == 0 || index < pairedCount):
				open = append(open, event)
			case !event.isUp && len(open) > 0:
				c.addWindow(open[0].window, event.startSeconds)
				open = open[1:]
			default:
				c.countNote("events for a link that is already in that state ignored")
			}
		}
		for _, event := range open {
			c.countNote("links that never go down ended with the last event")
			c.addWindow(event.window, trace.endSeconds)
		}
	}
}

// countPairedEvents returns the length of the longest prefix of events in which every event has a counterpart.
func countPairedEvents(events []linkEvent) (pairedCount int) {
	openCount := 0
	for index, event := range events {
		switch {
		case event.isUp:
			openCount++
		case openCount == 0:
			return pairedCount
		default:
			openCount--
		}
		if openCount == 0 {
			pairedCount = index + 1
		}
	}
	return pairedCount
}

// addPlausibleWindows reads a trace that has lost events. It keeps only an up event and the down event
// that follows it within a day, because a lost down and a lost up would join meetings that are months apart.
func (c *converter) addPlausibleWindows(trace *linkTrace) {
	for events := range trace.iterateLinks() {
		for len(events) > 0 {
			if len(events) == 1 || !events[0].isUp || events[1].isUp {
				c.countNote("up and down events without their counterpart omitted")
				events = events[1:]
				continue
			}
			if events[1].startSeconds-events[0].startSeconds > scenario.Day {
				c.countNote("contacts of over a day omitted because the trace has lost events")
			} else {
				c.addWindow(events[0].window, events[1].startSeconds)
			}
			events = events[2:]
		}
	}
}

func (c *converter) addWindow(w window, endSeconds float64) {
	w.endSeconds = endSeconds
	c.windows = append(c.windows, w)
}
