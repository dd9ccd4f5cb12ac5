package test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

const (
	runbookPath = "../docs/runbook.md"
	stopCommand = "systemctl stop courier"
)

// procedure is one section of the runbook and the running fleet to which it is applied.
type procedure struct {
	*testing.T
	fleet                *clitest.Fleet
	station, relay, base *clitest.Node
	sourceDirectory      string
	variables            map[string]string
	remainingBlocks      []string
}

func TestRunbook(t *testing.T) {
	t.Parallel()
	checks := map[string]func(*procedure){
		"Stolen relay":           checkStolenRelay,
		"Replaced disk":          checkReplacedDisk,
		"Full quota":             checkFullQuota,
		"Restored backup":        checkRestoredBackup,
		"Replaced base computer": checkReplacedBase,
		"Lost node key":          checkLostNodeKey,
		"Lost fleet directory":   checkLostFleetDirectory,
		"Fleet upgrade":          checkFleetUpgrade,
		"Long blackout":          checkLongBlackout,
	}
	headings := findSubmatches(`(?m)^## (.+)$`, readText(t, runbookPath))
	if slices.Sort(headings); !slices.Equal(headings, slices.Sorted(maps.Keys(checks))) {
		t.Fatalf("the runbook has the sections %q, expected one for each check", headings)
	}
	for heading, check := range checks {
		t.Run(heading, func(t *testing.T) {
			t.Parallel()
			fleet := clitest.NewFleet(t)
			p := &procedure{
				T: t, fleet: fleet, sourceDirectory: t.TempDir(), remainingBlocks: listShellBlocks(t, runbookPath, heading),
				station: fleet.AddNode("volcano", "station").Start(), relay: fleet.AddNode("truck-07", "relay").Start(), base: fleet.Base.Start(),
				variables: map[string]string{"FLEET": fleet.Directory, "DISK": t.TempDir()},
			}
			if check(p); len(p.remainingBlocks) > 0 {
				t.Errorf("the check did not run %q", p.remainingBlocks)
			}
		})
	}
}

func (p *procedure) takeBlock() (block string) {
	block, p.remainingBlocks = p.remainingBlocks[0], p.remainingBlocks[1:]
	return block
}

// runBlock runs each line of block as on node's computer, and returns the output. The test process
// stands in for systemd, and it already owns every file.
func (p *procedure) runBlock(node *clitest.Node, block string) (output string) {
	p.Helper()
	assignments := fmt.Sprintf("NODE='%[1]s' BACKUP='%[1]s.backup'", node.Directory)
	for name, value := range p.variables {
		assignments += fmt.Sprintf(" %s='%s'", name, value)
	}
	for line := range strings.Lines(block) {
		switch strings.TrimSpace(line) {
		case `chown -R courier: "$NODE"`:
		case stopCommand:
			node.Stop()
		case "systemctl start courier":
			node.Start()
		case "systemctl restart courier":
			node.Stop()
			node.Start()
		default:
			output += runScript(p.T, p.sourceDirectory, assignments+"\n"+line)
		}
	}
	return output
}

func (p *procedure) requireMatch(output, pattern string) {
	p.Helper()
	if !regexp.MustCompile(pattern).MatchString(output) {
		p.Fatalf("the output does not match %q:\n%s", pattern, output)
	}
}

func (p *procedure) writeSource(path string, sizeBytes int64) string {
	return clitest.WriteRandomFile(p, filepath.Join(p.sourceDirectory, path), sizeBytes)
}

func (p *procedure) sendFile(path string, sizeBytes int64) {
	p.station.Send("--root", p.sourceDirectory, p.writeSource(path, sizeBytes))
}

func (p *procedure) removeAll(node *clitest.Node, names ...string) {
	for _, name := range names {
		requireSuccess(p.T, os.RemoveAll(filepath.Join(node.Directory, name)))
	}
}

// requireDelivery requires that one round trip completes the base's tree and frees station and relay.
func (p *procedure) requireDelivery() {
	p.Helper()
	makeRoundTrip(p.relay, p.station, p.base)
	clitest.CompareTrees(p, p.base.GetDeliveredPath("volcano", ""), p.sourceDirectory)
	if usedBytes := p.station.GetStatus().UsedBytes + p.relay.GetStatus().UsedBytes; usedBytes != 0 {
		p.Errorf("station and relay use %d bytes, expected 0", usedBytes)
	}
	if versions := clitest.SummarizeTree(p, filepath.Join(p.base.Directory, "versions")); len(versions) > 0 {
		p.Errorf("versions/ has %v, expected no second delivery", versions)
	}
}

func checkStolenRelay(p *procedure) {
	p.relay.Visit(p.base)
	p.sendFile("event", 600_000)
	stolen := p.relay
	stolen.Visit(p.station)
	p.requireMatch(p.runBlock(p.base, p.takeBlock()), `(?m)^truck-07 .* revoked `)

	p.relay = clitest.OpenNode(p.T, "truck-07", filepath.Join(p.TempDir(), "node"))
	p.runBlock(p.relay, p.takeBlock())
	p.requireDelivery()
	for _, node := range []*clitest.Node{p.base, p.station} {
		requireExit(p.T, node.Run("connect", stolen.Address), 1, "revoked")
	}
}

func checkReplacedDisk(p *procedure) {
	stopLines, initLines, _ := strings.Cut(p.takeBlock(), stopCommand)
	replaceDisk := func(node *clitest.Node) {
		p.runBlock(node, stopLines+stopCommand)
		p.removeAll(node, "store", "delivered", "staging", "versions")
		p.runBlock(node, initLines)
	}
	p.sendFile("on the relay", 600_000)
	p.relay.Visit(p.station)
	replaceDisk(p.relay)
	p.requireDelivery()

	drone := p.fleet.AddNode("drone", "relay", "--quota", "1MB").Start()
	p.sendFile("on the station", 3_000_000)
	drone.Visit(p.station)
	replaceDisk(p.station)
	p.station.Send("--root", p.sourceDirectory, p.sourceDirectory)
	makeRoundTrip(drone, p.station, p.base)
	p.runBlock(p.station, p.takeBlock())
	p.requireDelivery()
	if drone.Visit(p.station); drone.GetStatus().UsedBytes+p.base.GetStatus().UsedBytes != 0 {
		p.Error("the drone or the base keeps pieces of the lost file")
	}

	replaceDisk(p.base)
	p.runBlock(p.base, p.takeBlock())
	clitest.WaitUntil(p, "no request is open", func() bool {
		makeRoundTrip(p.relay, p.station, p.base)
		return p.base.MustRun("request", "list") == ""
	})
	p.requireDelivery()
}

func checkFullQuota(p *procedure) {
	restartWithRefusedFile := func(name string) {
		p.station.Stop()
		p.writeSource("sds/"+name, 600_000)
		p.station.Configure(func(settings *config.Config) {
			settings.Quota = 1_000_000
			settings.Watches = []config.Watch{{Directory: p.sourceDirectory + "/sds", SettleTime: &config.Duration{Duration: 100 * time.Millisecond}}}
		}).Start()
		clitest.WaitUntil(p, name+" is refused", func() bool { return len(p.station.ListFiles("--state", "refused", name)) == 1 })
	}
	requireAcceptance := func(name string) {
		clitest.WaitUntil(p, name+" is accepted", func() bool { return len(p.station.ListFiles("--state", "accepted", name)) == 1 })
		p.requireDelivery()
	}
	p.sendFile("survey", 600_000)
	restartWithRefusedFile("monday")
	p.requireMatch(p.runBlock(p.station, p.takeBlock()), `refused .* sds/monday`)
	p.runBlock(p.station, p.takeBlock())
	requireAcceptance("monday")

	p.sendFile("camera2/fog.jpg", 600_000)
	restartWithRefusedFile("tuesday")
	p.runBlock(p.station, p.takeBlock())
	requireSuccess(p.T, os.Remove(p.sourceDirectory+"/camera2/fog.jpg"))
	requireAcceptance("tuesday")
}

func checkRestoredBackup(p *procedure) {
	backupBlock, restoreBlock := p.takeBlock(), p.takeBlock()
	nodes := []*clitest.Node{p.station, p.relay, p.base}
	p.sendFile("before the backup", 600_000)
	p.relay.Visit(p.station)
	for _, node := range nodes {
		p.runBlock(node, backupBlock)
	}
	p.sendFile("after the backup", 1000)
	p.requireDelivery()
	for _, node := range nodes {
		p.removeAll(p.base, "delivered/volcano") // as an uplink does
		p.sourceDirectory = p.TempDir()
		p.runBlock(node, restoreBlock)
		p.sendFile("after the restore of "+node.Name, 1000)
		if node == p.base {
			p.confirmHistory()
		}
		p.requireDelivery()
	}
}

// confirmHistory returns the acks to a base whose history is incomplete, and runs the next block there.
func (p *procedure) confirmHistory() {
	makeRoundTrip(p.relay, p.station, p.base)
	p.requireMatch(p.runBlock(p.base, p.takeBlock()), "delivery resumed")
	clitest.WaitUntil(p, "the base has delivered its staged file", func() bool { return p.base.GetStatus().PendingFiles == 0 })
}

func checkReplacedBase(p *procedure) {
	replaceBlock := p.takeBlock()
	replaceComputer := func(lostDirectories ...string) (output string) {
		p.base.Kill()
		backup := p.base.Directory + ".backup"
		requireSuccess(p.T, os.MkdirAll(backup, 0o700))
		requireSuccess(p.T, os.Rename(filepath.Join(p.base.Directory, config.FileName), filepath.Join(backup, config.FileName)))
		p.removeAll(p.base, append(lostDirectories, "store", "identity.pem", api.AccessFileName)...)
		return p.runBlock(p.base, replaceBlock)
	}
	p.sendFile("first", 600_000)
	p.relay.Visit(p.station)
	p.station.Visit(p.base) // The relay keeps its pieces and has no ack.
	replaceComputer()
	p.relay.Visit(p.base)
	p.sendFile("with the output disk", 1000)
	p.requireDelivery()

	p.requireMatch(replaceComputer("delivered", "staging", "versions", "delivery-log"), "nothing is delivered")
	p.sourceDirectory = p.TempDir()
	p.sendFile("without the output disk", 1000)
	p.confirmHistory()
	p.requireDelivery()
}

func checkLostNodeKey(p *procedure) {
	p.sendFile("carried", 600_000)
	p.relay.Visit(p.station)
	p.sendFile("only in the spool", 600_000)
	p.runBlock(p.station, p.takeBlock())
	p.sendFile("signed by the new key", 1000)
	p.requireDelivery()
}

func checkLostFleetDirectory(p *procedure) {
	requireSuccess(p.T, os.RemoveAll(p.fleet.Directory))
	p.sendFile("old fleet", 600_000)
	p.relay.Visit(p.station)
	p.station.Visit(p.base) // The relay enters the new fleet with pieces that an old key signed.
	p.runBlock(p.station, p.takeBlock())
	p.runBlock(p.base, p.takeBlock())
	enrollBlock := p.takeBlock()
	for _, node := range []*clitest.Node{p.base, p.station, p.relay} {
		p.variables["NAME"], p.variables["ROLE"] = node.Name, node.GetStatus().Role
		p.runBlock(node, enrollBlock)
	}
	p.writeSource("new fleet", 600_000)
	p.station.Send("--root", p.sourceDirectory, p.sourceDirectory)
	p.requireDelivery()
	if files := p.base.ListFiles(); len(files) != 2 {
		p.Errorf("the base lists %+v, expected each file once", files)
	}
}

func checkLongBlackout(p *procedure) {
	p.sendFile("before", 1000)
	p.requireDelivery()
	p.relay.Stop()
	p.sendFile("during", 600_000)
	p.runBlock(p.station, p.takeBlock())
	p.runBlock(p.base, p.takeBlock())
	syncBlock := p.takeBlock()
	for _, node := range []*clitest.Node{p.station, p.base, p.station} {
		p.runBlock(node, syncBlock)
	}
	p.station.Wait(api.ConditionDelivered)

	p.relay.Start()
	p.runBlock(p.station, p.takeBlock())
	p.sendFile("after", 1000)
	p.requireDelivery()
}
