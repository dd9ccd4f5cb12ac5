// Command baseload emulates ten stations that feed one base with full-size files in real time, and
// prints how the base keeps up. docs/measurements.md has the command line and the results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"courier/internal/evaluation/emulator"
	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/scenario"
)

const mebibyte = 1 << 20

func main() {
	executable := flag.String("courier", "./courier", "`path` of the courier binary")
	outputDirectory := flag.String("output-directory", "", "empty or new `directory` for the nodes")
	duration := flag.Duration("duration", 20*time.Minute, "how long files are offered")
	interval := flag.Duration("interval", 4*time.Minute, "time that one row of the report covers")
	terabytesPerDay := flag.Float64("terabytes-per-day", 4, "offered load of all stations together")
	flag.Parse()
	if *outputDirectory == "" {
		log.Fatal("-output-directory is required")
	}
	meter := &intervalMeter{interval: *interval}
	err := runEmulation(emulator.Options{
		Scenario:        buildScenario(*terabytesPerDay*1e12/scenario.Day, duration.Seconds()),
		Scale:           1,
		Executable:      *executable,
		OutputDirectory: *outputDirectory,
		Network:         preloadingNetwork{outputDirectory: *outputDirectory},
		Speed:           1,
		Observe:         meter.observeEvent,
	})
	if err != nil {
		log.Fatal(err)
	}
}

// runEmulation prints the totals of a run. It returns an error unless every file was delivered and verified.
func runEmulation(options emulator.Options) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	result, err := emulator.Run(ctx, options)
	if err != nil {
		return err
	}
	base, deliveredBytes := result.Resources[scenario.RoleBase], float64(result.DeliveredBytes)
	fmt.Printf("%d files, %.1f GB in %.0f s; byte_p50 %.0f s, byte_p99 %.0f s\n",
		result.DeliveredFiles, deliveredBytes/1e9, result.WallSeconds, result.ByteP50, result.ByteP99)
	fmt.Printf("base: %.0f CPU s, %.2f CPU s/GB, %.2f bytes written per byte, RSS %d MiB at the start and %d MiB at its peak\n",
		base.CPUSeconds, base.CPUSeconds/(deliveredBytes/1e9), float64(base.WrittenBytes)/deliveredBytes,
		base.Initial.RSSBytes/mebibyte, base.PeakRSSBytes/mebibyte)
	fmt.Printf("largest relay: RSS %d MiB at its peak\n", result.Resources[scenario.RoleRelay].PeakRSSBytes/mebibyte)
	if result.DeliveredFiles < result.OfferedFiles {
		err = fmt.Errorf("%d files were delivered, expected %d", result.DeliveredFiles, result.OfferedFiles)
	}
	for _, violation := range result.Violations {
		err = errors.Join(err, errors.New(violation))
	}
	return err
}

// intervalMeter prints one row per interval. It reads the host's clock, because scenario time lags
// behind that when the host is too slow.
type intervalMeter struct {
	interval        time.Duration
	start, rowStart time.Time
	backlogBytes    int64 // accepted and not delivered
	row             intervalTotals
}

type intervalTotals struct {
	acceptedBytes, deliveredBytes, deliveredFiles int64
	baseRSSBytes                                  int64 // the highest sample
}

func (m *intervalMeter) observeEvent(event audit.Event, _ emulator.Progress) {
	now := time.Now()
	if m.start.IsZero() {
		m.start, m.rowStart = now, now
	}
	switch {
	case event.Accepted != nil:
		m.row.acceptedBytes += event.Accepted.SizeBytes
	case event.Delivered != nil:
		m.row.deliveredBytes += event.Delivered.SizeBytes
		m.row.deliveredFiles++
	case event.Status != nil && event.Node == baseName:
		m.row.baseRSSBytes = max(m.row.baseRSSBytes, event.Status.RSSBytes)
	}
	if now.Sub(m.rowStart) < m.interval {
		return
	}
	row, seconds := m.row, now.Sub(m.rowStart).Seconds()
	m.backlogBytes += row.acceptedBytes - row.deliveredBytes
	fmt.Printf("%4.0f s: accepted %5.1f MB/s, delivered %5.1f MB/s and %.2f files/s, backlog %4.1f GB, base RSS %d MiB\n",
		now.Sub(m.start).Seconds(), float64(row.acceptedBytes)/1e6/seconds, float64(row.deliveredBytes)/1e6/seconds,
		float64(row.deliveredFiles)/seconds, float64(m.backlogBytes)/1e9, row.baseRSSBytes/mebibyte)
	m.rowStart, m.row = now, intervalTotals{}
}
