package station_test

import (
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/scheduler/bundling"
	"courier/internal/storage/vfs"
)

// sendCorrection has a watched file accepted, and then sends other content under its path.
func (r *route) sendCorrection() (correction []byte) { return r.sendCorrectionOf(1000) }

func (r *route) sendCorrectionOf(watchedBytes int) (correction []byte) {
	r.clock.Advance(max(time.Since(r.clock.Now()), 0)) // The change times of the disk are real.
	r.writeRandom("day", 0, watchedBytes)
	r.settleFiles()
	r.station.Send("day", 2000, api.SendOptions{})
	correction, err := vfs.ReadFile(r.station.Disk, "/input")
	r.requireNoError(err)
	return correction
}

// renewChangeTime has the effect of chmod, for which the memory disk sets no change time.
func (r *route) renewChangeTime() {
	info, err := r.station.Disk.Stat(watchedDirectory + "day")
	r.requireNoError(err)
	r.writeSource("day", 0, r.readSource("day"))
	r.requireNoError(r.station.Disk.Chtimes(watchedDirectory+"day", info.ModTime()))
}

func (r *route) findWatchState() string {
	const directory = "/node/store/station/"
	entries, err := r.station.Disk.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), "watch-") && strings.HasSuffix(entry.Name(), ".log") {
			return directory + entry.Name()
		}
	}
	r.t.Fatalf("%s has no watch state (error %v)", directory, err)
	return ""
}

func (r *route) expectCorrection(correction []byte) {
	r.t.Helper()
	for range 2 {
		r.settleFiles()
		r.station.Restart()
	}
	r.deliverAll()
	r.expectAtBase(deliveredDirectory+"day", correction)
}

func TestCorrectionOutlastsADisturbanceOfTheWatchedFile(t *testing.T) {
	for name, disturb := range map[string]func(*route){
		"chmod": (*route).renewChangeTime,
		"chmod while stopped": func(r *route) {
			r.settleFiles()
			r.station.RestartWith(func(*config.Config) { r.renewChangeTime() })
		},
		"kill before the next scan": func(r *route) {
			saved, err := vfs.ReadFile(r.station.Disk, r.findWatchState())
			r.requireNoError(err)
			r.station.RestartWith(func(*config.Config) {
				r.requireNoError(vfs.WriteFileAtomic(r.station.Disk, r.findWatchState(), saved, 0o600))
			})
		},
		"lost state": func(r *route) {
			r.station.RestartWith(func(*config.Config) { r.station.RemoveTree(r.findWatchState()) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRoute(t)
			correction := r.sendCorrection()
			disturb(r)
			r.expectCorrection(correction)
		})
	}
}

func TestCorrectionOutlastsTheLossOfTheStationStore(t *testing.T) {
	for name, watchedBytes := range map[string]int{"whole file": 1000, "member": 1000, "inquiry": 100_000} {
		t.Run(name, func(t *testing.T) {
			r := newRoute(t)
			if name == "member" {
				policy := bundling.NewPolicy()
				policy.MaxSingleCount = 0
				r.station.SetBundlingPolicy(policy)
				r.station.Restart()
			}
			correction := r.sendCorrectionOf(watchedBytes)
			for range 2 {
				r.deliverAll()
				r.station.ReplaceStationStore()
				r.expectCorrection(correction)
			}
			r.writeRandom("day", 0, 10)
			r.settleFiles()
			r.deliverAll()
			r.expectAtBase(deliveredDirectory+"day", r.readSource("day"))
		})
	}
}

func TestSecondCorrectionOutlastsTheLossOfTheStationStore(t *testing.T) {
	r := newRoute(t)
	r.sendCorrection()
	r.requireNoError(vfs.WriteFileAtomic(r.station.Disk, "/other", []byte("second"), 0o600))
	_, err := r.station.AcceptFile(t.Context(), api.Source{SourcePath: "/other", Path: "day"}, api.SendOptions{Priority: "normal"}, nil)
	r.requireNoError(err)
	r.deliverAll()
	r.station.ReplaceStationStore()
	r.expectCorrection([]byte("second"))
}

func TestCorrectionThatArrivesAfterTheLossOfTheStationStoreTakesThePath(t *testing.T) {
	r := newRoute(t)
	correction := r.sendCorrection()
	r.visitStation(r.relays[1])
	r.station.ReplaceStationStore()
	r.settleFiles()
	r.visitStation(r.relays[0])
	r.relays[0].Visit(r.base)
	r.expectAtBase(deliveredDirectory+"day", r.readSource("day"))
	r.expectCorrection(correction)
}

func TestFileThatChangedDuringTheLossOfTheStationStoreSupersedesItsCorrection(t *testing.T) {
	r := newRoute(t)
	r.sendCorrection()
	r.deliverAll()
	r.station.RestartWith(func(settings *config.Config) { settings.Watches[0].Ignore = []string{"day"} })
	r.writeRandom("day", 0, 10)
	r.station.ReplaceStationStore()
	r.station.RestartWith(func(settings *config.Config) { settings.Watches[0].Ignore = nil })
	r.expectCorrection(r.readSource("day"))
}

func TestSendOfTheWatchedFileUndoesACorrectionOfALostStore(t *testing.T) {
	r := newRoute(t)
	correction := r.sendCorrection()
	r.deliverAll()
	r.station.ReplaceStationStore()
	r.expectCorrection(correction)
	for _, isDuplicate := range []bool{false, true} {
		file, err := r.station.AcceptFile(t.Context(), api.Source{SourcePath: watchedDirectory + "day", Path: "day"}, api.SendOptions{Priority: "normal"}, nil)
		r.requireNoError(err)
		r.deliverAll()
		r.expectAtBase(deliveredDirectory+"day", r.readSource("day"))
		if file.Duplicate != isDuplicate {
			t.Errorf("Duplicate is %t, expected %t", file.Duplicate, isDuplicate)
		}
	}
}
