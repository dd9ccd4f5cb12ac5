package history

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"courier/internal/format/manifest"

	"courier/internal/storage/vfs"
)

const (
	// A start that reads many entries writes a table whenever it has startFactor times the usual number in memory.
	startFactor = 16
	// obsoleteSummarySuffix names the cache of release 0.1.0.
	obsoleteSummarySuffix = ".summary"
)

// A state is the open files of a history and their index. A repair replaces it as a whole.
type state struct {
	options  Options
	replicas []*replica
	index    *index
}

func (o *Options) getTablePath(level int) string { return fmt.Sprintf("%s.table%d", o.Paths[0], level) }

// resumeState reads the trailers of the tables and the entries that follow them. It fails if that is
// not enough to make the replicas equal and intact.
func resumeState(options Options) (*state, error) {
	tables, err := openTables(options)
	if err != nil {
		return nil, errors.Join(err, closeTables(tables))
	}
	return loadState(options, tables)
}

// rebuildState discards the tables and reads every replica in full.
func rebuildState(options Options) (s *state, err error) {
	for level := range levelCount {
		err = errors.Join(err, removeDurably(options.FS, options.getTablePath(level)))
	}
	if err == nil {
		s, err = loadState(options, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("open history: %w", err)
	}
	return s, nil
}

// openTables returns the tables that continue each other from the first entry on, also after an error.
// It removes the others, which an interrupted merge has left.
func openTables(options Options) (tables []*table, err error) {
	for level := levelCount - 1; level >= 0 && err == nil; level-- {
		t := &table{level: level, path: options.getTablePath(level)}
		_, last := getTablesEnd(tables)
		switch err = t.openFile(options.FS); {
		case errors.Is(err, fs.ErrNotExist):
			err = nil
		case err == nil && t.previous == last:
			tables = append(tables, t)
		case err == nil:
			err = errors.Join(t.file.Close(), removeDurably(options.FS, t.path))
		}
	}
	if err == nil && len(tables) > 0 && len(tables[len(tables)-1].anchors) != len(options.Paths) {
		err = errors.New("the newest table lacks an anchor for each replica")
	}
	return tables, err
}

// removeDurably ensures that no table outlives a rewrite of a replica.
func removeDurably(fileSystem vfs.FS, path string) error {
	if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(fileSystem.Remove(path), fileSystem.SyncDirectory(filepath.Dir(path)))
}

// loadState takes ownership of tables.
func loadState(options Options, tables []*table) (*state, error) {
	s := &state{options: options, index: newIndex(tables)}
	for i, path := range options.Paths {
		s.replicas = append(s.replicas, &replica{path: path})
		if len(tables) > 0 {
			s.replicas[i].last = tables[len(tables)-1].anchors[i]
		}
	}
	err := removeDurably(options.FS, options.Paths[0]+obsoleteSummarySuffix)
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

// indexTail adds the entries that the tables lack.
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
		if err != nil || !hasSpace || s.index.recentIDs.Len() < startFactor*s.options.recentRows {
			return err
		}
		m := s.planMerge([]anchor{{offset, entry.ID}})
		if err := m.writeOutput(func() bool { return true }); err != nil {
			hasSpace = false
			return ignoreNoSpace(err)
		}
		m.installOutput()
		return m.removeInputs()
	})
}

// isMergeDue also holds after a start that has left a table from which the next cannot resume.
func (s *state) isMergeDue() bool {
	tables := s.index.tables
	return s.index.recentIDs.Len() >= s.options.recentRows || len(tables) > 0 && len(tables[len(tables)-1].anchors) < len(s.replicas)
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
	err = closeTables(s.index.tables)
	for _, r := range s.replicas {
		if r.log != nil {
			err = errors.Join(err, r.log.Close())
		}
	}
	return err
}
