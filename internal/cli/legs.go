package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/format/display"
	"courier/internal/monitor/legs"
)

const defaultLegsPeriod = 7 * 24 * time.Hour

func newLegsCommand() *cobra.Command {
	var (
		period   api.Period
		grouping = legs.ByRole
		isJSON   bool
	)
	command := &cobra.Command{
		Use:   "legs",
		Short: "Show the capacity, use and rates of each leg by day",
		Long: `Sum the base's log of the fleet's contacts by UTC day and by leg: from each station to
relays, between relays, and from relays to the base.

A contact is CUT if it ended with data still to send, and only such a contact shows its
link's RATE. CAPACITY is what the contacts could have carried at those rates. A leg whose
USE is near 100% limited that day. A contact appears once a relay has brought news of it
to the base, so the latest day may be incomplete.

Exit codes: 0 printed, 1 failure, 2 invalid usage.`,
		Example: "  courier legs -d base\n  courier legs -d base --since 2027-01-05 --until 2027-01-06 --by node",
		Args:    cobra.NoArgs,
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, _ []string) error {
			status, err := client.GetStatus(command.Context())
			if err != nil {
				return err
			}
			if period, err = completePeriod(period, status.Time, defaultLegsPeriod); err != nil {
				return err
			}
			contacts, err := fetchContactLog(command.Context(), client, period)
			if err != nil {
				return err
			}
			if len(contacts) == 0 {
				command.PrintErrln("The base knows of no contact in this period.")
				return nil
			}
			return printLegs(command, legs.Summarize(contacts, period, grouping), isJSON)
		}),
	}
	addNodeDirectoryFlag(command)
	addPeriodFlags(command, &period, defaultLegsPeriod)
	addChoiceFlag(command, (*string)(&grouping), "by", "group the relays by", legs.ByRole, legs.ByKind, legs.ByNode)
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object per day and leg")
	return command
}

func addPeriodFlags(command *cobra.Command, period *api.Period, defaultLength time.Duration) {
	command.Flags().Var((*timeValue)(&period.Since), "since", "start at this date, time or age (default: "+display.FormatDuration(defaultLength)+" before the end)")
	command.Flags().Var((*timeValue)(&period.Until), "until", "end before this date, time or age (default: now)")
}

// completePeriod ends period no later than the second of now. Its default start is the midnight at least
// defaultLength before its end.
func completePeriod(period api.Period, now time.Time, defaultLength time.Duration) (api.Period, error) {
	if period.Until.IsZero() || period.Until.After(now) {
		period.Until = now.Add(time.Second)
	}
	if period.Since.IsZero() {
		period.Since = period.Until.Add(-defaultLength).Truncate(24 * time.Hour)
	}
	if !period.Since.Before(period.Until) {
		return period, newUsageError("--since is %s, expected a time before %s", period.Since.Format(time.RFC3339), period.Until.Format(time.RFC3339))
	}
	return period, nil
}

func fetchContactLog(ctx context.Context, client *api.Client, period api.Period) (contacts []api.LoggedContact, err error) {
	err = api.ContactLogEndpoint.Stream(ctx, client, period, func(contact api.LoggedContact) error {
		contacts = append(contacts, contact)
		return nil
	})
	return contacts, err
}

func printLegs(command *cobra.Command, summary []legs.Leg, isJSON bool) error {
	if isJSON {
		return printJSONLines(command.OutOrStdout(), summary)
	}
	rows := [][]string{{"DAY", "LEG", "CONTACTS", "CUT", "TIME", "CAPACITY", "CARRIED", "USE", "RATE (MBIT/S)"}}
	for _, leg := range summary {
		capacity, use, rate := display.FormatBytes(leg.CapacityBytes), "-", "-"
		if leg.IsLowerBound {
			capacity = "at least " + capacity
		} else if leg.CapacityBytes > 0 {
			use = fmt.Sprintf("%.0f%%", 100*float64(leg.UsedBytes)/float64(leg.CapacityBytes))
		}
		if leg.CutCount > 0 {
			rate = fmt.Sprintf("%.4g (%.4g to %.4g)", leg.MedianMbitPerSecond, leg.MinMbitPerSecond, leg.MaxMbitPerSecond)
		}
		rows = append(rows, []string{
			leg.Day, display.EscapeControl(leg.From + " - " + leg.To), fmt.Sprint(leg.ContactCount), fmt.Sprint(leg.CutCount),
			display.FormatDuration(time.Duration(leg.DurationSeconds) * time.Second), capacity, display.FormatBytes(leg.UsedBytes), use, rate,
		})
	}
	return printRows(command, rows)
}
