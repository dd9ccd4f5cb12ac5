package base

import (
	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/scheduler"
)

// CountCatalogueRecords implements [monitor.FleetSource].
func (s *Service) CountCatalogueRecords() int { return s.backlog.CountRecords() }

// GetMemberCounts implements [monitor.FleetSource].
func (s *Service) GetMemberCounts() scheduler.MemberCounts {
	counts := scheduler.MemberCounts{}
	for id, members := range s.backlog.GetView(0).IterateMembers {
		counts[id] = int(members.Len())
	}
	return counts
}

// ListDeliveries implements [monitor.FleetSource].
func (s *Service) ListDeliveries() map[fleet.NodeID]*api.Delivery {
	deliveries := map[fleet.NodeID]*api.Delivery{}
	ensureDelivery := func(station fleet.NodeID) *api.Delivery {
		if deliveries[station] == nil {
			deliveries[station] = &api.Delivery{}
		}
		return deliveries[station]
	}
	for _, total := range s.history.ListDayTotals() {
		delivery := ensureDelivery(total.Station)
		delivery.DeliveredFiles += total.FileCount
		delivery.DeliveredBytes += total.SizeBytes
	}
	unnamed := s.collectUnnamedFiles()
	for _, station := range unnamed.ListStations() {
		ensureDelivery(station).UnnamedFiles = int(unnamed.SelectStation(station).Len())
	}
	return deliveries
}

// AddLatency implements [monitor.FleetSource].
func (s *Service) AddLatency(station fleet.NodeID, delivery *api.Delivery) {
	if latency, isKnown := s.outlook.Load().recent.latencies[station]; isKnown {
		delivery.MedianLatencySeconds, delivery.SlowLatencySeconds = max(int64(latency.Median.Seconds()), 1), max(int64(latency.Slow.Seconds()), 1)
	}
}

// collectUnnamedFiles returns the pending files that the base knows only as members of bundles, or from the days that they lack.
func (s *Service) collectUnnamedFiles() custody.IDSet {
	var mentioned custody.IDSetBuilder
	list := s.readUndelivered(noFilter)
	for _, members := range list.view.IterateMembers {
		mentioned.AddSet(members)
	}
	for _, coverage := range s.getCoverages() {
		for _, day := range coverage.latest.Days {
			mentioned.AddSet(day.Undelivered)
		}
	}
	return mentioned.Build().SelectFiles().Subtract(list.view.CollectOrdinaryIDs()).Subtract(list.omitted).Subtract(list.settled).Subtract(list.acked)
}
