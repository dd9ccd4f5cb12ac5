package cli

import (
	"fmt"
	"io"
	"time"

	"courier/internal/evaluation/emulator"
	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/scenario"
	"courier/internal/format/display"
)

// loggedProgressInterval replaces progressInterval when each update takes a line of its own.
const loggedProgressInterval = 10 * time.Second

// emulationProgress shows how far an emulation has come.
type emulationProgress struct {
	output        io.Writer
	terminalWidth int
	drawnAt       time.Time
}

func startEmulationProgress(output io.Writer, s *scenario.Scenario) *emulationProgress {
	fmt.Fprintf(output, "Emulating %s, %s and %s.\n",
		display.FormatCount(len(s.Nodes), "node"),
		display.FormatCount(len(s.Contacts), "contact"), display.FormatCount(len(s.Faults), "fault"))
	return &emulationProgress{output, getTerminalWidth(output), time.Now()}
}

func (p *emulationProgress) update(event audit.Event, progress emulator.Progress) {
	if age := time.Since(p.drawnAt); age < progressInterval || (p.terminalWidth == 0 && age < loggedProgressInterval) {
		return
	}
	p.drawnAt = time.Now()
	line := fmt.Sprintf("day %.2f: %d accepted and %d delivered of %s",
		event.TimeSeconds/scenario.Day, progress.AcceptedFiles, progress.DeliveredFiles,
		display.FormatCount(progress.OfferedFiles, "file"))
	if progress.PeakPiecesInFlight > 0 {
		line += "; " + display.FormatCount(progress.PiecesInFlight, "piece") + " on relays"
	}
	if p.terminalWidth == 0 {
		fmt.Fprintln(p.output, line)
	} else {
		fmt.Fprintf(p.output, "%s%.*s", eraseLine, p.terminalWidth-1, line)
	}
}

func (p *emulationProgress) erase() {
	if p.terminalWidth > 0 {
		fmt.Fprint(p.output, eraseLine)
	}
}

func printEmulationResult(output io.Writer, result emulator.Result) error {
	table := newTableWriter(output)
	printMeasures(table, result.Result)
	fmt.Fprintf(table, "Run:\t%s of scenario time in %.1f s; %s, %s, %s\n",
		scenario.Latency(result.ScenarioSeconds), result.WallSeconds, display.FormatCount(result.ContactCount, "contact"),
		display.FormatCount(result.FaultCount, "fault"), display.FormatCount(result.RefusedOffers, "refused offer"))
	fmt.Fprintf(table, "Storage:\tat most %s on relays; %d of %d nodes ended with no payload on disk\n",
		display.FormatCount(result.PeakPiecesInFlight, "piece"), result.EmptiedNodes, result.NodeCount)
	for _, role := range []scenario.Role{scenario.RoleStation, scenario.RoleRelay, scenario.RoleBase} {
		if used := result.Resources[role]; used.PeakRSSBytes > 0 {
			fmt.Fprintf(table, "Largest %s:\t%s RSS, %d descriptors\n", role, display.FormatBytes(used.PeakRSSBytes), used.PeakDescriptors)
		}
	}
	if err := table.Flush(); err != nil || result.Table == nil {
		return err
	}
	_, err := io.WriteString(output, result.Table.FormatMarkdown(result.Result))
	return err
}

// printMeasures writes the rows that an emulation and a simulation have in common.
func printMeasures(table io.Writer, result scenario.Result) {
	fmt.Fprintf(table, "Delivered:\t%d of %d files (%s)\n", result.DeliveredFiles, result.OfferedFiles, display.FormatBytes(result.DeliveredBytes))
	fmt.Fprintf(table, "Latency:\tbyte p50 %s, byte p99 %s, p99 %s", result.ByteP50, result.ByteP99, result.P99)
	if result.UrgentFiles > 0 {
		fmt.Fprintf(table, ", urgent p99 %s", result.UrgentP99)
	}
	if result.ReadableP99 > 0 {
		fmt.Fprintf(table, ", readable p99 %s", result.ReadableP99)
	}
	fmt.Fprintf(table, "\nLink bytes:\tstation %s, relay %s, base %s; control %s\n",
		display.FormatBytes(result.StationLinkBytes), display.FormatBytes(result.RelayLinkBytes),
		display.FormatBytes(result.BaseLinkBytes), display.FormatBytes(result.ControlBytes))
	fmt.Fprintf(table, "Violations:\t%d\n", len(result.Violations))
}
