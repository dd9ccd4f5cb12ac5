package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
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

// sendReport prints the result of each file, a progress line on a terminal, and the summary.
type sendReport struct {
	stdout, stderr io.Writer
	isJSON         bool
	list           *sourceList

	countByState   map[fleet.FileState]int
	duplicateCount int
	acceptedCount  int
	acceptedBytes  int64
	// memberIDs has the accepted files, if the list has a marker.
	memberIDs []string

	// terminalWidth is 0 unless stderr is a terminal.
	terminalWidth      int
	readBytesByIndex   []int64
	readBytes          int64
	finishedCount      int
	startedAt, drawnAt time.Time
}

func newSendReport(stdout, stderr io.Writer, isJSON bool, list *sourceList) *sendReport {
	return &sendReport{
		stdout: stdout, stderr: stderr, isJSON: isJSON, list: list, startedAt: time.Now(),
		countByState: map[fleet.FileState]int{}, readBytesByIndex: make([]int64, len(list.sources)),
		terminalWidth: getTerminalWidth(stderr),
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

// handleEvent records an event of the source with the given index in the list.
func (r *sendReport) handleEvent(index int, event api.SendEvent) error {
	if event.File == nil && event.Error == nil {
		r.updateProgress(index, event.ReadBytes)
		return nil
	}
	file := event.File
	if file == nil {
		file = &api.File{Path: r.list.sources[index].Path, SizeBytes: r.list.sizes[index], State: fleet.FileFailed, Reason: event.Error.Message}
		if getExitCode(event.Error) == exitQuotaFull {
			file.State = fleet.FileRefused
		}
	}
	err := r.printResult(*file)
	r.finishedCount++
	r.updateProgress(index, r.list.sizes[index])
	return err
}

func (r *sendReport) printResult(file api.File) error {
	r.eraseProgress()
	r.countByState[file.State]++
	if file.ID != "" && r.list.marker != nil {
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
		_, err = fmt.Fprintf(r.stdout, "%s  %s\n", file.ID, file.Path.Quote())
	case file.State == fleet.FilePlanned:
		_, err = fmt.Fprintf(r.stdout, "%7s  %s\n", display.FormatBytes(file.SizeBytes), file.Path.Quote())
	}
	return err
}

func (r *sendReport) updateProgress(index int, readBytes int64) {
	r.readBytes += readBytes - r.readBytesByIndex[index]
	r.readBytesByIndex[index] = readBytes
	if r.terminalWidth == 0 || time.Since(r.drawnAt) < progressInterval {
		return
	}
	r.drawnAt = time.Now()
	const barWidth = 20
	fraction := min(float64(r.readBytes)/float64(max(r.list.totalBytes, 1)), 1)
	bytesPerSecond := float64(r.readBytes) / max(time.Since(r.startedAt), progressInterval).Seconds()
	line := fmt.Sprintf("[%-*s] %3.0f%%  %s of %s  %s/s  %d of %d files",
		barWidth, strings.Repeat("=", int(fraction*barWidth)), 100*fraction,
		display.FormatBytes(r.readBytes), display.FormatBytes(r.list.totalBytes), display.FormatBytes(int64(bytesPerSecond)),
		r.finishedCount, len(r.list.sources))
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
