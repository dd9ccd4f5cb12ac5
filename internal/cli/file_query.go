package cli

import (
	"github.com/spf13/cobra"

	"courier/internal/api"
)

// getPatternArgument returns the optional PATTERN of a command.
func getPatternArgument(arguments []string) api.Path {
	if len(arguments) == 0 {
		return ""
	}
	return api.Path(arguments[0])
}

func addFileQueryFlags(command *cobra.Command, query *api.FileQuery) {
	addFileFilterFlags(command, query)
	addChoiceFlag(command, (*string)(&query.State), "state", "only files in this `STATE`", api.ListedStates...)
}

// addFileFilterFlags adds the flags of a query other than --state.
func addFileFilterFlags(command *cobra.Command, query *api.FileQuery) {
	command.Flags().StringVar(&query.Station, "station", "", "only files of the station with this `NAME`")
	command.Flags().Var((*timeValue)(&query.Since), "since", "only files accepted at or after this date, time or age")
	command.Flags().Var((*timeValue)(&query.Until), "until", "only files accepted before this date, time or age")
}

// validateSelection rejects an empty PATTERN or --station, with which an unset shell variable would select every file.
func validateSelection(command *cobra.Command, arguments []string) error {
	if len(arguments) == 1 && arguments[0] == "" {
		return newUsageError("PATTERN is empty; '*' selects all")
	}
	if station := command.Flag("station"); station.Changed && station.Value.String() == "" {
		return newUsageError("--station is empty")
	}
	return cobra.MaximumNArgs(1)(command, arguments)
}
