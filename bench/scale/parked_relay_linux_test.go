package scale

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
	"courier/internal/evaluation/emulator/control"
)

var blackoutDays = flag.Int("blackout-days", 30, "length of the blackout in BenchmarkParkedRelay")

// BenchmarkParkedRelay measures memory while 300 day files grow, a relay stays in range of the station, and no
// ack arrives. An hour takes about 1.5 s. Afterwards an uplink must have moved every byte away from the base.
func BenchmarkParkedRelay(b *testing.B) {
	const fileCount, bytesPerHour = 300, 2048
	requireNoError := func(err error) {
		b.Helper()
		if err != nil {
			b.Fatal(err)
		}
	}
	sources, uploaded, controlPath := b.TempDir(), b.TempDir(), filepath.Join(b.TempDir(), "clock")
	page, err := control.Create(controlPath, time.Now())
	requireNoError(err)
	nodes := clitest.NewFleet(b)
	base := nodes.Base.Configure(func(settings *config.Config) {
		settings.DeliveryHook = []string{"sh", "-c", `[ "$COURIER_IS_CURRENT" != true ] || [ ! -e "$COURIER_DESTINATION" ] || mv "$COURIER_DESTINATION" "$0"`, uploaded}
	}).StartWithControl(controlPath)
	station := nodes.AddNode("ridge", "station").Configure(func(settings *config.Config) {
		settings.Watches = []config.Watch{{Directory: sources, Prefix: ".", SettleTime: &config.Duration{Duration: 90 * time.Minute}}}
	}).StartWithControl(controlPath)
	parked, truck := nodes.AddNode("parked", "relay").StartWithControl(controlPath), nodes.AddNode("truck", "relay").StartWithControl(controlPath)
	parked.Visit(base)
	parked.Connect(station)

	random, record := rand.NewChaCha8([32]byte{}), make([]byte, bytesPerHour)
	getName := func(day, channel int) string { return fmt.Sprintf("day%02d-channel%03d", day, channel) }
	for hour := range 24**blackoutDays + 12 {
		for channel := range fileCount {
			file, err := os.OpenFile(filepath.Join(sources, getName(hour/24, channel)), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
			requireNoError(err)
			_, _ = random.Read(record) // It cannot fail.
			_, err = file.Write(record)
			requireNoError(errors.Join(err, file.Close()))
		}
		page.SetTime(time.Duration(hour) * time.Hour)
		_, err := api.ScanEndpoint.Call(b.Context(), station.Client, api.Empty{})
		requireNoError(err)
		time.Sleep(1100 * time.Millisecond) // The station checks once a second whether increments are due.
		parked.Wait(api.ConditionContactDone)
		if hour == 11 { // the last trip before the blackout
			for _, stop := range []*clitest.Node{station, base, station} {
				truck.Visit(stop)
			}
		}
		if hour%24 == 11 {
			fmt.Printf("day %d: %d pieces on the relay; peak MiB: station %.0f, relay %.0f\n",
				hour/24, parked.GetStatus().PieceCount, readPeakMebibytes(b, station), readPeakMebibytes(b, parked))
		}
	}

	truck.Visit(station)
	truck.Visit(base)
	for channel := range fileCount {
		clitest.WaitUntil(b, "the base shows a growing file up to its last hour", func() bool {
			info, err := os.Stat(filepath.Join(base.Directory, "growing", "ridge", getName(*blackoutDays, channel)))
			return err == nil && info.Size() >= 11*bytesPerHour
		})
	}
	page.SetTime(time.Duration(24**blackoutDays+24) * time.Hour)
	for deadline := time.Now().Add(15 * time.Minute); time.Now().Before(deadline); time.Sleep(time.Second) {
		truck.Visit(station)
		truck.Visit(base)
		if entries, _ := os.ReadDir(uploaded); len(entries) == fileCount*(*blackoutDays+1) && station.GetStatus().UsedBytes == 0 {
			break
		}
	}
	clitest.CompareTrees(b, uploaded, sources)
	for _, n := range []*clitest.Node{station, parked, truck, base} {
		b.ReportMetric(readPeakMebibytes(b, n), n.Name+"-peak-MiB")
	}
	b.ReportMetric(float64(base.GetStatus().Totals.ReceivedPayloadBytes)/float64((24**blackoutDays+12)*fileCount*bytesPerHour), "received/byte")
}
