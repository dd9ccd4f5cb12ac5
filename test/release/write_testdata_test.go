package release

import (
	"encoding/json"
	"flag"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/transport"
)

var shouldWrite = flag.Bool("write-testdata", false, "replace testdata, using the release in COURIER_TEST_BINARY")

const (
	baseSettings    = `delivery_hook = ["sh", "-c", "test -e hook-enabled && echo $COURIER_PATH $COURIER_SHA256 >> hook.log"]`
	stationSettings = "[[watch]]\ndirectory = \"../watched\"\nsettle_time = \"1s\""
)

func requireReleasedBinary(t *testing.T) {
	if !*shouldWrite {
		t.Skip("needs -write-testdata")
	}
	if os.Getenv("COURIER_TEST_BINARY") == "" {
		t.Fatal("COURIER_TEST_BINARY must name the released binary")
	}
}

func archiveDirectory(t *testing.T, directory, archivePath string) {
	requireSuccess(t, os.MkdirAll(filepath.Dir(archivePath), 0o755))
	runTar(t, "-czf", archivePath, "--format=posix", "--owner=0", "--group=0", "--exclude=api.json", "-C", directory, ".")
}

// startNewNode enrolls node in the fleet directory beside its own, appends settings to its courier.toml and starts it.
func startNewNode(t *testing.T, node *clitest.Node, role, settings string) {
	fleetDirectory := filepath.Join(filepath.Dir(node.Directory), "fleet")
	clitest.MustRun(t, "init", "node", node.Directory, "--fleet", fleetDirectory, "--name", node.Name, "--role", role)
	path := filepath.Join(node.Directory, "courier.toml")
	defaults, err := os.ReadFile(path)
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(path, append(defaults, "\n"+settings+"\n"...), 0o644))
	node.Start()
}

// TestWriteTestdata stops a fleet in mid-flight, and archives it.
func TestWriteTestdata(t *testing.T) {
	requireReleasedBinary(t)
	f := enrollFleet(t)
	f.runUntilMidFlight()
	archiveDirectory(t, f.directory, storesArchive)
}

// TestWriteRecordings records contacts that start from the state of that archive.
func TestWriteRecordings(t *testing.T) {
	requireReleasedBinary(t)
	f := extractFleet(t)
	f.startBase()
	saveRecording(t, f.truck.Start(), f.base)
	f = extractFleet(t)
	saveRecording(t, f.station.Start(), f.truck.Start())
}

func enrollFleet(t *testing.T) *pinnedFleet {
	f := openFleet(t, t.TempDir())
	clitest.MustRun(t, "init", "fleet", filepath.Join(f.directory, "fleet"))
	watchedFile.writeSource(t, f.directory)
	startNewNode(t, f.base, "base", baseSettings)
	startNewNode(t, f.station, "station", stationSettings)
	for _, relay := range []*clitest.Node{f.truck, f.drone, f.van, f.stolen} {
		startNewNode(t, relay, "relay", "")
	}
	return f
}

func (f *pinnedFleet) runUntilMidFlight() {
	t := f.t
	makeRoundTrip := func() {
		for _, stop := range []*clitest.Node{f.station, f.base, f.station} {
			f.truck.Visit(stop)
		}
	}
	f.enableHook()
	f.sendFile(announcedFile)
	makeRoundTrip()
	clitest.WaitUntil(t, "the hook has run", func() bool { return strings.Contains(f.readHookLog(), announcedFile.path) })
	requireSuccess(t, os.Remove(filepath.Join(f.base.Directory, "hook-enabled")))

	clitest.WaitUntil(t, "the watched file is accepted", func() bool { return len(f.station.ListFiles("--state", "accepted")) == 1 })
	f.sendFile(firstVersion)
	makeRoundTrip()
	f.sendFile(secondVersion)
	f.stolen.Visit(f.station)
	f.base.MustRun("revoke", "stolen", "--fleet", filepath.Join(f.directory, "fleet"))
	f.station.MustRun("expire", f.sendFile(expiredFile))
	makeRoundTrip()
	f.drone.Visit(f.base)
	f.van.Visit(f.base)

	f.sendFile(cutFile)
	recordContact(t, f.station, f.drone, 1)
	f.sendFile(unackedFile, "--priority", "urgent")
	f.truck.Visit(f.station)
	recordContact(t, f.truck, f.base, 4) // unackedFile, a whole piece of cutFile and a block of the other
	f.sendFile(carriedVersion, "--priority", "urgent")
	recordContact(t, f.station, f.van, 1)
	f.sendFile(queuedFile)
	f.sendFile(emptyFile)
	for _, node := range []*clitest.Node{f.base, f.station, f.truck, f.drone, f.van, f.stolen} {
		t.Logf("%s:\n%s", node.Name, node.MustRun("files"))
		node.Kill()
	}
}

// recordContact runs a contact through this process, which has both nodes' keys, and returns its
// frames. It cuts the contact when sender starts a block after maxBlockCount others.
func recordContact(t *testing.T, sender, receiver *clitest.Node, maxBlockCount int) []frame {
	senderConn, receiverConn := dialNode(t, receiver, sender), dialNode(t, sender, receiver)
	var (
		mutex      sync.Mutex
		frames     []frame
		forwarders sync.WaitGroup
	)
	forwardFrames := func(source, destination *transport.Conn) {
		for blockCount := 0; ; {
			next, err := readFrame(source)
			if next.Type == frameBlock || next.Type == frameRawBlock {
				blockCount++
			}
			if err != nil || blockCount > maxBlockCount {
				_ = destination.TCP.CloseWrite() // fails only if the contact has already ended
				return
			}
			next.IsFromSender = source == senderConn
			mutex.Lock()
			frames = append(frames, next)
			mutex.Unlock()
			if writeFrame(destination, next) != nil {
				return
			}
		}
	}
	forwarders.Go(func() { forwardFrames(senderConn, receiverConn) })
	forwarders.Go(func() { forwardFrames(receiverConn, senderConn) })
	if maxBlockCount == math.MaxInt {
		receiver.Wait(api.ConditionContactDone)
		receiver.Disconnect(sender)
	}
	forwarders.Wait()
	receiver.Disconnect(sender)
	return frames
}

func saveRecording(t *testing.T, sender, receiver *clitest.Node) {
	var lines []byte
	for _, next := range recordContact(t, sender, receiver, math.MaxInt) {
		line, err := json.Marshal(next)
		requireSuccess(t, err)
		lines = append(append(lines, line...), '\n')
	}
	requireSuccess(t, os.WriteFile(getRecordingPath(sender, receiver), lines, 0o644))
}
