package custody

import (
	"slices"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// largeFleet has a gateway that serves every station and knows all that the base and their relays do.
type largeFleet struct {
	base, gateway    *Ledger
	stations, relays []*Ledger
}

func buildLargeFleet(t *testing.T, stationCount int) (f largeFleet) {
	f.base, f.stations, f.relays = buildFleet(t, stationCount)
	f.gateway = startNode(2*firstTestRelayID, 1)
	profile := &Profile{Role: fleet.RoleRelay, VehicleKind: fleet.KindGateway}
	for _, station := range f.stations {
		profile.Stations = append(profile.Stations, station.self.id)
	}
	f.gateway.Publish(profile)
	runContact(t, f.gateway, f.base)
	for _, relay := range f.relays {
		relay.Publish(&Health{SoftwareVersion: "1"})
		runContact(t, relay, f.gateway)
	}
	return f
}

func (f largeFleet) acknowledgeEveryStation(t *testing.T, epoch fleet.Epoch) {
	for _, station := range f.stations {
		f.base.Acknowledge(NewIDSet(manifest.FileID{Station: station.self.id, Epoch: epoch}))
	}
	runContact(t, f.gateway, f.base)
}

func TestEveryRelayOfALargeFleetCarriesEveryAckAndRepeatsNone(t *testing.T) {
	f := buildLargeFleet(t, 3*maxMediumFleetCount)
	f.acknowledgeEveryStation(t, 3)
	for _, pair := range [][2]*Ledger{{f.relays[0], f.gateway}, {f.relays[1], f.relays[0]}} {
		runContact(t, pair[0], pair[1])
		for _, station := range f.stations {
			if id := (manifest.FileID{Station: station.self.id, Epoch: 3}); !pair[0].IsSettled(id) {
				t.Fatalf("relay %s lacks the ack of %s", pair[0].self.id, id)
			}
		}
		if sent := runContact(t, pair[0], pair[1]).sent; len(sent) > 0 {
			t.Errorf("a repeated contact of relay %s carries %d records, expected 0", pair[0].self.id, len(sent))
		}
	}
}

func TestRelayWithoutAStationGetsEveryAckOfALargeFleet(t *testing.T) {
	f, disk := buildLargeFleet(t, maxMediumFleetCount+1), startNode(3*firstTestRelayID, 1)
	if runContact(t, disk, f.gateway); disk.Delivered().Len() != int64(len(f.stations)) {
		t.Errorf("the relay has %d acks, expected %d", disk.Delivered().Len(), len(f.stations))
	}
}

func TestRestoredBaseOfALargeFleetGetsTheAcksOfStationsThatARelayNoLongerCarries(t *testing.T) {
	f := buildLargeFleet(t, maxMediumFleetCount+1)
	lost := manifest.FileID{Station: f.stations[1].self.id, Epoch: 3}
	f.relays[0].Merge(NewFact(testBaseID, &Ack{NewIDSet(lost)}, nil))
	f.base.PublishTakeover(1)
	if runContact(t, f.base, f.relays[0]); !f.base.IsSettled(lost) {
		t.Error("the base lacks the ack")
	}
}

func TestCarrierGetsTheAcksAndTheHoldersOfAStationButNotItsRouteOrCatalogue(t *testing.T) {
	f := buildLargeFleet(t, maxMediumFleetCount+1)
	carrier, station, holder := f.relays[0], f.stations[1].self.id, f.relays[1].self.id
	idle := startNode(3*firstTestRelayID, 1, station)
	runContact(t, idle, f.gateway)
	c := runContact(t, carrier, f.gateway)
	holdChunks(carrier, station, 1, onePiece)
	if c.exchangeRecords(); carrier.GetHoldings(holder, Chunk{Station: station}) == nil || carrier.GetProfile(holder) == nil || carrier.GetProfile(station) == nil {
		t.Error("the carrier lacks the other holder's holdings or profile, or the station's profile")
	}
	if carrier.GetProfile(idle.self.id) != nil || carrier.GetHint(station, KindExceptions, Chunk{Station: station}) != nil || carrier.GetHealth(holder) != nil {
		t.Error("the carrier has the profile of a relay without pieces, the station's catalogue, or the other holder's health")
	}
	if idle.GetHint(station, KindExceptions, Chunk{Station: station}) == nil || idle.GetHealth(holder) == nil {
		t.Error("a relay that serves the station lacks its catalogue or the health of its other relay")
	}
	f.acknowledgeEveryStation(t, 3)
	if runContact(t, carrier, f.gateway); !carrier.IsSettled(manifest.FileID{Station: station, Epoch: 3}) {
		t.Error("in its next contact the carrier does not get the station's ack")
	}
}

func TestGatewayTakesTheAnswerToAPieceQueryOfAnotherStationToTheBase(t *testing.T) {
	f := buildLargeFleet(t, maxMediumFleetCount+1)
	station, vehicle := startNode(2*firstTestStationID, 1), f.relays[0]
	station.Publish(&PieceQuery{Token: 1})
	for _, pair := range [][2]*Ledger{{station, f.base}, {f.base, f.gateway}, {f.gateway, vehicle}} {
		runContact(t, pair[0], pair[1])
	}
	vehicle.Publish(&PieceReport{Station: station.self.id, Token: vehicle.GetPieceQuery(station.self.id).Token})
	runContact(t, vehicle, f.gateway)
	f.gateway.PruneHints(retentionSeconds)
	if runContact(t, f.gateway, f.base); !slices.Contains(f.base.ListPieceReporters(station.self.id, 1), vehicle.self.id) {
		t.Error("the base lacks the vehicle's answer")
	}
}

func TestFormerHolderIsNotPartOfAContact(t *testing.T) {
	f := buildLargeFleet(t, maxMediumFleetCount+1)
	holder := f.relays[1]
	holdChunks(holder, firstTestStationID, 1, onePiece)
	runContact(t, holder, f.gateway)
	f.base.Acknowledge(NewIDRange(manifest.FileID{Station: firstTestStationID}, ChunkSize))
	runContact(t, f.gateway, f.base)
	if runContact(t, f.relays[0], f.gateway); f.relays[0].GetProfile(holder.self.id) != nil || f.gateway.authorByID[holder.self.id].findFeed(firstTestStationID) == nil {
		t.Error("the station's relay has got the former holder's profile, or the gateway never had its holdings")
	}
}

func TestThirdRelaysProfileTravelsOnlyIfItIsMuchNewer(t *testing.T) {
	f := buildLargeFleet(t, maxMediumFleetCount+1)
	vehicle, third := f.relays[0], startNode(3*firstTestRelayID, 1)
	runContact(t, vehicle, f.gateway)
	for _, step := range []struct{ published, expected fleet.Time }{{1000, 1000}, {999 + minProfileGapSeconds, 1000}, {1000 + minProfileGapSeconds, 1000 + minProfileGapSeconds}, {5, 5}} {
		third.Publish(&Profile{Role: fleet.RoleRelay, Time: step.published, Stations: []fleet.NodeID{firstTestStationID}})
		runContact(t, third, f.gateway)
		runContact(t, vehicle, f.gateway)
		if direct, forwarded := f.gateway.GetProfile(third.self.id).Time, vehicle.GetProfile(third.self.id).Time; direct != step.published || forwarded != step.expected {
			t.Errorf("the gateway and the vehicle have the profiles of the times %d and %d, expected %d and %d", direct, forwarded, step.published, step.expected)
		}
	}
}

func TestLedgerOfALargeFleetForgetsWhatNoLongerConcernsIt(t *testing.T) {
	f := buildLargeFleet(t, maxMediumFleetCount+1)
	vehicle, met, kept := f.relays[0], f.relays[2].self.id, f.stations[3].self.id
	ample := piece.Usage{QuotaBytes: 1 << 40}
	f.gateway.Publish(&Profile{Role: fleet.RoleRelay, VehicleKind: fleet.KindGateway, Time: minProfileGapSeconds, Usage: ample, Stations: f.gateway.listOwnStations()})
	vehicle.Publish(&Profile{Role: fleet.RoleRelay, Usage: ample, Stations: []fleet.NodeID{firstTestStationID}, Visits: []Visit{{Peer: met}}})
	for _, station := range f.stations[1:6] {
		holdChunks(vehicle, station.self.id, 1, onePiece)
	}
	open, saved := runContact(t, vehicle, f.gateway), NewSummary(fleet.Authority)
	vehicle.ListMissing(saved)
	for _, station := range f.stations[1:6] {
		if station.self.id != kept {
			f.base.Acknowledge(NewIDRange(manifest.FileID{Station: station.self.id}, ChunkSize))
		}
	}
	runContact(t, f.gateway, f.base)
	f.relays[4].Publish(&Profile{Role: fleet.RoleRelay, Time: 1, Stations: []fleet.NodeID{f.stations[4].self.id}})
	runContact(t, f.relays[4], f.gateway)
	runContact(t, vehicle, f.gateway)

	vehicle.PruneHints(retentionSeconds)
	expected := []fleet.NodeID{testBaseID, firstTestStationID, kept, vehicle.self.id, met, f.relays[3].self.id, f.relays[4].self.id, f.gateway.self.id}
	if authors := listAuthors(vehicle); !slices.Equal(authors, expected) || len(vehicle.hintCounts) != 2 {
		t.Errorf("the vehicle has the profiles of %v and hints about %d stations, expected %v and 2", authors, len(vehicle.hintCounts), expected)
	}
	open.exchangeRecords() // Both summaries still name the forgotten authors.
	vehicle.ListMissing(saved)

	station := f.stations[1].self.id
	vehicle.PublishHoldings(Chunk{Station: station, Sequence: ChunkSize}, onePiece)
	if runContact(t, vehicle, f.gateway); vehicle.GetHoldings(f.relays[1].self.id, Chunk{Station: station, Sequence: ChunkSize}) == nil {
		t.Error("the vehicle does not get forgotten holdings again")
	}
}

func TestFormerCarrierReturnsTheAckDaysLater(t *testing.T) {
	f := buildLargeFleet(t, maxMediumFleetCount+1)
	carrier, feeder, carried := f.relays[0], f.relays[1], manifest.FileID{Station: f.stations[1].self.id, Sequence: 1}
	holdChunks(carrier, carried.Station, 1, onePiece)
	if runContact(t, feeder, carrier); feeder.IsSettled(carried) {
		t.Fatal("the file is settled before its ack")
	}
	f.base.Acknowledge(NewIDRange(manifest.FileID{Station: carried.Station}, ChunkSize))
	runContact(t, f.gateway, f.base)
	runContact(t, carrier, f.gateway)
	for day := range fleet.Time(3) {
		carrier.PruneHints((day + 1) * retentionSeconds)
	}
	if runContact(t, feeder, carrier); !feeder.IsSettled(carried) {
		t.Error("the station's relay does not get the ack from the relay that carried the file")
	}
}

func TestSmallFleetForgetsNothing(t *testing.T) {
	base, _, relays := buildFleet(t, 2)
	runContact(t, relays[0], relays[1])
	runContact(t, relays[0], base)
	authors := listAuthors(relays[0])
	if relays[0].PruneHints(100 * retentionSeconds); !slices.Equal(listAuthors(relays[0]), authors) || !slices.Contains(authors, relays[1].self.id) {
		t.Errorf("the relay has the profiles of %v, expected %v with the other relay", listAuthors(relays[0]), authors)
	}
}
