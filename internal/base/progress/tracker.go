// Package progress finds the accepted files that have stopped progressing despite contacts. It looks
// only at results, so it also detects causes that no other warning knows.
package progress

import (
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
	// Level rises with progress. Only a new maximum counts, so pieces that are dropped and sent again do not.
	Level uint16
	// IsInTransit reports that relays carry enough pieces, so that the station's contacts need not help.
	IsInTransit bool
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

// Tracker is the last progress of each pending file. It is immutable, and the zero value is empty.
type Tracker struct {
	// contactSeconds is a clock that advances only at contacts.
	contactSeconds int64
	observedAt     fleet.Time
	files          map[manifest.FileID]fileProgress
	stations       map[fleet.NodeID]Station
}

// ObserveContact returns the tracker after a contact. files lists all pending files.
func (t *Tracker) ObserveContact(now fleet.Time, files []File, stations map[fleet.NodeID]Station) *Tracker {
	next := &Tracker{
		contactSeconds: t.contactSeconds + int64(min(max(now-t.observedAt, 0), maxContactGapSeconds)),
		observedAt:     now,
		files:          make(map[manifest.FileID]fileProgress, len(files)),
		stations:       stations,
	}
	hasProgressed, hasReported := map[fleet.NodeID]bool{}, map[fleet.NodeID]bool{}
	for id, previous := range t.stations {
		hasProgressed[id] = stations[id].DeliveredCount != previous.DeliveredCount
		hasReported[id] = stations[id].Report != previous.Report
	}
	for _, file := range files {
		if file.Level > t.files[file.ID].level {
			hasProgressed[file.ID.Station] = true
		}
	}
	for _, file := range files {
		last, isKnown := t.files[file.ID]
		switch {
		case !isKnown || file.Level > last.level:
			last = fileProgress{level: file.Level, contactSeconds: next.contactSeconds, time: now}
		case file.IsInTransit || hasProgressed[file.ID.Station]:
			last.idleReportCount = 0
		case hasReported[file.ID.Station]:
			last.idleReportCount = min(last.idleReportCount+1, maxIdleReportCount)
		}
		next.files[file.ID] = last
	}
	return next
}

// FindStall returns the time of a file's last progress, and whether the file is stalled: contacts have
// gone on for longer than timeout since then, or its station has had contacts that moved nothing.
func (t *Tracker) FindStall(id manifest.FileID, timeout time.Duration) (since fleet.Time, isStalled bool) {
	last, isKnown := t.files[id]
	hasTimedOut := t.contactSeconds-last.contactSeconds >= int64(timeout.Seconds())
	return last.time, isKnown && (hasTimedOut || last.idleReportCount >= maxIdleReportCount)
}

// CountFiles returns the number of pending files at the last contact.
func (t *Tracker) CountFiles() int { return len(t.files) }
