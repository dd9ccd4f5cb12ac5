package scenario

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"courier/internal/fleet"
	"courier/internal/identity"
)

// MinUnixSeconds is the first time, in 1980, that is taken as a date instead of an offset.
const MinUnixSeconds = 3.2e8

var (
	planSchema  = schema{"plan.csv", contactsSchema.required, nil}
	tripsSchema = schema{"trips.csv", []string{"time_s", "node", "next", "depart_s", "arrive_s"}, nil}
	stopsSchema = schema{"stops.csv", []string{"start_s", "end_s", "node", "site", "mbit_s"}, nil}
)

// PlannedContact is a row of plan.csv.
type PlannedContact = fleet.PlannedContact

// Trip is a row of trips.csv: what the driver of Node believes at TimeSeconds about the next call at a fixed node.
type Trip struct {
	TimeSeconds                      float64
	Node, Next                       int
	DepartureSeconds, ArrivalSeconds float64
}

// Stop is a row of stops.csv: the contact that Node would have with a relay at Site, if there were one.
type Stop struct {
	StartSeconds, EndSeconds float64
	Node                     int
	Site                     string
	MbitPerSecond            float64
}

// ReadPlan reads a file with the columns of plan.csv, and returns its rows in ascending order of their starts.
// An error names the file, and the line and value if one row is the cause.
func ReadPlan(path string) (plan []PlannedContact, err error) {
	err = readTable(path, planSchema, func(r *row) {
		c := PlannedContact{NameA: r.getNodeName("node_a"), NameB: r.getNodeName("node_b")}
		r.convertDate("start_s")
		r.convertDate("end_s")
		c.StartSeconds, c.EndSeconds, c.MbitPerSecond = r.getWindow(c.NameA == c.NameB)
		plan = append(plan, c)
	})
	sortPlan(plan)
	return plan, err
}

// getNodeName accepts every name of an enrolled node, which may have characters that [IsValidName] refuses.
func (r *row) getNodeName(column string) string {
	name := strings.ToLower(r.getText(column))
	if err := identity.ValidateName(name); err != nil {
		r.setError("%s: %w", column, err)
	}
	return strings.Clone(name)
}

// convertDate replaces an ISO 8601 date and time in column with its Unix time. It refuses the forms in which a spreadsheet
// loses information: a date in the order of its locale, and a Unix time that is rounded to an exponent.
func (r *row) convertDate(column string) {
	text := strings.ToUpper(r.getText(column))
	seconds, err := parseNumber(text, r.decimalMark)
	if err == nil && seconds >= MinUnixSeconds && strings.Contains(text, "E") {
		r.setError("%s %q is a rounded Unix time; format the column as a number without an exponent", column, text)
	}
	if err == nil || !strings.ContainsAny(text, ":/-") {
		return
	}
	for _, layout := range []string{"2006-01-02T15:04", "2006-01-02T15:04:05", "2006-01-02T15:04Z07:00", time.RFC3339} {
		if date, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			r.cells[r.columns[column]] = strconv.FormatInt(date.Unix(), 10)
			return
		}
	}
	r.setError("%s %q is neither seconds nor a date and time in the form 2027-03-01 14:30", column, r.getText(column))
}

func sortPlan(plan []PlannedContact) {
	slices.SortStableFunc(plan, func(a, b PlannedContact) int { return cmp.Compare(a.StartSeconds, b.StartSeconds) })
}

// ConvertToPlan returns contacts, whose ends are indexes into s.Nodes, as a plan.
func (s *Scenario) ConvertToPlan(contacts []Contact) []PlannedContact {
	plan := make([]PlannedContact, len(contacts))
	for i, c := range contacts {
		plan[i] = PlannedContact{
			StartSeconds: c.StartSeconds, EndSeconds: c.EndSeconds, NameA: s.Nodes[c.NodeA].Name, NameB: s.Nodes[c.NodeB].Name, MbitPerSecond: c.MbitPerSecond,
		}
	}
	return plan
}

func (l *loader) parseTrip(r *row) {
	trip := Trip{TimeSeconds: r.getNumber("time_s", 0, MaxSeconds), Node: l.getNodeIndex(r, "node"), Next: l.getNodeIndex(r, "next")}
	trip.DepartureSeconds = r.getNumber("depart_s", 0, MaxSeconds)
	trip.ArrivalSeconds = r.getNumber("arrive_s", trip.DepartureSeconds, MaxSeconds)
	if node := l.Nodes[trip.Node]; node.Role != RoleRelay {
		r.setError("node %q has the role %s", node.Name, node.Role)
	}
	if trip.Node == trip.Next {
		r.setError("node and next are both %q", r.getText("node"))
	}
	l.Trips = append(l.Trips, trip)
}

func (l *loader) parseStop(r *row) {
	stop := Stop{Node: l.getNodeIndex(r, "node"), Site: r.getName("site")}
	stop.StartSeconds, stop.EndSeconds, stop.MbitPerSecond = r.getWindow(false)
	l.Stops = append(l.Stops, stop)
}

func (r *row) getName(column string) string {
	name := strings.ToLower(r.getText(column))
	if !IsValidName(name) {
		r.setError("%s is %q, expected only a-z, 0-9 and -", column, name)
	}
	return strings.Clone(name)
}
