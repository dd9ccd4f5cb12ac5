package history

import (
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"
)

// A state is the open files of a history and their index. A repair replaces it as a whole.
type state struct {
	replicas []*replica
	summary  *summary
	index    *index
}

// resumeState reads the summary and the entries that follow it. It fails if that is not enough to
// make the replicas equal and intact.
func resumeState(options Options) (*state, error) {
	s := &state{summary: newSummary(options)}
	err := s.summary.openFile(len(options.Paths))
	if err == nil {
		err = s.loadFiles(options)
	}
	if err != nil {
		return nil, errors.Join(err, s.closeFiles())
	}
	return s, nil
}

// rebuildState discards the summary and reads every replica in full.
func rebuildState(options Options) (*state, error) {
	s := &state{summary: newSummary(options)}
	err := s.summary.removeFile()
	if err == nil {
		err = s.loadFiles(options)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open history: %w", err), s.closeFiles())
	}
	return s, nil
}

func (s *state) loadFiles(options Options) error {
	for _, path := range options.Paths {
		s.replicas = append(s.replicas, &replica{path: path})
	}
	for i, last := range s.summary.anchors {
		s.replicas[i].last = last
	}
	if err := restoreReplicas(options, s.replicas); err != nil {
		return err
	}
	for _, r := range s.replicas {
		r.ids = idTable{}
	}
	first := s.replicas[0]
	s.index = newIndex(first.log, s.summary.rowCount+first.recordCount)
	if err := s.summary.replayChanges(s.index); err != nil {
		return err
	}
	err := first.scanTail(func(offset int64, record []byte) error {
		entry, err := DecodeEntry(record)
		if err != nil {
			return err
		}
		if s.index.openBlock.rowCount == options.blockRows {
			s.index.closeBlock(nil)
		}
		return s.index.addEntry(&entry, func() (int64, error) { return offset, nil })
	})
	if len(s.index.fullBlocks) > 0 {
		s.index.closeBlock(s.listAnchors())
	}
	return err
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
	if s.summary.log != nil {
		err = s.summary.log.Close()
	}
	for _, r := range s.replicas {
		if r.log != nil {
			err = errors.Join(err, r.log.Close())
		}
	}
	return err
}
