package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/format/display"
)

func newPruneCommand() *cobra.Command {
	var (
		query  api.PruneQuery
		isJSON bool
	)
	command := &cobra.Command{
		Use:   "prune [flags] [PATTERN]",
		Short: "Delete superseded versions at the base",
		Long: `List the files in the versions directory that a newer delivered version of the same path
has superseded, and delete them if --yes is given. PATTERN is as in 'courier files',
but cannot start with the station's name.

A file that could not take its path is the only copy of its data, and is always kept. So is
a version that was edited or awaits its upload, and one whose newest version is
neither intact at the base nor archived. With --yes, 'courier verify' also stops
reporting the superseded versions that another program has removed.

Exit codes: 0 success, also if nothing matches, 1 failure, 2 invalid usage.`,
		Example: `  courier prune -d base
  courier prune -d base --until 30d --yes 'sds/2027'`,
		Args: validateSelection,
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, arguments []string) error {
			var err error
			if query.Pattern, err = preferLiteralPattern(command.Context(), client, getPatternArgument(arguments)); err != nil {
				return err
			}
			fileCount, totalBytes := 0, int64(0)
			err = api.PruneEndpoint.Stream(command.Context(), client, query, func(version api.PrunedVersion) error {
				fileCount++
				totalBytes += version.SizeBytes
				if isJSON {
					return printJSON(command.OutOrStdout(), version)
				}
				_, err := fmt.Fprintf(command.OutOrStdout(), "%s  %s  %s\n", version.ID, version.Station, version.Path.Quote())
				return err
			})
			if err != nil {
				return err
			}
			total := fmt.Sprintf("%s (%s)", display.FormatCount(fileCount, "superseded version"), display.FormatBytes(totalBytes))
			if query.Delete {
				command.PrintErrf("Deleted %s.\n", total)
			} else {
				command.PrintErrf("Found %s. Nothing is deleted without --yes.\n", total)
			}
			return nil
		}),
	}
	addNodeDirectoryFlag(command)
	addFileFilterFlags(command, &query.FileQuery)
	command.Flags().BoolVar(&query.Delete, "yes", false, "delete the versions instead of listing them")
	command.Flags().BoolVar(&query.IgnoresMissing, "ignore-missing", false, "also prune where an uplink has moved the newest version away")
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object per version")
	return command
}
