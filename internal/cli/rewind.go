package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/base/store/basis"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

func newRewindCommand() *cobra.Command {
	var stateText, laterPath, outputPath string
	var isJSON bool
	command := &cobra.Command{
		Use:   "rewind [flags] UNDO_LOG",
		Short: "Rebuild the content that a growing file had before it was overwritten",
		Long: `The base keeps the acked bytes that a growing file has overwritten in an UNDO_LOG below
overwritten/ in its work directory. Without --state, list the contents that it can rebuild.

With --state, rebuild and verify one. --from is the first version that was delivered after
it or, if there is none, the growing or abandoned file. No daemon is needed.

Exit codes: 0 listed or rebuilt, 1 failure, 2 invalid usage.`,
		Example: `  courier rewind base/overwritten/govan/ID.undo
  courier rewind base/overwritten/govan/ID.undo --state ID --from base/delivered/govan/day.wav --output earlier.wav`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			log, err := basis.ReadUndoLog(vfs.OS, arguments[0])
			if err != nil {
				return fmt.Errorf("read undo log %q: %w", arguments[0], err)
			}
			if log.IsDamaged {
				fmt.Fprintln(command.ErrOrStderr(), "warning: the log has an unreadable record, so some states may be missing or impossible to rebuild")
			}
			if !command.Flags().Changed("state") {
				return printOverwrittenStates(command, log.ListStates(), isJSON)
			}
			id, err := manifest.ParseFileID(stateText)
			if err != nil {
				return usageError{fmt.Errorf("--state: %w", err)}
			}
			return rewindFile(command, log, id, laterPath, outputPath)
		},
	}
	command.Flags().StringVar(&stateText, "state", "", "rebuild the content with this `ID`")
	command.Flags().StringVar(&laterPath, "from", "", "the `FILE` with the later content")
	command.Flags().StringVar(&outputPath, "output", "", "the new `FILE` to write")
	command.Flags().BoolVar(&isJSON, "json", false, "list one JSON object on each line")
	command.MarkFlagsRequiredTogether("state", "from", "output")
	return command
}

func printOverwrittenStates(command *cobra.Command, states []basis.OverwrittenState, isJSON bool) error {
	if isJSON {
		return printJSONLines(command.OutOrStdout(), states)
	}
	table := newTableWriter(command.OutOrStdout())
	fmt.Fprintln(table, "STATE\tMODIFIED\tSIZE\tOVERWRITTEN\tPATH")
	for _, state := range states {
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%q\n", state.ID, state.ModTime.UTC().Format(time.RFC3339), state.SizeBytes, state.OverwrittenBytes, state.Path)
	}
	return table.Flush()
}

func rewindFile(command *cobra.Command, log basis.UndoLog, id manifest.FileID, laterPath, outputPath string) error {
	later, err := os.Open(laterPath)
	if err != nil {
		return err
	}
	defer later.Close()
	output, err := vfs.OS.OpenFile(outputPath, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	if err := errors.Join(log.Rewind(command.Context(), id, later, output), output.Sync(), output.Close()); err != nil {
		return errors.Join(fmt.Errorf("rebuild %s from %q: %w", id, laterPath, err), os.Remove(outputPath))
	}
	return nil
}
