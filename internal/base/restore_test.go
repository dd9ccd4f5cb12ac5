package base_test

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/base"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

const restoreOutputDirectory = "/node/delivered/station/"

// restoreFleet is a base, a station and two relays that have all met.
type restoreFleet struct {
	*testing.T
	base, station, fast, slow *roletest.Node
}

func runRestoreTest(t *testing.T, test func(x restoreFleet)) {
	synctest.Test(t, func(t *testing.T) {
		nodes := roletest.NewFleet(t)
		x := restoreFleet{T: t, base: nodes.StartNode("base", fleet.RoleBase, 1e9), station: nodes.StartNode("station", fleet.RoleStation, 1e9)}
		x.fast = nodes.StartNode("fast", fleet.RoleRelay, 1e6) // too small for sendLargeFile
		x.slow = nodes.StartNode("slow", fleet.RoleRelay, 1e9)
		x.fast.Visit(x.base, x.station)
		x.slow.Visit(x.base, x.station)
		test(x)
	})
}

func (x restoreFleet) requireSuccess(errs ...error) {
	x.Helper()
	if err := errors.Join(errs...); err != nil {
		x.Fatal(err)
	}
}

func (x restoreFleet) copyTree(disk vfs.FS, source, destination string) {
	info, err := disk.Stat(source)
	x.requireSuccess(err)
	if !info.IsDir() {
		content, err := vfs.ReadFile(disk, source)
		x.requireSuccess(err, vfs.WriteFileAtomic(disk, destination, content, info.Mode()), disk.Chtimes(destination, info.ModTime()))
		return
	}
	children, err := disk.ReadDir(source)
	x.requireSuccess(err, vfs.MkdirAllSynced(disk, destination, 0o700))
	for _, child := range children {
		x.copyTree(disk, filepath.Join(source, child.Name()), filepath.Join(destination, child.Name()))
	}
}

// backUpNode copies the node directory. The result restarts the node from that copy, and from the
// present state of the directories in survivingNames.
func (x restoreFleet) backUpNode(node *roletest.Node) (restore func(survivingNames ...string)) {
	node.RestartWith(func(*config.Config) { x.copyTree(node.Disk, "/node", "/backup") })
	return func(survivingNames ...string) {
		node.RestartWith(func(*config.Config) {
			x.requireSuccess(node.Disk.Rename("/node", "/damaged"))
			x.copyTree(node.Disk, "/backup", "/node")
			for _, name := range survivingNames {
				node.RemoveTree("/node/" + name)
				x.requireSuccess(node.Disk.Rename("/damaged/"+name, "/node/"+name))
			}
			node.RemoveTree("/damaged")
		})
	}
}

// sendText returns the ID of a new version. All versions have the same modification time.
func (x restoreFleet) sendText(path, text string) string {
	x.Helper()
	sourcePath := "/" + filepath.Base(path)
	x.requireSuccess(vfs.WriteFileAtomic(x.station.Disk, sourcePath, []byte(text), 0o600), x.station.Disk.Chtimes(sourcePath, time.Unix(1e8, 0)))
	file, err := x.station.AcceptFile(x.Context(), api.Source{SourcePath: api.Path(sourcePath), Path: api.Path(path)}, api.SendOptions{Priority: "normal"}, func(int64) {})
	x.requireSuccess(err)
	return file.ID
}

func (x restoreFleet) sendLargeFile(path string) string {
	return x.station.Send(path, 1_100_000, api.SendOptions{}).ID
}

func (x restoreFleet) confirmBase(confirmation api.Confirmation) {
	_, err := x.base.Service.(*base.Service).ConfirmBase(x.Context(), confirmation)
	x.requireSuccess(err)
	synctest.Wait()
}

// expectOutput requires that path has the text expected, or does not exist if that is empty.
func (x restoreFleet) expectOutput(path, expected string) {
	x.Helper()
	if content, err := vfs.ReadFile(x.base.Disk, restoreOutputDirectory+path); string(content) != expected {
		x.Errorf("%s has %.20q (error %v), expected %.20q", path, content, err, expected)
	}
}

// expectLocation requires that the base lists file id once, as delivered to a file below directory.
func (x restoreFleet) expectLocation(id, directory string) {
	x.Helper()
	files := x.base.QueryFiles(api.FileQuery{Pattern: api.Path(id)})
	if len(files) != 1 || files[0].State != fleet.FileDelivered || !strings.HasPrefix(string(files[0].Destination), "/node/"+directory) {
		x.Fatalf("the base lists %+v, expected one delivery to %s", files, directory)
	}
	_, err := x.base.Disk.Stat(string(files[0].Destination))
	x.requireSuccess(err)
}

// expectHeld requires that the base has all pieces of file id, and has not delivered it.
func (x restoreFleet) expectHeld(id string) {
	x.Helper()
	if files := x.base.QueryFiles(api.FileQuery{Pattern: api.Path(id)}); len(files) != 1 || files[0].ReasonCode != "base_blocked" {
		x.Fatalf("the base lists %+v, expected one file that it holds back", files)
	}
	x.expectWarning("version_unconfirmed", true)
}

func (x restoreFleet) expectWarning(code string, isExpected bool) {
	x.Helper()
	if message := x.base.FindWarning(code); (message != "") != isExpected {
		x.Errorf("warning %s is %q, expected its presence to be %t", code, message, isExpected)
	}
}

func TestExportPassesARelayThatIsFullOfHeldFiles(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		restore := x.backUpNode(x.base)
		x.station.Send("held", 100_000, api.SendOptions{})
		x.slow.Visit(x.station)
		usedBytes := x.slow.GetCore().Node.Store.GetUsage().UsedBytes
		x.slow.RestartWith(func(settings *config.Config) { settings.Quota = config.Size(usedBytes) })
		restore()
		x.slow.Visit(x.base)
		x.confirmBase(api.Confirmation{})
		x.slow.Visit(x.station, x.base)
		if file := x.base.GetFile("held"); file.State != fleet.FileDelivered {
			x.Errorf("the base lists %+v, expected a delivered file", file)
		}
	})
}

func TestRestoredBaseDoesNotListAForgottenDayAsEmpty(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.sendText("recorded", "1")
		x.fast.Visit(x.station, x.base)
		restore := x.backUpNode(x.base)
		x.sendText("forgotten", "1")
		x.fast.Visit(x.station, x.base)
		x.base.GetCore().Clock.(*roletest.Clock).Advance(48 * time.Hour)
		restore()
		x.fast.Visit(x.station, x.base) // The station has not heard of the takeover, and sends no row.
		for _, expected := range []string{"unknown: the base has lost a part of its history", "complete: every file is delivered, but the history may lack some"} {
			days, err := role.ListDays(x.Context(), x.base.Service, api.FileQuery{})
			x.requireSuccess(err)
			if actual := string(days[0].State) + ": " + days[0].Reason; !strings.HasPrefix(actual, expected) {
				x.Errorf("the first day is %q, expected %q", actual, expected)
			}
			x.confirmBase(api.Confirmation{AcceptsHistory: true})
		}
	})
}

func TestForgottenFileThatACatalogueNamesAwaitsItsArchival(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		restore := x.backUpNode(x.base)
		x.base.GetCore().Node.WithState(func(state *node.State) { state.Ledger.PublishArchival(custody.Archival{HasHook: true}) })
		x.sendText("forgotten", "1")
		x.sendLargeFile("pending") // It keeps the catalogue's record.
		x.fast.Visit(x.station, x.base)
		restore()
		x.fast.Visit(x.base)
		if file := x.base.GetFile("forgotten"); file.State != fleet.FileDelivered || !file.AwaitsArchive {
			x.Errorf("the base lists %+v, expected a delivered file with AwaitsArchive", file)
		}
	})
}

func TestRestoredBaseDeliversARevertedVersion(t *testing.T) {
	for name, hasUplink := range map[string]bool{"the output stays": false, "an uplink moves the output": true} {
		t.Run(name, func(t *testing.T) {
			runRestoreTest(t, func(x restoreFleet) {
				x.sendText("table", "A")
				x.fast.Visit(x.station, x.base)
				restore := x.backUpNode(x.base)
				for range 2 {
					x.sendText("table", "B")
					x.fast.Visit(x.station, x.base)
					x.expectOutput("table", "B")
					if hasUplink {
						x.base.RemoveTree(restoreOutputDirectory)
					}
					restore("delivered", "versions")
					x.fast.Visit(x.base)
					x.sendText("table", "A")
					x.fast.Visit(x.station, x.base)
					x.expectOutput("table", "A")
				}
			})
		})
	}
}

func TestRestoredBaseNeverGivesThePathToAnOlderVersion(t *testing.T) {
	for name, prepare := range map[string]func(x restoreFleet, restoreStation func(...string)){
		"the station has answered":  func(x restoreFleet, _ func(...string)) { x.fast.Visit(x.base, x.station, x.base) },
		"only the ack has returned": func(x restoreFleet, _ func(...string)) { x.fast.Visit(x.base) },
		"no relay has called":       func(restoreFleet, func(...string)) {},
		"the station has lost the newer version too": func(x restoreFleet, restoreStation func(...string)) {
			restoreStation()
			x.fast.Visit(x.base, x.station, x.base)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runRestoreTest(t, func(x restoreFleet) {
				restore := x.backUpNode(x.base)
				oldID := x.sendLargeFile("table")
				x.slow.Visit(x.station)
				restoreStation := x.backUpNode(x.station)
				x.station.Send("table", 3, api.SendOptions{})
				x.fast.Visit(x.station, x.base)
				restore()
				prepare(x, restoreStation)
				x.confirmBase(api.Confirmation{AcceptsHistory: true})
				for round := range 3 {
					x.slow.Visit(x.base)
					if round > 0 && !strings.Contains(name, "lost") || strings.Contains(name, "answered") {
						x.expectLocation(oldID, "versions")
					} else {
						x.expectHeld(oldID)
					}
					x.expectOutput("table", "")
					x.fast.Visit(x.base, x.station, x.base)
					time.Sleep(2 * time.Second)
					x.slow.Visit(x.station)
				}
			})
		})
	}
}

func TestFileInFlightTakesItsPathAtOnceIfItsStationHasAnswered(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		restore := x.backUpNode(x.base)
		id := x.sendLargeFile("survey")
		x.slow.Visit(x.station)
		x.sendText("later", "1")
		x.fast.Visit(x.station, x.base)
		restore()
		x.fast.Visit(x.base, x.station, x.base)
		x.confirmBase(api.Confirmation{})
		x.slow.Visit(x.base)
		x.expectLocation(id, "delivered")
	})
}

func TestHeldVersionTakesItsPathLater(t *testing.T) {
	for name, confirm := range map[string]func(restoreFleet){
		"by the station":  func(x restoreFleet) { x.fast.Visit(x.base, x.station, x.base) },
		"by the operator": func(x restoreFleet) { x.confirmBase(api.Confirmation{AcceptsVersions: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			runRestoreTest(t, func(x restoreFleet) {
				x.sendText("table", "first")
				x.fast.Visit(x.station, x.base)
				x.backUpNode(x.base)()
				x.confirmBase(api.Confirmation{})
				secondID, thirdID := x.sendText("table", "second"), x.sendText("table", "third")
				x.slow.Visit(x.station, x.base)
				x.base.Restart()
				x.expectHeld(thirdID)
				x.expectOutput("table", "first")

				confirm(x)
				x.expectOutput("table", "third")
				x.expectLocation(secondID, "versions")
				x.expectLocation(thirdID, "delivered")
				x.expectWarning("version_unconfirmed", false)
				if files := x.base.QueryFiles(api.FileQuery{}); len(files) != 3 {
					x.Errorf("the base lists %+v, expected 3 files", files)
				}
			})
		})
	}
}

func TestNewFileTakesItsPathAlthoughNoNodeKnowsTheOrderOfALostRun(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		restore := x.backUpNode(x.base)
		x.sendText("old", "1")
		x.fast.Visit(x.station, x.base)
		x.base.RestartWith(func(*config.Config) { x.base.RemoveTree("/node/store/gossip") })
		x.slow.Visit(x.base) // It gets the ack without the run order.
		restore()
		x.station.ReplaceStationStore()
		x.slow.Visit(x.base)
		x.sendText("new", "2")
		x.slow.Visit(x.station, x.base)
		x.expectOutput("new", "2")
	})
}

func TestRunThatCrashedBeforeItsDeclarationIsOrdered(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.backUpNode(x.base)()
		x.fast.Visit(x.base, x.station)
		x.station.RestartWith(func(*config.Config) { x.copyTree(x.station.Disk, "/node/store/gossip", "/gossip") })
		x.sendText("event", "1")
		x.station.RestartWith(func(*config.Config) { x.copyTree(x.station.Disk, "/gossip", "/node/store/gossip") })
		x.fast.Visit(x.station, x.base)
		x.expectOutput("event", "1")
	})
}

func TestRestoredBaseRecordsADeliveryThatItFindsAtThePath(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		restore := x.backUpNode(x.base)
		id := x.sendText("trace", "samples")
		x.fast.Visit(x.station, x.base)
		restore("delivered")
		x.slow.Visit(x.base, x.station, x.base)
		x.confirmBase(api.Confirmation{})
		x.expectLocation(id, "delivered")
	})
}

func TestFileAndDirectoryReplaceUnrecordedDeliveries(t *testing.T) {
	for _, paths := range [][2]string{{"log", "log/day"}, {"log/day", "log"}} {
		runRestoreTest(t, func(x restoreFleet) {
			restore := x.backUpNode(x.base)
			oldID := x.sendText(paths[0], "old")
			x.fast.Visit(x.station, x.base)
			restore("delivered")
			x.fast.Visit(x.base)
			x.sendText(paths[1], "new")
			x.fast.Visit(x.station, x.base)
			x.expectOutput(paths[1], "new")
			x.expectOutput("../../versions/station/"+oldID+"-"+filepath.Base(paths[0]), "old")
		})
	}
}

func TestRequestListNamesAnUnrecordedFileWhoseSourceIsGone(t *testing.T) {
	for _, isByID := range []bool{false, true} {
		runRestoreTest(t, func(x restoreFleet) {
			changeRequests := func(action api.RequestAction, pattern string) []api.RequestedFile {
				request := api.FileRequest{Action: action, FileQuery: api.FileQuery{Pattern: api.Path(pattern)}}
				rows, err := x.base.Service.(*base.Service).ChangeRequests(x.Context(), request)
				x.requireSuccess(err)
				return rows
			}
			restore := x.backUpNode(x.base)
			id := x.sendText("event", "1")
			x.fast.Visit(x.station, x.base, x.station)
			restore()
			x.station.RemoveTree("/event")
			x.fast.Visit(x.base)
			changeRequests(api.RequestResend, map[bool]string{false: "ev*", true: id}[isByID])
			x.base.Restart()
			x.fast.Visit(x.base, x.station)
			time.Sleep(3 * time.Second)
			x.fast.Visit(x.station, x.base)
			rows := changeRequests(api.RequestList, "")
			if !slices.ContainsFunc(rows, func(row api.RequestedFile) bool { return row.ID == id && strings.HasPrefix(row.Reason, "unavailable") }) {
				x.Errorf("request by ID: %t: the list is %+v, expected file %s as unavailable", isByID, rows, id)
			}
		})
	}
}
