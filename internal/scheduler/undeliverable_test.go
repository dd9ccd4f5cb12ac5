package scheduler_test

import (
	"testing"

	"courier/internal/format/manifest"
)

// acceptUncarriableFile adds a file of one piece of 16 megabytes.
func (f *testFleet) acceptUncarriableFile() {
	header := f.acceptFile(16, manifest.PriorityNormal)
	f.station.RemoveSource(header.ID)
	header.K = 1
	f.station.AddSource(header)
}

func TestUncarriableFileDoesNotBlockOversizeFile(t *testing.T) {
	runWithEachPolicy(t, func(_ *testing.T, f *testFleet) {
		f.acceptUncarriableFile()
		relays := []*testNode{f.addSmallRelay(8), f.addSmallRelay(8)}
		f.requireDelivery(4, func() {
			for _, relay := range relays {
				f.runTrip(relay)
			}
		}, f.acceptFile(10, manifest.PriorityNormal))
	})
}

func TestUncarriableFileDoesNotClaimBaseSpace(t *testing.T) {
	runWithEachPolicy(t, func(_ *testing.T, f *testFleet) {
		f.base.quotaBytes = 20 * megabyte
		relay := f.addSmallRelay(10)
		f.runContact(relay, f.base, unlimited)
		f.acceptUncarriableFile()
		f.requireDelivery(4, func() { f.runTrip(relay) }, f.acceptFile(8, manifest.PriorityNormal))
	})
}

// The feeder keeps one piece of a file that the station has lost, so that file is never settled.
func TestLostFileDoesNotBlockOversizeFileAtARelay(t *testing.T) {
	runWithEachPolicy(t, func(_ *testing.T, f *testFleet) {
		feeder, carriers := f.addRelay(), []*testNode{f.addSmallRelay(12), f.addSmallRelay(12)}
		lost := f.acceptFile(4, manifest.PriorityNormal)
		f.runContact(f.station, feeder, 1)
		f.station.RemoveSource(lost.ID)
		f.requireDelivery(40, func() {
			f.now += 24 * hour
			f.runContact(f.station, feeder, unlimited)
			for _, carrier := range carriers {
				f.runContact(feeder, carrier, unlimited)
				f.runContact(carrier, f.base, unlimited)
			}
		}, f.acceptFile(16, manifest.PriorityNormal))
	})
}

func TestOldOversizeFileIsForwardedBeforeItIsCopied(t *testing.T) {
	runWithEachPolicy(t, func(_ *testing.T, f *testFleet) {
		feeder, carriers := f.addRelay(), []*testNode{f.addSmallRelay(12), f.addSmallRelay(12)}
		header := f.acceptFile(16, manifest.PriorityNormal)
		f.now += 31 * 24 * hour
		f.requireDelivery(4, func() {
			f.runContact(f.station, feeder, unlimited)
			for _, carrier := range carriers {
				f.runContact(carrier, f.base, unlimited)
				f.runContact(feeder, carrier, unlimited)
			}
		}, header)
	})
}
