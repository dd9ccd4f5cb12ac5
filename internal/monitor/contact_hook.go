package monitor

import (
	"context"
	"time"

	"courier/internal/api"
)

const (
	hookPollInterval  = 500 * time.Millisecond
	hookRetryInterval = 10 * time.Second
	hookStopTimeout   = 2 * time.Second
)

// runContactHook runs the hook with the initial departure state and after each change, one call at
// a time. At shutdown it reports "no-contact", so that a lamp does not keep showing "done".
func (m *Monitor) runContactHook(ctx context.Context) {
	var reported, failed api.DepartureState
	for ctx.Err() == nil {
		delay := hookPollInterval
		status := m.getLocalStatus()
		m.addRemainingWork(&status)
		if departure := describeDeparture(status, 0); departure.State != reported {
			if err := m.reportDeparture(ctx, departure, failed == departure.State); err == nil {
				reported, failed = departure.State, ""
			} else {
				if failed != departure.State && ctx.Err() == nil {
					m.Node.Logger.Warn("contact hook failed", "state", departure.State, "error", err)
				}
				reported, failed, delay = "", departure.State, hookRetryInterval
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	if reported != api.DepartureNoContact {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), hookStopTimeout)
		defer cancel()
		_ = m.reportDeparture(ctx, describeDeparture(api.Status{}, 0), false) // The daemon stops regardless.
	}
}

// reportDeparture logs the output of a failure unless isRetry.
func (m *Monitor) reportDeparture(ctx context.Context, departure api.Departure, isRetry bool) error {
	command := m.ContactHook
	if !isRetry {
		command.Logger = m.Node.Logger
	}
	err := command.Run(ctx, map[string]string{
		"COURIER_CONTACT_STATE":   string(departure.State),
		"COURIER_CONTACT_REASON":  string(departure.ReasonCode),
		"COURIER_CONTACT_MESSAGE": departure.Message,
	})
	if err == nil {
		m.hookWarning.Store(nil)
	} else {
		m.hookWarning.Store(new(api.NewWarning("contact_hook_failed", "contact_hook: %v", err)))
	}
	return err
}
