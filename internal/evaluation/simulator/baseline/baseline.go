// Package baseline implements the published routing policies that courier is compared with.
//
// They run only in the simulator, as policies of the daemon's scheduler, so each has courier's acks,
// resume, source retention, admission and pulling base. Each sends urgent files first. State that
// would travel in a bundle's header, such as copy tokens, passes between nodes in memory at no cost.
package baseline

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"courier/internal/scheduler"
)

// parameter is a setting of a baseline. values are those that a search tries, the default first.
// A parameter with numeric values also accepts any other number from low to high.
type parameter struct {
	name      string
	values    []string
	low, high float64
}

func newNumber(name, values string, low, high float64) parameter {
	return parameter{name, strings.Fields(values), low, high}
}

func newChoice(name, values string) parameter {
	return parameter{name: name, values: strings.Fields(values)}
}

type definition struct {
	name       string
	parameters []parameter
	newFactory func(Variant) scheduler.PolicyFactory
}

const maxHours = 1e6

var (
	resendParameter      = newNumber("resend_hours", "24 6 12 48 96 192 0", 0, maxHours)
	relaysParameter      = newChoice("relays", "nearest any")
	orderParameter       = newChoice("order", "least-sent oldest random")
	resendOrderParameter = newChoice("order", "least-sent oldest")

	definitions = []definition{
		{"custody", []parameter{resendParameter, relaysParameter, resendOrderParameter}, newCustodyFactory},
		{"spray", []parameter{newNumber("copies", "4 2 3 6 8 16 64", 1, 1000), resendParameter, orderParameter}, newSprayFactory},
		{"epidemic", []parameter{orderParameter}, newEpidemicFactory},
		{"prophet", []parameter{
			newNumber("half_life_hours", "96 6 24 384 1536", 0.001, maxHours), newNumber("beta", "0.25 0.05 0.6 0.9", 0, 1),
			newNumber("interval_hours", "1 0.1 12 48", 0.001, maxHours), orderParameter,
		}, newProphetFactory},
		{"maxprop", []parameter{orderParameter}, newMaxPropFactory},
		{"fixed-code", []parameter{
			newNumber("expansion", "1.5 1.25 2 3", 1, 4), newNumber("shares", "16 2 4 8 32", 1, 256),
			resendParameter, relaysParameter, resendOrderParameter,
		}, newFixedCodeFactory},
		{"timetable", []parameter{
			newNumber("lateral_gain", "0 0.1 3 1e9", 0, 1e9), newNumber("age_hours", "10 30 100 1000", 0.001, maxHours),
			newNumber("horizon_hours", "8 24 72", 0.001, maxHours), newNumber("trust", "0.7 0.4 0.95", 0.001, 0.999),
		}, newTimetableFactory},
		{"rapid", []parameter{
			newNumber("lateral_gain", "0 3 30 1e9", 0, 1e9), newNumber("age_hours", "10 30 100 1000", 0.001, maxHours),
			newNumber("age_power", "2 1 4", 0, 8),
		}, newRapidFactory},
	}

	// ClassicNames are the baselines that predict no arrival times, those that simulate fastest first.
	// LearnedNames are the others.
	ClassicNames = []string{"custody", "fixed-code", "prophet", "spray", "epidemic", "maxprop"}
	LearnedNames = []string{"timetable", "rapid"}
)

// ListNames returns the names of the baselines.
func ListNames() []string {
	names := make([]string, len(definitions))
	for i, d := range definitions {
		names[i] = d.name
	}
	return names
}

// Variant is a baseline with a value for each of its parameters.
type Variant struct {
	*definition
	values []string
}

// Parse reads "NAME" or "NAME:PARAMETER=VALUE,...". Omitted parameters have their defaults.
func Parse(text string) (Variant, error) {
	name, settings, _ := strings.Cut(text, ":")
	index := slices.Index(ListNames(), name)
	if index < 0 {
		return Variant{}, fmt.Errorf("unknown baseline %q: expected one of %s", name, strings.Join(ListNames(), ", "))
	}
	v := Variant{definition: &definitions[index]}
	for _, p := range v.parameters {
		v.values = append(v.values, p.values[0])
	}
	for setting := range strings.FieldsFuncSeq(settings, func(r rune) bool { return r == ',' }) {
		key, value, _ := strings.Cut(strings.TrimSpace(setting), "=")
		index := v.findParameter(key)
		if index < 0 {
			return Variant{}, fmt.Errorf("policy %s has no parameter %q: expected the form %s", name, key, v)
		}
		if err := v.parameters[index].checkValue(value); err != nil {
			return Variant{}, fmt.Errorf("policy %s: %w", name, err)
		}
		v.values[index] = value
	}
	return v, nil
}

func (p parameter) checkValue(value string) error {
	if slices.Contains(p.values, value) {
		return nil
	}
	if p.high == 0 {
		return fmt.Errorf("%s is %q, expected one of %s", p.name, value, strings.Join(p.values, ", "))
	}
	if number, err := strconv.ParseFloat(value, 64); err == nil && number >= p.low && number <= p.high {
		return nil
	}
	return fmt.Errorf("%s is %q, expected a number from %g to %g", p.name, value, p.low, p.high)
}

// String returns the text that [Parse] reads as v.
func (v Variant) String() string {
	settings := make([]string, len(v.values))
	for i, value := range v.values {
		settings[i] = v.parameters[i].name + "=" + value
	}
	return v.name + ":" + strings.Join(settings, ",")
}

// NewFactory returns the policy of every node of one run.
func (v Variant) NewFactory() scheduler.PolicyFactory { return v.newFactory(v) }

// ParameterCount returns the number of parameters.
func (v Variant) ParameterCount() int { return len(v.parameters) }

// ListSearchStarts returns v, and v set up to drain a backlog: oldest first, with few copies and late
// resends. Changing one parameter at a time does not lead from the first to the second.
func (v Variant) ListSearchStarts() []Variant {
	draining := Variant{v.definition, slices.Clone(v.values)}
	for name, value := range map[string]string{
		"order": "oldest", "resend_hours": "96", "copies": "2", "expansion": "1.25", "lateral_gain": "1e9", "age_hours": "100",
	} {
		if index := v.findParameter(name); index >= 0 {
			draining.values[index] = value
		}
	}
	return []Variant{v, draining}
}

// VaryParameter returns v with each of the search values of the parameter at index.
func (v Variant) VaryParameter(index int) []Variant {
	var variants []Variant
	for _, value := range v.parameters[index].values {
		variant := Variant{v.definition, slices.Clone(v.values)}
		variant.values[index] = value
		variants = append(variants, variant)
	}
	return variants
}

func (v Variant) findParameter(name string) int {
	return slices.IndexFunc(v.parameters, func(p parameter) bool { return p.name == name })
}

func (v Variant) getText(name string) string { return v.values[v.findParameter(name)] }

func (v Variant) getNumber(name string) float64 {
	number, _ := strconv.ParseFloat(v.getText(name), 64) // checked by Parse
	return number
}

func (v Variant) getSeconds(hoursName string) float64 { return v.getNumber(hoursName) * 3600 }
