package node

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

var archiveTimesFormat = recordlog.Format{Name: "archive times", Version: 1}

// archiveTimeResolutionSeconds lets consecutive files share one archivedRange.
const archiveTimeResolutionSeconds = 60

// archiveTimes records, for each archived file, the time of the first [custody.Archival] that listed it
// here. It is safe for concurrent use.
type archiveTimes struct {
	fileSystem vfs.FS
	path       string
	log        *recordlog.Log // nil until a file is archived; guarded by Node.flushMutex, as is logged
	logged     custody.IDSet

	mutex       sync.Mutex
	rangesByRun map[manifest.FileID][]archivedRange // ascending; a key has no Sequence
}

type archivedRange struct {
	firstSequence, lastSequence uint32
	time                        fleet.Time
}

func (t *archiveTimes) openLog() (err error) {
	t.rangesByRun = map[manifest.FileID][]archivedRange{}
	t.log, _, err = recordlog.Open(t.fileSystem, t.path, archiveTimesFormat, func(_ int64, record []byte) error {
		d := wire.NewDecoder(record)
		t.indexFiles(fleet.Time(d.ReadVarint()), custody.ReadIDSet(d))
		return d.Finish()
	})
	if errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err) {
		return nil
	}
	return err
}

// addStatement does no I/O unless statement has new files or an earlier call has failed.
func (t *archiveTimes) addStatement(statement custody.Archival) (err error) {
	added := statement.Archived.Subtract(t.logged)
	if t.log == nil {
		if added.IsEmpty() {
			return nil
		}
		if err := recordlog.Create(t.fileSystem, t.path, archiveTimesFormat); err != nil {
			return err
		}
		if t.log, _, err = recordlog.Open(t.fileSystem, t.path, archiveTimesFormat, nil); err != nil {
			return err
		}
	}
	if !added.IsEmpty() {
		if _, err := t.log.Append(custody.AppendIDSet(wire.AppendVarint(nil, statement.Time), added)); err != nil {
			return err
		}
		t.indexFiles(statement.Time, added)
	}
	return t.log.Sync()
}

func (t *archiveTimes) closeLog() error {
	if t.log == nil {
		return nil
	}
	return t.log.Close()
}

// findRange returns the index of the first range of the run of id that does not end before id.
func (t *archiveTimes) findRange(id manifest.FileID) (run manifest.FileID, index int) {
	run = manifest.FileID{Station: id.Station, Epoch: id.Epoch}
	index, _ = slices.BinarySearchFunc(t.rangesByRun[run], id.Sequence, func(r archivedRange, sequence uint32) int { return cmp.Compare(r.lastSequence, sequence) })
	return run, index
}

func (t *archiveTimes) indexFiles(time fleet.Time, files custody.IDSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.logged = t.logged.Union(files)
	for first, last := range files.Ranges() {
		run, index := t.findRange(first)
		ranges := t.rangesByRun[run]
		if index > 0 && ranges[index-1].lastSequence+1 == first.Sequence &&
			ranges[index-1].time/archiveTimeResolutionSeconds == time/archiveTimeResolutionSeconds {
			ranges[index-1].lastSequence = last.Sequence
			ranges[index-1].time = time
		} else {
			t.rangesByRun[run] = slices.Insert(ranges, index, archivedRange{first.Sequence, last.Sequence, time})
		}
	}
}

// ReportArchival publishes the results of this base's hook. One without files only says whether there is a hook.
func (n *Node) ReportArchival(statement custody.Archival) {
	n.WithState(func(s *State) {
		s.Ledger.PublishArchival(statement)
		if s.ownArchival.HasHook = statement.HasHook; !statement.Archived.IsEmpty() || !statement.Exempt.IsEmpty() {
			s.ownArchival = statement
		}
	})
}

// GetArchival returns [custody.Ledger.GetArchival].
func (n *Node) GetArchival() (archival custody.Archival) {
	n.WithState(func(s *State) { archival = s.Ledger.GetArchival() })
	return archival
}

// ListUnarchived returns [custody.Ledger.ListUnarchived].
func (n *Node) ListUnarchived() (files custody.IDSet) {
	n.WithState(func(s *State) { files = s.Ledger.ListUnarchived() })
	return files
}

// GetArchivedAt returns a time by which a file was archived, or 0. archival is a result of [Node.GetArchival].
func (n *Node) GetArchivedAt(archival custody.Archival, id manifest.FileID) fleet.Time {
	if !archival.Archived.Contains(id) {
		return 0
	}
	t := &n.archiveTimes
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if run, index := t.findRange(id); index < len(t.rangesByRun[run]) && t.rangesByRun[run][index].firstSequence <= id.Sequence {
		return t.rangesByRun[run][index].time
	}
	return archival.Time
}
