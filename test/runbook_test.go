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
		"Stolen relay":         checkStolenRelay,
		"Backup":               checkBackup,
		"Recover a node":       checkRecovery,
		"Full quota":           checkFullQuota,
		"Lost fleet directory": checkLostFleetDirectory,
		"Fleet upgrade":        checkFleetUpgrade,
		"Long blackout":        checkLongBlackout,
	}
	headings := findSubmatches(`(?m)^## (.+)$`, readText(t, runbookPath))
	if slices.Sort(headings); !slices.Equal(headings, slices.Sorted(maps.Keys(checks))) {
		t.Fatalf("the runbook has the sections %q, expected one for each check", headings)
	}
	for heading, check := range checks {
		t.Run(heading, func(t *testing.T) {
			t.Parallel()
			p := startProcedure(t)
			p.remainingBlocks = listShellBlocks(t, runbookPath, heading)
			if check(p); len(p.remainingBlocks) > 0 {
				t.Errorf("the check did not run %q", p.remainingBlocks)
			}
		})
	}
}

func startProcedure(t *testing.T) *procedure {
	fleet := clitest.NewFleet(t)
	return &procedure{
		T: t, fleet: fleet, sourceDirectory: t.TempDir(),
		station: fleet.AddNode("volcano", "station").Start(), relay: fleet.AddNode("truck-07", "relay").Start(), base: fleet.Base.Start(),
		variables: map[string]string{"FLEET": fleet.Directory, "DISK": t.TempDir()},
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

func checkBackup(p *procedure) {
	p.sendFile("before the backup", 1000)
	p.requireDelivery()
	p.runBlock(p.base, p.takeBlock())
	p.restoreBackup(p.base)
	p.runRecover(p.base, 0, "created the store", "--approve", "new-store")
	p.base.Start()
	p.finishBaseRecovery()
	p.requireDelivery()
}

func checkRecovery(p *procedure) {
	restoreBlock, startBlock, finishBlock := p.takeBlock(), p.takeBlock(), p.takeBlock()
	nodes := []*clitest.Node{p.station, p.relay, p.base}
	p.sendFile("before the backup", 600_000)
	p.relay.Visit(p.station)
	for _, node := range nodes {
		p.takeBackup(node)
	}
	p.sendFile("after the backup", 1000)
	p.requireDelivery()
	for _, node := range nodes {
		p.removeAll(p.base, "delivered/volcano") // as an uplink does
		p.sourceDirectory = p.TempDir()
		p.requireMatch(p.runBlock(node, restoreBlock+"\n"+strings.Replace(startBlock, stopCommand, "", 1)), "the store opens")
		p.sendFile("after the restore of "+node.Name, 1000)
		if node == p.base {
			p.resumeDelivery()
		}
		p.requireDelivery()
		if node == p.base {
			finishBlock = strings.TrimSpace(finishBlock) + " --ignore-missing"
		}
		p.requireMatch(p.runBlock(node, finishBlock), "(?m)^done ")
	}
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
