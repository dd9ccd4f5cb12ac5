// Package ledger measures what gossip costs as files, holders and stations grow. docs/measurements.md has the commands.
package ledger

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/contact"
	"courier/internal/fleet"
	"courier/internal/identity/identitytest"
	"courier/internal/role/roletest"
	"courier/internal/transport"
)

var (
	stationCount     = flag.Int("stations", 250, "running stations in BenchmarkCrowdedBase, which take about 25 MB each with their relays")
	absentCount      = flag.Int("absent-stations", 250, "further stations, each with 1,024 pending files, that the base has only heard of")
	relaysPerStation = flag.Int("relays", 4, "relays of each station")
	filesPerContact  = flag.Int("files", 25, "new files of 1 kB on each relay")
)

func TestMain(m *testing.M) { clitest.Main(m) }

// crowdRelay is a relay in this process that reaches the base over TCP.
type crowdRelay struct {
	*roletest.Node
	station   *roletest.Node
	transport *transport.Transport
	contact   atomic.Pointer[contact.Contact]
}

func startRelay(b *testing.B, nodes *roletest.Fleet, name string, station *roletest.Node) *crowdRelay {
	relay := &crowdRelay{Node: nodes.StartNode(name, fleet.RoleRelay, 1e9), station: station}
	self := relay.GetCore().Node
	var err error
	relay.transport, err = transport.Listen(transport.Options{
		Address: "127.0.0.1:0", Identity: self.Identity, Keyring: self.Keyring, Versions: contact.ListVersions(),
		Handle: func(ctx context.Context, conn *transport.Conn) {
			side := contact.New(self, conn.Peer, conn, contact.Options{Version: conn.Version, Timeout: 10 * time.Minute})
			relay.contact.Store(side)
			_ = side.Run(ctx) // It always returns the reason for its end.
			relay.contact.Store(nil)
		},
	})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(relay.transport.Close)
	return relay
}

// visitBase connects all relays, and disconnects them once the base has deliveredCount files and every contact is done.
func visitBase(b *testing.B, base *clitest.Node, relays []*crowdRelay, deliveredCount int) (elapsed time.Duration) {
	const dialerCount = 16 // The base limits the handshakes in progress.
	start := time.Now()
	var dialers sync.WaitGroup
	for first := range dialerCount {
		dialers.Go(func() {
			for index := first; index < len(relays); index += dialerCount {
				if _, err := relays[index].transport.Connect(b.Context(), base.Address); err != nil {
					b.Error(err)
				}
			}
		})
	}
	dialers.Wait()
	for _, relay := range relays {
		for side := relay.contact.Load(); !b.Failed() && (side == nil || !side.GetStatus().IsDone); side = relay.contact.Load() {
			if time.Sleep(10 * time.Millisecond); time.Since(start) > 10*time.Minute {
				b.Fatalf("the contact of %s is not done", relay.GetCore().Identity.Name)
			}
		}
	}
	elapsed = time.Since(start)
	if status := getLocalStatus(b, base); status.DeliveredFiles != deliveredCount || len(status.Contacts) != len(relays) {
		b.Fatalf("the base has %d files and %d contacts, expected %d and %d", status.DeliveredFiles, len(status.Contacts), deliveredCount, len(relays))
	}
	for _, relay := range relays {
		if err := base.Client.Disconnect(b.Context(), relay.GetCore().Identity.Name); err != nil {
			b.Fatal(err)
		}
	}
	return elapsed
}

func getLocalStatus(b *testing.B, base *clitest.Node) api.Status {
	status, err := base.Client.GetLocalStatus(b.Context())
	if err != nil {
		b.Fatal(err)
	}
	return status
}

func readCPUSeconds(b *testing.B, base *clitest.Node) float64 {
	process, err := procfs.NewProc(base.Process().Pid)
	if err != nil {
		b.Fatal(err)
	}
	stat, err := process.Stat()
	if err != nil {
		b.Fatal(err)
	}
	return stat.CPUTime()
}

// BenchmarkCrowdedBase has ever more relays unload at once. The base is a process of its own, and has met every relay.
// Each round has two contacts with nothing to move, of which the first brings the acks of other stations, and then one with files.
func BenchmarkCrowdedBase(b *testing.B) {
	processes := clitest.NewFleet(b)
	processes.Base.Start().Stop()
	preload := exec.Command("go", "run", "./preload", "fleet", "-fleet", processes.Directory, "-node", processes.Base.Directory,
		"-stations", fmt.Sprint(*absentCount), "-relays", fmt.Sprint(*relaysPerStation), "-files", "1024")
	if output, err := preload.CombinedOutput(); err != nil {
		b.Fatalf("preload: %v: %s", err, output)
	}
	base, nodes := processes.Base.Start(), roletest.JoinFleet(b, identitytest.OpenFleet(b, processes.Directory))
	var stations []*roletest.Node
	for index := range *stationCount {
		stations = append(stations, nodes.StartNode(fmt.Sprint("station-", index), fleet.RoleStation, 1e9))
	}
	relays := make([]*crowdRelay, *stationCount**relaysPerStation)
	for index := range relays {
		relays[index] = startRelay(b, nodes, fmt.Sprint("relay-", index), stations[index%len(stations)])
	}
	sentCount := getLocalStatus(b, base).DeliveredFiles
	loadRelays := func(loaded []*crowdRelay, fileCount int) {
		for _, relay := range loaded {
			for range fileCount {
				relay.station.Send(fmt.Sprint("file-", sentCount), 1000, api.SendOptions{})
				sentCount++
			}
			relay.Visit(relay.station)
		}
	}
	const groupSize = 100
	for first := 0; first < len(relays); first += groupSize {
		group := relays[first:min(first+groupSize, len(relays))]
		loadRelays(group, 1)
		visitBase(b, base, group, sentCount)
	}

	for _, contactCount := range []int{16, 64, 250, 1000} {
		group := relays[:min(contactCount, len(relays))]
		for _, fileCount := range []int{0, 0, *filesPerContact} {
			loadRelays(group, fileCount)
			before, cpuSeconds := getLocalStatus(b, base).Totals, readCPUSeconds(b, base)
			elapsed := visitBase(b, base, group, sentCount)
			peakBytes, err := base.ReadPeakResidentBytes()
			if err != nil {
				b.Fatal(err)
			}
			fmt.Printf("contacts=%d files=%d seconds=%.2f base_cpu_s=%.2f base_sent_control_bytes=%d base_peak_mib=%d\n", len(group), fileCount*len(group), elapsed.Seconds(),
				readCPUSeconds(b, base)-cpuSeconds, getLocalStatus(b, base).Totals.SentControlBytes-before.SentControlBytes, peakBytes>>20)
		}
	}
}
