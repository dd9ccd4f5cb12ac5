// History runs one step of compare.py on one store: history STEP STORE DIRECTORY COUNT.
package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

const (
	filesPerDay = 10_000
	fillTimeout = 5 * time.Minute
)

// generateEntries returns SDS day files of 10,000 channels.
func generateEntries(first, count int) (entries []history.Entry) {
	for index := first; index < first+count; index++ {
		day, channel := index/filesPerDay, index%filesPerDay
		date := time.Date(2027, 1, 1+day, 12, 0, 0, 0, time.UTC)
		path := fmt.Sprintf("sds/%[1]d/XX/S%03[2]d/H%02[3]d.D/XX.S%03[2]d..H%02[3]d.D.%[1]d.%03[4]d", date.Year(), channel/100, channel%100, date.YearDay())
		entries = append(entries, history.Entry{
			ID: manifest.FileID{Station: 7, Epoch: fleet.Epoch(1<<39 + day), Sequence: uint32(channel)}, Path: path, SizeBytes: 40e6,
			ModTime: time.Unix(date.Unix(), int64(channel)), SHA256: sha256.Sum256([]byte(path)), Version: uint64(date.UnixMilli()),
			AcceptedAt: fleet.ConvertTime(date), SettledAt: fleet.ConvertTime(date), StationName: "north",
		})
	}
	return entries
}

func exitOnError(errs ...error) {
	if err := errors.Join(errs...); err != nil {
		log.Fatal(err)
	}
}

func readCounter(file, name string) int {
	text, err := os.ReadFile("/proc/self/" + file)
	exitOnError(err)
	value, err := strconv.Atoi(string(regexp.MustCompile(`(?m)^` + name + `:\s*(\d+)`).FindSubmatch(text)[1]))
	exitOnError(err)
	return value
}

func main() {
	step, directory, startTime := os.Args[1], os.Args[3], time.Now()
	count, countErr := strconv.Atoi(os.Args[4])
	s, err := openers[os.Args[2]](directory)
	exitOnError(countErr, err)
	switch step {
	case "fill":
		filledCount := 0
		for ; filledCount < count && time.Since(startTime) < fillTimeout; filledCount += filesPerDay {
			exitOnError(s.commitEntries(generateEntries(filledCount, min(filesPerDay, count-filledCount))))
			for range 200 {
				exitOnError(s.maintain())
			}
		}
		fmt.Printf("%d entries in %.0f s, %d MB written, peak %d MiB\n", min(filledCount, count), time.Since(startTime).Seconds(),
			readCounter("io", "wchar")/1e6, readCounter("status", "VmHWM")>>10)
		exitOnError(s.Close())
	case "start":
		measureStart(s, count, startTime)
	case "append": // until it is killed
		for ; ; count += 50 {
			exitOnError(s.commitEntries(generateEntries(count, 50)), s.maintain())
			fmt.Println(count + 50)
		}
	case "check":
		checkEntries(s, count)
	case "full":
		ballast := directory + "/../ballast"
		_ = os.WriteFile(ballast, make([]byte, 100<<20), 0o600) // fails when the disk is full
		for s.commitEntries(generateEntries(count, 50)) == nil {
			count += 50
		}
		fmt.Println("refused")
		exitOnError(os.Remove(ballast), s.commitEntries(generateEntries(count, 50)))
		checkEntries(s, count+50)
	}
}

func measureStart(s store, count int, startTime time.Time) {
	const lookupCount = 10_000
	openTime, lookupStart := time.Since(startTime), time.Now()
	for range lookupCount {
		expected := generateEntries(rand.IntN(count), 1)[0]
		if entry, err := s.getLatest(expected.PathKey()); err != nil || entry == nil || *entry != expected {
			log.Fatalf("getLatest = %v, %v, expected %v", entry, err, expected)
		}
	}
	fmt.Printf("start %d ms, lookup %d us, %d MiB anonymous, ", openTime.Milliseconds(), time.Since(lookupStart).Microseconds()/lookupCount, readCounter("status", "RssAnon")>>10)
	scanStart := time.Now()
	matchCount, err := s.countMatches("XX.S042..H00.D.2027.002")
	exitOnError(err)
	fmt.Printf("scan %.2f s for %d\n", time.Since(scanStart).Seconds(), matchCount)
}

// checkEntries prints the worst that the second of two passes finds, with maintenance in between.
func checkEntries(s store, count int) {
	var wrongCount, failedCount int
	for range 2 {
		wrongCount, failedCount = 0, 0
		for _, expected := range generateEntries(0, count) {
			if entry, err := s.getLatest(expected.PathKey()); err != nil || entry == nil && hasReportedLoss {
				failedCount++
			} else if entry == nil || *entry != expected {
				wrongCount++
			}
		}
		exitOnError(s.maintain())
	}
	switch {
	case wrongCount > 0:
		fmt.Println("wrong", wrongCount)
	case failedCount > 0:
		fmt.Println("reported", failedCount)
	default:
		fmt.Println("intact 0")
	}
}
