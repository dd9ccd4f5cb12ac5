package cli

import "github.com/spf13/cobra"

// researchFlags has, by command, the flags that serve to study the scheduler and not to run or plan a fleet.
var researchFlags = map[string][]string{
	"run":      {"policy"},
	"demo":     {"policy"},
	"emulate":  {"policy", "cooldown", "executable", "packet-level", "blind-stays", "no-ready-signal", "fixed-meetings"},
	"simulate": {"bundle-size", "member-size", "death-oracle", "index-blind", "tune", "reset-relay-clocks", "restart-relays", "blind-stays", "no-ready-signal", "fixed-meetings"},
	"compare":  {"tune", "reset-relay-clocks", "restart-relays", "blind-stays", "no-ready-signal", "fixed-meetings"},
}

const researchCommand = "scorecard"

// hideResearchOptions leaves researchFlags and researchCommand out of the help, except that of --help-all.
func hideResearchOptions(root *cobra.Command) {
	for _, command := range root.Commands() {
		if command.Name() == researchCommand {
			addHelpAllFlag(root, &command.Hidden)
		}
		var hiddenFields []*bool
		for _, name := range researchFlags[command.Name()] {
			hiddenFields = append(hiddenFields, &command.Flag(name).Hidden)
		}
		if len(hiddenFields) > 0 {
			addHelpAllFlag(command, hiddenFields...)
		}
	}
}

// addHelpAllFlag sets hiddenFields, and adds a flag that clears them and prints the help of command.
func addHelpAllFlag(command *cobra.Command, hiddenFields ...*bool) {
	for _, isHidden := range hiddenFields {
		*isHidden = true
	}
	command.Flags().BoolFunc("help-all", "help, with the options for research on routing", func(string) error {
		for _, isHidden := range hiddenFields {
			*isHidden = false
		}
		return command.Flags().Set("help", "true")
	})
}
