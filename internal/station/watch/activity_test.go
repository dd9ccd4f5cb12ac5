package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

func (f *fixture) scanAfter(delay time.Duration) {
	f.uptime += delay
	f.advanceMinutes(0)
}

func (f *fixture) expectActivity(step string, expected Activity) {
	f.t.Helper()
	if activity := f.GetActivity(); activity != expected {
		f.t.Errorf("%s: GetActivity() = %+v, expected %+v", step, activity, expected)
	}
}

func TestContactWaitsForEachBatchOfTheFilesThatPrecedeIt(t *testing.T) {
	f := newFixture(t, "")
	f.writeFile("first batch", "1")
	f.scanAfter(0)
	f.writeFile("second batch", "22")
	f.scanAfter(10 * time.Second)
	f.uptime += 40 * time.Second
	f.NoteContactStart()
	f.expectActivity("before the scan", Activity{ExpectsFiles: true})
	f.scanAfter(time.Second)
	f.expectActivity("before the first batch", Activity{ExpectsFiles: true})
	f.scanAfter(10 * time.Second)
	f.expectActivity("between the batches", Activity{ExpectsFiles: true, NewFileCount: 1})
	f.scanAfter(10 * time.Second)
	f.expectActivity("after the second batch", Activity{NewFileCount: 2})
}

func TestInstrumentThatKeepsWritingHoldsNoContact(t *testing.T) {
	f := newFixture(t, "settle_time = '5s'")
	f.writeFile("before", "1")
	f.NoteContactStart()
	f.scanAfter(time.Second)
	f.writeFile("after", "22")
	f.scanAfter(5 * time.Second)
	f.expectActivity("after the earlier file", Activity{NewFileCount: 1})
}

func TestContactDoesNotWaitForAWholeSettleTime(t *testing.T) {
	f := newFixture(t, "")
	f.writeFile("a", "1")
	f.NoteContactStart()
	f.scanAfter(time.Second)
	f.expectActivity("after the scan", Activity{})
}

func TestDueFileCountsAsAcceptingUnlessItWasRefused(t *testing.T) {
	for _, wasRefused := range []bool{false, true} {
		f := newFixture(t, "")
		f.writeFile("a", "1")
		f.scanAfter(0)
		if wasRefused {
			f.acceptErr = piece.ErrQuotaExceeded
			f.scanAfter(time.Minute)
			f.acceptErr = nil
		}
		f.uptime += time.Minute
		resume := f.hangOperation(vfs.OpRead)
		f.scanTree(t.Context())
		f.expectActivity("during the copy", Activity{IsAccepting: !wasRefused})
		resume()
		f.workers.Wait()
		f.expectActivity("after the copy", Activity{NewFileCount: 1})
	}
}

func TestContactThatPrecedesTheFirstBatchWaitsBetweenTheBatches(t *testing.T) {
	f := newFixture(t, "")
	f.writeFile("first batch", "1")
	f.scanAfter(0)
	f.writeFile("second batch", "22")
	f.scanAfter(10 * time.Second)
	f.NoteContactStart()
	f.scanAfter(time.Second)
	f.expectActivity("49 s before the first batch", Activity{})
	f.scanAfter(50 * time.Second)
	f.expectActivity("between the batches", Activity{ExpectsFiles: true, NewFileCount: 1})
}

func TestOnlyABurstHoldsAContactAtAConstantWriter(t *testing.T) {
	for _, burstBytes := range []int{0, 1000} {
		f := newFixture(t, "")
		for step := range 9 {
			if step == 7 {
				f.NoteContactStart()
			}
			f.writeFile(fmt.Sprint("frame", step), fmt.Sprint("content", step))
			if step == 3 && burstBytes > 0 {
				f.writeFile("burst", strings.Repeat("x", burstBytes))
			}
			f.scanAfter(10 * time.Second)
		}
		f.expectActivity(fmt.Sprintf("one scan into the contact, with a burst of %d bytes", burstBytes), Activity{ExpectsFiles: burstBytes > 0, NewFileCount: 3})
	}
}
