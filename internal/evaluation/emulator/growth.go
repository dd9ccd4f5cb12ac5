package emulator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/scenario"
)

// growthSettleSeconds is the settle time of growing files. It exceeds two jumps of the station's clock,
// because the daemon may also scan between a jump and the appends that belong to it.
const growthSettleSeconds = 3 * batchSeconds

// growingFile is a file that is appended to in a station's watched directory.
type growingFile struct {
	scenario.File
	outputPath   string
	content      io.Reader // nil until the first append
	writtenBytes int64
}

// instrument writes the growing files of one station.
type instrument struct {
	directory string
	// A file is in future, which ascends by start, then in growing, and then in settling until it is accepted.
	future, growing, settling []*growingFile
	lastSeconds               float64
}

func newInstrument(e *emulation, stationIndex int) instrument {
	i := instrument{directory: filepath.Join(e.getOffersDirectory(), e.Scenario.Nodes[stationIndex].Name+".watched")}
	for index := range e.Scenario.Files {
		if file := &e.Scenario.Files[index]; file.Station == stationIndex && file.GrowthSeconds > 0 {
			i.future = append(i.future, &growingFile{File: *file, outputPath: audit.GetOutputPath(e.Scenario, index)})
		}
	}
	slices.SortStableFunc(i.future, func(a, b *growingFile) int { return cmp.Compare(a.GetStartSeconds(), b.GetStartSeconds()) })
	return i
}

// createWatches creates the watched directory, if the station has growing files, and returns its settings.
func (i *instrument) createWatches() ([]config.Watch, error) {
	if len(i.future) == 0 {
		return nil, nil
	}
	first, maxGrowthSeconds := i.future[0], 0.0
	for _, f := range i.future {
		if f.Priority != first.Priority || f.LossTolerance != first.LossTolerance {
			return nil, fmt.Errorf("the growing files %q and %q differ in priority or loss_tolerance, expected one of each for a station", first.outputPath, f.outputPath)
		}
		if float64(f.SizeBytes)*batchSeconds < f.GrowthSeconds {
			return nil, fmt.Errorf("%q grows by %d bytes in %g s at this scale, expected at least 1 byte in %g s", f.outputPath, f.SizeBytes, f.GrowthSeconds, batchSeconds)
		}
		maxGrowthSeconds = max(maxGrowthSeconds, f.GrowthSeconds)
	}
	watch := config.Watch{
		Directory: i.directory, Prefix: ".", NoDefaultIgnore: true, RemoveWhen: config.RemoveWhenDelivered,
		Priority: string(first.Priority), LossTolerance: &first.LossTolerance,
		SettleTime: &config.Duration{Duration: convertSeconds(growthSettleSeconds)},
		MaxDelay:   &config.Duration{Duration: convertSeconds(maxGrowthSeconds + scenario.Day)}, // so that each file has one version
	}
	return []config.Watch{watch}, os.MkdirAll(i.directory, 0o755)
}

// getNextSeconds returns when files are next appended to or checked if that happens every stepSeconds, or +Inf.
func (i *instrument) getNextSeconds(stepSeconds float64) float64 {
	switch {
	case len(i.growing)+len(i.settling) > 0:
		return i.lastSeconds + stepSeconds
	case len(i.future) > 0:
		return i.future[0].GetStartSeconds()
	default:
		return math.Inf(1)
	}
}

// growFiles brings the growing files to their present size, and has the station store what is due.
func (n *node) growFiles(ctx context.Context) error {
	i := &n.instrument
	i.lastSeconds = n.nowSeconds
	for ; len(i.future) > 0 && i.future[0].GetStartSeconds() <= n.nowSeconds; i.future = i.future[1:] {
		i.growing = append(i.growing, i.future[0])
	}
	for _, f := range i.growing {
		if err := n.growFile(f); err != nil {
			return fmt.Errorf("append to %q: %w", f.outputPath, err)
		}
	}
	i.growing = slices.DeleteFunc(i.growing, func(f *growingFile) bool { return f.TimeSeconds <= n.nowSeconds })
	if len(i.growing)+len(i.settling) == 0 || !n.isUp() {
		return nil
	}
	return n.callDaemon(ctx, "scan growing files", func(ctx context.Context) error {
		if _, err := api.ScanEndpoint.Call(ctx, n.client, api.Empty{}); err != nil {
			return err
		}
		return n.recordAcceptedVersions(ctx)
	})
}

// growFile appends what f has gained. A file that is then finished counts as offered.
func (n *node) growFile(f *growingFile) (err error) {
	path := filepath.Join(n.instrument.directory, filepath.FromSlash(f.Path))
	if f.content == nil {
		if f.content, err = n.emulation.content.newReader(f.File, f.outputPath); err != nil {
			return err
		}
		if info, err := os.Stat(path); err == nil { // The share has resumed.
			if f.writtenBytes, err = io.CopyN(io.Discard, f.content, info.Size()); err != nil {
				return err
			}
		}
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	appendedBytes, err := io.CopyN(file, f.content, f.CountWrittenBytes(n.nowSeconds)-f.writtenBytes)
	f.writtenBytes += appendedBytes
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if modTime := scenarioOrigin.Add(convertSeconds(min(n.nowSeconds, f.TimeSeconds))); appendedBytes > 0 {
		err = os.Chtimes(path, modTime, modTime)
	}
	if err != nil || n.nowSeconds < f.TimeSeconds {
		return err
	}
	offered, err := describeFile(path, f.outputPath)
	n.recordEvent(audit.Event{Offered: &offered})
	n.instrument.settling = append(n.instrument.settling, f)
	return err
}

// recordAcceptedVersions records the finished files that the station has accepted.
func (n *node) recordAcceptedVersions(ctx context.Context) (err error) {
	n.instrument.settling = slices.DeleteFunc(n.instrument.settling, func(f *growingFile) (isAccepted bool) {
		if err != nil || n.nowSeconds < f.TimeSeconds+growthSettleSeconds {
			return false
		}
		err = n.client.ListFiles(ctx, api.FileQuery{Pattern: api.Path(f.Path)}, func(file api.File) error {
			if file.ID != "" && string(file.Path) == f.Path {
				n.recordAcceptance(f.outputPath, file)
				isAccepted = true
			}
			return nil
		})
		return isAccepted
	})
	return err
}
