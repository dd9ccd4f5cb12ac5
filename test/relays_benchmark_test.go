package test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

const (
	bytesPerRelay       = 500e6
	slowBytesPerSecond  = 1e6
	probeBytes          = 1e6
	contactPollInterval = 5 * time.Millisecond
)

// runRelayCases calls measure for several counts of healthy relays, and for 8 beside faulty ones.
func runRelayCases(b *testing.B, measure func(b *testing.B, healthyCount, faultyCount int)) {
	for _, counts := range [][2]int{{1, 0}, {2, 0}, {4, 0}, {8, 0}, {8, 3}} {
		b.Run(fmt.Sprintf("healthy=%d,faulty=%d", counts[0], counts[1]), func(b *testing.B) { measure(b, counts[0], counts[1]) })
	}
}

// BenchmarkRelaysAtStation sends every relay a copy of the backlog, and times "courier send" meanwhile.
func BenchmarkRelaysAtStation(b *testing.B) {
	runRelayCases(b, func(b *testing.B, healthyCount, faultyCount int) {
		fleet := clitest.NewFleet(b)
		station := startLoadedStation(b, fleet, 0)
		var relays []*clitest.Node
		for index := range healthyCount + faultyCount {
			relays = append(relays, startExactNode(fleet.AddNode(fmt.Sprint("relay-", index), "relay")))
		}
		var latencies []time.Duration
		probeDirectory := b.TempDir()
		measureContacts(b, station, relays[:healthyCount], relays[healthyCount:], func() {
			path := clitest.WriteRandomFile(b, filepath.Join(probeDirectory, fmt.Sprint("probe-", len(latencies))), probeBytes)
			start := time.Now()
			station.Send(path)
			latencies = append(latencies, time.Since(start))
		})
		slices.Sort(latencies)
		b.ReportMetric(float64(len(latencies)), "sends")
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "send_p99_ms")
	})
}

// BenchmarkRelaysAtBase delivers the backlog of a different station from each relay.
func BenchmarkRelaysAtBase(b *testing.B) {
	runRelayCases(b, func(b *testing.B, healthyCount, faultyCount int) {
		fleet := clitest.NewFleet(b)
		var relays []*clitest.Node
		for index := range healthyCount + faultyCount {
			station := startLoadedStation(b, fleet, index)
			relays = append(relays, startExactNode(fleet.AddNode(fmt.Sprint("relay-", index), "relay")))
			relays[index].Visit(station)
			station.Destroy()
		}
		measureContacts(b, startExactNode(fleet.Base), relays[:healthyCount], relays[healthyCount:], func() { time.Sleep(contactPollInterval) })
	})
}

func startExactNode(node *clitest.Node) *clitest.Node {
	return node.Configure(func(settings *config.Config) { settings.Policy = "exact" }).Start()
}

// startLoadedStation returns a station that has accepted bytesPerRelay in files of log-normal sizes.
func startLoadedStation(b *testing.B, fleet *clitest.Fleet, index int) *clitest.Node {
	directory, random := b.TempDir(), rand.New(rand.NewPCG(uint64(index), 0))
	defer os.RemoveAll(directory)
	for remainingBytes := int64(bytesPerRelay); remainingBytes > 0; {
		sizeBytes := min(remainingBytes, int64(max(1e6, 10e6*math.Exp(1.7*random.NormFloat64()))))
		clitest.WriteRandomFile(b, filepath.Join(directory, fmt.Sprint(index, "-", remainingBytes)), sizeBytes)
		remainingBytes -= sizeBytes
	}
	station := startExactNode(fleet.AddNode(fmt.Sprint("station-", index), "station"))
	station.Send(directory)
	return station
}

// measureContacts connects all relays to hub at once, calls probe until the healthy ones have
// finished, and reports their total throughput.
func measureContacts(b *testing.B, hub *clitest.Node, healthy, faulty []*clitest.Node, probe func()) {
	syscall.Sync()
	startFaultyContacts(b, hub, faulty)
	var contacts errgroup.Group
	start, elapsed := time.Now(), make(chan time.Duration, 1)
	for _, relay := range healthy {
		contacts.Go(func() error { return transferBacklog(b, relay, hub) })
	}
	go func() {
		if err := contacts.Wait(); err != nil {
			b.Error(err)
		}
		elapsed <- time.Since(start)
	}()
	for probe(); len(elapsed) == 0; {
		probe()
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(healthy))*bytesPerRelay/1e6/(<-elapsed).Seconds(), "MB/s")
}

// transferBacklog returns when the contact is done or, because new files can prolong one with a
// station indefinitely, when the relay has received bytesPerRelay.
func transferBacklog(b *testing.B, relay, hub *clitest.Node) error {
	_, err := relay.Client.Connect(b.Context(), hub.Address)
	isFinished := func(c api.Contact) bool { return c.Done || c.ReceivedPayloadBytes >= bytesPerRelay }
	for contacts := []api.Contact(nil); err == nil && !slices.ContainsFunc(contacts, isFinished); {
		time.Sleep(contactPollInterval)
		contacts, err = relay.Client.GetContacts(b.Context())
	}
	return err
}

// startFaultyContacts connects relays through slow links. Once payload flows, the second relay is
// frozen and the third is killed.
func startFaultyContacts(b *testing.B, hub *clitest.Node, relays []*clitest.Node) {
	for index, relay := range relays {
		relay.MustRun("connect", startSlowLink(b, hub.Address))
		clitest.WaitUntil(b, "payload flows", func() bool {
			return slices.ContainsFunc(relay.GetStatus().Contacts, func(c api.Contact) bool {
				return c.SentPayloadBytes+c.ReceivedPayloadBytes > 0
			})
		})
		if err := relay.Process().Signal([]os.Signal{syscall.SIGCONT, syscall.SIGSTOP, syscall.SIGKILL}[index]); err != nil {
			b.Fatal(err)
		}
	}
}

// startSlowLink returns an address that forwards one connection to target at slowBytesPerSecond.
func startSlowLink(b *testing.B, target string) string {
	listener, err := net.Listen("tcp", clitest.NewListenAddress())
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { listener.Close() })
	server, err := net.Dial("tcp", target)
	if err != nil {
		b.Fatal(err)
	}
	forwardBytes := func(destination, source net.Conn) {
		defer destination.Close()
		for range time.Tick(time.Second / 100) {
			chunk := make([]byte, slowBytesPerSecond/100)
			count, err := source.Read(chunk)
			if _, writeErr := destination.Write(chunk[:count]); err != nil || writeErr != nil {
				return
			}
		}
	}
	go func() {
		if client, err := listener.Accept(); err == nil {
			go forwardBytes(server, client)
			forwardBytes(client, server)
		}
	}()
	return listener.Addr().String()
}
