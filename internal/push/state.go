package push

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// StateFileName is in the node directory itself, so that a replaced store cannot undo it.
const StateFileName = "push.state"

var stateFormat = recordlog.Format{Name: "push-state", Version: 1}

// savedState is what a node has done with its pushes. A published value is immutable.
type savedState struct {
	// Processed has the ID of every push that the node has applied or refused.
	Processed []string `json:"processed,omitempty"`
	// SequenceByPath has the newest push that has written each path of the inbox, in the form of encodePath.
	SequenceByPath map[string]uint32 `json:"sequence_by_path,omitempty"`
	FilesSequence  uint32            `json:"files_sequence,omitempty"`
	ConfigSequence uint32            `json:"config_sequence,omitempty"`
	FailedSequence uint32            `json:"failed_sequence,omitempty"`
	Failure        string            `json:"failure,omitempty"`
	// NewestSequenceAtFailure is the newest push that was pending at the last refusal. Only a later one
	// clears Failure, so that the pushes that were queued behind a refused one do not hide it from the base.
	NewestSequenceAtFailure uint32 `json:"newest_sequence_at_failure,omitempty"`

	// Install lists the files that are staged, and not all in the inbox yet.
	Install *arrival `json:"install,omitempty"`
	// PendingHooks lists the files for which the inbox hook has not succeeded yet.
	PendingHooks []arrival    `json:"pending_hooks,omitempty"`
	Trial        *configTrial `json:"trial,omitempty"`
}

// arrival is the files of one push.
type arrival struct {
	Push     string `json:"push"`
	Sequence uint32 `json:"sequence"`
	// Paths need not be UTF-8.
	Paths [][]byte `json:"paths"`
}

func (s *savedState) hasProcessed(id manifest.FileID) bool {
	return slices.Contains(s.Processed, id.String())
}

// encodePath returns path as ASCII, which JSON keeps unchanged, with a final slash.
func encodePath(path string) string { return (&url.URL{Path: path + "/"}).EscapedPath() }

// isSuperseded reports whether a push after sequence has written path, a path below it, or a file in
// the place of one of its directories.
func (s *savedState) isSuperseded(path string, sequence uint32) bool {
	if sequence >= s.FilesSequence {
		return false
	}
	path = encodePath(path)
	for other, otherSequence := range s.SequenceByPath {
		if otherSequence > sequence && (strings.HasPrefix(path, other) || strings.HasPrefix(other, path)) {
			return true
		}
	}
	return false
}

// markProcessed records a push. failure is empty unless the node refuses it.
func (s *savedState) markProcessed(id manifest.FileID, failure string) {
	s.Processed = append(s.Processed, id.String())
	if failure != "" {
		s.FailedSequence, s.Failure = id.Sequence, failure
	} else if id.Sequence > s.NewestSequenceAtFailure {
		s.FailedSequence, s.Failure = 0, ""
	}
}

func (s *savedState) getOutcome() custody.PushOutcome {
	outcome := custody.PushOutcome{
		FilesSequence: s.FilesSequence, ConfigSequence: s.ConfigSequence,
		FailedSequence: s.FailedSequence, Failure: s.Failure[:min(len(s.Failure), custody.MaxPushFailureBytes)],
	}
	if s.Trial != nil {
		outcome.TrialSequence = s.Trial.Sequence
	}
	return outcome
}

// StateFile keeps a node from applying a push twice, or an older one after a newer one. It is safe for
// concurrent use.
type StateFile struct {
	fileSystem vfs.FS
	directory  string
	// loadErr is set if the file cannot be read. The node then applies no push, because any could be a replay.
	loadErr error

	updateMutex sync.Mutex
	current     atomic.Pointer[savedState]
}

// LoadState reads the state in a node directory, which the caller has locked.
func LoadState(fileSystem vfs.FS, directory string) *StateFile {
	f := &StateFile{fileSystem: fileSystem, directory: directory}
	var state *savedState
	log, _, err := recordlog.Open(fileSystem, f.getPath(), stateFormat, func(_ int64, record []byte) error {
		return json.Unmarshal(record, &state)
	})
	if err == nil {
		err = log.Close()
	}
	if state == nil {
		state = &savedState{}
		if !errors.Is(err, fs.ErrNotExist) {
			f.loadErr = fmt.Errorf("%s has no readable state: %w", f.getPath(), errors.Join(recordlog.ErrDamaged, err))
		}
	}
	f.current.Store(state)
	return f
}

func (f *StateFile) getPath() string { return filepath.Join(f.directory, StateFileName) }

// get returns the durable state. It does not block.
func (f *StateFile) get() *savedState { return f.current.Load() }

// update durably applies change to a copy of the state.
func (f *StateFile) update(change func(*savedState)) error {
	if f.loadErr != nil {
		return f.loadErr
	}
	f.updateMutex.Lock()
	defer f.updateMutex.Unlock()
	state := *f.get()
	state.Processed, state.PendingHooks = slices.Clone(state.Processed), slices.Clone(state.PendingHooks)
	state.SequenceByPath = maps.Collect(maps.All(state.SequenceByPath))
	change(&state)
	record, err := json.Marshal(state)
	if err != nil {
		return err
	}
	err = recordlog.Write(f.fileSystem, f.getPath(), stateFormat, func(appendRecord recordlog.AppendFunc) (err error) {
		for range 2 { // the second copy survives a flipped bit in the first
			_, err = appendRecord(record)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("save %s: %w", f.getPath(), err)
	}
	f.current.Store(&state)
	return nil
}
