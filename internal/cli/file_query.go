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
