// Package importer converts the contact plans and contact traces of other systems into scenarios.
package importer

import (
	"errors"
	"fmt"
	"math"

	"courier/internal/evaluation/scenario"
)

// Options says how a plan or trace becomes a scenario.
type Options struct {
	// Format is one of [ListFormats], or empty to recognize it by content.
	Format string
	// Base and Stations are node identifiers as the input spells them. Where one is empty, a node
	// with many contacts is selected. Every other node is a relay.
	Base     string
	Stations []string
	// MbitPerSecond applies where the input has no rate. RateFactor then multiplies every rate.
	MbitPerSecond, RateFactor float64
	// StartSeconds and EndSeconds select a period of the input. An EndSeconds of 0 is its end.
	StartSeconds, EndSeconds float64
	DiskBytes                int64

	// Each station is offered FileCount files with TotalBytes within OfferedSeconds of its first
	// contact. Zero for any of these selects a value that the contacts can deliver.
	FileCount      int
	TotalBytes     int64
	OfferedSeconds float64
	Seed           uint32
}

// Validate returns an error that names each invalid option.
func (o Options) Validate() error {
	const maxFileCount = 10_000_000
	checkRange := func(name string, value, low, high float64) error {
		if value >= low && value <= high {
			return nil
		}
		return fmt.Errorf("the %s is %g, expected %g to %g", name, value, low, high)
	}
	return errors.Join(
		checkRange("default rate", o.MbitPerSecond, 1e-6, scenario.MaxMbitPerSecond),
		checkRange("rate factor", o.RateFactor, 1e-9, 1e9),
		checkRange("start in seconds", o.StartSeconds, 0, scenario.MaxSeconds),
		checkRange("end in seconds", o.EndSeconds, 0, math.MaxFloat64),
		checkRange("disk size", float64(o.DiskBytes), 1, float64(scenario.MaxBytes)),
		checkRange("file count", float64(o.FileCount), 0, maxFileCount),
		checkRange("total size", float64(o.TotalBytes), 0, float64(scenario.MaxBytes)/float64(len(o.Stations)+1)),
		checkRange("offer period in seconds", o.OfferedSeconds, 0, scenario.MaxSeconds/2),
	)
}

// Import reads the file at path, or the directory of a DieselNet trace. It returns the scenario and
// a sentence for each approximation or default that it applied.
func Import(path string, options Options) (*scenario.Scenario, []string, error) {
	if err := options.Validate(); err != nil {
		return nil, nil, err
	}
	c := newConverter(options)
	if err := c.readPath(path); err != nil {
		return nil, nil, err
	}
	if err := c.buildScenario(); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return &c.scenario, c.listNotes(), nil
}

// converter is the state of one import.
type converter struct {
	Options
	// keepsDates leaves Unix times as they are.
	keepsDates  bool
	windows     []window
	scenario    scenario.Scenario
	nodeIndexes map[string]int // by identifier in the input
	// normalizeNode returns the one spelling of an identifier that the format allows several of.
	normalizeNode func(identifier string) (string, error)

	notes      []string // in order of first occurrence
	noteCounts map[string]int
}

func newConverter(options Options) *converter {
	keepSpelling := func(identifier string) (string, error) { return identifier, nil }
	return &converter{Options: options, normalizeNode: keepSpelling, nodeIndexes: map[string]int{}, noteCounts: map[string]int{}}
}

// window is a period in which from can send to to, as the input states it.
type window struct {
	from, to                 string
	startSeconds, endSeconds float64
	// mbitPerSecond and rttMilliseconds are 0 if the input has none.
	mbitPerSecond, rttMilliseconds float64
	isOneWay                       bool
}

func (c *converter) buildScenario() error {
	if err := c.buildContacts(); err != nil {
		return err
	}
	if len(c.scenario.Contacts) == 0 {
		return errors.New("no contacts in the selected period")
	}
	if err := c.assignRoles(); err != nil {
		return err
	}
	return c.addWorkload()
}

// countNote records one occurrence of an approximation.
func (c *converter) countNote(note string) {
	if c.noteCounts[note]++; c.noteCounts[note] == 1 {
		c.notes = append(c.notes, note)
	}
}

func (c *converter) addNote(format string, arguments ...any) {
	c.notes = append(c.notes, fmt.Sprintf(format, arguments...))
}

func (c *converter) listNotes() []string {
	notes := make([]string, len(c.notes))
	for i, note := range c.notes {
		if notes[i] = note; c.noteCounts[note] > 0 {
			notes[i] = fmt.Sprintf("%s: %d", note, c.noteCounts[note])
		}
	}
	return notes
}
