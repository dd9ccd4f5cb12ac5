package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"courier/internal/api"
)

func newConfirmCommand() *cobra.Command {
	var confirmation api.Confirmation
	command := &cobra.Command{
		Use:   "confirm",
		Short: "Let a restored base deliver the files that it holds back",
		Long: `A base that was restored, replaced or copied cannot tell which files the original has
delivered. It holds back each file that had left its station before the station heard of
the restore, until the file's ack returns. Later files arrive without this command. Of two
copies that run at once, one stops delivering altogether.

First stop any other base for good. Then let the relays that visited last call again, which
brings the acks back. After this command the base delivers every file, so one whose ack has
not come back may be delivered a second time.

Each station also tells the base which versions its history lacks, and its files wait for that.
If a station will never answer, or cannot tell whether a file is the newest version,
--accept-versions delivers the waiting files, at the risk of replacing a newer version.

Exit codes: 0 the base delivers, 1 failure, 2 invalid usage.`,
		Example: "  courier confirm -d base",
		Args:    cobra.NoArgs,
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, _ []string) error {
			wasSuspended, err := api.ConfirmEndpoint.Call(command.Context(), client, confirmation)
			if err != nil {
				return err
			}
			message := "nothing to confirm: delivery is not suspended"
			if wasSuspended {
				message = "delivery resumed"
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), message)
			return err
		}),
	}
	addNodeDirectoryFlag(command)
	command.Flags().BoolVar(&confirmation.AcceptsHistory, "accept-history", false, "also stop status and verify from reporting the deliveries that the history lacks")
	command.Flags().BoolVar(&confirmation.AcceptsVersions, "accept-versions", false, "also deliver the files that may not be the newest versions, without waiting for their stations")
	return command
}
