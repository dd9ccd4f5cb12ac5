package scenario

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
)

// Save writes the CSV files of s into directory, which it creates if necessary. It omits an empty plan.csv, trips.csv or stops.csv.
func (s *Scenario) Save(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	getName := func(index int) string { return s.Nodes[index].Name }
	contacts := make([]MeteredContact, len(s.Contacts))
	for index, contact := range s.Contacts {
		contacts[index].Contact = contact
	}
	var faults [][]string
	addFault := func(name string, f Fault) {
		faults = append(faults, []string{formatNumber(f.TimeSeconds), name, string(f.Kind), formatNumber(f.DurationSeconds), formatNumber(f.Value)})
	}
	for _, fault := range s.Faults {
		addFault(getName(fault.Node), fault)
	}
	for _, fault := range s.Group.Faults {
		addFault(s.ListMembers()[fault.Node].Name, fault)
	}
	var planErr, tripsErr, stopsErr error
	if len(s.Plan) > 0 {
		planErr = writeTable(directory, planSchema, s.Plan, func(c PlannedContact) []string {
			return []string{formatNumber(c.StartSeconds), formatNumber(c.EndSeconds), c.NameA, c.NameB, formatNumber(c.MbitPerSecond)}
		})
	}
	if len(s.Trips) > 0 {
		tripsErr = writeTable(directory, tripsSchema, s.Trips, func(t Trip) []string {
			return []string{formatNumber(t.TimeSeconds), getName(t.Node), getName(t.Next), formatNumber(t.DepartureSeconds), formatNumber(t.ArrivalSeconds)}
		})
	}
	if len(s.Stops) > 0 {
		stopsErr = writeTable(directory, stopsSchema, s.Stops, func(stop Stop) []string {
			return []string{formatNumber(stop.StartSeconds), formatNumber(stop.EndSeconds), getName(stop.Node), stop.Site, formatNumber(stop.MbitPerSecond)}
		})
	}
	return errors.Join(planErr, tripsErr, stopsErr,
		writeTable(directory, nodesSchema, slices.Concat(s.Nodes, s.Group.OtherMembers), func(n Node) []string {
			return append([]string{n.Name, string(n.Role), strconv.FormatInt(n.DiskBytes, 10), n.Kind}, n.formatCells()...)
		}),
		writeTable(directory, contactsSchema, append(contacts, s.MeteredContacts...), func(c MeteredContact) []string {
			return []string{
				formatNumber(c.StartSeconds), formatNumber(c.EndSeconds), getName(c.NodeA), getName(c.NodeB),
				formatNumber(c.MbitPerSecond), formatNumber(c.RTTMilliseconds), formatNumber(c.LossPercent),
				string(c.MinPriority), formatOptionalNumber(float64(c.MaxBytes)),
			}
		}),
		writeTable(directory, filesSchema, s.Files, func(f File) []string {
			return []string{
				formatNumber(f.TimeSeconds), getName(f.Station), f.Path, strconv.FormatInt(f.SizeBytes, 10),
				string(f.Content), string(f.Priority), strconv.Itoa(f.LossTolerance),
				formatOptionalNumber(f.CompressionRatio), formatOptionalNumber(f.GrowthSeconds),
			}
		}),
		writeTable(directory, faultsSchema, faults, func(cells []string) []string { return cells }),
	)
}

// writeTable writes one CSV file. formatRow returns the required cells of layout, then the optional ones.
func writeTable[T any](directory string, layout schema, rows []T, formatRow func(T) []string) error {
	records := [][]string{slices.Concat(layout.required, layout.optional)}
	for _, value := range rows {
		records = append(records, formatRow(value))
	}
	var buffer bytes.Buffer
	if err := csv.NewWriter(&buffer).WriteAll(records); err != nil {
		return fmt.Errorf("encode %s: %w", layout.fileName, err)
	}
	return os.WriteFile(filepath.Join(directory, layout.fileName), buffer.Bytes(), 0o644)
}

// formatOptionalNumber leaves the cell of a zero empty.
func formatOptionalNumber(value float64) string {
	if value == 0 {
		return ""
	}
	return formatNumber(value)
}

func formatNumber(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }
