package scheduler_test

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler"
)

// A daemon offers all that it may at once, and can plan again before it publishes its rate.
func TestSlowUplinkReservesTwoSlicesAlsoBeforeItsRateIsPublished(t *testing.T) {
	const secondsPerPiece, maxOpenSeconds = 200, 2*300 + 200
	f := newTestFleet(t, "utility")
	gateway := f.restartNode(f.addRelay(), func(c *scheduler.Config) { c.Kind = fleet.KindGateway })
	for range 20 {
		f.acceptFile(8, manifest.PriorityNormal)
	}
	f.runContact(f.station, gateway, unlimited)
	link := f.openLink(gateway, f.base)
	var open []scheduler.Transfer
	openSeconds := 0
	for confirmedCount := range 8 {
		for transfer, ok := link.sending.PlanTransfer(f.now); ok; transfer, ok = link.sending.PlanTransfer(f.now) {
			open, openSeconds = append(open, transfer), openSeconds+transfer.Count*secondsPerPiece
		}
		if len(open) == 0 || openSeconds > maxOpenSeconds {
			t.Fatalf("after %d confirmations %d offers need %d s, expected at least one and at most %d s", confirmedCount, len(open), openSeconds, maxOpenSeconds)
		}
		f.now += fleet.Time(open[0].Count * secondsPerPiece)
		link.sending.FinishTransfer(open[0], open[0].Indexes.TakeLowest(open[0].Count))
		open, openSeconds = open[1:], openSeconds-open[0].Count*secondsPerPiece
	}
}

func TestSlowUplinkBeginsWithTheFileThatAFastGatewayLacks(t *testing.T) {
	f := newTestFleet(t, "utility")
	addGateway := func() *testNode {
		return f.restartNode(f.addRelay(), func(c *scheduler.Config) { c.Kind = fleet.KindGateway })
	}
	slow, fast := addGateway(), addGateway()
	f.acceptFile(4, manifest.PriorityNormal)
	f.runContact(f.station, fast, unlimited)
	f.now += 4*3600 + 1800
	expected := f.acceptFile(4, manifest.PriorityNormal)
	f.runContact(f.station, slow, unlimited)
	f.openLink(fast, f.base) // Its rate is unknown, and so counts as unlimited.
	slow.Ledger().Publish(&custody.Uplink{BytesPerSecond: 1000})
	if sent := f.openLink(slow, f.base).transferPieces(1); len(sent) != 1 || sent[0].ID != expected.ID {
		t.Errorf("the slow gateway sent %+v first, expected the newer file %s", sent, expected.ID)
	}
}

func TestOpenFirstSliceLimitsThePublishedRate(t *testing.T) {
	const openSeconds = 1000
	for name, test := range map[string]struct{ earlierRate, expectedRate int64 }{
		"no earlier rate":             {0, megabyte / openSeconds},
		"faster before its restart":   {megabyte, megabyte / openSeconds},
		"slower than the upper limit": {100, 100},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, "utility")
			gateway := f.restartNode(f.addRelay(), func(c *scheduler.Config) { c.Kind = fleet.KindGateway })
			f.acceptFile(16, manifest.PriorityNormal)
			f.runContact(f.station, gateway, unlimited)
			gateway.Ledger().Publish(&custody.Uplink{BytesPerSecond: test.earlierRate})
			if transfer, _ := f.openLink(gateway, f.base).sending.PlanTransfer(f.now); transfer.Count != 1 {
				t.Fatalf("the first slice has %d pieces, expected 1", transfer.Count)
			}
			gateway.Publish(f.now + openSeconds)
			if rate := gateway.Ledger().GetUplink(gateway.getID()).BytesPerSecond; rate < test.expectedRate*7/8 || rate > test.expectedRate*9/8 {
				t.Errorf("after %d s without a confirmation the rate is %d bytes a second, expected %d", openSeconds, rate, test.expectedRate)
			}
		})
	}
}
