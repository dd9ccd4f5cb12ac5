package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"courier/internal/api"
)

func newConfirmCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm",
		Short: "Resume delivery at a base whose history is incomplete",
		Long: `A base stops delivering when it has lost both its delivery log and its index, or receives
an ack of files that it did not deliver. It keeps receiving pieces, but cannot tell which
files it would deliver twice. The cause is a replaced disk, a restored backup, or a second
machine that runs a copy of the base.

First stop any other base for good. Then let the relays that visited last call again, which
brings the acks back. After this command, a file whose ack has not come back may be
delivered again, and a further unknown ack stops the base again.

Exit codes: 0 the base delivers, 1 failure, 2 invalid usage.`,
		Example: "  courier confirm -d base",
		Args:    cobra.NoArgs,
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, _ []string) error {
			wasSuspended, err := api.ConfirmEndpoint.Call(command.Context(), client, api.Empty{})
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
	return command
}
