package base_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"courier/internal/api"
	"courier/internal/base"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
)

func TestOnlyOneOfTwoBasesWithDifferentNamesDelivers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := roletest.NewFleet(t)
		bases := []*roletest.Node{nodes.StartNode("base", fleet.RoleBase, 1e9)}
		certificatePaths, _ := filepath.Glob(filepath.Join(t.TempDir(), "../*/certificates/base*"))
		for _, path := range certificatePaths { // as in a backup of the fleet directory that predates the base
			if err := os.Remove(path); err != nil {
				t.Fatal(err)
			}
		}
		bases = append(bases, nodes.StartNode("spare", fleet.RoleBase, 1e9))
		relays := []*roletest.Node{nodes.StartNode("truck-1", fleet.RoleRelay, 1e9), nodes.StartNode("truck-2", fleet.RoleRelay, 1e9)}
		station := nodes.StartNode("station", fleet.RoleStation, 1e9)
		for index := range 4 {
			relays[index%2].Visit(bases[0], bases[1], station)
		}
		station.Send("trace", 100, api.SendOptions{})
		station.Visit(relays...)
		deliveryCount, warningCount := 0, 0
		for index, node := range bases {
			relays[index].Visit(node)
			if _, err := node.Disk.Stat(restoreOutputDirectory + "trace"); err == nil {
				deliveryCount++
			} else if node.FindWarning("history_lost") != "" {
				warningCount++
			}
		}
		if deliveryCount != 1 || warningCount != 1 {
			t.Errorf("%d bases have delivered and %d others warn, expected 1 and 1", deliveryCount, warningCount)
		}
	})
}

func TestBaseThatIsRestoredOntoAnEarlierOutputDiskNoticesTheRestore(t *testing.T) {
	for _, hasMoved := range []bool{false, true} {
		runRestoreTest(t, func(x restoreFleet) {
			selectDisk := func(settings *config.Config, name string) {
				settings.OutputDirectory = "/" + name + "/delivered"
				x.requireSuccess(base.Initialize(x.base.Disk, "/node", *settings, false))
			}
			x.base.RestartWith(func(settings *config.Config) { selectDisk(settings, "first") })
			x.base.RestartWith(func(settings *config.Config) {
				if x.copyTree(x.base.Disk, "/node", "/backup"); hasMoved {
					selectDisk(settings, "second")
				}
			})
			x.expectWarning("history_lost", false)
			x.base.RestartWith(func(settings *config.Config) {
				x.base.RemoveTree("/node")
				x.copyTree(x.base.Disk, "/backup", "/node")
				selectDisk(settings, "first")
			})
			x.expectWarning("history_lost", hasMoved)
		})
	}
}

func TestChecksumsRejectAnUnknownStation(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.slow.Visit(x.base)
		for name, expected := range map[string]error{"station": nil, "staton": api.ErrInvalidRequest, "fast": api.ErrInvalidRequest} {
			if err := x.base.Service.(*base.Service).ExportStationChecksums(x.Context(), name); !errors.Is(err, expected) {
				x.Errorf("station %q: the error is %v, expected %v", name, err, expected)
			}
		}
	})
}
