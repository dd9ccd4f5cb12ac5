package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/display"
	"courier/internal/manifest"
)

func newExpireCommand() *cobra.Command {
	var isConfirmed, isJSON bool
	command := &cobra.Command{
		Use:   "expire [flags] ID|PATTERN...",
		Short: "Give up undelivered files at a station",
		Long: `Permanently give up undelivered files. The station deletes its copy at once, and each
relay deletes its pieces when the expiry reaches it. A file whose pieces reach the base
first is still delivered. The original source is not touched.

A PATTERN, as in 'courier files', only lists its matches unless --yes is given.

Exit codes: 0 expired, 1 failure or no match, 2 invalid usage or --yes is missing.`,
		Example: `  courier expire -d station 9f3a11c2-3fa9c01b22-17
  courier expire -d station --yes 'camera2/2026-12-*'`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			client, err := newClient(command)
			if err != nil {
				return err
			}
			ids, matches, err := selectUndeliveredFiles(command.Context(), client, arguments)
			if err != nil {
				return err
			}
			if len(matches) > 0 && !isConfirmed {
				if err := printFileStates(command, matches, isJSON); err != nil {
					return err
				}
				err := newUsageError("nothing was expired: the patterns match %s", display.FormatCount(len(matches), "undelivered file"))
				return addHint(err, "an expiry is permanent; add --yes to confirm it")
			}
			expired, err := client.ExpireFiles(command.Context(), ids)
			if err != nil {
				return err
			}
			return printFileStates(command, expired, isJSON)
		},
	}
	addNodeDirectoryFlag(command)
	command.Flags().BoolVar(&isConfirmed, "yes", false, "expire every undelivered file that a PATTERN matches")
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object per file")
	return command
}

// selectUndeliveredFiles returns the distinct IDs that arguments name or match,
// and the files that were selected by a pattern.
func selectUndeliveredFiles(ctx context.Context, client *api.Client, arguments []string) (ids []string, matches []api.File, err error) {
	for _, argument := range arguments {
		if argument == "" {
			return nil, nil, newUsageError("an ID or PATTERN argument is empty")
		}
		if id, err := manifest.ParseFileID(argument); err == nil {
			ids = append(ids, id.String())
			continue
		}
		previousCount := len(matches)
		err := client.ListFiles(ctx, api.FileQuery{Pattern: api.Path(argument)}, func(file api.File) error {
			if file.ID != "" && file.State != api.StateDelivered && file.State != api.StateExpired {
				ids, matches = append(ids, file.ID), append(matches, file)
			}
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
		if len(matches) == previousCount {
			return nil, nil, fmt.Errorf("no undelivered file matches %q", argument)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), matches, nil
}

func printFileStates(command *cobra.Command, files []api.File, isJSON bool) (err error) {
	for _, file := range files {
		if isJSON {
			err = printJSON(command.OutOrStdout(), file)
		} else {
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s  %s  %s\n", file.ID, file.State, file.Path.Quote())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
