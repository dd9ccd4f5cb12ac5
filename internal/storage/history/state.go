package history

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"courier/internal/format/manifest"

	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

const (
	// A start that reads many entries updates the table whenever it has startFactor times the usual number in memory.
	startFactor = 16
)

// obsoleteSuffixes name the caches of releases up to 0.4.0, which rebuild them after a rollback.
var obsoleteSuffixes = []string{".summary", ".table0", ".table1", ".table2", ".table3", ".table4", ".table5"}

// A state is the open files of a history and their index. A repair replaces it as a whole.
type state struct {
	options  Options
	replicas []*replica
	index    *index
}

// resumeState reads the table's checkpoint and the entries that follow it. It fails if that is
// not enough to make the replicas equal and intact.
func resumeState(options Options) (*state, error) {
	t := &table{fileSystem: options.FS, logPath: options.Paths[0]}
	covered, err := t.load()
	if err == nil && len(covered.anchors) > 0 && len(covered.anchors) != len(options.Paths) {
		err = errors.New("the version table lacks an anchor for each replica")
	}
	if err != nil {
		t.close()
		return nil, err
	}
	return loadState(options, newIndex(t, covered))
}

// rebuildState discards the table, which must be closed, and reads every replica in full.
func rebuildState(options Options) (s *state, err error) {
	t := &table{fileSystem: options.FS, logPath: options.Paths[0]}
	if err = t.remove(); err == nil {
		s, err = loadState(options, newIndex(t, checkpoint{summary: newSummary()}))
	}
	if err != nil {
		return nil, fmt.Errorf("open history: %w", err)
	}
	return s, nil
}

// removeDurably ensures that no cache outlives a rewrite of a replica.
func removeDurably(fileSystem vfs.FS, path string) error {
	if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(fileSystem.Remove(path), fileSystem.SyncDirectory(filepath.Dir(path)))
}

// loadState takes ownership of x.
func loadState(options Options, x *index) (*state, error) {
	s := &state{options: options, index: x}
	for i, path := range options.Paths {
		s.replicas = append(s.replicas, &replica{path: path})
		if len(x.anchors) > 0 {
			s.replicas[i].last = x.anchors[i]
		}
	}
	var err error
	for _, suffix := range obsoleteSuffixes {
		err = errors.Join(err, removeDurably(options.FS, options.Paths[0]+suffix))
	}
	if err == nil {
		err = restoreReplicas(options, s.replicas)
	}
	if err == nil {
		err = s.indexTail()
	}
	if err != nil {
		return nil, errors.Join(err, s.closeFiles())
	}
	return s, nil
}

// indexTail adds the entries that the table lacks.
func (s *state) indexTail() error {
	for _, r := range s.replicas {
		r.ids = manifest.IDTable[recordTypes]{}
	}
	s.index.log = s.replicas[0].log
	hasSpace := s.index.log.Sync() == nil // a repair on a full disk leaves entries queued
	return s.replicas[0].scanTail(func(offset int64, record []byte) error {
		entry, err := DecodeEntry(record)
		if err == nil {
			err = s.index.addEntry(&entry, func() (int64, error) { return offset, nil })
		}
		if err != nil || !hasSpace || s.index.countRecent() < startFactor*s.options.recentRows {
			return err
		}
		if hasSpace = s.index.table.hasRoom(s.index.countRecent()); !hasSpace {
			return nil
		}
		u := s.index.planUpdate([]anchor{{offset, entry.ID}}, offset+recordlog.FrameBytes+int64(len(record)))
		if err := s.index.table.apply(u); err != nil {
			hasSpace = false
			return ignoreNoSpace(err)
		}
		s.index.finishUpdate(u)
		return nil
	})
}

// isUpdateDue also holds after a start that has left a checkpoint from which the next cannot resume.
func (s *state) isUpdateDue() bool {
	return s.index.countRecent() >= s.options.recentRows || len(s.index.anchors) > 0 && len(s.index.anchors) < len(s.replicas)
}

func (s *state) listAnchors() (anchors []anchor) {
	for _, r := range s.replicas {
		anchors = append(anchors, r.last)
	}
	return anchors
}

func (s *state) syncReplicas() error {
	var group errgroup.Group
	for _, r := range s.replicas {
		group.Go(r.log.Sync)
	}
	return group.Wait()
}

func (s *state) closeFiles() (err error) {
	s.index.table.close()
	for _, r := range s.replicas {
		if r.log != nil {
			err = errors.Join(err, r.log.Close())
		}
	}
	return err
}
