package importer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/simulator"
)

func (w window) getPair() [2]string { return [2]string{min(w.from, w.to), max(w.from, w.to)} }

// buildContacts merges the overlapping windows of each pair, in either direction, into contacts.
func (c *converter) buildContacts() error {
	var groups [][]window
	type openGroup struct {
		index      int
		endSeconds float64
	}
	latest := map[[2]string]openGroup{}
	for _, w := range c.selectWindows() {
		group, exists := latest[w.getPair()]
		if !exists || w.startSeconds > group.endSeconds {
			group, groups = openGroup{index: len(groups)}, append(groups, nil)
		}
		groups[group.index] = append(groups[group.index], w)
		latest[w.getPair()] = openGroup{group.index, max(group.endSeconds, w.endSeconds)}
	}
	for _, group := range groups {
		contact := c.mergeWindows(group)
		if contact.EndSeconds > scenario.MaxSeconds/2 && !c.keepsDates {
			return fmt.Errorf("a contact ends at %g s, after the limit of %g s", contact.EndSeconds, scenario.MaxSeconds/2)
		}
		contact.NodeA, contact.NodeB = c.ensureNode(group[0].from), c.ensureNode(group[0].to)
		c.scenario.Contacts = append(c.scenario.Contacts, contact)
	}
	if c.RateFactor != 1 {
		c.addNote("every rate multiplied by %g", c.RateFactor)
	}
	return nil
}

// ensureNode returns the index of the node that the input calls identifier.
func (c *converter) ensureNode(identifier string) int {
	index, exists := c.nodeIndexes[identifier]
	if !exists {
		name := c.scenario.ChooseName("node-" + identifier)
		index, c.nodeIndexes[identifier] = len(c.scenario.Nodes), len(c.scenario.Nodes)
		c.scenario.Nodes = append(c.scenario.Nodes, scenario.Node{Name: name, Role: scenario.RoleRelay, DiskBytes: c.DiskBytes})
	}
	return index
}

// selectWindows returns the usable windows of the selected period, by start time, each with a rate.
func (c *converter) selectWindows() (selected []window) {
	slices.SortFunc(c.windows, func(a, b window) int {
		return cmp.Or(cmp.Compare(a.startSeconds, b.startSeconds), cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to))
	})
	originSeconds := 0.0
	if len(c.windows) > 0 && c.windows[0].startSeconds >= scenario.MinUnixSeconds && !c.keepsDates {
		originSeconds = math.Floor(c.windows[0].startSeconds/scenario.Day) * scenario.Day
		c.addNote("times count from the start of %s", time.Unix(int64(originSeconds), 0).UTC().Format(time.DateOnly))
	}
	startSeconds, endSeconds := originSeconds+c.StartSeconds, originSeconds+cmp.Or(c.EndSeconds, math.Inf(1))
	defaultRateNote := fmt.Sprintf("contacts with no rate, or an unlimited one, given %g Mbit/s", c.MbitPerSecond)
	for _, w := range c.windows {
		switch {
		case w.from == w.to:
			c.countNote("contacts of a node with itself omitted")
		case w.endSeconds <= w.startSeconds:
			c.countNote("contacts without duration omitted")
		case min(w.endSeconds, endSeconds) <= max(w.startSeconds, startSeconds):
			c.countNote("contacts outside the selected period omitted")
		default:
			if w.mbitPerSecond == 0 {
				c.countNote(defaultRateNote)
				w.mbitPerSecond = c.MbitPerSecond
			}
			w.startSeconds, w.endSeconds = max(w.startSeconds-startSeconds, 0), min(w.endSeconds, endSeconds)-startSeconds
			selected = append(selected, w)
		}
	}
	return selected
}

// mergeWindows returns one contact that spans group. Its capacity is that of using the fastest
// window at every instant.
func (c *converter) mergeWindows(group []window) scenario.Contact {
	first := group[0]
	var times []float64
	rttBySender := map[string]float64{}
	for _, w := range group {
		times = append(times, w.startSeconds, w.endSeconds)
		rttBySender[w.from] = max(rttBySender[w.from], w.rttMilliseconds)
	}
	// A window that knows only its own light time has twice that, so the mean is the sum of both.
	rttMilliseconds := (rttBySender[first.from] + rttBySender[first.to]) / float64(len(rttBySender))
	slices.Sort(times)
	endSeconds, megabits := times[len(times)-1], 0.0
	var active []window
	for i, pending := 1, group; i < len(times); i++ {
		for ; len(pending) > 0 && pending[0].startSeconds < times[i]; pending = pending[1:] {
			active = append(active, pending[0])
		}
		if active = slices.DeleteFunc(active, func(w window) bool { return w.endSeconds < times[i] }); len(active) > 0 {
			fastest := slices.MaxFunc(active, func(a, b window) int { return cmp.Compare(a.mbitPerSecond, b.mbitPerSecond) })
			megabits += fastest.mbitPerSecond * (times[i] - times[i-1])
		}
	}

	if len(group) > 1 {
		c.countNote("contacts merged from overlapping or opposite ones into one half-duplex link")
	}
	if slices.ContainsFunc(group, func(w window) bool { return w.mbitPerSecond != first.mbitPerSecond }) {
		c.countNote("merged contacts with unequal rates given the mean of the higher rate")
	}
	if first.isOneWay && !slices.ContainsFunc(group, func(w window) bool { return w.from != first.from }) {
		c.countNote("one-way contacts made two-way")
	}
	if simulator.HandshakeRoundTrips*rttMilliseconds/1000 >= endSeconds-first.startSeconds {
		c.countNote("contacts that only the bound can use, because a handshake outlasts them")
	}
	if rttMilliseconds == 0 {
		c.countNote(fmt.Sprintf("contacts with no light time given a round trip of %g ms", scenario.DefaultRTTMilliseconds))
	}
	return scenario.Contact{
		StartSeconds:    first.startSeconds,
		EndSeconds:      endSeconds,
		MbitPerSecond:   min(max(math.Round(megabits/(endSeconds-first.startSeconds)*c.RateFactor*1e6), 1)/1e6, scenario.MaxMbitPerSecond),
		RTTMilliseconds: min(cmp.Or(rttMilliseconds, scenario.DefaultRTTMilliseconds), scenario.MaxRTTMilliseconds),
	}
}
