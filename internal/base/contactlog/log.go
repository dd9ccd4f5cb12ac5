// Package contactlog keeps the contacts of the whole fleet at the base.
//
// A node's gossiped profile has only its latest visits. The log collects them into one file for each
// day, which docs/formats/base.md describes. Nothing but reports reads it.
package contactlog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

const (
	secondsPerDay = 24 * 3600
	// maxDayCount is the number of files that the log keeps.
	maxDayCount = 400
	// The log ignores visits that are older than maxAgeDays or over a day in the future, and a node's
	// visits beyond maxDailyRecordCount, so that a faulty node cannot fill the disk.
	maxAgeDays          = 90
	maxDailyRecordCount = 2000

	fileNameLayout = time.DateOnly + ".log"
)

var logFormat = recordlog.Format{Name: "contacts", Version: 1}

// entry is one node's report of a contact.
type entry struct {
	author fleet.NodeID
	custody.Visit
}

type entryKey struct {
	author, peer fleet.NodeID
	start        fleet.Time
}

func (e entry) getKey() entryKey { return entryKey{e.author, e.Peer, e.Start} }

// supersedes reports whether e says more about a contact than previous, which may be the zero entry.
func (e entry) supersedes(previous entry) bool {
	return e.DurationSeconds > previous.DurationSeconds || e.DurationSeconds == previous.DurationSeconds && e.LinkBytes > previous.LinkBytes
}

func (e entry) encode() []byte {
	b := wire.AppendUint32(wire.AppendUint32(nil, e.author), e.Peer)
	b = wire.AppendUvarint(wire.AppendVarint(b, e.Start), e.DurationSeconds)
	return wire.AppendBool(wire.AppendSize(b, e.LinkBytes), e.IsCut)
}

func decodeEntry(record []byte) (entry, error) {
	d := wire.NewDecoder(record)
	e := entry{fleet.NodeID(d.ReadUint32()), custody.Visit{
		Peer: fleet.NodeID(d.ReadUint32()), Start: fleet.Time(d.ReadVarint()), DurationSeconds: d.ReadInt(), LinkBytes: d.ReadSize(), IsCut: d.ReadBool(),
	}}
	return e, d.Finish()
}

// Log is the contact log in one directory. It is safe for concurrent use.
type Log struct {
	fileSystem vfs.FS
	directory  string

	mutex sync.Mutex // guards logged and the files
	// logged has the profile of each node whose visits are all in the files.
	logged map[fleet.NodeID]*custody.Profile
}

// New returns the log in directory, which is created with the first entry.
func New(fileSystem vfs.FS, directory string) *Log {
	return &Log{fileSystem: fileSystem, directory: directory}
}

// AddProfiles durably logs the visits in profiles that are new. It retains the map. It does no I/O
// if it has nothing to add to the profiles of the previous successful call.
func (l *Log) AddProfiles(profiles map[fleet.NodeID]*custody.Profile, now fleet.Time) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entriesByDay := map[fleet.Time][]entry{}
	for author, profile := range profiles {
		for _, e := range listNewEntries(author, profile, l.logged[author]) {
			// An entry is in the file of each day that it overlaps.
			first, last := max(e.Start, now-maxAgeDays*secondsPerDay, 0), min(e.End(), now+secondsPerDay)
			for day := first - first%secondsPerDay; day <= last; day += secondsPerDay {
				entriesByDay[day] = append(entriesByDay[day], e)
			}
		}
	}
	for day, entries := range entriesByDay {
		if err := l.appendEntries(day, entries); err != nil {
			return fmt.Errorf("log the contacts of %s: %w", day.UTC().Format(time.DateOnly), err)
		}
	}
	l.logged = profiles
	return nil
}

// listNewEntries returns the visits of profile that previous, which may be nil, lacks. A visit that has
// not ended has lasted until the time of its profile.
func listNewEntries(author fleet.NodeID, profile, previous *custody.Profile) (entries []entry) {
	if profile == previous {
		return nil
	}
	isLogged := map[custody.Visit]bool{}
	if previous != nil {
		for _, visit := range previous.Visits {
			isLogged[visit] = true
		}
	}
	for _, visit := range profile.Visits {
		end := visit.End()
		if visit.LinkBytes == 0 {
			end = profile.Time
		}
		visit.DurationSeconds = int(min(max(end-visit.Start, 0), maxDayCount*secondsPerDay))
		if e := (entry{author, visit}); !isLogged[visit] && visit.Peer != author && e.supersedes(entry{}) {
			entries = append(entries, e)
		}
	}
	return entries
}

func (l *Log) locateDay(day fleet.Time) string {
	return filepath.Join(l.directory, day.UTC().Format(fileNameLayout))
}

// dayFile is the open file of one day.
type dayFile struct {
	*recordlog.Log
	entries      map[entryKey]entry
	recordCounts map[fleet.NodeID]int
}

// openDay skips damaged records: the log is statistics, and gossip may bring them again.
func (l *Log) openDay(day fleet.Time) (file dayFile, err error) {
	file = dayFile{entries: map[entryKey]entry{}, recordCounts: map[fleet.NodeID]int{}}
	file.Log, _, err = recordlog.Open(l.fileSystem, l.locateDay(day), logFormat, func(_ int64, record []byte) error {
		e, err := decodeEntry(record)
		file.entries[e.getKey()] = e
		file.recordCounts[e.author]++
		return err
	})
	return file, err
}

func (l *Log) appendEntries(day fleet.Time, entries []entry) (err error) {
	if _, err := l.fileSystem.Stat(l.locateDay(day)); errors.Is(err, fs.ErrNotExist) {
		if err := l.createDay(day); err != nil {
			return err
		}
	}
	file, err := l.openDay(day)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for _, e := range entries {
		if !e.supersedes(file.entries[e.getKey()]) || file.recordCounts[e.author] >= maxDailyRecordCount {
			continue
		}
		file.recordCounts[e.author]++
		if _, err := file.Append(e.encode()); err != nil {
			return err
		}
	}
	return file.Sync()
}

// createDay removes the oldest files to make room for a new one.
func (l *Log) createDay(day fleet.Time) error {
	if err := vfs.MkdirAllSynced(l.fileSystem, l.directory, 0o700); err != nil {
		return err
	}
	days, err := l.listDays()
	if err != nil {
		return err
	}
	for ; len(days) >= maxDayCount; days = days[1:] {
		if err := l.fileSystem.Remove(l.locateDay(days[0])); err != nil {
			return err
		}
	}
	return recordlog.Create(l.fileSystem, l.locateDay(day), logFormat)
}

// listDays returns the start of each day that has a file, in ascending order.
func (l *Log) listDays() (days []fleet.Time, err error) {
	files, err := l.fileSystem.ReadDir(l.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if day, err := time.Parse(fileNameLayout, file.Name()); err == nil {
			days = append(days, fleet.ConvertTime(day))
		}
	}
	return days, err
}
