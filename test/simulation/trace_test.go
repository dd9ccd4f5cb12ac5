package simulation

import (
	"bytes"
	"fmt"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	levelEvents = 1
	levelWrites = 2

	// maxLineCount is 200 times the lines of a typical trial.
	maxLineCount = 1_000_000
)

// A trace has everything that happens in a trial, down to each write to a disk or a link. Two runs with
// one digest had the same history. It is safe for concurrent use.
type trace struct {
	seed         uint64
	startedAt    time.Time
	printedLevel int

	mutex     sync.Mutex
	digest    *xxhash.Digest
	events    bytes.Buffer
	lineCount int
}

func (t *trace) addLine(level int, format string, arguments ...any) {
	line := fmt.Appendf(fmt.Appendf(nil, "%12.6f ", time.Since(t.startedAt).Seconds()), format+"\n", arguments...)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lineCount++
	if t.lineCount > maxLineCount {
		panic(fmt.Sprintf("seed %d does not end, and is at: %s", t.seed, line))
	}
	_, _ = t.digest.Write(line) // It cannot fail.
	if level <= max(t.printedLevel, levelEvents) {
		t.events.Write(line)
	}
}

func (t *trace) addEvent(format string, arguments ...any) {
	t.addLine(levelEvents, format, arguments...)
}

func (t *trace) addWrite(format string, arguments ...any) {
	t.addLine(levelWrites, format, arguments...)
}

// Write receives the logs of the nodes, and drops their timestamps.
func (t *trace) Write(line []byte) (int, error) {
	_, text, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
	t.addEvent("  %s", text)
	return len(line), nil
}

func (t *trace) getDigest() string { return fmt.Sprintf("%016x", t.digest.Sum64()) }
