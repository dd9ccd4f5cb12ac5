package test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"courier/internal/api"
	"courier/internal/base/uploader/uploadertest"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

func hasUploadWarning(base *clitest.Node) bool {
	return slices.ContainsFunc(base.GetStatus().Warnings, func(warning api.Warning) bool { return warning.Code == "upload_failed" })
}

func TestUploaderArchivesEveryFileOnceThroughAnOutageAndKills(t *testing.T) {
	for _, serverName := range []string{"MinIO", "OpenSSH"} {
		t.Run(serverName, func(t *testing.T) {
			t.Parallel()
			server := uploadertest.Starters[serverName](t)
			proxy, testFleet := uploadertest.StartProxy(t, server.Address), clitest.NewFleet(t)
			remote := server.NewRemote(t, proxy.Address)
			remote.Settings.RemoveLocal, remote.Settings.Concurrency = true, 16
			proxy.SetDown(true)
			base := testFleet.Base.Configure(func(settings *config.Config) { settings.Upload = &remote.Settings }).Start()
			clitest.WaitUntil(t, "the outage is reported before any delivery", func() bool { return hasUploadWarning(base) })
			station := testFleet.AddNode("station", "station").Start()
			source, expected := filepath.Join(t.TempDir(), "data"), map[string]string{}
			for index := range 300 {
				name, sizeBytes := fmt.Sprintf("%d/%d", index%5, index), int64(index*50)
				if index == 150 {
					sizeBytes = 24 << 20
				}
				expected["files/station/data/"+name] = readText(t, clitest.WriteRandomFile(t, filepath.Join(source, name), sizeBytes))
			}

			station.Send(source)
			station.Visit(base)
			clitest.WaitUntil(t, "the outage is reported", func() bool {
				status := base.GetStatus()
				return strings.Contains(base.ReadLog(), "uploads are paused") && status.UnarchivedFiles == len(expected) && status.Upload.BacklogBytes > 24<<20
			})
			if log := base.ReadLog(); strings.Count(log, "uploads are paused") != 1 || strings.Contains(log, "upload failed") || strings.Contains(log, uploadertest.SecretKey) {
				t.Errorf("the log does not have one line for the outage, or has a secret:\n%s", log)
			}
			for _, killBytes := range []int64{300 << 10, 1 << 20, 20 << 20} {
				reached, killed := make(chan struct{}, 1), make(chan struct{})
				proxy.Intercept(func(_ []byte, sentBytes int64) {
					if sentBytes > killBytes {
						select {
						case reached <- struct{}{}:
						default:
						}
						<-killed
					}
				})
				proxy.SetDown(false)
				<-reached
				base.Kill()
				proxy.SetDown(true)
				close(killed)
				base.Start()
			}
			proxy.Intercept(nil)
			proxy.SetDown(false)
			output := filepath.Join(base.Directory, "delivered")
			clitest.WaitUntil(t, "every file is archived", func() bool { return base.GetStatus().UnarchivedFiles == 0 && !hasUploadWarning(base) })
			clitest.WaitUntil(t, "every local copy is removed", func() bool { return len(clitest.SummarizeTree(t, output)) == 0 })

			if actual := remote.ReadFiles(); !maps.Equal(actual, expected) {
				maps.DeleteFunc(actual, func(name, content string) bool { other, exists := expected[name]; return exists && other == content })
				t.Errorf("the remote lacks a file, or has the unexpected %q", slices.Sorted(maps.Keys(actual)))
			}
			if lines := summarizeEvents(listEvents(t, base, "")); len(lines) != 2*len(expected) || len(slices.Compact(slices.Sorted(slices.Values(lines)))) != len(lines) {
				t.Errorf("the feed has %d events, expected %d distinct ones", len(lines), 2*len(expected))
			}
			if text := base.MustRun("status"); !strings.Contains(text, remote.Settings.URL) || strings.Contains(text, "recover") {
				t.Errorf("the status lacks the upload, or reports a loss:\n%s", text)
			}
		})
	}
}

func TestUploaderTakesAMarkerOnlyAfterItsMembers(t *testing.T) {
	t.Parallel()
	server := uploadertest.StartOpenSSH(t)
	proxy, testFleet := uploadertest.StartProxy(t, server.Address), clitest.NewFleet(t)
	remote := server.NewRemote(t, proxy.Address)
	base := testFleet.Base.Configure(func(settings *config.Config) { settings.Upload = &remote.Settings }).Start()
	station := testFleet.AddNode("station", "station").Start()
	source := t.TempDir()
	for _, name := range []string{"set/changed", "set/member", "set/COMPLETE", "other"} {
		clitest.WriteRandomFile(t, filepath.Join(source, name), 100)
	}
	proxy.SetDown(true)
	station.MustRun("send", "--set", "--marker", "COMPLETE", filepath.Join(source, "set"))
	station.Send(filepath.Join(source, "other"))
	station.Visit(base)
	clitest.WaitUntil(t, "the set is delivered", func() bool { return base.GetStatus().UnarchivedFiles == 4 })
	base.Stop()
	changedPath := base.GetDeliveredPath("station", "set/changed")
	requireSuccess(t, os.WriteFile(changedPath, []byte("edited"), 0o644))
	proxy.SetDown(false)
	base.Start()
	clitest.WaitUntil(t, "the intact files are archived", func() bool { return base.GetStatus().UnarchivedFiles == 2 })
	base.Stop()
	if names := slices.Sorted(maps.Keys(remote.ReadFiles())); !slices.Equal(names, []string{"files/station/other", "files/station/set/member"}) {
		t.Fatalf("while a member is damaged the remote has %q, expected neither it nor the marker", names)
	}
	requireSuccess(t, os.WriteFile(changedPath, []byte(readText(t, filepath.Join(source, "set/changed"))), 0o644))
	base.Start()
	clitest.WaitUntil(t, "the set is archived", func() bool { return base.GetStatus().UnarchivedFiles == 0 })
	lines := summarizeEvents(listEvents(t, base, ""))
	if index := slices.Index(lines, "set_completed station/set/COMPLETE"); index < 1 || lines[index-1] != "delivered station/set/COMPLETE" || len(remote.ReadFiles()) != 4 {
		t.Errorf("the events are %q and the remote has %d files, expected the set after its marker and 4 files", lines, len(remote.ReadFiles()))
	}
}

func TestUploadAndCursorSurviveAPausedLeader(t *testing.T) {
	for _, serverName := range []string{"MinIO", "OpenSSH"} {
		t.Run(serverName, func(t *testing.T) {
			server := uploadertest.Starters[serverName](t)
			g, proxy := newBaseGroup(t), uploadertest.StartProxy(t, server.Address)
			remote := server.NewRemote(t, proxy.Address)
			remote.Settings.RemoveLocal = true
			g.Base.Configure(func(settings *config.Config) { settings.Upload = &remote.Settings })
			leader := g.growGroup()
			sendVersion := func(content string) {
				requireSuccess(t, errors.Join(os.MkdirAll(g.sources, 0o755), os.WriteFile(filepath.Join(g.sources, "log"), []byte(content), 0o644)))
				g.station.Send(g.sources)
				g.station.Wait(api.ConditionDelivered)
			}
			waitForEvents := func(member *clitest.Node, after string, count int) (events []api.Event) {
				clitest.WaitUntil(t, fmt.Sprint(count, " events exist"), func() bool {
					result := member.Run("events", "--json", "--after", after)
					events = clitest.DecodeLines[api.Event](t, result.Stdout)
					return len(events) >= count
				})
				return events
			}
			sendVersion("first")
			cursor := waitForEvents(leader, "", 2)[1].Cursor

			// The requests of the leader for the second version arrive only after its successor has uploaded the third.
			var isPaused atomic.Bool
			held, resumed := make(chan struct{}, 1), make(chan struct{})
			proxy.Intercept(func([]byte, int64) {
				if !isPaused.Load() {
					select {
					case held <- struct{}{}:
					default:
					}
					<-resumed
				}
			})
			sendVersion("second")
			<-held
			requireSuccess(t, leader.Process().Signal(syscall.SIGSTOP))
			isPaused.Store(true)
			survivor := clitest.WaitForGroup(t, g.listOthers(leader)...)
			waitForEvents(survivor, cursor, 2)
			sendVersion("third")
			waitForEvents(survivor, cursor, 4)
			close(resumed)
			requireSuccess(t, leader.Process().Signal(syscall.SIGCONT))
			clitest.WaitForGroup(t, g.members...)

			for _, member := range g.members {
				clitest.WaitUntil(t, member.Name+" has removed the file", func() bool {
					return len(clitest.SummarizeTree(t, filepath.Join(member.Directory, "delivered"))) == 0
				})
			}
			files := remote.ReadFiles()
			if contents := slices.Compact(slices.Sorted(maps.Values(files))); files["files/station/data/log"] != "third" ||
				!slices.Contains(contents, "first") || !slices.Contains(contents, "second") {
				t.Errorf("the remote has %q, expected the third version at its path, and both others", files)
			}
			if events := waitForEvents(leader, cursor, 4); len(events) != 4 {
				t.Errorf("the events after %s are %q, expected two deliveries and two archivals", cursor, summarizeEvents(events))
			}
		})
	}
}
