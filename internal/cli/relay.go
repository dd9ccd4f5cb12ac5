package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
)

func newRelayCommand() *cobra.Command {
	command := &cobra.Command{Use: "relay", Short: "Tell the fleet that relays are lost, away or retired"}
	command.AddCommand(newRelayMarkCommand())
	return command
}

func newRelayMarkCommand() *cobra.Command {
	var until string
	command := &cobra.Command{
		Use:   "mark NAME... active|away|lost|retired",
		Short: "Set the state of relays, at the base or a station",
		Long: `Tell the scheduler what you know about relays. The mark spreads through contacts,
deletes nothing, and lasts until the next mark.

  lost     its pieces no longer count, so they are replaced now; it gets no new ones
  away     it delivers nothing before --until, and its silence is no sign of loss
  retired  it hands over its pieces and takes no new ones; its status says when
           wiping it is safe
  active   removes any of these`,
		Example: `  courier relay mark truck-07 lost -d base
  courier relay mark drone-01 drone-02 away --until 10d -d base`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			mark, err := parseRelayMark(arguments, until)
			if err != nil {
				return usageError{err}
			}
			client, err := newClient(command)
			if err != nil {
				return err
			}
			if _, err := api.MarkRelayEndpoint.Call(command.Context(), client, mark); err != nil {
				return err
			}
			if !mark.Until.IsZero() {
				mark.State += " until " + mark.Until.UTC().Format(time.RFC3339)
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), "marked", strings.Join(mark.Relays, ", "), "as", mark.State)
			return err
		},
	}
	addNodeDirectoryFlag(command)
	command.Flags().StringVar(&until, "until", "", "with away, the expected return: a UTC date or `TIME`, or a duration from now such as 10d")
	return command
}

func parseRelayMark(arguments []string, until string) (api.RelayMark, error) {
	state, err := custody.ParseRelayState(arguments[len(arguments)-1])
	mark := api.RelayMark{Relays: arguments[:len(arguments)-1], State: state.String()}
	switch isAway := state == custody.RelayAway; {
	case err != nil:
	case isAway && until == "":
		err = errors.New("the state away requires --until")
	case isAway:
		mark.Until, err = parseFutureTime(until)
	case until != "":
		err = fmt.Errorf("--until does not apply to the state %s", state)
	}
	return mark, err
}

func parseFutureTime(text string) (time.Time, error) {
	var delay config.Duration
	var parsed timeValue
	if delay.Set(text) == nil {
		parsed = timeValue(time.Now().Add(delay.Duration))
	} else if parsed.Set(text) != nil {
		return time.Time{}, fmt.Errorf("invalid --until %q: expected a date (2027-01-20), a time (2027-01-20T14:30) or a duration (10d)", text)
	}
	if !time.Time(parsed).After(time.Now()) {
		return time.Time{}, fmt.Errorf("--until %q is not in the future", text)
	}
	return time.Time(parsed), nil
}
