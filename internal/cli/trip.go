package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/api"
)

func newTripCommand() *cobra.Command {
	var request api.TripRequest
	var isCancelled, isJSON bool
	command := &cobra.Command{
		Use:   "trip --next NODE [--depart TIME] [--arrive TIME]",
		Short: "Announce a vehicle's next stop",
		Long: `Tell the fleet at which station, gateway, depot or base this relay calls next, so
that stations load the vehicles that deliver soonest. A trip is a hint: nodes compare
each vehicle's trips with its contacts, and ignore those of one that is often wrong.

TIME is "now", a duration from now (90m), a time of day (14:30) or a date and time
(2027-01-20T14:30), in UTC unless it has an offset. An omitted time is estimated.`,
		Example: "  courier trip -d truck --next kessock --depart 10m --arrive 3h\n  courier trip -d truck --cancel",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if request.Next == "" && !isCancelled {
				return newUsageError("--next NODE or --cancel is required")
			}
			client, err := newClient(command)
			if err != nil {
				return err
			}
			response, err := api.AnnounceTripEndpoint.Call(command.Context(), client, request)
			if errors.Is(err, api.ErrInvalidRequest) {
				return usageError{err}
			} else if err != nil {
				return err
			}
			if response.Warning != "" {
				fmt.Fprintln(command.ErrOrStderr(), "warning:", response.Warning)
			}
			switch {
			case isJSON:
				return printJSON(command.OutOrStdout(), response)
			case isCancelled:
				_, err = fmt.Fprintln(command.OutOrStdout(), "withdrew the trip")
			default:
				_, err = fmt.Fprintln(command.OutOrStdout(), "announced:", response.Trip)
			}
			return err
		},
	}
	addNodeDirectoryFlag(command)
	flags := command.Flags()
	flags.StringVar(&request.Next, "next", "", "`NODE` at which the vehicle calls next")
	flags.StringVar(&request.Departure, "depart", "", "`TIME` at which it leaves here")
	flags.StringVar(&request.Arrival, "arrive", "", "`TIME` at which it arrives there")
	flags.BoolVar(&isCancelled, "cancel", false, "withdraw the announced trip")
	flags.BoolVar(&isJSON, "json", false, "print JSON")
	for _, name := range []string{"next", "depart", "arrive"} {
		command.MarkFlagsMutuallyExclusive("cancel", name)
	}
	return command
}

func newStayCommand() *cobra.Command {
	const pollInterval = time.Second
	var shouldWait, isJSON bool
	command := &cobra.Command{
		Use:   "stay",
		Short: "Say that a vehicle is ready to leave, and ask whether to stay",
		Long: `Print whether the next minutes of this stop are unusually valuable. The time from now
until the advice changes to leaving counts against the relay's stay_budget_percent.
Without that setting, the advice is to leave. Leaving never loses data.`,
		Example: "  courier stay -d drone --wait && take-off",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			client, err := newClient(command)
			if err != nil {
				return err
			}
			departure, err := api.SignalReadyEndpoint.Call(command.Context(), client, api.Empty{})
			for err == nil && shouldWait && departure.Advice == api.AdviceStay {
				select {
				case <-command.Context().Done():
					return command.Context().Err()
				case <-time.After(pollInterval):
				}
				var status api.Status
				status, err = client.GetStatus(command.Context())
				departure = status.Departure
			}
			if err != nil {
				return err
			}
			if isJSON {
				return printJSON(command.OutOrStdout(), departure)
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), departure.Message)
			return err
		},
	}
	addNodeDirectoryFlag(command)
	command.Flags().BoolVar(&shouldWait, "wait", false, "return only when the advice is no longer to stay, which takes at most 20 minutes")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}
