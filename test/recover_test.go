package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
	"courier/internal/storage/vfs"
)

func TestRecover(t *testing.T) {
	t.Parallel()
	for name, check := range map[string]func(*procedure){
		"healthy nodes":                   checkHealthyNodes,
		"replaced disks":                  checkReplacedDisks,
		"protected file of a lost store":  checkProtectedFileIsNotExpired,
		"replaced base":                   checkReplacedBase,
		"upload backlog":                  checkLostUploadBacklog,
		"refused key":                     checkRefusedKey,
		"unconfirmed version":             checkUnconfirmedVersion,
		"moved base":                      checkMovedBase,
		"disk image":                      checkDiskImage,
		"salvaged delivery log":           checkSalvage,
		"lost and damaged keys":           checkLostKeys,
		"store that cannot open":          checkUnusableStore,
		"damaged settings and push state": checkDamagedSettings,
		"unrecorded deliveries":           checkUnrecordedDeliveries,
		"file that the hook moves":        checkFileThatTheHookMoves,
		"duplicate of an older version":   checkSupersededDuplicate,
		"backlog after both restores":     checkBacklogAfterBothRestores,
		"damaged deliveries":              checkDamagedDeliveries,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(startProcedure(t))
		})
	}
}

func (p *procedure) runRecover(node *clitest.Node, expectedCode int, expectedPattern string, flags ...string) {
	p.Helper()
	result := node.Run(append([]string{"recover"}, flags...)...)
	p.Logf("recover %q at %s:\n%s%s", flags, node.Name, result.Stdout, result.Stderr)
	requireExit(p.T, result, expectedCode, "")
	p.requireMatch(result.Stdout+result.Stderr, expectedPattern)
}

func (p *procedure) takeBackup(node *clitest.Node) {
	node.Stop()
	p.runBlock(node, `cp -a "$NODE" "$BACKUP"`)
	node.Start()
}

// restoreBackup leaves node stopped.
func (p *procedure) restoreBackup(node *clitest.Node) {
	node.Stop()
	p.runBlock(node, `mv "$NODE" "$NODE.damaged" && cp -a "$BACKUP" "$NODE"`)
}

// resumeDelivery returns the acks to a base whose uplink has taken the deliveries that its history lacks.
func (p *procedure) resumeDelivery() {
	p.Helper()
	makeRoundTrip(p.relay, p.station, p.base)
	// accept-history would resume delivery too, so it must wait for the approval of resume.
	p.runRecover(p.base, 1, "(?s)delivered twice.*--approve resume", "--ignore-missing", "--approve", "accept-history")
	if count := p.base.GetStatus().PendingFiles; count != 1 {
		p.Fatalf("the base has %d pending files without the approval of resume, expected 1", count)
	}
	p.runRecover(p.base, 1, "resumed delivery\nnext +repeat this command after a round trip", "--ignore-missing", "--approve", "resume,accept-history")
	makeRoundTrip(p.relay, p.station, p.base)
	clitest.WaitUntil(p, "the base has delivered its staged file", func() bool { return p.base.GetStatus().PendingFiles == 0 })
	p.runRecover(p.base, 0, "(?m)^done ", "--ignore-missing", "--approve", "accept-history")
}

// finishBaseRecovery repeats the command after each round trip, as the runbook says.
func (p *procedure) finishBaseRecovery() {
	p.Helper()
	clitest.WaitUntil(p, "recover exits with 0", func() bool {
		makeRoundTrip(p.relay, p.station, p.base)
		result := p.base.Run("recover", "--approve", "resume,resend,accept-history")
		p.Log(result.Stdout, result.Stderr)
		return result.ExitCode == 0
	})
}

func checkHealthyNodes(p *procedure) {
	const allSteps = "new-key,salvage,new-store,replace-store,expire,resume,resend,accept-versions,accept-history"
	p.sendFile("delivered", 1000)
	p.requireDelivery()
	p.sendFile("pending", 1000)
	for _, node := range []*clitest.Node{p.station, p.relay, p.base} {
		flags := []string{"--approve", allSteps, "--fleet", p.fleet.Directory, "--name", node.Name}
		p.runRecover(node, 0, `^node .*\n((note|found|lost +no file).*\n)*done .*\n$`, flags...)
		node.Kill()
		p.runBlock(node, `echo intact > "$BACKUP" && ln -s "$BACKUP" "$NODE/dry-run`+vfs.TemporarySuffix+`"`)
		p.runRecover(node, 0, `^node .* is stopped\nnext +the store opens.*\n$`, flags...)
		p.runBlock(node, `grep -q intact "$BACKUP"`)
		node.Start()
	}
	p.runRecover(p.base, 2, "expected one of", "--approve", "all")
	p.runRecover(p.base, 1, "require a stopped node", "--disk-image")
	p.requireDelivery()
}

func checkReplacedDisks(p *procedure) {
	replaceDisk := func(node *clitest.Node) {
		node.Stop()
		p.removeAll(node, "store", "delivered", "staging", "versions")
		p.runRecover(node, 1, "(?s)not mounted.*lost .*--approve new-store")
		if _, err := os.Stat(filepath.Join(node.Directory, "store")); err == nil {
			p.Fatalf("%s has a store without the approval of new-store", node.Name)
		}
		p.runRecover(node, 0, "created the store", "--approve", "new-store")
		node.Start()
	}
	p.sendFile("on the relay", 600_000)
	p.relay.Visit(p.station)
	replaceDisk(p.relay)
	p.requireDelivery()

	drone := p.fleet.AddNode("drone", "relay", "--quota", "1MB").Start()
	p.sendFile("on the station", 3_000_000)
	drone.Visit(p.station)
	replaceDisk(p.station)
	p.runRecover(p.station, 1, "after a relay that knew this station", "--approve", "expire")
	p.station.Send("--root", p.sourceDirectory, p.sourceDirectory)
	makeRoundTrip(drone, p.station, p.base)
	for range 2 { // Every node must answer two queries.
		p.runRecover(p.station, 1, "have not answered the station's query: base, drone, truck-07", "--approve", "expire")
		p.relay.Visit(p.station)
		makeRoundTrip(drone, p.station, p.base)
	}
	p.runRecover(p.station, 1, "(?s)copy of 1 file.*--approve expire")
	p.runRecover(p.station, 0, "expired 1 file", "--approve", "expire")
	p.requireDelivery()
	if drone.Visit(p.station); drone.GetStatus().UsedBytes+p.base.GetStatus().UsedBytes != 0 {
		p.Error("the drone or the base keeps pieces of the lost file")
	}

	replaceDisk(p.base)
	p.runRecover(p.base, 1, `(?s)no verified copy of .*on the station.*--approve resend`)
	p.finishBaseRecovery()
	p.requireMatch(p.base.MustRun("request", "list"), "^$")
	p.requireDelivery()
}

func checkProtectedFileIsNotExpired(p *procedure) {
	drone := p.fleet.AddNode("drone", "relay", "--quota", "1MB").Start()
	makeRoundTrip(p.relay, p.station, p.base)
	p.sendFile("carried", 3_000_000)
	drone.Visit(p.station) // It learns of the file, but not of the truck's pieces.
	p.relay.Visit(p.station)
	p.station.Stop()
	p.removeAll(p.station, "store")
	p.runRecover(p.station, 0, "created the store", "--approve", "new-store")
	drone.Visit(p.station.Start())
	p.runRecover(p.station, 1, "have not answered the station's query: .*truck-07", "--approve", "expire")
	p.relay.Visit(p.station)
	p.runRecover(p.station, 1, "other nodes have enough pieces", "--approve", "expire")
	drone.Visit(p.base)
	p.requireDelivery()
	p.runRecover(p.station, 0, "done")
}

// replaceBaseComputer keeps courier.toml, and the directories that lostDirectories does not name.
func (p *procedure) replaceBaseComputer(lostDirectories ...string) {
	p.base.Kill()
	p.removeAll(p.base, append(lostDirectories, "store", "identity.pem", api.AccessFileName)...)
	p.runRecover(p.base, 0, "enrolled base", "--fleet", p.fleet.Directory, "--name", "base", "--approve", "new-key")
	p.base.Start()
}

func checkReplacedBase(p *procedure) {
	p.sendFile("first", 600_000)
	p.relay.Visit(p.station)
	p.station.Visit(p.base) // The relay keeps its pieces and has no ack.
	p.replaceBaseComputer()
	p.relay.Visit(p.base)
	p.sendFile("with the output disk", 1000)
	p.requireDelivery()
	p.runRecover(p.base, 0, "2 intact files")

	p.replaceBaseComputer("delivered", "staging", "versions", "delivery-log")
	p.runRecover(p.base, 1, "nothing is delivered")
	p.sourceDirectory = p.TempDir()
	p.sendFile("without the output disk", 1000)
	p.resumeDelivery()
	p.requireDelivery()
}

func checkLostUploadBacklog(p *procedure) {
	restartWithHook := func(program string) {
		p.base.Stop()
		p.base.Configure(func(settings *config.Config) { settings.DeliveryHook = []string{program} }).Start()
	}
	restartWithHook("true")
	p.sendFile("uploaded", 1000)
	clitest.WaitUntil(p, "the station knows of the upload", func() bool {
		makeRoundTrip(p.relay, p.station, p.base)
		return !p.station.ListFiles("uploaded")[0].ArchivedAt.IsZero()
	})
	restartWithHook("false")
	p.sendFile("backlog", 1000)
	makeRoundTrip(p.relay, p.station, p.base)
	expectedDirectory := p.TempDir()
	requireSuccess(p.T, os.Rename(filepath.Join(p.sourceDirectory, "backlog"), filepath.Join(expectedDirectory, "backlog")))

	p.base.Configure(func(settings *config.Config) { settings.DeliveryHook = []string{"true"} })
	p.replaceBaseComputer("delivered", "staging", "versions", "delivery-log")
	p.relay.Visit(p.base)
	p.runRecover(p.base, 1, "lost uploads are listed once delivery has resumed", "--approve", "resend")
	p.requireMatch(p.base.MustRun("request", "list"), "^$")
	p.finishBaseRecovery()
	clitest.CompareTrees(p, p.base.GetDeliveredPath("volcano", ""), expectedDirectory)
}

func checkUnrecordedDeliveries(p *procedure) {
	for index, name := range []string{"kept", "gone", "edited", "edited"} {
		p.sendFile(name, int64(1000-index))
	}
	makeRoundTrip(p.relay, p.station, p.base)
	requireSuccess(p.T, os.Remove(filepath.Join(p.sourceDirectory, "gone")))
	p.replaceBaseComputer("delivered", "staging", "versions", "delivery-log")
	var report string
	clitest.WaitUntil(p, "recover finishes without accept-history", func() bool {
		makeRoundTrip(p.relay, p.station, p.base)
		result := p.base.Run("recover", "--approve", "resume,resend")
		report = result.Stdout
		return result.ExitCode == 0
	})
	p.requireMatch(report, `(?s)no station can send 1 file again, because the path has a newer version:\n[^\n]*edited.*no station can send 1 file again:\n[^\n]*gone`)
	clitest.CompareTrees(p, p.base.GetDeliveredPath("volcano", ""), p.sourceDirectory)
}

func checkFileThatTheHookMoves(p *procedure) {
	p.base.Stop()
	p.base.Configure(func(settings *config.Config) {
		settings.DeliveryHook = []string{"sh", "-c", `mv "$COURIER_DESTINATION" uploaded && exec sleep 60`}
	}).Start()
	p.sendFile("moved", 1000)
	makeRoundTrip(p.relay, p.station, p.base)
	clitest.WaitUntil(p, "the hook has moved the file", func() bool {
		_, err := os.Stat(filepath.Join(p.base.Directory, "uploaded"))
		return err == nil
	})
	p.runRecover(p.base, 0, "0 intact files\ndone")
	p.base.Stop()
}

func checkMovedBase(p *procedure) {
	p.sendFile("before the move", 1000)
	p.requireDelivery()
	p.base.Stop()
	p.runBlock(p.base, `mv "$NODE" "$BACKUP" && cp -a "$BACKUP" "$NODE"`)
	p.runRecover(p.base, 0, "a backup, a copy or a replacement")
	p.base.Start()
	p.sendFile("after the move", 1000)
	p.resumeDelivery()
	p.requireDelivery()
}

// checkDiskImage uses a backup from before the first start, which a base cannot recognize either.
func checkDiskImage(p *procedure) {
	p.fleet = clitest.NewFleet(p.T)
	p.base = p.fleet.Base
	p.runBlock(p.base, `cp -a "$NODE" "$BACKUP"`)
	p.base.Start()
	p.station, p.relay = p.fleet.AddNode("volcano", "station").Start(), p.fleet.AddNode("truck-07", "relay").Start()
	p.sendFile("delivered once", 1000)
	p.relay.Visit(p.station)
	p.station.Visit(p.base) // The relay keeps its pieces and has no record of the base.
	p.restoreBackup(p.base)
	p.runRecover(p.base, 0, "a backup, a copy or a replacement", "--disk-image")
	p.relay.Visit(p.base.Start())
	if files := clitest.SummarizeTree(p, filepath.Join(p.base.Directory, "delivered")); len(files) > 0 {
		p.Errorf("the restored base delivered %v, expected no second delivery", files)
	}
}

func checkSalvage(p *procedure) {
	p.sendFile("before the backup", 1000)
	p.requireDelivery()
	p.takeBackup(p.base)
	p.sendFile("after the backup", 1000)
	p.requireDelivery()
	p.restoreBackup(p.base)
	damagedDirectory := p.base.Directory + ".damaged"
	p.runRecover(p.base, 1, "--approve salvage", "--salvage", damagedDirectory)
	p.runRecover(p.base, 0, "moved .*delivery-log", "--salvage", damagedDirectory, "--approve", "salvage")
	p.runRecover(p.base, 0, "nothing to salvage", "--salvage", damagedDirectory, "--approve", "salvage")
	p.base.Start()
	p.runRecover(p.base, 1, "(?s)this base was restored.*2 intact files")
	makeRoundTrip(p.relay, p.station, p.base)
	p.sendFile("after the restore", 1000)
	p.requireDelivery()
	p.runRecover(p.base, 0, "3 intact files")
}

func checkLostKeys(p *procedure) {
	p.sendFile("carried", 600_000)
	p.relay.Visit(p.station)
	p.sendFile("only in the spool", 600_000)
	for node, damage := range map[*clitest.Node]string{p.station: "rm", p.relay: "truncate -s 100"} {
		node.Stop()
		p.runBlock(node, damage+` "$NODE/identity.pem"`)
		p.runRecover(node, 1, "--fleet FLEET_DIRECTORY --name NAME")
		p.runRecover(node, 1, "--name base is a base", "--fleet", p.fleet.Directory, "--name", "base", "--approve", "new-key")
		p.runRecover(node, 1, "--approve new-key", "--fleet", p.fleet.Directory, "--name", node.Name)
		p.runRecover(node, 0, "enrolled", "--fleet", p.fleet.Directory, "--name", node.Name, "--approve", "new-key")
		node.Start()
	}
	p.sendFile("signed by the new key", 1000)
	p.requireDelivery()
}

func checkUnusableStore(p *procedure) {
	p.sendFile("delivered", 1000)
	p.requireDelivery()
	for _, node := range []*clitest.Node{p.relay, p.station, p.base} {
		p.variables["ROLE"] = node.GetStatus().Role
		node.Stop()
		p.runBlock(node, `rm -r "$NODE/store/$ROLE" && echo damaged > "$NODE/store/$ROLE"`)
		p.runRecover(node, 1, "(?s)does not open.*--approve replace-store", "--approve", "new-store")
		p.runRecover(node, 0, "created the store", "--approve", "replace-store")
		p.runBlock(node, `grep -q damaged "$NODE"/store/replaced-*/"$ROLE"`)
		node.Start()
		p.sendFile("after the repair of "+node.Name, 1000)
		p.requireDelivery()
	}
}

func checkDamagedSettings(p *procedure) {
	p.relay.Stop()
	for _, damage := range []string{"echo damaged >", "rm"} {
		p.runBlock(p.relay, damage+` "$NODE/courier.toml"`)
		p.runRecover(p.relay, 1, "no usable settings.*\nnext +correct or restore courier.toml")
	}
	p.runBlock(p.relay, `touch "$NODE/courier.toml" && echo damaged > "$NODE/push.state"`)
	p.runRecover(p.relay, 0, "the store opens")
	p.runRecover(p.relay.Start(), 1, "next .*delete a damaged push.state")
	p.runBlock(p.relay, `rm "$NODE/push.state"`+"\nsystemctl restart courier")
	p.runRecover(p.relay, 0, "done")
}

func checkDamagedDeliveries(p *procedure) {
	for _, name := range []string{"intact", "changed", "gone"} {
		p.sendFile(name, 1000)
	}
	p.requireDelivery()
	p.runBlock(p.base, `rm gone "$NODE/delivered/volcano/gone" && truncate -s 10 "$NODE/delivered/volcano/changed"`)
	p.runRecover(p.base, 1, `(?s)changed +\(changed\).*gone +\(missing\)|gone +\(missing\).*changed +\(changed\)`)
	p.requireMatch(p.base.MustRun("request", "list"), "^$")
	p.runRecover(p.base, 1, "requested 2 files", "--approve", "resend")
	p.runRecover(p.base, 1, "brings 2 requested files", "--approve", "resend")
	p.finishBaseRecovery()
	p.runRecover(p.base, 0, `no station can send 1 file again:\n.*gone +\(unavailable`)
	clitest.CompareTrees(p, p.base.GetDeliveredPath("volcano", ""), p.sourceDirectory)
}

// checkSupersededDuplicate loses a reverted file, whose first version has a duplicate that cannot be requested.
func checkSupersededDuplicate(p *procedure) {
	for _, sizeBytes := range []int64{1000, 500, 1000} {
		source := p.writeSource("table", sizeBytes)
		requireSuccess(p.T, os.Chtimes(source, time.Time{}, time.Unix(1e9, 0)))
		p.station.Send(source)
		p.station.Send("--priority", "urgent", source)
		makeRoundTrip(p.relay, p.station, p.base)
	}
	p.runBlock(p.base, `rm table "$NODE/delivered/volcano/table"`)
	p.runRecover(p.base, 1, "awaits them.\ndid +requested", "--approve", "resend")
	p.runRecover(p.base, 1, "brings 1 requested file")
}

func checkBacklogAfterBothRestores(p *procedure) {
	p.base.Stop()
	p.base.Configure(func(settings *config.Config) { settings.DeliveryHook = []string{"false"} }).Start()
	p.sendFile("backlog", 1000)
	makeRoundTrip(p.relay, p.station, p.base)
	p.runBlock(p.base, `mv backlog expected && courier backup "$BACKUP" -d "$NODE"`)
	p.takeBackup(p.station)
	p.sendFile("forgotten", 1000)
	makeRoundTrip(p.relay, p.station, p.base)
	p.restoreBackup(p.station)
	p.restoreBackup(p.base)
	p.runRecover(p.base, 0, "created the store", "--approve", "new-store")
	p.base.Configure(func(settings *config.Config) {
		settings.DeliveryHook = []string{"sh", "-c", `"$COURIER_IS_MISSING" || cp "$COURIER_DESTINATION" uploaded`}
	}).Start()
	p.station.Start()
	clitest.WaitUntil(p, "the hook has uploaded the backlog", func() bool {
		p.base.Run("recover", "--approve", "resume,resend,accept-versions") // The forgotten file may be a newer backlog.
		makeRoundTrip(p.relay, p.station, p.base)
		return !p.base.ListFiles("backlog")[0].ArchivedAt.IsZero()
	})
	p.runBlock(p.base, `cmp expected "$NODE/uploaded"`)
}

func checkRefusedKey(p *procedure) {
	replacement := clitest.OpenNode(p.T, "truck-07", filepath.Join(p.TempDir(), "node"))
	p.runRecover(replacement, 0, "enrolled relay truck-07", "--fleet", p.fleet.Directory, "--name", "truck-07", "--approve", "new-key")
	replacement.Start().Visit(p.base)
	replacement.Destroy()
	p.relay.Stop()
	p.runRecover(p.relay, 1, "(?s)a newer key.*--approve new-key", "--fleet", p.fleet.Directory)
	p.relay.Start()
	requireExit(p.T, p.relay.Run("connect", p.base.Address), 1, "")
	p.runRecover(p.relay, 1, "restart the node", "--fleet", p.fleet.Directory, "--approve", "new-key")
	p.runBlock(p.relay, "systemctl restart courier")
	p.sendFile("carried with the new key", 1000)
	p.requireDelivery()
	p.runRecover(p.relay, 0, "done")
}

func checkUnconfirmedVersion(p *procedure) {
	p.sendFile("before the backup", 1000)
	p.requireDelivery()
	p.takeBackup(p.base)
	p.sendFile("after the backup", 1000)
	p.requireDelivery()
	p.sendFile("last", 1000)
	p.relay.Visit(p.station)
	p.station.Destroy()
	p.restoreBackup(p.base)
	p.relay.Visit(p.base.Start())
	p.runRecover(p.base, 1, "resumed delivery", "--ignore-missing", "--approve", "resume")
	p.runRecover(p.base, 1, "--approve accept-versions", "--ignore-missing")
	p.runRecover(p.base, 0, "accepted the unconfirmed versions", "--ignore-missing", "--approve", "accept-versions,accept-history")
	clitest.WaitUntil(p, "the file has its path", func() bool {
		_, err := os.Stat(p.base.GetDeliveredPath("volcano", "last"))
		return err == nil
	})
}
