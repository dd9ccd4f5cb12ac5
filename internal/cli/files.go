package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/display"
)

// tableBlockRows bounds the rows that are buffered to align their columns.
const tableBlockRows = 1000

const minuteLayout = "2006-01-02T15:04"

func newFilesCommand() *cobra.Command {
	var (
		query           api.FileQuery
		isJSON, isByDay bool
	)
	command := &cobra.Command{
		Use:   "files [flags] [PATTERN]",
		Short: "List files with their state, holders and expected arrival",
		Long: `List the files that the node knows. PATTERN is a file ID, a path, STATION/PATH, a
destination, a directory or a glob (*, ?, **); without a slash it matches a name at any
depth. If nothing matches, it is searched for anywhere in a path; with --json, only a
glob is. PIECES is the number of distinct pieces known to have left the station, out of
those that rebuild the file. An undelivered file has the reason why it waits. The base
adds an expected arrival with an 80% interval, and how much of a growing file can
already be read. A relay knows no paths. Times are UTC.

Exit codes: 0 listed, 1 failure, 2 invalid usage.`,
		Example: `  courier files -d base '*.2027.005'
  courier files -d base --by-day
  courier files -d base --since 2027-01-05 --until 2027-01-06 --json`,
		Args: cobra.MaximumNArgs(1),
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, arguments []string) error {
			query.Pattern = getPatternArgument(arguments)
			allowsSearch := query.Pattern != "" && (!isJSON || strings.ContainsAny(string(query.Pattern), "*?"))
			if isByDay {
				if allowsSearch && !hasMatch(command.Context(), client, query.Pattern) {
					query.PatternMode = api.PatternSearch
					announceSearch(command, query.Pattern)
				}
				return printDays(command, client, query, isJSON)
			}
			listFiles := func(visit func(api.File) error) error { return client.ListFiles(command.Context(), query, visit) }
			if allowsSearch {
				listFiles = func(visit func(api.File) error) error { return listOrSearch(command, client, query, visit) }
			}
			output := bufio.NewWriterSize(command.OutOrStdout(), 64<<10)
			if isJSON {
				return errors.Join(listFiles(func(file api.File) error { return printJSON(output, file) }), output.Flush())
			}
			status, err := client.GetStatus(command.Context())
			if err != nil {
				return err
			}
			summary, err := printFileTable(listFiles, status.Time, output)
			if err := errors.Join(err, output.Flush()); err != nil {
				return err
			}
			command.PrintErrln(summary)
			return nil
		}),
	}
	addNodeDirectoryFlag(command)
	addFileQueryFlags(command, &query)
	command.Flags().StringVar((*string)(&query.ReasonCode), "reason", "", "only files that wait for this `REASON`, a code that 'courier status' prints")
	command.Flags().BoolVar(&query.IsStalled, "stalled", false, "only files without progress despite contacts; needs the base")
	command.Flags().BoolVar(&query.IsMarker, "sets", false, "only the markers of data sets, with their progress")
	command.Flags().BoolVar(&isByDay, "by-day", false, "say whether each day is complete, instead of listing the files")
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object per file or day")
	return command
}

// printFileTable prints the files that listFiles visits, and returns their totals by state.
func printFileTable(listFiles func(visit func(api.File) error) error, now time.Time, output io.Writer) (summary string, err error) {
	table, rowCount, fileCount, totalBytes, countByState := newTableWriter(output), 0, 0, int64(0), map[fleet.FileState]int{}
	err = listFiles(func(file api.File) error {
		if rowCount == 0 {
			fmt.Fprintln(table, "ID\tSTATE\tSIZE\tACCEPTED\tPIECES\tSTATION\tPATH")
		}
		rowCount++
		totalBytes += file.SizeBytes
		fileCount += 1 + file.OtherFileCount
		countByState[file.State] += 1 + file.OtherFileCount
		fmt.Fprintln(table, formatFileRow(file, now))
		if rowCount%tableBlockRows == 0 {
			return table.Flush()
		}
		return nil
	})
	summary = formatFileTotal(fileCount, totalBytes)
	for _, state := range api.ListedStates {
		if count := countByState[state]; count > 0 {
			summary += fmt.Sprintf(", %d %s", count, state)
		}
	}
	return summary, errors.Join(err, table.Flush())
}

func formatFileRow(file api.File, now time.Time) string {
	accepted, pieces := "-", "-"
	if !file.AcceptedAt.IsZero() {
		accepted = file.AcceptedAt.UTC().Format(minuteLayout)
	}
	if file.RequiredPieces > 0 {
		pieces = fmt.Sprintf("%d/%d", file.CountUsefulPieces(), file.RequiredPieces)
	}
	row := strings.Join([]string{
		cmp.Or(file.ID, "-"), string(file.State), display.FormatBytes(file.SizeBytes), accepted, pieces,
		cmp.Or(file.Station, "-"), cmp.Or(file.Path.Quote(), "-"),
	}, "\t")

	var details []string
	if file.OtherFileCount > 0 {
		details = append(details, "a bundle of "+display.FormatCount(1+file.OtherFileCount, "file"))
	}
	if file.AwaitsArchive {
		details = append(details, "not yet archived")
	}
	if file.Reason != "" {
		details = append(details, display.EscapeControl(file.Reason))
	}
	if file.Set != nil {
		details = append(details, file.Set.FormatProgress())
	}
	if !file.StalledSince.IsZero() {
		details = append(details, "no progress for "+display.FormatDuration(now.Sub(file.StalledSince)))
	}
	if file.Arrival != nil {
		details = append(details, file.Arrival.FormatWait(now))
	}
	if readable := file.Readable; readable != nil {
		details = append(details, fmt.Sprintf("%s readable in %s as of %s",
			display.FormatBytes(readable.SizeBytes), readable.Location.Quote(), readable.AsOf.UTC().Format(minuteLayout)))
	}
	if file.IsExpedited {
		details = append(details, "expedited")
	}
	if file.BasePieces > 0 {
		details = append(details, fmt.Sprintf("%d at the base", file.BasePieces))
	}
	for _, holder := range file.Holders {
		detail := fmt.Sprintf("%d on %s", holder.PieceCount, holder.Name)
		if !holder.ReportedAt.IsZero() {
			detail += " " + display.FormatAge(now, holder.ReportedAt)
		}
		if holder.State != api.MemberActive {
			detail += fmt.Sprintf(" [%s]", holder.State)
		}
		details = append(details, detail)
	}
	if len(details) > 0 {
		row += "  (" + strings.Join(details, "; ") + ")"
	}
	return row
}

func printDays(command *cobra.Command, client *api.Client, query api.FileQuery, isJSON bool) error {
	days, err := api.DaysEndpoint.Call(command.Context(), client, query)
	if err != nil {
		return err
	}
	if isJSON {
		for _, day := range days {
			if err := printJSON(command.OutOrStdout(), day); err != nil {
				return err
			}
		}
		return nil
	}
	table := newTableWriter(command.OutOrStdout())
	fmt.Fprintln(table, "DAY\tDELIVERED\tPENDING\tPROBLEMS\tSTATE")
	for _, day := range days {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s (%s)\n", cmp.Or(day.Date, "unknown"),
			formatFileTotal(day.DeliveredFiles, day.DeliveredBytes), formatFileTotal(day.PendingFiles, day.PendingBytes), day.ProblemFiles,
			day.State, day.Reason)
	}
	return table.Flush()
}
