package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/config"
)

// choiceValue is a flag that accepts one of a fixed set of words.
type choiceValue struct {
	target  *string
	choices []string
}

func (v choiceValue) String() string { return *v.target }
func (v choiceValue) Type() string   { return "NAME" }

func (v choiceValue) Set(text string) error {
	text = strings.ToLower(text)
	if !slices.Contains(v.choices, text) {
		return fmt.Errorf("expected one of %s", strings.Join(v.choices, ", "))
	}
	*v.target = text
	return nil
}

// addChoiceFlag declares a flag that validates, lists and completes its choices.
// The present value of target is its default.
func addChoiceFlag[Choice ~string](command *cobra.Command, target *string, name, usage string, choices ...Choice) {
	value := choiceValue{target: target}
	for _, choice := range choices {
		value.choices = append(value.choices, string(choice))
	}
	command.Flags().Var(value, name, usage+": "+strings.Join(value.choices, ", "))
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(value.choices, cobra.ShellCompDirectiveNoFileComp)))
}

// timeValue is a flag that accepts a date, a date and time, or an age. A time
// without an offset is UTC, as in the instruments' file names.
type timeValue time.Time

func (v *timeValue) Type() string { return "TIME" }

func (v *timeValue) String() string {
	if time.Time(*v).IsZero() {
		return ""
	}
	return time.Time(*v).Format(time.RFC3339)
}

func (v *timeValue) Set(text string) error {
	for _, layout := range []string{time.DateOnly, "2006-01-02T15:04", "2006-01-02T15:04:05", "2006-01-02T15:04Z07:00", time.RFC3339} {
		if parsed, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			*v = timeValue(parsed)
			return nil
		}
	}
	var age config.Duration
	if age.Set(text) != nil {
		return errors.New("expected a date (2027-01-05), a time (2027-01-05T14:30) or an age (36h, 7d)")
	}
	*v = timeValue(time.Now().Add(-age.Duration))
	return nil
}
