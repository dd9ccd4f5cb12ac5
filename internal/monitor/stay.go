package monitor

import (
	"fmt"
	"time"

	"courier/internal/api"
	"courier/internal/format/display"
	"courier/internal/node"
)

// SignalReady reports that the driver would leave now, which starts a stay if one is advised, and returns the advice.
func (m *Monitor) SignalReady() api.Departure {
	m.Node.WithState(func(s *node.State) { s.Scheduler.SignalReady(s.Now()) })
	return m.GetStatus().Departure
}

// adviseStay returns false unless this node has a budget for stays and is at a fixed node. Each call keeps the account current.
func (m *Monitor) adviseStay() (seconds int, hasAdvice bool) {
	m.Node.WithState(func(s *node.State) {
		seconds, hasAdvice = s.Scheduler.AdviseStay(s.Now()), s.Scheduler.HasStayBudget() && s.Scheduler.IsAtStop()
	})
	return seconds, hasAdvice
}

// addStayAdvice says in departure whether the rest of a transfer is worth waiting for.
func (m *Monitor) addStayAdvice(departure api.Departure, status api.Status) api.Departure {
	seconds, hasAdvice := m.adviseStay()
	transferring := selectTransferring(status.Contacts)
	if !hasAdvice || departure.State != api.DepartureTransferring || len(transferring) == 0 {
		return departure
	}
	if departure.Advice = api.AdviceLeave; !departure.IsUnloaded {
		departure.Message = "transferring with " + joinPeerNames(transferring)
	}
	if seconds == 0 {
		departure.Message += "; leaving now costs little"
		return departure
	}
	departure.Advice, departure.StaySeconds = api.AdviceStay, int64(seconds)
	if departure.RemainingSeconds > 0 {
		departure.StaySeconds = min(departure.StaySeconds, departure.RemainingSeconds)
	}
	departure.Message += fmt.Sprintf("; stay up to %s more", display.FormatDuration(time.Duration(departure.StaySeconds)*time.Second))
	return departure
}
