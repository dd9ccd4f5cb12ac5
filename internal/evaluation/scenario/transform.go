package scenario

import (
	"fmt"
	"math"
	"slices"
)

// MaxBytes limits a quota, a file size and the sum of all file sizes, so that byte counters cannot overflow.
const MaxBytes int64 = 1e18

// CheckFactor returns an error unless factor is a valid argument of Scale and MultiplyLoad.
// name identifies the factor in the message.
func (s *Scenario) CheckFactor(name string, factor float64) error {
	if !(factor > 0) || math.IsInf(factor, 0) {
		return fmt.Errorf("%s is %g, expected a finite number above 0", name, factor)
	}
	if totalBytes := float64(s.OfferedBytes()) * factor; totalBytes > float64(MaxBytes) {
		return fmt.Errorf("%s %g makes the files total %.3g bytes, above the limit of %d", name, factor, totalBytes, MaxBytes)
	}
	return nil
}

// Scale returns a scenario with file sizes, quotas and rates multiplied by factor. To keep
// each file's k, the caller multiplies the minimum piece size by the same factor.
func (s *Scenario) Scale(factor float64) *Scenario {
	scaled := s.MultiplyLoad(factor)
	scaled.Nodes, scaled.Contacts = slices.Clone(s.Nodes), slices.Clone(s.Contacts)
	scaled.Group.OtherMembers = slices.Clone(s.Group.OtherMembers)
	for _, nodes := range [][]Node{scaled.Nodes, scaled.Group.OtherMembers} {
		for i := range nodes {
			nodes[i].DiskBytes = ScaleBytes(nodes[i].DiskBytes, factor)
			nodes[i].multiply(factor)
		}
	}
	for i := range scaled.Contacts {
		scaled.Contacts[i].MbitPerSecond *= factor
	}
	scaled.Plan = slices.Clone(s.Plan)
	for i := range scaled.Plan {
		scaled.Plan[i].MbitPerSecond *= factor
	}
	scaled.Stops = slices.Clone(s.Stops)
	for i := range scaled.Stops {
		scaled.Stops[i].MbitPerSecond *= factor
	}
	return scaled
}

// MultiplyLoad returns a scenario with only the file sizes multiplied by factor.
func (s *Scenario) MultiplyLoad(factor float64) *Scenario {
	if factor == 1 { // A copy of 14 million files takes 1.3 GB.
		return new(*s)
	}
	return s.changeFiles(func(file *File) { file.SizeBytes = ScaleBytes(file.SizeBytes, factor) })
}

// ScaleBytes returns byteCount multiplied by factor and rounded. A positive count stays within 1 to MaxBytes.
func ScaleBytes(byteCount int64, factor float64) int64 {
	if byteCount == 0 {
		return 0
	}
	return int64(min(max(math.Round(float64(byteCount)*factor), 1), float64(MaxBytes)))
}

// LimitOfferedDays returns a scenario without the files that are offered after dayCount days.
// A dayCount of 0 keeps every file.
func (s *Scenario) LimitOfferedDays(dayCount float64) *Scenario {
	limited := *s
	if index := slices.IndexFunc(s.Files, func(file File) bool { return file.TimeSeconds >= dayCount*Day }); dayCount > 0 && index >= 0 {
		limited.Files = slices.Clip(s.Files[:index])
	}
	return &limited
}

// MergeSmallFiles returns a scenario with the same bytes in fewer files, which simulates faster.
// Consecutive files below thresholdBytes of one station, priority, loss tolerance and ratio are merged
// until they reach it, and are offered at the time of the last. Urgent and growing files are not merged.
func (s *Scenario) MergeSmallFiles(thresholdBytes int64) *Scenario {
	if thresholdBytes == 0 {
		return new(*s)
	}
	type class struct {
		station          int
		priority         Priority
		lossTolerance    int
		compressionRatio float64
	}
	getClass := func(file File) class {
		return class{file.Station, file.Priority, file.LossTolerance, file.CompressionRatio}
	}
	isSmall := func(file File) bool {
		return file.SizeBytes < thresholdBytes && file.Priority != PriorityUrgent && file.GrowthSeconds == 0
	}

	lastIndexes := map[class]int{}
	for index, file := range s.Files {
		if isSmall(file) {
			lastIndexes[getClass(file)] = index
		}
	}
	merged := *s
	merged.Files = nil
	pendingBytes := map[class]int64{}
	for index, file := range s.Files {
		if isSmall(file) {
			key := getClass(file)
			pendingBytes[key] += file.SizeBytes
			if pendingBytes[key] < thresholdBytes && index != lastIndexes[key] {
				continue
			}
			file.SizeBytes, pendingBytes[key] = pendingBytes[key], 0
		}
		merged.Files = append(merged.Files, file)
	}
	return &merged
}

// MarkBulkFiles returns a scenario in which share of the normal files, spread evenly and chosen without
// regard to size, are bulk files.
func (s *Scenario) MarkBulkFiles(share float64) *Scenario {
	dueCount := 0.0
	return s.changeFiles(func(file *File) {
		if file.Priority != PriorityNormal {
			return
		}
		dueCount += share
		if dueCount >= 1 {
			file.Priority = PriorityBulk
			dueCount--
		}
	})
}

// ReplaceLossTolerance returns a scenario in which every file has lossTolerance.
func (s *Scenario) ReplaceLossTolerance(lossTolerance int) *Scenario {
	return s.changeFiles(func(file *File) { file.LossTolerance = lossTolerance })
}

// changeFiles returns a scenario with copies of the files, to each of which changeFile has been applied.
func (s *Scenario) changeFiles(changeFile func(*File)) *Scenario {
	changed := *s
	changed.Files = slices.Clone(s.Files)
	for i := range changed.Files {
		changeFile(&changed.Files[i])
	}
	return &changed
}
