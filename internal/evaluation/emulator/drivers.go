package emulator

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/evaluation/scenario"
)

// minStayStepSeconds keeps a relay's estimate of the remaining transfer, which it measures in real time, from shortening the slices.
const minStayStepSeconds = 10

// driver is the state of a vehicle's driver.
type driver struct {
	lateness scenario.Lateness
	// trips are the announcements that have not been made.
	trips []scenario.Trip
	// staySeconds is the total of the stays, and stayEndSeconds the end of the latest.
	staySeconds, stayEndSeconds float64
}

func newDriver(e *emulation, nodeIndex int) (d driver) {
	if e.AnnouncesTrips && e.Complies(e.Scenario.Nodes[nodeIndex]) {
		d.trips = slices.DeleteFunc(slices.Clone(e.Scenario.Trips), func(trip scenario.Trip) bool { return trip.Node != nodeIndex })
	}
	return d
}

// configureOperations sets only the keys that are in use, because earlier releases refuse them.
func (n *node) configureOperations() {
	if n.IsVehicle() {
		n.settings.StayBudgetPercent = 100 * n.emulation.StayShare
	}
	if n.Role == scenario.RoleStation && n.emulation.IsNewestFirst {
		n.settings.BacklogOrder = config.BacklogNewest
	}
}

// importPlan gives the scenario's plan to the base, if that is on this machine.
func (e *emulation) importPlan(ctx context.Context) error {
	base := e.nodes[e.Scenario.BaseIndex()]
	if base == nil || len(e.Scenario.Plan) == 0 || e.IgnoresPlan {
		return nil
	}
	return base.callDaemon(ctx, "import the plan (--no-plan omits it)", func(ctx context.Context) error {
		_, err := api.ImportPlanEndpoint.Call(ctx, base.client, api.PlanRequest{Start: scenarioOrigin.Format(time.RFC3339), Contacts: e.Scenario.Plan})
		return err
	})
}

// announceDueTrip makes the latest announcement that is due. No other node can have heard of an earlier one.
func (n *node) announceDueTrip(ctx context.Context) error {
	var trip *scenario.Trip
	for d := &n.driver; len(d.trips) > 0 && d.trips[0].TimeSeconds <= n.nowSeconds; d.trips = d.trips[1:] {
		trip = &d.trips[0]
	}
	if trip == nil || !n.isUp() || n.faults.fullDiskCount > 0 {
		return nil
	}
	formatTime := func(seconds float64) string {
		return fmt.Sprintf("%.0fs", math.Ceil(max(seconds+n.driver.lateness.GetSeconds(n.nowSeconds)-n.nowSeconds, 0)))
	}
	request := api.TripRequest{Next: n.emulation.Scenario.Nodes[trip.Next].Name, Departure: formatTime(trip.DepartureSeconds), Arrival: formatTime(trip.ArrivalSeconds)}
	return n.callDaemon(ctx, "announce a trip", func(ctx context.Context) error {
		_, err := api.AnnounceTripEndpoint.Call(ctx, n.client, request)
		return err
	})
}

// getSlackSeconds returns by how much stays can move the end of a contact.
func (e *emulation) getSlackSeconds() float64 {
	if e.StayShare > 0 || e.BlindStayShare > 0 {
		return scenario.MaxLatenessSeconds
	}
	return 0
}

// delayWindows moves the windows that have not begun by the lateness of their ends, and drops those that become empty.
func (p *contactGroup) delayWindows() {
	for _, w := range p.windows {
		if !w.hasBegun {
			a, b := p.nodes[w.NodeA].driver.lateness, p.nodes[w.NodeB].driver.lateness
			w.Contact = p.DelayContact(p.Scenario, w.scheduled, a.GetSeconds(w.scheduled.StartSeconds), b.GetSeconds(w.scheduled.StartSeconds))
			w.EndSeconds = min(w.EndSeconds, w.scheduled.EndSeconds+p.getSlackSeconds())
			w.hasBegun = w.StartSeconds <= p.nowSeconds && !slices.ContainsFunc(p.windows, func(other *window) bool {
				return other.hasBegun && other.Pair() == w.Pair()
			})
		}
	}
	p.windows = slices.DeleteFunc(p.windows, func(w *window) bool { return !w.hasBegun && w.EndSeconds <= max(p.nowSeconds, w.StartSeconds) })
}

// prolongWindows lets the drivers whose windows end now stay.
func (p *contactGroup) prolongWindows(ctx context.Context) error {
	for _, w := range p.windows {
		if w.EndSeconds > p.nowSeconds || w.connection == nil || p.getSlackSeconds() == 0 {
			continue
		}
		vehicle, peer := p.nodes[w.NodeA], p.nodes[w.NodeB]
		if !vehicle.IsVehicle() {
			vehicle, peer = peer, vehicle
		}
		if !p.MayStay(vehicle.Node, peer.Node) || vehicle.driver.stayEndSeconds > p.nowSeconds {
			continue
		}
		seconds, err := p.chooseStay(ctx, vehicle, w)
		if err != nil {
			return err
		}
		seconds = vehicle.driver.lateness.AddStay(p.nowSeconds, min(seconds, w.scheduled.EndSeconds+p.getSlackSeconds()-w.EndSeconds))
		w.EndSeconds, w.hasStayed = w.EndSeconds+seconds, true
		vehicle.driver.staySeconds, vehicle.driver.stayEndSeconds = vehicle.driver.staySeconds+seconds, w.EndSeconds
	}
	return nil
}

// chooseStay returns the seconds for which the driver of vehicle stays before deciding again.
func (p *contactGroup) chooseStay(ctx context.Context, vehicle *node, w *window) (seconds float64, err error) {
	if p.BlindStayShare > 0 {
		if !w.hasStayed {
			seconds = p.BlindStayShare * (w.EndSeconds - w.StartSeconds)
		}
		return seconds, nil
	}
	vehicle.setTime(p.nowSeconds)
	departure, err := queryDaemon(ctx, vehicle, "ask whether to stay", func(ctx context.Context) (api.Departure, error) {
		if !w.hasStayed && !p.OmitsReadySignal {
			return api.SignalReadyEndpoint.Call(ctx, vehicle.client, api.Empty{})
		}
		status, err := vehicle.client.GetStatus(ctx)
		return status.Departure, err
	})
	if departure.Advice == api.AdviceStay {
		seconds = min(max(float64(departure.StaySeconds), minStayStepSeconds), scenario.StayStepSeconds)
	}
	return seconds, err
}
