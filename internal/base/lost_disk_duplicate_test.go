package base_test

import (
	"testing"
	"time"

	"courier/internal/base"
	"courier/internal/config"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

func TestDuplicateOfAFileOnALostOutputDiskIsNotDiscarded(t *testing.T) {
	for name, test := range map[string]struct {
		losesDisk, isRequested       bool
		expectedOutput, expectedCopy string
	}{
		"moved by an uplink": {},
		"lost":               {losesDisk: true, expectedCopy: "1"},
		"lost and asked for": {losesDisk: true, isRequested: true, expectedOutput: "1"},
	} {
		t.Run(name, func(t *testing.T) {
			runRestoreTest(t, func(x restoreFleet) {
				id := x.sendText("day/trace", "1")
				x.slow.Visit(x.station, x.base)
				x.base.RestartWith(func(settings *config.Config) {
					if x.base.RemoveTree("/node/delivered"); test.losesDisk {
						x.base.RemoveTree("/node/delivery-log")
					}
					x.requireSuccess(base.Initialize(x.base.Disk, "/node", *settings, false))
				})
				if test.isRequested {
					x.requireSuccess(x.base.Service.(*base.Service).RequestResendByID(x.Context(), id))
				}
				x.station.ReplaceStationStore()
				x.base.GetCore().Clock.(*roletest.Clock).Advance(time.Hour)
				x.sendText("day/trace", "1")
				x.slow.Visit(x.station, x.base)
				x.expectOutput("day/trace", test.expectedOutput)
				if content, _ := vfs.ReadFile(x.base.Disk, "/node/duplicates/station/day/trace"); string(content) != test.expectedCopy {
					x.Errorf("the retained copy has %q, expected %q", content, test.expectedCopy)
				}
			})
		})
	}
}

func TestRetainedDuplicateDoesNotOverwriteOneWithTheTemporarySuffix(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		names := []string{"run" + vfs.TemporarySuffix, "run"}
		deliverFiles := func() {
			for _, name := range names {
				x.sendText(name, name)
				x.slow.Visit(x.station, x.base)
			}
		}
		deliverFiles()
		x.base.RestartWith(func(settings *config.Config) {
			x.base.RemoveTree("/node/delivered")
			x.base.RemoveTree("/node/delivery-log")
			x.requireSuccess(base.Initialize(x.base.Disk, "/node", *settings, false))
		})
		x.station.ReplaceStationStore()
		x.base.GetCore().Clock.(*roletest.Clock).Advance(time.Hour)
		deliverFiles()
		for _, name := range names {
			if content, err := vfs.ReadFile(x.base.Disk, "/node/duplicates/station/"+name); string(content) != name {
				x.Errorf("the retained copy of %s has %q: %v", name, content, err)
			}
		}
	})
}
