package station_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/role/roletest"
	"courier/internal/station"
	"courier/internal/storage/vfs"
)

const (
	watchedDirectory   = "/watched/"
	deliveredDirectory = "/node/delivered/station/"
	growingDirectory   = "/node/growing/station/"
)

// route is a station with a watched directory, a base and two relays.
type route struct {
	nodes         *roletest.Fleet
	t             *testing.T
	clock         *roletest.Clock
	base, station *roletest.Node
	relays        [2]*roletest.Node
	random        *rand.ChaCha8
	// payloadBytes has the size of each file and part that the station has had during a contact.
	payloadBytes map[manifest.FileID]int64
}

func newRoute(t *testing.T) *route {
	t.Parallel()
	nodes := roletest.NewFleet(t)
	r := &route{t: t, nodes: nodes, clock: nodes.Clock, random: rand.NewChaCha8([32]byte{}), payloadBytes: map[manifest.FileID]int64{}}
	r.base, r.station = nodes.StartNode("base", fleet.RoleBase, 1e9), nodes.StartNode("station", fleet.RoleStation, 1e9)
	r.relays = [2]*roletest.Node{nodes.StartNode("first", fleet.RoleRelay, 1e9), nodes.StartNode("second", fleet.RoleRelay, 1e9)}
	r.requireNoError(r.station.Disk.Mkdir(watchedDirectory, 0o700))
	r.station.RestartWith(func(settings *config.Config) {
		settings.Watches = []config.Watch{{Directory: watchedDirectory, Prefix: "."}}
	})
	return r
}

func (r *route) requireNoError(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *route) readSource(name string) []byte {
	content, _ := vfs.ReadFile(r.station.Disk, watchedDirectory+name) // A missing file is empty.
	return content
}

func (r *route) writeSource(name string, offset int, data []byte) {
	file, err := r.station.Disk.OpenFile(watchedDirectory+name, os.O_RDWR|os.O_CREATE, 0o600)
	r.requireNoError(err)
	_, err = file.WriteAt(data, int64(offset))
	r.clock.Advance(time.Second)
	r.requireNoError(errors.Join(err, file.Close(), r.station.Disk.Chtimes(watchedDirectory+name, r.clock.Now())))
}

func (r *route) writeRandom(name string, offset, sizeBytes int) {
	data := make([]byte, sizeBytes)
	_, _ = r.random.Read(data) // It cannot fail.
	r.writeSource(name, offset, data)
}

// scanAfter scans, lets time pass, and scans again.
func (r *route) scanAfter(duration time.Duration) {
	for _, step := range []time.Duration{0, duration} {
		r.clock.Advance(step)
		_, err := r.getStationService().ScanWatches(r.t.Context(), api.Empty{})
		r.requireNoError(err)
	}
}

// growFile appends sizeBytes in steps that leave the file no time to settle.
func (r *route) growFile(name string, sizeBytes int) {
	for range 2 {
		r.writeRandom(name, len(r.readSource(name)), sizeBytes/2)
		r.scanAfter(40 * time.Second)
	}
}

func (r *route) settleFiles() { r.scanAfter(2 * time.Hour) }

func (r *route) visitStation(relay *roletest.Node) {
	// The second contact takes the increments that a loaded machine has stored too late for the first.
	disconnect := relay.Connect(r.station)
	r.getStationService().FlushIncrements(r.t.Context())
	disconnect()
	relay.Visit(r.station)
	r.station.GetCore().Node.WithState(func(state *node.State) {
		for file := range state.Scheduler.Files() {
			r.payloadBytes[file.ID] = file.SizeBytes
		}
	})
}

// deliverAll makes round trips until the station has nothing left to send.
func (r *route) deliverAll() {
	r.t.Helper()
	roletest.WaitUntil(r.t, "the station has every ack", func() bool {
		r.visitStation(r.relays[0])
		r.relays[0].Visit(r.base, r.station)
		r.relays[1].Visit(r.base)
		r.getStationService().ReviewDeltas(r.t.Context())
		r.clock.Advance(time.Second)
		status := r.station.Monitor.GetStatus()
		return status.PendingFiles == 0 && status.UsedBytes == 0
	})
}

func (r *route) expectAtBase(path string, expected []byte) {
	r.t.Helper()
	if content, err := vfs.ReadFile(r.base.Disk, path); !bytes.Equal(content, expected) {
		r.t.Fatalf("%s has %d bytes (error %v), which differ from the expected %d", path, len(content), err, len(expected))
	}
}

// expectFinished checks that the base has the source, and no prefix of it beside that.
func (r *route) expectFinished(name string) {
	r.t.Helper()
	r.expectAtBase(deliveredDirectory+name, r.readSource(name))
	r.expectEmptyAtBase(growingDirectory)
}

func (r *route) expectEmptyAtBase(directory string) {
	r.t.Helper()
	roletest.WaitUntil(r.t, directory+" is empty", func() bool {
		entries, _ := r.base.Disk.ReadDir(directory) // A missing directory is empty.
		return len(entries) == 0
	})
}

// expectPayloadBytes allows for the padding of one version that adds no bytes.
func (r *route) expectPayloadBytes(expectedBytes int64) {
	r.t.Helper()
	if totalBytes := r.sumPayloadBytes(); totalBytes < expectedBytes || totalBytes > expectedBytes+512 {
		r.t.Errorf("payloads = %v with %d bytes, expected %d", r.payloadBytes, totalBytes, expectedBytes)
	}
}

func (r *route) sumPayloadBytes() (totalBytes int64) {
	for _, sizeBytes := range r.payloadBytes {
		totalBytes += sizeBytes
	}
	return totalBytes
}

// expectDeliveredRows checks that both ends list the same IDs, all as delivered.
func (r *route) expectDeliveredRows(expectedCount int) {
	r.t.Helper()
	isListed := map[string]bool{}
	for _, n := range []*roletest.Node{r.station, r.base} {
		files, status := n.QueryFiles(api.FileQuery{}), n.Monitor.GetStatus()
		files = slices.DeleteFunc(files, func(file api.File) bool { return file.Unfinished || file.ID == "" }) // growing and refused files
		for _, file := range files {
			isListed[file.ID] = true
		}
		if len(files) != expectedCount || len(isListed) != expectedCount || status.DeliveredFiles != expectedCount || status.ExpiredFiles+status.PendingFiles > 0 {
			r.t.Errorf("%s has %d rows of %d IDs, and %d delivered, %d pending and %d expired files; expected %d delivered files",
				status.Name, len(files), len(isListed), status.DeliveredFiles, status.PendingFiles, status.ExpiredFiles, expectedCount)
		}
	}
}

func (r *route) getStationService() *station.Service { return r.station.Service.(*station.Service) }

func (r *route) setQuota(n *roletest.Node, quotaBytes config.Size) {
	n.RestartWith(func(settings *config.Config) { settings.Quota = quotaBytes })
}

func (r *route) removeBaseCopies() {
	r.base.RestartWith(func(*config.Config) {
		for _, directory := range []string{deliveredDirectory, growingDirectory, "/node/basis", "/node/versions/station"} {
			r.base.RemoveTree(directory)
		}
	})
}

func (r *route) expireFile(file api.File) {
	_, err := r.station.ExpireFiles(r.t.Context(), []string{file.ID})
	r.requireNoError(err)
}

func (r *route) findLargestStoredFile() (path string) {
	const storeDirectory = "/node/store/station/"
	var largestBytes int64
	directories, err := r.station.Disk.ReadDir(storeDirectory)
	r.requireNoError(err)
	for _, directory := range directories {
		entries, _ := r.station.Disk.ReadDir(storeDirectory + directory.Name()) // A file has no entries.
		for _, entry := range entries {
			if info, err := entry.Info(); err == nil && info.Size() > largestBytes {
				path, largestBytes = storeDirectory+directory.Name()+"/"+entry.Name(), info.Size()
			}
		}
	}
	return path
}
