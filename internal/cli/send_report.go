package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/display"
)

const (
	progressInterval = 100 * time.Millisecond
	eraseLine        = "\r\x1b[K"
)

// sendReport prints the result of each file, a progress line on a terminal, and the summary. Its methods addBatch and
// handleEvent are safe for concurrent use.
type sendReport struct {
	mutex          sync.Mutex
	stdout, stderr io.Writer
	isJSON         bool
	totalCount     int
	totalBytes     int64

	countByState   map[fleet.FileState]int
	duplicateCount int
	acceptedCount  int
	acceptedBytes  int64
	// memberIDs has the accepted files, if isSet.
	isSet     bool
	memberIDs []string

	// terminalWidth is 0 unless stderr is a terminal.
	terminalWidth      int
	readBytes          int64
	finishedCount      int
	startedAt, drawnAt time.Time
}

func newSendReport(stdout, stderr io.Writer, isJSON bool) *sendReport {
	return &sendReport{
		stdout: stdout, stderr: stderr, isJSON: isJSON, startedAt: time.Now(),
		countByState: map[fleet.FileState]int{}, terminalWidth: getTerminalWidth(stderr),
	}
}

// getTerminalWidth returns the column count of output, or 0 unless it is a terminal.
func getTerminalWidth(output io.Writer) int {
	file, ok := output.(*os.File)
	if !ok || !term.IsTerminal(int(file.Fd())) {
		return 0
	}
	if width, _, _ := term.GetSize(int(file.Fd())); width > 0 {
		return width
	}
	return 80 // A serial console reports a width of 0.
}

// addBatch adds the sources to the totals, and prints the excluded paths.
func (r *sendReport) addBatch(batch sourceBatch) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.totalCount += len(batch.sources)
	for _, sizeBytes := range batch.sizes {
		r.totalBytes += sizeBytes
	}
	for _, file := range batch.excluded {
		err = cmp.Or(err, r.printResult(file))
	}
	return err
}

// handleEvent records an event of batch. readBytes has the progress of each of its sources.
func (r *sendReport) handleEvent(batch sourceBatch, readBytes []int64, event api.SendEvent) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.drawProgress()
	if len(event.IDs) > 0 {
		return r.printAccepted(batch, event)
	}
	index, file := event.Index, event.File
	if file == nil && event.Error == nil {
		r.readBytes, readBytes[index] = r.readBytes+event.ReadBytes-readBytes[index], event.ReadBytes
		return nil
	}
	if file == nil {
		file = &api.File{Path: batch.sources[index].Path, SizeBytes: batch.sizes[index], State: fleet.FileFailed, Reason: event.Error.Message}
		if getExitCode(event.Error) == exitQuotaFull {
			file.State = fleet.FileRefused
		}
	}
	r.finishedCount++
	r.readBytes += batch.sizes[index] - readBytes[index]
	return r.printResult(*file)
}

// printAccepted is printResult for all of [api.SendEvent.IDs], in one write.
func (r *sendReport) printAccepted(batch sourceBatch, event api.SendEvent) error {
	r.eraseProgress()
	var lines []byte
	for position, index := range event.Indexes {
		lines = appendAcceptedLine(lines, event.IDs[position], batch.sources[index].Path)
		r.acceptedBytes, r.readBytes = r.acceptedBytes+batch.sizes[index], r.readBytes+batch.sizes[index]
	}
	r.acceptedCount, r.finishedCount = r.acceptedCount+len(event.IDs), r.finishedCount+len(event.IDs)
	if r.isSet {
		r.memberIDs = append(r.memberIDs, event.IDs...)
	}
	_, err := r.stdout.Write(lines)
	return err
}

func appendAcceptedLine(b []byte, id string, path api.Path) []byte {
	return append(append(append(append(b, id...), "  "...), path.Quote()...), '\n')
}

func (r *sendReport) printResult(file api.File) error {
	r.eraseProgress()
	r.countByState[file.State]++
	if file.ID != "" && r.isSet {
		r.memberIDs = append(r.memberIDs, file.ID)
	}
	switch {
	case file.Duplicate:
		r.duplicateCount++
	case file.ID != "" || file.State == fleet.FilePlanned:
		r.acceptedCount++
		r.acceptedBytes += file.SizeBytes
	}
	if file.Reason != "" {
		fmt.Fprintf(r.stderr, "courier: %s %q: %s\n", file.State, file.Path, display.EscapeControl(file.Reason))
	}
	var err error
	switch {
	case r.isJSON:
		err = printJSON(r.stdout, file)
	case file.ID != "":
		_, err = r.stdout.Write(appendAcceptedLine(nil, file.ID, file.Path))
	case file.State == fleet.FilePlanned:
		_, err = fmt.Fprintf(r.stdout, "%7s  %s\n", display.FormatBytes(file.SizeBytes), file.Path.Quote())
	}
	return err
}

func (r *sendReport) drawProgress() {
	if r.terminalWidth == 0 || time.Since(r.drawnAt) < progressInterval {
		return
	}
	r.drawnAt = time.Now()
	const barWidth = 20
	fraction := min(float64(r.readBytes)/float64(max(r.totalBytes, 1)), 1)
	bytesPerSecond := float64(r.readBytes) / max(time.Since(r.startedAt), progressInterval).Seconds()
	line := fmt.Sprintf("[%-*s] %3.0f%%  %s of %s  %s/s  %d of %d files",
		barWidth, strings.Repeat("=", int(fraction*barWidth)), 100*fraction,
		display.FormatBytes(r.readBytes), display.FormatBytes(r.totalBytes), display.FormatBytes(int64(bytesPerSecond)),
		r.finishedCount, r.totalCount)
	fmt.Fprintf(r.stderr, "%s%.*s", eraseLine, r.terminalWidth-1, line)
}

func (r *sendReport) eraseProgress() {
	if !r.drawnAt.IsZero() {
		r.drawnAt = time.Time{}
		fmt.Fprint(r.stderr, eraseLine)
	}
}

// printSummary prints the totals after verb, and returns the error that decides the exit code.
func (r *sendReport) printSummary(verb string) error {
	summary := fmt.Sprintf("%s %s (%s)", verb, display.FormatCount(r.acceptedCount, "file"), display.FormatBytes(r.acceptedBytes))
	if r.duplicateCount > 0 {
		summary += fmt.Sprintf(", %d accepted earlier", r.duplicateCount)
	}
	for _, state := range []fleet.FileState{fleet.FileSkipped, fleet.FileRefused, fleet.FileFailed} {
		if count := r.countByState[state]; count > 0 {
			summary += fmt.Sprintf(", %d %s", count, state)
		}
	}
	fmt.Fprintln(r.stderr, summary)

	if count := r.countByState[fleet.FileRefused]; count > 0 {
		err := fmt.Errorf("%w: %s refused", api.ErrQuotaExceeded, display.FormatCount(count, "file"))
		return addHint(err, "repeat the command after delivery acks have freed space, or raise quota in courier.toml")
	}
	if count := r.countByState[fleet.FileFailed]; count > 0 {
		return fmt.Errorf("%s failed", display.FormatCount(count, "path"))
	}
	return nil
}
