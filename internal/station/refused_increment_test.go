package station_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"courier/internal/config"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

// refuseIncrement gives the base a pinned basis beside which the whole file does not fit, and an increment that it
// refuses for lack of space. The first relay has that report, and the station does not.
func (r *route) refuseIncrement() {
	space, err := r.base.Disk.GetSpace("/")
	r.requireNoError(err)
	r.base.RestartWith(func(*config.Config) { r.base.Disk.SetCapacity(space.TotalBytes - space.FreeBytes + 2_150_000) })
	r.growFile("day", 950_000)
	r.deliverAll()
	r.growFile("day", 200_000)
	r.writeRandom("day", 0, 100)
	r.scanAfter(40 * time.Second)
	r.visitStation(r.relays[0])
	roletest.WaitUntil(r.t, "the base reports the increment", func() (isReported bool) {
		r.relays[0].Visit(r.base)
		r.relays[0].GetCore().Node.WithState(func(state *node.State) {
			for id := range state.Ledger.GetRequest(r.getStationService().Identity.ID).Resend.All() {
				_, isReported = manifest.ParseUnusable(id)
			}
		})
		return isReported
	})
}

func TestVersionRefersToTheIncrementBeforeARefusedOne(t *testing.T) {
	r := newProtectedRoute(t)
	r.refuseIncrement()
	r.deliverAll()
	r.station.Restart()
	r.growFile("day", 150_000)
	r.deliverAll()
	r.settleFiles()
	r.deliverAll()
	r.expectFinished("day")
}

func TestRefusedIncrementStaysForItsVersion(t *testing.T) {
	r := newProtectedRoute(t)
	r.refuseIncrement()
	r.growFile("day", 150_000)
	r.settleFiles()
	r.relays[1].Visit(r.base, r.station)
	r.getStationService().ReviewDeltas(t.Context())
	r.relays[1].Visit(r.station, r.base)
	r.base.Restart() // It retries the increment without a wait for its maintenance.
	r.deliverAll()
	r.expectFinished("day")
}

func TestRenamedVersionRefersToTheIncrementBeforeARefusedOne(t *testing.T) {
	r := newProtectedRoute(t)
	r.refuseIncrement()
	r.requireNoError(r.station.Disk.Rename(watchedDirectory+"day", watchedDirectory+"day.1"))
	r.growFile("day.1", 50_000)
	r.deliverAll()
	r.growFile("day.1", 100_000)
	r.deliverAll()
	r.settleFiles()
	r.deliverAll()
	r.expectFinished("day.1")
}

func TestFileThatIsRenamedAfterItsRefusalStartsNoNewChain(t *testing.T) {
	r := newProtectedRoute(t)
	r.refuseIncrement()
	r.deliverAll()
	r.requireNoError(r.station.Disk.Rename(watchedDirectory+"day", watchedDirectory+"day.1"))
	r.growFile("day.1", 50_000)
	r.visitStation(r.relays[0])
	if usedBytes := r.station.Monitor.GetStatus().UsedBytes; usedBytes > 0 {
		t.Fatalf("the station has stored %d bytes, expected no increment", usedBytes)
	}
	r.settleFiles()
	r.deliverAll()
	r.expectFinished("day.1")
}

func TestRefusalThatArrivesDuringTheFirstIncrementUnderANewNameRewindsTheTip(t *testing.T) {
	r := newProtectedRoute(t)
	var isArmed atomic.Bool
	reviewEnded := make(chan struct{})
	r.station.InjectFaults(func(op vfs.Op, path string) error {
		if op == vfs.OpWrite && strings.Contains(path, ".spool") && isArmed.CompareAndSwap(true, false) {
			go func() {
				defer close(reviewEnded)
				service := r.getStationService()
				roletest.WaitUntil(t, "the station has the refusal", func() (hasRefusal bool) {
					service.Node.WithState(func(state *node.State) { hasRefusal = !state.Ledger.GetRequest(service.Identity.ID).Resend.IsEmpty() })
					return hasRefusal
				})
				service.ReviewDeltas(t.Context())
			}()
			select {
			case <-reviewEnded:
			case <-time.After(time.Second): // The review must wait for the increment.
			}
		}
		return nil
	})
	r.refuseIncrement()
	r.requireNoError(r.station.Disk.Rename(watchedDirectory+"day", watchedDirectory+"day.1"))
	r.growFile("day.1", 50_000)
	isArmed.Store(true)
	r.deliverAll()
	if !isArmed.Swap(false) { // On a loaded machine, the refusal can precede the increment.
		<-reviewEnded
	}
	r.growFile("day.1", 100_000)
	r.visitStation(r.relays[0])
	if usedBytes := r.station.Monitor.GetStatus().UsedBytes; usedBytes > 0 {
		t.Errorf("the station has stored %d bytes, expected no increment", usedBytes)
	}
}
