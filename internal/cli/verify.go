package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/format/display"
)

func newVerifyCommand() *cobra.Command {
	var (
		query                  api.FileQuery
		isJSON, ignoresMissing bool
	)
	command := &cobra.Command{
		Use:   "verify [flags] [PATTERN]",
		Short: "Check delivered files against their hashes",
		Long: `Read the delivered files in the output and versions directories again, and compare each
with the SHA-256 that its station computed. Print those that are changed, unreadable or
missing. PATTERN is as in 'courier files'. Nothing is modified.

Exit codes: 0 all intact, 1 a file is not intact or none was checked, 2 invalid usage.`,
		Example: `  courier verify -d base
  courier verify -d base --ignore-missing --since 7d 'sds/2027'`,
		Args: cobra.MaximumNArgs(1),
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, arguments []string) error {
			query.Pattern = getPatternArgument(arguments)
			counts, failureCount := map[api.VerifyResult]int{}, 0
			err := api.VerifyEndpoint.Stream(command.Context(), client, query, func(file api.Verification) (err error) {
				counts[file.Result]++
				hasFailed := file.Result != api.VerifyIntact && (file.Result != api.VerifyMissing || !ignoresMissing)
				if hasFailed {
					failureCount++
				}
				if isJSON {
					return printJSON(command.OutOrStdout(), file)
				}
				if hasFailed {
					_, err = fmt.Fprintln(command.OutOrStdout(), formatVerification(file))
				}
				return err
			})
			if err != nil {
				return err
			}
			command.PrintErrf("%d intact, %d changed, %d unreadable, %d missing\n",
				counts[api.VerifyIntact], counts[api.VerifyChanged], counts[api.VerifyUnreadable], counts[api.VerifyMissing])
			if failureCount > 0 {
				return addHint(fmt.Errorf("verification failed for %s", display.FormatCount(failureCount, "file")),
					"'courier request' asks the station for a file again; --ignore-missing skips files that an uplink has moved")
			}
			if counts[api.VerifyIntact] == 0 {
				return errors.New("no file was verified: no delivered file that matches is present")
			}
			return nil
		}),
	}
	addNodeDirectoryFlag(command)
	addFileFilterFlags(command, &query)
	command.Flags().BoolVar(&ignoresMissing, "ignore-missing", false, "do not fail for files that have been moved or deleted")
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object per file, including intact ones")
	return command
}

func formatVerification(file api.Verification) string {
	line := fmt.Sprintf("%s  %s  %s", file.ID, file.Result, file.Destination.Quote())
	if file.Reason != "" {
		line += "  (" + display.EscapeControl(file.Reason) + ")"
	}
	return line
}
