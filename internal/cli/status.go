package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/display"
)

func newStatusCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show a node's backlog, contacts and warnings",
		Long: `Show the state of the running node.

Exit codes: 0 shown, 1 the node is not running, 2 invalid usage.`,
		Example: "  courier status -d station",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			client, err := newClient(command)
			if err != nil {
				return err
			}
			status, err := client.GetStatus(command.Context())
			if err != nil {
				return err
			}
			if isJSON {
				return printJSON(command.OutOrStdout(), status)
			}
			return printStatus(command.OutOrStdout(), status)
		},
	}
	addNodeDirectoryFlag(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object")
	return command
}

func printStatus(output io.Writer, status api.Status) error {
	table := newTableWriter(output)
	fmt.Fprintf(table, "Node\t%s (%s), listening on %s\n", status.Name, status.Role, status.ListenAddress)
	fmt.Fprintf(table, "Disk\t%s of %s\n", display.FormatBytes(status.UsedBytes), display.FormatBytes(status.QuotaBytes))
	fmt.Fprintf(table, "Pending\t%s (%s)\n", display.FormatCount(status.PendingFiles, "file"), display.FormatBytes(status.PendingBytes))
	fmt.Fprintf(table, "Delivered\t%s\n", display.FormatCount(status.DeliveredFiles, "file"))
	for _, warning := range status.Warnings {
		fmt.Fprintf(table, "Warning\t%s\n", display.EscapeControl(warning.Message))
	}
	return table.Flush()
}
