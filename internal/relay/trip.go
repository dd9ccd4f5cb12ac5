package relay

import (
	"context"
	"fmt"
	"strings"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/node"
)

// maxTripTime limits how far from now a trip may begin or end.
const maxTripTime = 365 * 24 * time.Hour

// RegisterEndpoints implements [role.Service].
func (s *Service) RegisterEndpoints(server *api.Server) {
	s.Core.RegisterEndpoints(server)
	api.AnnounceTripEndpoint.Handle(server, s.AnnounceTrip)
}

// AnnounceTrip publishes the relay's next stop, and returns after that is on disk. It returns an error wrapping
// [api.ErrInvalidRequest] if the name or a time is invalid.
func (s *Service) AnnounceTrip(_ context.Context, request api.TripRequest) (api.TripResponse, error) {
	var now fleet.Time
	s.Node.WithState(func(state *node.State) { now = state.Now() })
	request.Next = strings.ToLower(strings.TrimSpace(request.Next))
	trip, err := s.parseTrip(request, now)
	if err != nil {
		return api.TripResponse{}, api.MarkError(err, api.ErrInvalidRequest)
	}
	s.Node.WithState(func(state *node.State) { state.Scheduler.AnnounceTrip(now, trip) })
	trip.AnnouncedAt = now
	s.nextStopName.Store(&request.Next)
	response := api.TripResponse{Trip: convertTrip(trip, request.Next)}
	switch next, isKnown := s.Node.Keyring.GetCertificate(trip.Next); {
	case request.Next == "":
	case !isKnown:
		response.Warning = fmt.Sprintf("%q has not heard of a node named %q yet; the trip counts if one exists", s.Identity.Name, request.Next)
	case next.Role == fleet.RoleRelay && !fleet.IsFixedKind(next.Kind):
		response.Warning = fmt.Sprintf("%q is not a station, the base, a gateway or a depot; the trip counts only if that relay does not move", request.Next)
	}
	return response, s.Node.Flush()
}

func (s *Service) parseTrip(request api.TripRequest, now fleet.Time) (trip custody.Trip, err error) {
	if request.Next == "" {
		return trip, nil
	}
	if err := identity.ValidateName(request.Next); err != nil {
		return trip, err
	}
	if trip.Next = fleet.ComputeNodeID(request.Next); trip.Next == s.Identity.ID {
		return trip, fmt.Errorf("the next stop %q is this relay", request.Next)
	}
	if trip.Departure, err = parseTripTime("departure", request.Departure, now); err != nil {
		return trip, err
	}
	if trip.Arrival, err = parseTripTime("arrival", request.Arrival, now); err != nil {
		return trip, err
	}
	if earliest := max(trip.Departure, now); trip.Arrival != 0 && trip.Arrival < earliest {
		return trip, fmt.Errorf("the arrival at %s precedes the departure or this relay's time, %s",
			trip.Arrival.UTC().Format(time.RFC3339), earliest.UTC().Format(time.RFC3339))
	}
	return trip, nil
}

// parseTripTime returns 0 for an empty text.
func parseTripTime(name, text string, now fleet.Time) (fleet.Time, error) {
	if strings.TrimSpace(text) == "" {
		return 0, nil
	}
	parsed, err := api.ParseMoment(text, now.UTC())
	if err != nil {
		return 0, fmt.Errorf("the %s: %w", name, err)
	}
	if parsed.Sub(now.UTC()).Abs() > maxTripTime {
		return 0, fmt.Errorf("the %s %q is over a year from this relay's time, %s; give a duration such as 2h", name, text, now.UTC().Format(time.RFC3339))
	}
	return fleet.Time(parsed.Unix()), nil
}

func convertTrip(trip custody.Trip, nextName string) api.Trip {
	converted := api.Trip{Next: nextName, AnnouncedAt: trip.AnnouncedAt.UTC()}
	if trip.Departure != 0 {
		converted.DepartsAt = trip.Departure.UTC()
	}
	if trip.Arrival != 0 {
		converted.ArrivesAt = trip.Arrival.UTC()
	}
	return converted
}

// addRoutingStatus reports the current trip, the budget for stays and a gateway's uplink.
func (s *Service) addRoutingStatus(status *api.Status) {
	var trip custody.Trip
	s.Node.WithState(func(state *node.State) {
		trip = state.Scheduler.GetCurrentTrip()
		if state.Scheduler.HasStayBudget() {
			status.StayCreditSeconds = new(state.Scheduler.GetStayCredit())
		}
		if uplink := state.Ledger.GetUplink(s.Identity.ID); uplink != nil && state.Scheduler.IsGateway() {
			status.Uplink = &api.Uplink{IsUp: uplink.IsUp, ChangedAt: uplink.ChangedAt.UTC(), BytesPerSecond: uplink.BytesPerSecond}
		}
	})
	if trip.Next == 0 {
		return
	}
	status.Trip = new(convertTrip(trip, s.GetNodeName(trip.Next)))
	if name := s.nextStopName.Load(); name != nil && fleet.ComputeNodeID(*name) == trip.Next {
		status.Trip.Next = *name
	}
}
