package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/api"
)

func newEventsCommand() *cobra.Command {
	var query api.EventQuery
	var isJSON bool
	command := &cobra.Command{
		Use:   "events [flags]",
		Short: "Print the base's deliveries, archivals, expiries and completed sets in order",
		Long: `Print each event of the base once, in the order in which it was committed: delivered,
set_completed, archived and expired. Each has a cursor. Store the cursor together with the
result of processing its event, and pass it to --after to resume. Cursors stay valid across
restarts, repairs and failovers.

Exit codes: 0 printed, 1 failure or the base has stopped, 2 invalid usage, 4 a restore has
invalidated the cursor.`,
		Example: `  courier events -d base
  courier events -d base --json --follow --after 42-5f0c9e2a7b31d864`,
		Args: cobra.NoArgs,
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, _ []string) (err error) {
			output := bufio.NewWriterSize(command.OutOrStdout(), 64<<10)
			if isJSON {
				err = printEvents(command.Context(), client, query, output, func(event json.RawMessage) { _, _ = output.Write(event) })
			} else {
				err = printEvents(command.Context(), client, query, output, func(event api.Event) {
					fmt.Fprintf(output, "%s  %s  %-13s  %s  %s  %s", event.Cursor, event.Time.Format(time.RFC3339), event.Type, event.ID, event.Station, event.Path.Quote())
				})
			}
			if errors.Is(err, api.ErrInvalidCursor) {
				return addHint(err, "read the feed again without --after, and skip each pair of type and id that you have processed")
			}
			return err
		}),
	}
	addNodeDirectoryFlag(command)
	command.Flags().StringVar(&query.After, "after", "", "start after the event with this `CURSOR`; empty starts with the first")
	command.Flags().BoolVar(&query.Follows, "follow", false, "keep printing new events")
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object a line")
	return command
}

// printEvents decodes each event as an Item, and prints one line with printEvent.
func printEvents[Item any](ctx context.Context, client *api.Client, query api.EventQuery, output *bufio.Writer, printEvent func(Item)) error {
	return api.Endpoint[api.EventQuery, []Item](api.EventsEndpoint).Stream(ctx, client, query, func(group []Item) error {
		for _, event := range group {
			printEvent(event)
			_ = output.WriteByte('\n') // Flush reports an error.
		}
		return output.Flush()
	})
}
