package emulator

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/emulator/part"
	"courier/internal/evaluation/emulator/placement"
	"courier/internal/evaluation/emulator/report"
	"courier/internal/evaluation/scenario"
)

// MergeOptions configures [MergeParts].
type MergeOptions struct {
	PartPaths []string // at least one
	// HistoryPath, unless empty, receives the merged events in the order in which they are checked.
	HistoryPath string
	// ClockTolerance is how far the clocks of two machines may differ.
	ClockTolerance time.Duration
	// DiskBytesPerSecond, unless 0, is the speed of a machine's disk.
	DiskBytesPerSecond float64
}

// LimitScenario returns s without what happens after endSeconds.
func LimitScenario(s *scenario.Scenario, endSeconds float64) *scenario.Scenario {
	limited := *s.LimitOfferedDays(endSeconds / scenario.Day)
	limited.Contacts = nil
	for _, contact := range s.Contacts {
		if contact.StartSeconds < endSeconds {
			contact.EndSeconds = min(contact.EndSeconds, endSeconds)
			limited.Contacts = append(limited.Contacts, contact)
		}
	}
	return &limited
}

// MergeParts checks and measures the run of s that has written the parts. It also returns the scenario that
// was played, after the limits and the scale of that run. A missing or unfinished part is a violation.
func MergeParts(s *scenario.Scenario, options MergeOptions) (Result, *scenario.Scenario, error) {
	plan, err := part.ReadPlan(options.PartPaths[0])
	if err != nil {
		return Result{}, nil, err
	}
	played := LimitScenario(s, plan.EndSeconds)
	played.Files = s.Files[:min(plan.FileCount, len(s.Files))]
	played = played.Scale(plan.Scale)
	if digest := computeScenarioDigest(addMemberNodes(played)); digest != plan.ScenarioDigest {
		return Result{}, nil, fmt.Errorf("part %q is of another scenario: its digest is %s, expected %s", options.PartPaths[0], plan.ScenarioDigest, digest)
	}
	result, err := mergeParts(addMemberNodes(played), options)
	return result, played, err
}

func mergeParts(s *scenario.Scenario, options MergeOptions) (Result, error) {
	plan, parts, err := readParts(s, options.PartPaths)
	if err != nil {
		return Result{}, err
	}
	slots, err := placement.PlaceNodes(s, plan.Machines)
	if err != nil {
		return Result{}, err
	}
	r, err := newRecorder(options.HistoryPath, s, nil)
	if err != nil {
		return Result{}, err
	}
	tolerance, hasGroup := options.ClockTolerance, len(listBaseIndexes(s)) > 1
	if hasGroup { // A member's link for the others also sets the change time, which dates a delivery, until the file is collected.
		tolerance += collectionInterval
	}
	events := orderEvents(parts, tolerance.Seconds()*plan.Speed)
	for _, event := range events {
		r.noteAcceptance(event)
	}
	if hasGroup {
		markReplicas(events)
	}
	for _, event := range events {
		r.appendEvent(event)
	}
	if err := r.close(); err != nil {
		return Result{}, err
	}
	result := r.getResult()
	result.Violations = append(listUnfinishedParts(parts), result.Violations...)
	result.Resources = sumResources(parts, events, r.roles)
	result.Table = report.BuildTable(report.Run{
		Scenario: s, Plan: plan, Parts: parts, Slots: slots, Events: events, FileIndexes: r.fileIndexes, DiskBytesPerSecond: options.DiskBytesPerSecond,
	})
	result.WallSeconds = result.ScenarioSeconds / plan.Speed
	return result, nil
}

// readParts returns the parts by machine, with nil for a missing one.
func readParts(s *scenario.Scenario, paths []string) (plan part.Plan, parts []*part.Part, err error) {
	for _, path := range paths {
		ownPlan, err := part.ReadPlan(path)
		if err != nil {
			return plan, nil, err
		}
		if parts == nil {
			plan, parts = ownPlan, make([]*part.Part, len(ownPlan.Machines))
		}
		if err := comparePlans(ownPlan, plan); err != nil {
			return plan, nil, fmt.Errorf("cannot merge %q with %q: %w", path, paths[0], err)
		}
		read, err := part.Read(path, s)
		if err != nil {
			return plan, nil, err
		}
		index := read.Launches[0].MachineIndex
		if parts[index] != nil {
			return plan, nil, fmt.Errorf("%q is a second part of machine %d", path, index)
		}
		parts[index] = read
	}
	if parts == nil {
		err = errors.New("there is no part to merge")
	}
	return plan, parts, err
}

// orderEvents returns the events of all parts so that causes precede their effects, although the machines' clocks differ by
// up to toleranceSeconds. Only offers and deliveries have effects on other machines, so all offers come first, and
// a delivery comes that much before its time.
func orderEvents(parts []*part.Part, toleranceSeconds float64) (events []audit.Event) {
	type delivery struct {
		node    string
		file    audit.File
		seconds float64
	}
	for _, next := range parts {
		if next == nil {
			continue
		}
		// A resumed share finds the files again that it had recorded but not durably removed. Their change time identifies them.
		recorded := map[delivery]bool{}
		for _, event := range next.Events {
			if event.Delivered != nil && len(next.Launches) > 1 {
				key := delivery{event.Node, *event.Delivered, event.TimeSeconds}
				if recorded[key] {
					continue
				}
				recorded[key] = true
			}
			events = append(events, event)
		}
		next.Events = nil
	}
	getOrder := func(event *audit.Event) float64 {
		switch {
		case event.Offered != nil:
			return math.Inf(-1)
		case event.Delivered != nil:
			return event.TimeSeconds - toleranceSeconds
		default:
			return event.TimeSeconds
		}
	}
	type position struct {
		order float64
		index int
	}
	positions := make([]position, len(events))
	for index := range events {
		positions[index] = position{getOrder(&events[index]), index}
	}
	slices.SortFunc(positions, func(a, b position) int { return cmp.Or(cmp.Compare(a.order, b.order), a.index-b.index) })
	ordered := make([]audit.Event, len(events))
	for index, next := range positions {
		ordered[index] = events[next.index]
	}
	return ordered
}

func listUnfinishedParts(parts []*part.Part) []string {
	violations := []string{}
	for index, next := range parts {
		switch {
		case next == nil:
			violations = append(violations, fmt.Sprintf("history: the part of machine %d is missing", index))
		case next.Summary == nil:
			violations = append(violations, fmt.Sprintf("history: machine %d was killed or is still running", index))
		case next.Summary.Error != "":
			violations = append(violations, fmt.Sprintf("history: machine %d stopped early: %s", index, next.Summary.Error))
		}
	}
	return violations
}

// sumResources has only the sampled RSS of the launches that were killed.
func sumResources(parts []*part.Part, events []audit.Event, roles map[string]scenario.Role) map[scenario.Role]audit.Resources {
	resources := map[scenario.Role]audit.Resources{}
	for _, next := range parts {
		if next != nil && next.Summary != nil {
			for role, used := range next.Summary.Resources {
				resources[role] = resources[role].Merge(used)
			}
		}
	}
	for _, event := range events {
		if role := roles[event.Node]; event.Status != nil {
			resources[role] = resources[role].Merge(audit.Resources{PeakRSSBytes: event.Status.RSSBytes})
		}
	}
	return resources
}
