package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"courier/internal/evaluation/scenario"
	"courier/internal/fleet"
	"courier/internal/identity"
)

// defaultPlanMbitPerSecond is the rate of a planned contact that has none. Nodes correct a plan's rates by those that they see.
const defaultPlanMbitPerSecond = 10

// Plan is the result of [ImportPlan].
type Plan struct {
	Contacts []fleet.PlannedContact
	// IsDated is true if the times are Unix times.
	IsDated bool
	// Notes has a sentence for each approximation.
	Notes []string
}

// ImportPlan reads the contacts in a file of one of [ListFormats], or else with the columns of plan.csv. names maps
// the identifiers of the input to node names. It returns an error if there is no contact.
func ImportPlan(path string, names map[string]string) (Plan, error) {
	text, err := scenario.ReadText(path)
	if err != nil {
		return Plan{}, err
	}
	var plan Plan
	nameByIdentifier := map[string]string{} // as plan.Contacts has them
	if slices.ContainsFunc(formats, func(f format) bool { return f.signature.MatchString(text) }) {
		c := newConverter(Options{MbitPerSecond: defaultPlanMbitPerSecond, RateFactor: 1})
		c.keepsDates = true
		if err = c.readText(path, text); err == nil {
			err = c.buildContacts()
		}
		if err != nil {
			return plan, fmt.Errorf("%s: %w", path, err)
		}
		plan.Contacts, plan.Notes = c.scenario.ConvertToPlan(c.scenario.Contacts), c.listNotes()
		for identifier, index := range c.nodeIndexes {
			nameByIdentifier[identifier] = c.scenario.Nodes[index].Name
		}
	} else if plan.Contacts, err = scenario.ReadPlan(path); err != nil {
		return plan, err
	} else {
		for _, c := range plan.Contacts {
			nameByIdentifier[c.NameA], nameByIdentifier[c.NameB] = c.NameA, c.NameB
		}
	}
	if len(plan.Contacts) == 0 {
		return plan, fmt.Errorf("%s has no contacts", path)
	}
	first, last := plan.Contacts[0].StartSeconds, plan.Contacts[len(plan.Contacts)-1].StartSeconds
	if plan.IsDated = first >= scenario.MinUnixSeconds; !plan.IsDated && last >= scenario.MinUnixSeconds {
		return plan, fmt.Errorf("%s mixes seconds from the start, such as %.0f, with dates or Unix times", path, first)
	}
	return plan, renameNodes(plan.Contacts, nameByIdentifier, names)
}

func renameNodes(contacts []fleet.PlannedContact, oldNames, newNames map[string]string) error {
	replacements := map[string]string{}
	for _, identifier := range slices.Sorted(maps.Keys(newNames)) {
		oldName, newName := oldNames[strings.ToLower(identifier)], strings.ToLower(newNames[identifier])
		if oldName == "" {
			return fmt.Errorf("the plan has no node %q to name %q", identifier, newName)
		}
		if err := identity.ValidateName(newName); err != nil {
			return fmt.Errorf("name node %s: %w", identifier, err)
		}
		replacements[oldName] = newName
	}
	for i := range contacts {
		c := &contacts[i]
		c.NameA, c.NameB = cmp.Or(replacements[c.NameA], c.NameA), cmp.Or(replacements[c.NameB], c.NameB)
	}
	return nil
}
