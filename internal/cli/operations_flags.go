package cli

import (
	"github.com/spf13/cobra"

	"courier/internal/config"
	"courier/internal/evaluation/scenario"
)

// operationsFlags are the flags that say what a fleet's operator and drivers do in a simulation or an emulation.
type operationsFlags struct {
	operations   scenario.Operations
	compliance   float64
	backlogOrder string
}

func (f *operationsFlags) addTo(command *cobra.Command) {
	flags := command.Flags()
	flags.Float64Var(&f.operations.StayShare, "stays", 0, "advise stays within `SHARE` of each vehicle's contact time, such as 0.1")
	flags.BoolVar(&f.operations.OmitsReadySignal, "no-ready-signal", false, "drivers follow --stays without saying when they are ready")
	flags.Float64Var(&f.operations.BlindStayShare, "blind-stays", 0, "prolong every stop at a fixed node by `SHARE`, without advice")
	flags.BoolVar(&f.operations.HasFixedMeetings, "fixed-meetings", false, "a vehicle that a stay has delayed loses that part of its meetings with others")
	flags.BoolVar(&f.operations.AnnouncesTrips, "trips", false, "drivers announce the scenario's trips.csv")
	flags.Float64Var(&f.compliance, "compliance", 0.8, "`SHARE` of the drivers who stay and announce")
	flags.BoolVar(&f.operations.IgnoresPlan, "no-plan", false, "do not import the scenario's plan.csv")
	addChoiceFlag(command, &f.backlogOrder, "backlog-order", "backlog_order of the stations", config.BacklogOldest, config.BacklogNewest)
	command.MarkFlagsMutuallyExclusive("stays", "blind-stays")
}

// check returns a usage error if a flag is out of range, or needs a file that s lacks.
func (f *operationsFlags) check(s *scenario.Scenario) error {
	for _, flag := range []struct {
		name         string
		value, limit float64
	}{{"stays", f.operations.StayShare, 1}, {"blind-stays", f.operations.BlindStayShare, 10}, {"compliance", f.compliance, 1}} {
		if !(flag.value >= 0 && flag.value <= flag.limit) {
			return newUsageError("--%s is %g, expected 0 to %g", flag.name, flag.value, flag.limit)
		}
	}
	if f.operations.AnnouncesTrips && len(s.Trips) == 0 {
		return newUsageError("--trips needs a scenario with rows in trips.csv")
	}
	return nil
}

func (f *operationsFlags) getOperations() scenario.Operations {
	operations := f.operations
	operations.RefusalShare, operations.IsNewestFirst = 1-f.compliance, f.backlogOrder == config.BacklogNewest
	return operations
}
