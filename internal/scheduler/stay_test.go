package scheduler_test

import (
	"slices"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler"
)

// restartNode returns n in a new run with its gossip records, its files and a changed configuration.
func (f *testFleet) restartNode(n *testNode, change func(*scheduler.Config)) *testNode {
	config := n.Config()
	change(&config)
	ledger := custody.NewLedger(config.Self, n.Ledger().GetEpoch()+1, nil)
	for record := range n.Ledger().Records() {
		ledger.Merge(record)
	}
	restarted := &testNode{scheduler.New(config, ledger), n.quotaBytes}
	for file := range n.Files() {
		restarted.AddPieces(file.Header, file.Indexes)
	}
	return restarted
}

func (f *testFleet) addVehicleWithBudget() *testNode {
	return f.restartNode(f.addRelay(), func(c *scheduler.Config) { c.StayShare = 0.1 })
}

// makeStop keeps vehicle at the station for readySeconds while that offers a transfer of rank. The driver then follows
// the advice, after a signal if isSignalled. It returns the length of the stay.
func (f *testFleet) makeStop(vehicle *testNode, readySeconds int, rank int32, isSignalled bool) (staySeconds int) {
	f.now += hour
	contact := vehicle.BeginContact(f.now, scheduler.Peer{ID: f.station.getID(), Role: fleet.RoleStation})
	contact.NotePeerRank(rank)
	for range readySeconds {
		f.now++
		vehicle.AdviseStay(f.now)
	}
	if isSignalled {
		vehicle.SignalReady(f.now)
	}
	for ; vehicle.AdviseStay(f.now) > 0; staySeconds++ {
		f.now++
	}
	contact.End(f.now, megabyte)
	return staySeconds
}

func TestStaysUseTheBudgetAndNoMore(t *testing.T) {
	for name, test := range map[string]struct {
		isSignalled bool
		minShare    float64
	}{"with a signal": {true, 0.09}, "without a signal": {false, 0.002}} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, "utility")
			vehicle := f.addVehicleWithBudget()
			var stopSeconds, staySeconds float64
			for stop := range 600 {
				seconds := 120 + stop*397%1000
				stopSeconds, staySeconds = stopSeconds+float64(seconds), staySeconds+float64(f.makeStop(vehicle, seconds, 3, test.isSignalled))
				vehicle = f.restartNode(vehicle, func(*scheduler.Config) {})
			}
			if share := staySeconds / stopSeconds; share < test.minShare || share > 0.1 {
				t.Errorf("the stays took %.3f of the contact time, expected %g to 0.1", share, test.minShare)
			}
		})
	}
}

func TestCreditIsKeptForValuableTransfers(t *testing.T) {
	f := newTestFleet(t, "utility")
	vehicle := f.addVehicleWithBudget()
	var stays []int
	for _, rank := range []int32{scheduler.NoRank, -12, -12, 0} {
		stays = append(stays, f.makeStop(vehicle, 3*scheduler.MaxStaySeconds, rank, true))
	}
	if expected := []int{0, 0, 0, scheduler.MaxStaySeconds}; !slices.Equal(stays, expected) {
		t.Errorf("stays of %v s, expected %v", stays, expected)
	}
}

func TestNoStayIsAdvisedWithoutABudgetOrAtAVehicle(t *testing.T) {
	f := newTestFleet(t, "utility")
	if seconds := f.makeStop(f.addRelay(), 1800, 3, true); seconds != 0 {
		t.Errorf("a stay of %d s without a budget", seconds)
	}
	vehicle := f.addVehicleWithBudget()
	vehicle.BeginContact(f.now, scheduler.Peer{ID: 99, Role: fleet.RoleRelay, Kind: "truck"}).NotePeerRank(3)
	if seconds := vehicle.SignalReady(f.now + 1800); seconds != 0 {
		t.Errorf("a stay of %d s beside a truck", seconds)
	}
}

func TestNewestFilesTravelFirstOnBothLegs(t *testing.T) {
	for name, spacingSeconds := range map[string]fleet.Time{"accepted at once": 0, "accepted over an hour": 60, "accepted over a month": 12 * hour} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, "utility")
			f.station = f.restartNode(f.station, func(c *scheduler.Config) { c.IsNewestFirst = true })
			relay := f.addKnownRelay()
			var expected []manifest.Header
			for index := range 60 {
				f.now += spacingSeconds
				expected = append(expected, f.acceptFile(uint8(1+index%7), manifest.PriorityNormal))
			}
			slices.Reverse(expected)
			for leg, sent := range [][]manifest.Header{f.runContact(f.station, relay, unlimited), f.runContact(relay, f.base, unlimited)} {
				if !slices.Equal(sent, expected) {
					t.Errorf("leg %d carried the files %v, expected 59 down to 0", leg, listSequences(sent))
				}
			}
		})
	}
}

func listSequences(headers []manifest.Header) (sequences []uint32) {
	for _, header := range headers {
		sequences = append(sequences, header.ID.Sequence)
	}
	return sequences
}

func TestOldestOrderReturnsAfterARestart(t *testing.T) {
	f := newTestFleet(t, "utility")
	f.station = f.restartNode(f.station, func(c *scheduler.Config) { c.IsNewestFirst = true })
	relay := f.addKnownRelay()
	f.runTrip(relay)
	f.station = f.restartNode(f.station, func(c *scheduler.Config) { c.IsNewestFirst = false })
	f.runTrip(relay)
	if order := relay.Ledger().GetBacklogOrder(f.station.getID()); order.IsNewestFirst {
		t.Errorf("the relay still has the order %+v", order)
	}
}

func TestSlowUplinkMeasuresItsRateAndReservesOneSliceAtATime(t *testing.T) {
	const secondsPerPiece = 100
	f := newTestFleet(t, "utility")
	gateway := f.restartNode(f.addRelay(), func(c *scheduler.Config) { c.Kind = fleet.KindGateway })
	for range 3 {
		f.acceptFile(16, manifest.PriorityNormal)
	}
	f.runContact(f.station, gateway, unlimited)
	var counts []int
	link := f.openLink(gateway, f.base)
	link.observeTransfer = func(_ scheduler.Transfer, storedCount int) {
		f.now, counts = f.now+fleet.Time(storedCount*secondsPerPiece), append(counts, storedCount)
	}
	link.transferPieces(unlimited)
	uplink := f.base.Ledger().GetUplink(gateway.getID())
	if rate := uplink.BytesPerSecond; !uplink.IsUp || rate < megabyte/secondsPerPiece*7/8 || rate > megabyte/secondsPerPiece*9/8 {
		t.Errorf("the base knows the uplink as %+v, expected it up with %d bytes a second", uplink, megabyte/secondsPerPiece)
	}
	if f.base.Ledger().Delivered().Len() != 3 || slices.Max(counts[len(counts)-4:]) > 3 {
		t.Errorf("the transfers had %v pieces, expected 48 in total and at most 3 each once the rate is known", counts)
	}
	link.endContact()
	if gateway.Ledger().GetUplink(gateway.getID()).IsUp {
		t.Error("the uplink is still up after its contact")
	}
}

func TestUplinkIsBusyWhileItsFirstSliceIsOpen(t *testing.T) {
	f := newTestFleet(t, "utility")
	gateway := f.restartNode(f.addRelay(), func(c *scheduler.Config) { c.Kind = fleet.KindGateway })
	f.acceptFile(16, manifest.PriorityNormal)
	f.runContact(f.station, gateway, unlimited)
	if gateway.HasUplinkBeenBusy(f.now + 600) {
		t.Error("the uplink has been busy before its first contact")
	}
	f.openLink(gateway, f.base).transferPieces(1)
	if !gateway.HasUplinkBeenBusy(f.now + 600) {
		t.Error("the uplink has not been busy although a slice has been open for 600 s")
	}
}
