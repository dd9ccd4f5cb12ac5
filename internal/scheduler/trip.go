package scheduler

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// correctionSeconds is the time within which an announcement replaces the previous one, which then says nothing about the
// driver's reliability.
const correctionSeconds = 120

// AnnounceTrip publishes this relay's next stop. It sets trip.AnnouncedAt to now.
func (s *Scheduler) AnnounceTrip(now fleet.Time, trip custody.Trip) {
	trips := s.ledger.ListTrips(s.config.Self)
	if last := len(trips) - 1; last >= 0 && now-trips[last].AnnouncedAt < correctionSeconds {
		trips = trips[:last]
	}
	trip.AnnouncedAt, trips = now, trips[max(len(trips)+1-custody.MaxTripCount, 0):]
	s.ledger.Publish(&custody.Trips{Trips: append(slices.Clip(trips), trip)})
}

// GetCurrentTrip returns this relay's latest announcement, or the zero value once the relay has begun a visit of its next stop.
func (s *Scheduler) GetCurrentTrip() (trip custody.Trip) {
	if trips := s.ledger.ListTrips(s.config.Self); len(trips) > 0 {
		trip = trips[len(trips)-1]
	}
	if visit := s.findVisit(trip.Next); visit != nil && visit.Start > max(trip.AnnouncedAt, trip.Departure) {
		return custody.Trip{}
	}
	return trip
}

// handleTrips plans again if a vehicle at either end of a contact has changed its next stop.
func (s *Scheduler) handleTrips(vehicle fleet.NodeID) {
	if vehicle == s.config.Self || s.IsConnected(vehicle) {
		s.directiveCount++
		s.discardPlans()
	}
}
