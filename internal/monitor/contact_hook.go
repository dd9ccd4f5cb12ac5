package monitor

import (
	"context"
	"fmt"
	"time"

	"courier/internal/api"
)

const (
	hookPollInterval  = 500 * time.Millisecond
	hookRetryInterval = 10 * time.Second
)

// hookState is the part of a departure whose change runs the hook.
type hookState struct {
	state  api.DepartureState
	advice api.Advice
	// hasAckWait is set once an unloaded relay knows how long its acks will take.
	isUnloaded, hasAckWait bool
}

func getHookState(departure api.Departure) hookState {
	return hookState{departure.State, departure.Advice, departure.IsUnloaded, departure.IsUnloaded && departure.RemainingSeconds > 0}
}

// runContactHook runs the hook with the initial departure state and after each change, one call at
// a time. At shutdown it reports "no-contact", so that a lamp does not keep showing "done".
func (m *Monitor) runContactHook(ctx context.Context) {
	var reported, failed hookState
	hasRun := false
	runHook := func(departure api.Departure) error {
		report := func() error {
			hasRun = true
			return m.reportDeparture(ctx, departure, failed == getHookState(departure))
		}
		if hasRun { // A later call may stop the node on purpose, and cannot cause a restart loop.
			return report()
		}
		return m.ContactHookGuard.Run(ctx, fmt.Sprint(departure.State, m.ContactHook.Arguments), report)
	}
	for ctx.Err() == nil {
		delay := hookPollInterval
		status := m.getLocalStatus()
		m.addRemainingWork(&status)
		if departure := m.addStayAdvice(describeDeparture(status, 0), status); getHookState(departure) != reported {
			if err := runHook(departure); err == nil {
				m.hookWarning.Store(nil)
				reported, failed = getHookState(departure), hookState{}
			} else {
				m.hookWarning.Store(new(api.NewWarning("contact_hook_failed", "contact_hook: %v", err)))
				if failed != getHookState(departure) && ctx.Err() == nil {
					m.Node.Logger.Warn("contact hook failed", "state", departure.State, "error", err)
				}
				reported, failed, delay = hookState{}, getHookState(departure), hookRetryInterval
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	if reported.state != api.DepartureNoContact {
		// The daemon stops regardless, after the hook's own timeout at the latest.
		_ = m.reportDeparture(context.WithoutCancel(ctx), describeDeparture(api.Status{}, 0), false)
	}
}

// reportDeparture logs the output of a failure unless isRetry.
func (m *Monitor) reportDeparture(ctx context.Context, departure api.Departure, isRetry bool) error {
	command := m.ContactHook
	if !isRetry {
		command.Logger = m.Node.Logger
	}
	unloaded := "0"
	if departure.IsUnloaded {
		unloaded = "1"
	}
	return command.Run(ctx, map[string]string{
		"COURIER_CONTACT_UNLOADED":          unloaded,
		"COURIER_CONTACT_REMAINING_SECONDS": fmt.Sprint(departure.RemainingSeconds),
		"COURIER_CONTACT_STATE":             string(departure.State),
		"COURIER_CONTACT_REASON":            string(departure.ReasonCode),
		"COURIER_CONTACT_MESSAGE":           departure.Message,
		"COURIER_CONTACT_ADVICE":            string(departure.Advice),
		"COURIER_CONTACT_STAY_SECONDS":      fmt.Sprint(departure.StaySeconds),
	})
}
