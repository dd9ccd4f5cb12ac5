package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/format/display"
)

func newRequestCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "request",
		Short: "Ask a station to expedite files or to send them again",
		Long: `Ask a station, from the base, to expedite files or to send them again. The request
travels on the relays, and stays open until the file is delivered or expired, or it is cancelled.
Files are selected as in 'courier files'. 'expedite --standing' also covers the matching
files that the base has not heard of, until the same selection is cancelled.

Exit codes: 0 success, 1 failure or no match, 2 invalid usage.`,
		Example: `  courier request expedite -d base 'events/2027-01-05*'
  courier request expedite -d base --standing events
  courier request resend -d base camera2/frame-0412.jpg
  courier request list -d base`,
	}
	command.AddCommand(
		newRequestActionCommand(api.RequestExpedite, "Rank undelivered files as urgent on every node", "undelivered file"),
		newRequestActionCommand(api.RequestResend, "Deliver the newest version of files again, from their unchanged sources",
			"delivered or expired file that is the newest version of its path"),
		newRequestActionCommand(api.RequestCancel, "Withdraw requests", "open request"),
		newRequestActionCommand(api.RequestList, "List open requests, and why a station cannot fulfil one", "open request"),
	)
	return command
}

// newRequestActionCommand returns the command of one action. subject names what it applies to.
func newRequestActionCommand(action api.RequestAction, summary, subject string) *cobra.Command {
	request, isJSON := api.FileRequest{Action: action}, false
	command := &cobra.Command{
		Use:     string(action) + " [flags] [PATTERN]",
		Short:   summary,
		Long:    summary + ".\nRun it at the base. PATTERN is as in 'courier files'.",
		Example: "  courier request " + string(action) + " -d base '*.2027.005'",
		Args:    validateSelection,
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Pattern = getPatternArgument(arguments)
			if request.FileQuery == (api.FileQuery{}) && action != api.RequestList && !request.IsUnarchived {
				return newUsageError("select files with a PATTERN, --station, --since or --until; '*' selects all")
			}
			if err := validatePatternName(request.Pattern); err != nil && action != api.RequestList {
				return err
			}
			client, err := newClient(command)
			if err == nil && action == api.RequestResend {
				request.Pattern, err = preferLiteralPattern(command.Context(), client, request.Pattern)
			}
			if err != nil {
				return err
			}
			files, err := api.RequestEndpoint.Call(command.Context(), client, request)
			switch {
			case err != nil:
				return err
			case len(files) == 0 && action == api.RequestExpedite:
				return fmt.Errorf("the selection matches no %s; --standing also covers the files that the base has not heard of", subject)
			case len(files) == 0 && request.IsUnarchived:
				command.PrintErrln("the base lacks no unarchived file that it has heard of")
			case len(files) == 0 && action != api.RequestList:
				return fmt.Errorf("the selection matches no %s", subject)
			case len(files) == 0 && !isJSON:
				command.PrintErrln("no", subject)
			}
			return printRequestedFiles(command, files, isJSON)
		},
	}
	addNodeDirectoryFlag(command)
	addFileFilterFlags(command, &request.FileQuery)
	if action == api.RequestExpedite {
		command.Flags().BoolVar(&request.IsStanding, "standing", false, "also expedite future matches, until the selection is cancelled")
	}
	if action == api.RequestResend {
		command.Flags().BoolVar(&request.IsUnarchived, "unarchived", false, "select every version that the base lacks and has not uploaded")
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object per file")
	return command
}

func printRequestedFiles(command *cobra.Command, files []api.RequestedFile, isJSON bool) (err error) {
	for _, file := range files {
		if isJSON {
			err = printJSON(command.OutOrStdout(), file)
		} else {
			line := fmt.Sprintf("%s  %s  %s  %s", cmp.Or(file.ID, "-"), file.Request, file.Station, cmp.Or(file.Path.Quote(), "-"))
			if file.Reason != "" {
				line += "  (" + display.EscapeControl(file.Reason) + ")"
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), line)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
