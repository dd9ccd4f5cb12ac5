// Package exporter converts what a base has recorded about its fleet into a scenario.
package exporter

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
	"unique"

	"courier/internal/api"
	"courier/internal/evaluation/scenario"
	"courier/internal/format/display"
)

const (
	minMbitPerSecond = 0.001
	// unknownMbitPerSecond is the rate of a node whose only contacts are still open, and so have reported no bytes.
	unknownMbitPerSecond = 100
	// unknownQuotaBytes is the quota of a node that has not reported one.
	unknownQuotaBytes = 2e12
)

// Record is what a base reports about a period.
type Record struct {
	Period   api.Period
	Status   api.Status
	Contacts []api.LoggedContact
	files    []file
}

// A file is the part of an [api.File] that a scenario needs, in a sixth of its memory.
type file struct {
	id                    string
	station, priority     unique.Handle[string]
	sizeBytes, savedBytes int64
	// deliveredAt is zero for a pending file.
	acceptedAt, deliveredAt time.Time
}

// AddFile ignores a file that its station has not accepted.
func (r *Record) AddFile(added api.File) {
	if added.ID != "" && !added.AcceptedAt.IsZero() {
		r.files = append(r.files, file{
			added.ID, unique.Make(added.Station), unique.Make(added.Priority), added.SizeBytes, added.SavedBytes, added.AcceptedAt, added.DeliveredAt,
		})
	}
}

type converter struct {
	Record
	scenario    scenario.Scenario
	origin      time.Time
	nodeIndexes map[string]int
	notes       []string
}

// Export returns the scenario of record, and a sentence for each approximation. Its time 0 is the UTC
// midnight before the first contact or file, so that the hours of the day are kept.
func Export(record Record) (*scenario.Scenario, []string, error) {
	if len(record.Contacts) == 0 {
		return nil, nil, errors.New("the base knows of no contact in this period")
	}
	c := &converter{Record: record, origin: record.Contacts[0].StartedAt, nodeIndexes: map[string]int{}}
	slices.SortStableFunc(c.files, func(a, b file) int { return a.acceptedAt.Compare(b.acceptedAt) })
	if len(c.files) > 0 && c.files[0].acceptedAt.Before(c.origin) {
		c.origin = c.files[0].acceptedAt
	}
	if c.origin.Before(c.Period.Since) {
		c.origin = c.Period.Since
	}
	c.origin = c.origin.Truncate(24 * time.Hour)
	c.addNote("times count from the start of %s UTC", c.origin.UTC().Format(time.DateOnly))
	c.addNodes()
	c.addContacts()
	c.addFiles()
	if c.scenario.CountNodes(scenario.RoleStation) == 0 {
		return nil, nil, errors.New("the base has not heard of a station")
	}
	c.scenario.Sort()
	return &c.scenario, c.notes, nil
}

func (c *converter) addNote(format string, arguments ...any) {
	c.notes = append(c.notes, fmt.Sprintf(format, arguments...))
}

func (c *converter) convertTime(t time.Time) float64 {
	return min(max(t.Sub(c.origin), 0), c.Period.Until.Sub(c.origin)).Seconds()
}

func (c *converter) addNodes() {
	base := api.Member{Name: c.Status.Name, Role: c.Status.Role, Kind: c.Status.Kind, QuotaBytes: c.Status.QuotaBytes}
	for _, member := range append([]api.Member{base}, c.Status.Fleet...) {
		if member.State != api.MemberNeverSeen {
			c.ensureNode(api.ContactEnd{Name: member.Name, Role: member.Role, Kind: member.Kind}, member.QuotaBytes)
		}
	}
}

// ensureNode returns the index of a node. A quotaBytes of 0 is unknown.
func (c *converter) ensureNode(node api.ContactEnd, quotaBytes int64) int {
	if index, exists := c.nodeIndexes[node.Name]; exists {
		return index
	}
	if quotaBytes == 0 {
		quotaBytes = unknownQuotaBytes
		c.addNote("%s, which has not reported a quota, given %s", node.Name, display.FormatBytes(quotaBytes))
	}
	c.nodeIndexes[node.Name] = len(c.scenario.Nodes)
	c.scenario.Nodes = append(c.scenario.Nodes, scenario.Node{
		Name: c.scenario.ChooseName(node.Name), Role: scenario.Role(node.Role), Kind: node.Kind, DiskBytes: min(quotaBytes, scenario.MaxBytes),
	})
	return c.nodeIndexes[node.Name]
}

func (c *converter) addContacts() {
	counts, unknownCount := map[api.RateSource]int{}, 0
	for _, contact := range c.Contacts {
		if contact.MbitPerSecond == 0 {
			contact.MbitPerSecond = unknownMbitPerSecond
			unknownCount++
		} else {
			counts[contact.RateSource]++
		}
		c.scenario.Contacts = append(c.scenario.Contacts, scenario.Contact{
			StartSeconds: c.convertTime(contact.StartedAt), EndSeconds: c.convertTime(contact.GetEnd()),
			NodeA: c.ensureNode(contact.Nodes[0], 0), NodeB: c.ensureNode(contact.Nodes[1], 0),
			MbitPerSecond: min(max(contact.MbitPerSecond, minMbitPerSecond), scenario.MaxMbitPerSecond), RTTMilliseconds: scenario.DefaultRTTMilliseconds,
		})
	}
	if count := counts[api.RateEstimated]; count > 0 {
		c.addNote("contacts with idle time given the rate of the same nodes' cut contacts: %d", count)
	}
	if count := counts[api.RateLowerBound]; count > 0 {
		c.addNote("contacts of a node that was never cut given the highest rate that it averaged, which may be far too low: %d", count)
	}
	if unknownCount > 0 {
		c.addNote("contacts that are still open, and have no known rate, given %d Mbit/s: %d", unknownMbitPerSecond, unknownCount)
	}
	if counts[api.RateLowerBound]+unknownCount > 0 {
		c.addNote("set mbit_s in contacts.csv to the real rates: one that is too low can make the simulated latency infinite")
	}
}

// addFiles omits the files that were accepted too late to arrive within the contacts. They would count
// as undelivered and make every percentile infinite. A file is named by its ID, because a path can have
// several versions.
func (c *converter) addFiles() {
	latencies := []float64{0}
	for _, file := range c.files {
		if !file.deliveredAt.IsZero() {
			latencies = append(latencies, file.deliveredAt.Sub(file.acceptedAt).Seconds())
		}
	}
	slices.Sort(latencies)
	drainSeconds, endSeconds := latencies[len(latencies)*99/100], c.scenario.EndSeconds()
	for index, file := range c.files {
		seconds := c.convertTime(file.acceptedAt)
		if seconds+drainSeconds > endSeconds {
			c.addNote("files of the last %s omitted, because deliveries took that long: %d", scenario.Latency(drainSeconds), len(c.files)-index)
			return
		}
		exported := scenario.File{
			TimeSeconds: seconds, Station: c.ensureNode(api.ContactEnd{Name: file.station.Value(), Role: string(scenario.RoleStation)}, 0),
			Path: file.id, SizeBytes: file.sizeBytes, Content: scenario.ContentRandom,
			Priority: cmp.Or(scenario.Priority(file.priority.Value()), scenario.PriorityNormal), LossTolerance: scenario.DefaultLossTolerance,
		}
		if file.savedBytes > 0 { // rounded, because only files with equal ratios can be merged
			exported.CompressionRatio = math.Round(20*float64(file.sizeBytes)/float64(max(file.sizeBytes-file.savedBytes, 1))) / 20
		}
		c.scenario.Files = append(c.scenario.Files, exported)
	}
}
