package test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
	"courier/internal/format/compression"
)

var growingContent = flag.String("growing-content", "", "glob of the files whose bytes BenchmarkGrowingFiles appends; random bytes by default")

func readGrowingContent(b *testing.B) []byte {
	paths, _ := filepath.Glob(*growingContent) // An invalid glob matches nothing.
	var content []byte
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			b.Fatal(err)
		}
		content = append(content, data...)
	}
	if *growingContent == "" {
		content = make([]byte, 4<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It cannot fail.
	}
	if len(content) < 1_600_000 {
		b.Fatalf("%q matches %d bytes, expected at least 1.6 MB", *growingContent, len(content))
	}
	return content
}

func measureDiskWrites(b *testing.B, n *clitest.Node) (writtenBytes float64) {
	counters, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", n.Process().Pid))
	_, value, _ := strings.Cut(string(counters), "\nwrite_bytes:")
	if _, scanErr := fmt.Sscan(value, &writtenBytes); scanErr != nil {
		b.Skipf("no I/O counters: %v", err)
	}
	return writtenBytes
}

// BenchmarkGrowingFiles counts the bytes that increments cost in the worst case, a relay that never leaves:
// each has 45 s of a file that gains 50 MB a day.
func BenchmarkGrowingFiles(b *testing.B) {
	const fileCount, roundCount, incrementBytes = 300, 12, 51 * 512
	content, directory, nodes := readGrowingContent(b), b.TempDir(), clitest.NewFleet(b)
	base, relay := nodes.Base.Start(), nodes.AddNode("truck", "relay").Start()
	station := nodes.AddNode("ridge", "station").Configure(func(settings *config.Config) {
		settings.Watches = []config.Watch{{Directory: directory, Prefix: ".", SettleTime: &config.Duration{Duration: time.Hour}}}
	}).Start()
	for round := range roundCount {
		for index := range fileCount {
			file, err := os.OpenFile(filepath.Join(directory, fmt.Sprintf("XX.S%03d..HHZ.D.2027.005", index)), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
			if err == nil {
				_, err = file.Write(content[index*4096+round*incrementBytes:][:incrementBytes])
			}
			if err != nil || file.Close() != nil {
				b.Fatalf("append: %v", err)
			}
		}
		switch round {
		case 0:
			time.Sleep(50 * time.Second) // a file counts as growing after a minute
			continue
		case 1:
			time.Sleep(30 * time.Second)
		}
		relay.Connect(station)
		relay.Wait(api.ConditionContactDone) // brings the acks of the last round
		clitest.WaitUntil(b, "every increment is stored", func() bool {
			return station.GetStatus().UsedBytes > 0 && len(station.ListFiles("--state", "partial")) == fileCount
		})
		relay.Wait(api.ConditionContactDone)
		relay.Disconnect(station)
		relay.Visit(base)
	}
	totals, stationWrites := station.GetStatus().Totals, measureDiskWrites(b, station)
	station.Stop()
	station.Configure(func(settings *config.Config) { settings.Watches[0].SettleTime.Duration = time.Second }).Start()
	clitest.WaitUntil(b, "every version is accepted", func() bool { return station.GetStatus().PendingFiles == fileCount })
	relay.Visit(station)
	relay.Visit(base)
	clitest.CompareTrees(b, base.GetDeliveredPath("ridge", ""), directory)

	const fileBytes = roundCount * incrementBytes
	var compressedBytes float64
	codec := compression.NewCodec()
	for index := range fileCount {
		result, err := codec.Encode(b.Context(), io.Discard, io.Discard, bytes.NewReader(content[index*4096:][:fileBytes]), fileBytes, nil)
		if err != nil {
			b.Fatal(err)
		}
		compressedBytes += float64(result.PayloadBytes)
	}
	last := station.GetStatus().Totals
	b.ReportMetric(float64(totals.SentPayloadBytes+last.SentPayloadBytes)/compressedBytes, "payload/compressed")
	b.ReportMetric(float64(totals.SentControlBytes+last.SentControlBytes)/compressedBytes, "control/compressed")
	b.ReportMetric((stationWrites+measureDiskWrites(b, station))/(fileCount*fileBytes), "station-writes/byte")
	b.ReportMetric(measureDiskWrites(b, base)/(fileCount*fileBytes), "base-writes/byte")
}
