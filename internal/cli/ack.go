package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/format/display"
)

func newAckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ack",
		Short: "Carry acks to a station in a satellite or LoRa message",
		Long: `Tell a station what the base has delivered, in one signed binary message of at most 233
bytes by default. Messages may be lost, repeated or reordered. Relays still carry the
complete acks.

Exit codes: 0 success, 1 failure or a damaged message, 2 invalid usage.`,
		Example: "  courier ack export ridge -d base > message\n  courier ack import -d ridge < message",
	}
	command.AddCommand(newAckExportCommand(), newAckImportCommand())
	return command
}

func newAckExportCommand() *cobra.Command {
	var maxBytes int
	command := &cobra.Command{
		Use:     "export STATION",
		Short:   "At the base, write a station's message to standard output",
		Example: "  courier ack export ridge -d base > message\n  courier ack export ridge -d base --max-bytes 270 > message",
		Args:    cobra.ExactArgs(1),
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, arguments []string) error {
			if getTerminalWidth(command.OutOrStdout()) > 0 {
				return newUsageError("the message is binary: redirect standard output")
			}
			if maxBytes <= 0 {
				return newUsageError("--max-bytes is %d, expected a positive number", maxBytes)
			}
			message, err := api.ExportAckEndpoint.Call(command.Context(), client, api.ExportAckRequest{Station: arguments[0], MaxBytes: maxBytes})
			if err == nil {
				_, err = command.OutOrStdout().Write(message)
			}
			return err
		}),
	}
	command.Flags().IntVar(&maxBytes, "max-bytes", custody.DefaultShortAckBytes,
		fmt.Sprintf("the `N` bytes that the station's modem can receive, of which up to %d are used", custody.MaxShortAckBytes))
	addNodeDirectoryFlag(command)
	return command
}

func newAckImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "import",
		Short:   "At a station, read a message from standard input",
		Example: "  courier ack import -d ridge < message",
		Args:    cobra.NoArgs,
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, _ []string) error {
			message, err := io.ReadAll(io.LimitReader(command.InOrStdin(), custody.MaxShortAckBytes+1))
			if err != nil {
				return err
			}
			count, err := api.ImportAckEndpoint.Call(command.Context(), client, message)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), "new acks for", display.FormatCount(count, "file"))
			}
			return err
		}),
	}
	addNodeDirectoryFlag(command)
	return command
}
