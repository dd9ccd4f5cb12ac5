// Package progress finds the accepted files that have stopped progressing despite contacts. It looks
// only at results, so it also detects causes that no other warning knows.
package progress

import (
	"math"
	"slices"
	"sort"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

const (
	// maxContactGapSeconds is the most that the time between two contacts adds to a file's wait, so
	// that neither a blackout nor a step of the clock counts as a stall.
	maxContactGapSeconds = 24 * 3600
	// maxIdleReportCount is the number of consecutive reports from a station, without progress of any
	// of its files, after which the files that need the station are stalled.
	maxIdleReportCount = 5
)

// File is the state of a pending file after a contact.
type File struct {
	ID manifest.FileID
	// FollowerCount more files have the next IDs and the same state.
	FollowerCount uint32
	// Level rises with progress. Only a new maximum counts, so pieces that are dropped and sent again do not.
	Level uint16
	// IsInTransit reports that relays carry enough pieces, so that the station's contacts need not help.
	IsInTransit bool
}

// FileList collects files. Its size grows with the changes of state between consecutive IDs, and not with the files.
type FileList struct {
	Files       []File
	lastIndexes map[fleet.NodeID]int
}

// AddFile adds a file and its followers.
func (l *FileList) AddFile(file File) {
	if index, exists := l.lastIndexes[file.ID.Station]; exists {
		last := &l.Files[index]
		if file.ID == addToID(last.ID, last.FollowerCount+1) && file.Level == last.Level && file.IsInTransit == last.IsInTransit {
			last.FollowerCount += 1 + file.FollowerCount
			return
		}
	} else if l.lastIndexes == nil {
		l.lastIndexes = map[fleet.NodeID]int{}
	}
	l.lastIndexes[file.ID.Station], l.Files = len(l.Files), append(l.Files, file)
}

func addToID(id manifest.FileID, count uint32) manifest.FileID {
	id.Sequence += count
	return id
}

// Station is the state of a station after a contact.
type Station struct {
	// Report is replaced when news of a further contact of the station arrives.
	Report         *custody.Profile
	DeliveredCount int64
}

type fileProgress struct {
	level           uint16
	idleReportCount uint8
	// contactSeconds and time are the tracker's two clocks at the file's last progress.
	contactSeconds int64
	time           fleet.Time
}

// A fileRange is fileCount consecutive IDs.
type fileRange struct {
	first     manifest.FileID
	fileCount uint32
	fileProgress
}

// Tracker is the last progress of each pending file. It is immutable, and the zero value is empty.
type Tracker struct {
	// contactSeconds is a clock that advances only at contacts.
	contactSeconds int64
	observedAt     fleet.Time
	ranges         []fileRange // sorted
	stations       map[fleet.NodeID]Station
}

// ObserveContact returns the tracker after a contact. files lists all pending files.
func (t *Tracker) ObserveContact(now fleet.Time, files []File, stations map[fleet.NodeID]Station) *Tracker {
	next := &Tracker{
		contactSeconds: t.contactSeconds + int64(min(max(now-t.observedAt, 0), maxContactGapSeconds)),
		observedAt:     now,
		stations:       stations,
	}
	hasProgressed, hasReported := map[fleet.NodeID]bool{}, map[fleet.NodeID]bool{}
	for id, previous := range t.stations {
		hasProgressed[id] = stations[id].DeliveredCount != previous.DeliveredCount
		hasReported[id] = stations[id].Report != previous.Report
	}
	files = slices.SortedFunc(slices.Values(files), func(a, b File) int { return a.ID.Compare(b.ID) })
	t.visitFiles(files, func(file File, last fileProgress, _ bool) {
		if file.Level > last.level {
			hasProgressed[file.ID.Station] = true
		}
	})
	t.visitFiles(files, func(file File, last fileProgress, isKnown bool) {
		switch {
		case !isKnown || file.Level > last.level:
			last = fileProgress{level: file.Level, contactSeconds: next.contactSeconds, time: now}
		case file.IsInTransit || hasProgressed[file.ID.Station]:
			last.idleReportCount = 0
		case hasReported[file.ID.Station]:
			last.idleReportCount = min(last.idleReportCount+1, maxIdleReportCount)
		}
		next.appendRange(fileRange{file.ID, file.FollowerCount + 1, last})
	})
	return next
}

func (t *Tracker) appendRange(added fileRange) {
	if count := len(t.ranges); count > 0 {
		if last := &t.ranges[count-1]; addToID(last.first, last.fileCount) == added.first && last.fileProgress == added.fileProgress {
			last.fileCount += added.fileCount
			return
		}
	}
	t.ranges = append(t.ranges, added)
}

// findProgress also returns the number of IDs from id on that have the same results.
func (t *Tracker) findProgress(id manifest.FileID) (last fileProgress, isKnown bool, sameCount uint32) {
	index := sort.Search(len(t.ranges), func(index int) bool {
		return addToID(t.ranges[index].first, t.ranges[index].fileCount-1).Compare(id) >= 0
	})
	if index == len(t.ranges) {
		return last, false, math.MaxUint32
	}
	switch r := t.ranges[index]; {
	case r.first.Station != id.Station || r.first.Epoch != id.Epoch:
		return last, false, math.MaxUint32
	case r.first.Sequence > id.Sequence:
		return last, false, r.first.Sequence - id.Sequence
	default:
		return r.fileProgress, true, r.first.Sequence + r.fileCount - id.Sequence
	}
}

// visitFiles splits each of files where its last progress changes.
func (t *Tracker) visitFiles(files []File, visit func(file File, last fileProgress, isKnown bool)) {
	for _, file := range files {
		for remainingCount := file.FollowerCount + 1; remainingCount > 0; {
			last, isKnown, sameCount := t.findProgress(file.ID)
			count := min(sameCount, remainingCount)
			file.FollowerCount = count - 1
			visit(file, last, isKnown)
			file.ID, remainingCount = addToID(file.ID, count), remainingCount-count
		}
	}
}

// FindStall returns the time of a file's last progress, and whether the file is stalled: contacts have
// gone on for longer than timeout since then, or its station has had contacts that moved nothing.
func (t *Tracker) FindStall(id manifest.FileID, timeout time.Duration) (since fleet.Time, isStalled bool) {
	last, isKnown, _ := t.findProgress(id)
	hasTimedOut := t.contactSeconds-last.contactSeconds >= int64(timeout.Seconds())
	return last.time, isKnown && (hasTimedOut || last.idleReportCount >= maxIdleReportCount)
}

// CountFiles returns the number of pending files at the last contact.
func (t *Tracker) CountFiles() (fileCount int) {
	for _, r := range t.ranges {
		fileCount += int(r.fileCount)
	}
	return fileCount
}

// CountAlike returns the number of IDs from id on that have the same result of [Tracker.FindStall].
func (t *Tracker) CountAlike(id manifest.FileID) int {
	_, _, sameCount := t.findProgress(id)
	return int(min(sameCount, math.MaxInt32))
}
