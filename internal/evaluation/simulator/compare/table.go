package compare

import (
	"fmt"
	"strings"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/simulator/bound"
	"courier/internal/format/display"
)

// notApplicable fills a cell that has no value.
const notApplicable = "-"

// Glossary has the terms of a comparison, each with its meaning.
var Glossary = [][]string{
	{"byte_p50, byte_p99", "the time within which half, or 99%, of the bytes reach the base"},
	{"p99, urgent_p99", "the time within which 99% of all files, or of the urgent files, reach the base"},
	{"link bytes/byte", "the bytes sent over all links for each byte delivered"},
	{"control", "the share of those bytes that is not file data"},
	{"sustained load", "the largest multiple of the workload whose byte_p99 meets the deadline"},
	{"bound", "a latency that no routing can beat, even with knowledge of every future contact"},
	{"doubled", "the same trips with twice this link rate or disk; small files are merged for these runs"},
	{"needed", "the most that one node stores if no disk is ever full; data stays until its ack returns"},
}

// ListDetails returns the measures of o as rows of a label and a value.
func (o *Outcome) ListDetails() [][]string {
	var rows [][]string
	addRow := func(label, format string, arguments ...any) {
		rows = append(rows, []string{label, fmt.Sprintf(format, arguments...)})
	}
	addRow("policy", "%s", o.Policy)
	addRow("delivered", "%d of %d files, %s of %s", o.DeliveredFiles, o.OfferedFiles, display.FormatBytes(o.DeliveredBytes), display.FormatBytes(o.OfferedBytes))
	addRow("latency", "byte_p50 %s, byte_p99 %s, p99 %s, urgent_p99 %s", o.ByteP50, o.ByteP99, o.P99, o.formatUrgentP99())
	if o.ReadableP99 > 0 {
		addRow("growing files", "99%% of the bytes readable within %s of being written", o.ReadableP99)
	}
	if o.SustainedLoad != nil {
		addRow("sustained load", "%s", o.formatSustainedLoad())
	}
	if o.Diagnostics == nil {
		return rows
	}
	addRow("waited for a round trip", "%.2f%% of the bytes", 100*float64(o.RoundTripBytes)/float64(max(o.OfferedBytes, 1)))
	addRow("protected or delivered", "p50 %s, p99 %s", o.ProtectedP50, o.ProtectedP99)
	addRow("link bytes per byte", "%s: station %s, relays %s, base %s", o.formatPerByte(o.LinkBytes()),
		o.formatPerByte(o.StationLinkBytes), o.formatPerByte(o.RelayLinkBytes), o.formatPerByte(o.BaseLinkBytes))
	addRow("control", "%s of link bytes; largest ack %d bytes", o.formatControlShare(), o.MaxAckBytes)
	addRow("relay disks", "fullest %.0f%%; up to %d pieces; %.0f%% of stored bytes already delivered",
		100*o.PeakDiskShare, o.PeakPieceCount, 100*o.StaleDiskShare)
	addRow("refused", "%d files at stations; %d offers for space (completing: %d at relays, %d at the base)",
		o.RefusedFiles, o.SpaceRefusals, o.RelayCompletingRefusals, o.BaseCompletingRefusals)
	addRow("duplicates", "%d files reached the base as k or more pieces with fewer than k distinct", o.DuplicateFiles)
	if o.StaySeconds > 0 {
		addRow("stays", "%s in total: %.1f%% of the vehicles' contact time, and %.1f%% of the stops that could be prolonged",
			scenario.Latency(o.StaySeconds), 100*o.StaySeconds/(o.VehicleContactSeconds-o.StaySeconds), 100*o.StayShare)
	}
	if o.MeteredBytes > 0 {
		addRow("metered links", "%s", display.FormatBytes(o.MeteredBytes))
	}
	if r := o.Recovery; r != nil {
		addRow("after the blackout", "new files: byte_p50 %s, byte_p99 %s; 99%% of all bytes within %s", r.FreshByteP50, r.FreshByteP99, r.Drain)
	}
	if d := o.Dropout; d != nil {
		addRow("dropout", "%d relays; byte_p99 %s for the %d files that they held, %s for those of the next 48 h",
			d.RelayCount, d.HeldByteP99, d.HeldFiles, d.OfferedByteP99)
	}
	return rows
}

// BuildTable returns a header row and one row for each of outcomes.
func BuildTable(outcomes []*Outcome) [][]string {
	rows := [][]string{{"policy", "delivered", "byte_p50", "byte_p99", "p99", "urgent_p99", "link bytes/byte", "control", "sustained load", "parameters"}}
	for _, o := range outcomes {
		_, parameters, _ := strings.Cut(o.Policy, ":")
		rows = append(rows, []string{
			o.Name(), fmt.Sprintf("%d/%d", o.DeliveredFiles, o.OfferedFiles), o.ByteP50.String(), o.ByteP99.String(), o.P99.String(),
			o.formatUrgentP99(), o.formatPerByte(o.LinkBytes()), o.formatControlShare(), o.formatSustainedLoad(),
			strings.ReplaceAll(parameters, ",", ", "),
		})
	}
	return rows
}

func (o *Outcome) formatUrgentP99() string {
	if o.UrgentFiles == 0 {
		return notApplicable
	}
	return o.UrgentP99.String()
}

func (o *Outcome) formatPerByte(byteCount int64) string {
	if o.Diagnostics == nil || o.DeliveredBytes == 0 {
		return notApplicable
	}
	return fmt.Sprintf("%.2f", float64(byteCount)/float64(o.DeliveredBytes))
}

func (o *Outcome) formatControlShare() string {
	if o.LinkBytes() == 0 {
		return notApplicable
	}
	return fmt.Sprintf("%.2f%%", 100*float64(o.ControlBytes)/float64(o.LinkBytes()))
}

func (o *Outcome) formatSustainedLoad() string {
	switch {
	case o.SustainedLoad == nil:
		return notApplicable
	case *o.SustainedLoad == 0:
		return fmt.Sprintf("under %.2fx", bound.MinLoad)
	case *o.SustainedLoad >= bound.MaxLoad:
		return fmt.Sprintf("%.0fx or more", bound.MaxLoad)
	default:
		return fmt.Sprintf("%.2fx", *o.SustainedLoad)
	}
}
