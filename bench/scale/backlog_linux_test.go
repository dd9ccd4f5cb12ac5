// Package scale measures real courier processes that hold a full backlog. docs/measurements.md has the
// commands and the results.
package scale

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

const (
	// Time and memory depend on the number of pieces, so small ones let millions fit on any disk.
	pieceBytes     = 64
	filesPerSend   = 4096
	contactTime    = 10 * time.Second
	settleTime     = 15 * time.Second
	idleTime       = 30 * time.Second
	pollInterval   = 2 * time.Millisecond
	ticksPerSecond = 100 // USER_HZ
)

func TestMain(m *testing.M) { clitest.Main(m) }

// BenchmarkStation measures a station with many queued files. Each case runs once.
func BenchmarkStation(b *testing.B) {
	for _, fileCount := range []int{300_000, 3_000_000} {
		b.Run(fmt.Sprintf("files=%d", fileCount), func(b *testing.B) {
			fleet := clitest.NewFleet(b)
			station := fleet.AddNode("station", "station")
			queueFiles(b, station, clitest.GetBinary(b), fileCount, 2)
			measureStart(b, station)
			measureContact(b, station, fleet.AddNode("relay", "relay"))
			b.ReportMetric(readPeakMebibytes(b, station), "sending-MiB")
		})
	}
}

// BenchmarkRelay measures a relay that holds k pieces of many files. Each case runs once.
func BenchmarkRelay(b *testing.B) {
	release := os.Getenv("COURIER_0_4_0")
	if release == "" {
		b.Skip("COURIER_0_4_0 must name a binary of release 0.4.0, because a later station bundles the files")
	}
	for _, size := range []struct{ fileCount, k int }{{40_000, 16}, {320_000, 2}, {400_000, 16}} {
		b.Run(fmt.Sprintf("pieces=%d/files=%d", size.fileCount*size.k, size.fileCount), func(b *testing.B) {
			fleet := clitest.NewFleet(b)
			station, holder := fleet.AddNode("station", "station"), fleet.AddNode("holder", "relay")
			queueFiles(b, station, release, size.fileCount, size.k)
			fillRelay(b, station, holder, release, size.fileCount*size.k)
			b.ReportMetric(readPeakMebibytes(b, holder), "receiving-MiB")
			measureStart(b, holder)
			measureContact(b, holder, fleet.AddNode("relay", "relay"))
			measureContact(b, holder, fleet.Base)
			b.ReportMetric(readPeakMebibytes(b, holder), "sending-MiB")
			measureIdleCost(b, holder)
		})
	}
}

func queueFiles(b *testing.B, station *clitest.Node, binary string, fileCount, k int) {
	station.Configure(func(c *config.Config) { c.MinPieceBytes = pieceBytes }).StartBinary(binary)
	station.Configure(func(c *config.Config) { c.MinPieceBytes = config.Default().MinPieceBytes })
	sourcePath := api.Path(clitest.WriteRandomFile(b, filepath.Join(b.TempDir(), "source"), int64(k*pieceBytes)))
	for first := 0; first < fileCount; first += filesPerSend {
		var request api.SendRequest
		for index := first; index < min(first+filesPerSend, fileCount); index++ {
			path := fmt.Sprintf("seismic/day-%03d/%05d.bin", index/10_000, index%10_000)
			request.Sources = append(request.Sources, api.Source{SourcePath: sourcePath, Path: api.Path(path)})
		}
		requireSuccess(b, station.Client.SendFiles(b.Context(), request, func(event api.SendEvent) error {
			if event.Error != nil {
				return event.Error
			}
			return nil
		}))
	}
}

// fillRelay gives the relay k pieces of every file, and stops the station.
func fillRelay(b *testing.B, station, relay *clitest.Node, binary string, expectedPieceCount int) {
	station.Kill()
	station.StartBinary(binary, "--policy", "exact").Connect(relay.Start())
	requireSuccess(b, relay.Client.Wait(b.Context(), api.ConditionContactDone))
	station.Disconnect(relay)
	station.Destroy()
	if pieceCount := relay.GetStatus().PieceCount; pieceCount != expectedPieceCount {
		b.Fatalf("the relay has %d pieces, expected %d", pieceCount, expectedPieceCount)
	}
}

// measureStart reports the time from a start after SIGKILL until the node has answered a status request.
func measureStart(b *testing.B, node *clitest.Node) {
	node.Kill()
	start := time.Now()
	node.Start()
	b.ReportMetric(time.Since(start).Seconds(), "start-s")
}

// measureContact reports the time from dialing until an empty receiver has its first block. The
// contact then continues for contactTime.
func measureContact(b *testing.B, sender, receiver *clitest.Node) {
	receiver.Start()
	start := time.Now()
	_, err := sender.Client.Connect(b.Context(), receiver.Address)
	requireSuccess(b, err)
	for ; ; time.Sleep(pollInterval) {
		contacts, err := receiver.Client.GetContacts(b.Context())
		requireSuccess(b, err)
		if len(contacts) > 0 && contacts[0].ReceivedPayloadBytes > 0 {
			break
		}
		if time.Since(start) > clitest.Timeout {
			b.Fatalf("%s sent no payload to %s in %s", sender.Name, receiver.Name, clitest.Timeout)
		}
	}
	b.ReportMetric(time.Since(start).Seconds(), receiver.Name+"-first-block-s")
	time.Sleep(contactTime)
	sender.Disconnect(receiver)
	receiver.Destroy()
}

func measureIdleCost(b *testing.B, node *clitest.Node) {
	time.Sleep(settleTime)
	cpuSeconds, writtenBytes := readCPUSeconds(b, node), readCounter(b, node, "io", "\nwrite_bytes:")
	time.Sleep(idleTime)
	b.ReportMetric(100*(readCPUSeconds(b, node)-cpuSeconds)/idleTime.Seconds(), "idle-CPU-%")
	b.ReportMetric(readCounter(b, node, "io", "\nwrite_bytes:")-writtenBytes, "idle-written-B")
	b.ReportMetric(readCounter(b, node, "status", "VmRSS:")/1024, "idle-MiB")
}

func readPeakMebibytes(b *testing.B, node *clitest.Node) float64 {
	return readCounter(b, node, "status", "VmHWM:") / 1024
}

// readCounter returns the number that follows key in /proc/PID/fileName.
func readCounter(b *testing.B, node *clitest.Node, fileName, key string) (value float64) {
	_, text, _ := strings.Cut(readProcessFile(b, node, fileName), key)
	_, err := fmt.Sscan(text, &value)
	requireSuccess(b, err)
	return value
}

func readCPUSeconds(b *testing.B, node *clitest.Node) float64 {
	const userTimeIndex = 11 // among the fields after the command name; the system time follows it
	_, text, _ := strings.Cut(readProcessFile(b, node, "stat"), ") ")
	var userTicks, systemTicks float64
	_, err := fmt.Sscan(strings.Join(strings.Fields(text)[userTimeIndex:], " "), &userTicks, &systemTicks)
	requireSuccess(b, err)
	return (userTicks + systemTicks) / ticksPerSecond
}

func readProcessFile(b *testing.B, node *clitest.Node, fileName string) string {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", node.Process().Pid, fileName))
	requireSuccess(b, err)
	return string(content)
}

func requireSuccess(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}
