package test

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/cli/clitest"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

var (
	historyDays     = flag.Int("history-days", 365, "days of history in BenchmarkHistory, at least 6")
	historyVersions = flag.Int("history-versions", 1, "versions of each path in BenchmarkHistory, a divisor of 100")
)

const historyFilesPerDay = 10_000

var historyEnd = time.Now().UTC()

// getHistoryDate returns the acceptance time of a day's files. None is in the future, because the base
// fits its arrival estimates to all files after a point in the past.
func getHistoryDate(day int) time.Time { return historyEnd.AddDate(0, 0, day+1-*historyDays) }

// formatDaySuffix returns the end of the names of a day's files.
func formatDaySuffix(day int) string {
	date := getHistoryDate(day)
	return fmt.Sprintf(".%d.%03d", date.Year(), date.YearDay())
}

func formatHistoryDate(day int) string { return getHistoryDate(day).Format(time.DateOnly) }

// writeHistory fills the log and the index of a base with SDS day files up to today.
func writeHistory(baseDirectory string) error {
	paths := []string{baseDirectory + "/store/base/index.log", baseDirectory + "/delivery-log/deliveries.log"}
	var group errgroup.Group
	for _, path := range paths {
		group.Go(func() error { return writeReplica(path) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	h, err := history.Open(history.Options{
		FS: vfs.OS, Paths: paths, Logger: slog.Default(), ReportLoss: func() error { return fmt.Errorf("%s has no history", baseDirectory) },
	})
	if err != nil {
		return err
	}
	return errors.Join(h.Maintain(), h.Close())
}

// writeReplica bypasses the index, which is built faster at once than day by day.
func writeReplica(path string) error {
	log, _, err := recordlog.Open(vfs.OS, path, recordlog.Format{Name: "history", Version: 1}, nil)
	if err != nil {
		return err
	}
	defer log.Close()
	station := fleet.ComputeNodeID("north")
	for day := range *historyDays {
		date, epoch := getHistoryDate(day), fleet.Epoch(1+day)
		for sequence := range historyFilesPerDay {
			channel := sequence / *historyVersions * *historyVersions
			_, err := log.Append(history.AppendEntry(nil, history.Entry{
				ID:        manifest.FileID{Station: station, Epoch: epoch, Sequence: uint32(sequence)},
				Path:      fmt.Sprintf("sds/%[1]d/XX/S%03[2]d/H%02[3]d.D/XX.S%03[2]d..H%02[3]d.D.%[1]d.%03[4]d", date.Year(), channel/100, channel%100, date.YearDay()),
				SizeBytes: 40e6, ModTime: date.Add(time.Duration(sequence)), Version: uint64(date.UnixMicro()) + uint64(sequence),
				AcceptedAt: fleet.ConvertTime(date), SettledAt: fleet.ConvertTime(date), StationName: "north",
			}))
			if err != nil {
				return err
			}
		}
		if err := log.Sync(); err != nil {
			return err
		}
	}
	return nil
}

// BenchmarkHistory times whole commands against a base with a long history under TMPDIR.
func BenchmarkHistory(b *testing.B) {
	base := clitest.NewFleet(b).Base
	if err := writeHistory(base.Directory); err != nil {
		b.Fatal(err)
	}
	base.Start()
	b.Run("restart", func(b *testing.B) {
		for b.Loop() {
			base.Kill()
			base.Start()
		}
		output, _ := exec.Command("ps", "-o", "rss=", "-p", strconv.Itoa(base.Process().Pid)).Output()
		residentKiB, err := strconv.ParseFloat(strings.TrimSpace(string(output)), 64)
		if err != nil {
			b.Fatalf("read the RSS from ps: %v", err)
		}
		b.ReportMetric(residentKiB/1024, "rss-MiB")
	})
	year, suffix := getHistoryDate(4).Year(), formatDaySuffix(4)
	for _, page := range []struct{ name, parameters, expectedText string }{
		{"days", "", "10,000 files"},
		{"first-day", "day=" + formatHistoryDate(0), formatDaySuffix(0)},
		{"rare-text", "q=S042..H00.D" + suffix, "H00.D/XX.S042..H00.D" + suffix},
		{"common-text", "q=XX", `rel="next"`},
		{"no-match", "q=absent", "No file matches"},
		{"three-alternatives", "q=*.{jpg,png,tif}", "No file matches"},
		{"glob-without-text", "q=*[xyz]", "No file matches"},
	} {
		checkPage := func(b *testing.B) {
			if body := fetchPage(b, base, "files?"+page.parameters); !strings.Contains(body, page.expectedText) {
				b.Fatalf("the page for %q lacks %q", page.parameters, page.expectedText)
			}
		}
		b.Run("page-"+page.name+"-after-start", func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				base.Kill()
				base.Start()
				b.StartTimer()
				checkPage(b)
			}
		})
		b.Run("page-"+page.name, func(b *testing.B) {
			for b.Loop() {
				checkPage(b)
			}
		})
	}
	for _, query := range []struct {
		name              string
		arguments         []string
		expectedLineCount int
	}{
		{"status", []string{"status"}, 1},
		{"name", []string{"files", "XX.S042..H00.D" + suffix}, *historyVersions},
		{"day-glob", []string{"files", "*" + suffix}, historyFilesPerDay},
		{"path-glob", []string{"files", fmt.Sprintf("sds/%d/**/XX.S042.*%s", year, suffix[5:])}, 100},
		{"short-literals", []string{"files", fmt.Sprintf("*.S04?.*%s[%c]%s[%c]", suffix[:4], suffix[4], suffix[5:8], suffix[8])}, 1000},
		{"dates", []string{"files", "--since", formatHistoryDate(4), "--until", formatHistoryDate(5)}, historyFilesPerDay},
	} {
		b.Run(query.name, func(b *testing.B) {
			for b.Loop() {
				output := clitest.MustRun(b, append(query.arguments, "--json", "-d", base.Directory)...)
				if lineCount := strings.Count(output, "\n"); lineCount != query.expectedLineCount {
					b.Fatalf("%q printed %d lines, expected %d", query.arguments, lineCount, query.expectedLineCount)
				}
			}
		})
	}
}
