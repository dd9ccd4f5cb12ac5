package cli

import "github.com/spf13/cobra"

// researchFlags has, by command, the flags that serve to study the scheduler and not to run or plan a fleet.
var researchFlags = map[string][]string{
	"run":      {"policy"},
	"demo":     {"policy"},
	"emulate":  {"policy", "cooldown", "executable", "packet-level", "blind-stays", "no-ready-signal", "fixed-meetings"},
	"simulate": {"bundle-size", "single-count", "member-size", "death-oracle", "index-blind", "tune", "reset-relay-clocks", "restart-relays", "blind-stays", "no-ready-signal", "fixed-meetings"},
	"compare":  {"tune", "reset-relay-clocks", "restart-relays", "blind-stays", "no-ready-signal", "fixed-meetings"},
}

const researchCommand = "scorecard"

// hideResearchOptions leaves researchFlags and researchCommand out of the help, except that of --help-all, which every command has.
func hideResearchOptions(root *cobra.Command) {
	var hiddenFields []*bool
	for _, command := range root.Commands() {
		if command.Name() == researchCommand {
			hiddenFields = append(hiddenFields, &command.Hidden)
		}
		for _, name := range researchFlags[command.Name()] {
			hiddenFields = append(hiddenFields, &command.Flag(name).Hidden)
		}
	}
	for _, isHidden := range hiddenFields {
		*isHidden = true
	}
	addHelpAllFlag(root, hiddenFields)
}

// addHelpAllFlag gives command and its descendants a flag that clears hiddenFields and prints their help. Only the help of
// a command that hides something lists it.
func addHelpAllFlag(command *cobra.Command, hiddenFields []*bool) {
	command.Flags().BoolFunc("help-all", "help, with the options for research on routing", func(string) error {
		for _, isHidden := range hiddenFields {
			*isHidden = false
		}
		return command.Flags().Set("help", "true")
	})
	command.Flag("help-all").Hidden = command.HasParent() && (command.Parent().HasParent() || researchFlags[command.Name()] == nil)
	for _, child := range command.Commands() {
		addHelpAllFlag(child, hiddenFields)
	}
}
