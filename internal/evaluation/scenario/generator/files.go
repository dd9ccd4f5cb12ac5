package generator

import (
	"fmt"
	"math"

	"courier/internal/evaluation/scenario"
)

const (
	fileSizeSigma = 1.7
	// burstShare of a day's files arrive within one hour.
	burstShare = 0.2
	// urgentShare of the files under smallFileBytes are urgent.
	urgentShare    = 0.02
	smallFileBytes = 20e6
)

// drawSizes returns fileCount log-normal sizes from minBytes to maxBytes whose sum is near totalBytes.
func (r *random) drawSizes(fileCount int, sigma, totalBytes, minBytes, maxBytes float64) []float64 {
	sizes := make([]float64, fileCount)
	for i := range sizes {
		sizes[i] = r.drawLogNormal(sigma)
	}
	const normalizationCount = 10
	for range normalizationCount {
		sum := 0.0
		for _, size := range sizes {
			sum += size
		}
		for i := range sizes {
			sizes[i] = min(max(sizes[i]*(totalBytes/sum), minBytes), maxBytes)
		}
	}
	return sizes
}

// drawFile returns the file at index among those of one directory.
func (r *random) drawFile(station int, seconds, sizeBytes float64, directory string, index int) scenario.File {
	priority, instrument := scenario.PriorityNormal, "seismic"
	if sizeBytes < smallFileBytes && r.drawEvent(urgentShare) {
		priority = scenario.PriorityUrgent
	}
	if sizeBytes > smallFileBytes {
		instrument = "camera"
	}
	return scenario.File{
		TimeSeconds:   seconds,
		Station:       station,
		Path:          fmt.Sprintf("%s/%s/%05d.bin", instrument, directory, index),
		SizeBytes:     int64(math.RoundToEven(sizeBytes)),
		Content:       scenario.ContentRandom,
		Priority:      priority,
		LossTolerance: scenario.DefaultLossTolerance,
	}
}

// generateFiles offers a station loadFactor times the files and the bytes of the description.
func (g *generator) generateFiles(station int, r *random, loadFactor float64) {
	addFile := func(file scenario.File) {
		file.CompressionRatio = g.CompressionRatio
		g.scenario.Files = append(g.scenario.Files, file)
	}
	for day := range g.OfferedDays {
		for index := range g.DayFileCount {
			addFile(scenario.File{
				TimeSeconds: float64(day+1)*scenario.Day - 1, GrowthSeconds: scenario.Day - 1, Station: station,
				Path: fmt.Sprintf("channel-%03d/day-%03d.bin", index, day), SizeBytes: int64(g.DayFileBytes),
				Content: scenario.ContentRandom, Priority: scenario.PriorityNormal, LossTolerance: scenario.DefaultLossTolerance,
			})
		}
		sizes := r.drawSizes(int(math.Ceil(loadFactor*float64(g.FilesPerDay))), fileSizeSigma, loadFactor*float64(g.BytesPerDay), float64(g.MinFileBytes), float64(g.MaxFileBytes))
		burstSeconds, directory := r.drawUniform(0, scenario.Day-scenario.Hour), fmt.Sprintf("day-%03d", day)
		for index, sizeBytes := range sizes {
			startSeconds, spanSeconds := 0.0, scenario.Day
			if r.drawEvent(burstShare) {
				startSeconds, spanSeconds = burstSeconds, scenario.Hour
			}
			seconds := math.RoundToEven(float64(day)*scenario.Day + startSeconds + r.drawUniform(0, spanSeconds))
			addFile(r.drawFile(station, seconds, sizeBytes, directory, index))
		}
	}
}

// Workload is files with the reference size distribution, offered at uniformly random times.
type Workload struct {
	FileCount                int
	TotalBytes               int64
	StartSeconds, EndSeconds float64
}

// GenerateFiles returns the files of w for one station, in no particular order. As in the reference
// workload, sizes are from 1/40 to 100 times their mean.
func (w Workload) GenerateFiles(station int, seed uint32) []scenario.File {
	r, meanBytes := newRandom(seed, station), float64(max(w.TotalBytes, 1))/float64(w.FileCount)
	files := make([]scenario.File, w.FileCount)
	for index, sizeBytes := range r.drawSizes(w.FileCount, fileSizeSigma, float64(w.TotalBytes), meanBytes/40, meanBytes*100) {
		seconds := math.Round(r.drawUniform(w.StartSeconds, w.EndSeconds)*1000) / 1000
		files[index] = r.drawFile(station, seconds, sizeBytes, "imported", index)
	}
	return files
}
