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
	// Fleet is the fingerprint of the fleet to which the sequence numbers and History belong, or "" if unknown.
	Fleet string `json:"fleet,omitempty"`
	// Processed has the ID of every push that the node has applied or refused.
	Processed []string `json:"processed,omitempty"`
	// FormerFleetCount is the length of Processed at the last move to another fleet.
	FormerFleetCount int `json:"former_fleet_count,omitempty"`
	// FailureByPush has the reason for each processed push that the node has refused or rolled back.
	FailureByPush map[string]string `json:"failure_by_push,omitempty"`
	// SequenceByPath and TimestampByPath have the newest push that has written each path of the inbox, in
	// the form of encodePath.
	SequenceByPath  map[string]uint32 `json:"sequence_by_path,omitempty"`
	TimestampByPath map[string]int64  `json:"timestamp_by_path,omitempty"`
	FilesSequence   uint32            `json:"files_sequence,omitempty"`
	FilesTimestamp  int64             `json:"files_timestamp,omitempty"`
	ConfigSequence  uint32            `json:"config_sequence,omitempty"`
	ConfigTimestamp int64             `json:"config_timestamp,omitempty"`
	// OriginByKey has the newest push that has set each key of the settings, and each watch.
	OriginByKey map[string]origin `json:"origin_by_key,omitempty"`
	// FailedSequence and Failure are the latest failure, for as long as the node warns of it.
	FailedSequence uint32 `json:"failed_sequence,omitempty"`
	Failure        string `json:"failure,omitempty"`
	// NewestSequenceAtFailure is the newest push that was pending at that failure, or 0 until
	// [Service.pinFailure] has run. Only a later push clears Failure.
	NewestSequenceAtFailure uint32 `json:"newest_sequence_at_failure,omitempty"`

	// Install lists the files that are staged, and not all in the inbox yet.
	Install *arrival `json:"install,omitempty"`
	// PendingHooks lists the files for which the inbox hook has not succeeded yet.
	PendingHooks []arrival `json:"pending_hooks,omitempty"`
	Trial        *trial    `json:"trial,omitempty"`
	// FallbackSettings has the parts of the enrollment's settings that later ones set again, newest first.
	FallbackSettings []trial `json:"fallback_settings,omitempty"`
	// WaitTimers has the wait for each push that blocks a complete one or lacks space.
	WaitTimers map[string]waitTimer `json:"wait_timers,omitempty"`

	LogReply *logReply `json:"log_reply,omitempty"`

	// History has the base's newest pushes, in the order of [custody.ComparePushIDs].
	History []*sentPush `json:"history,omitempty"`
}

// origin identifies the push that has brought files, settings or a binary.
type origin struct {
	Push     string `json:"push"`
	Sequence uint32 `json:"sequence"`
	// Timestamp is [bundle.Draft.Timestamp]. It is 0 if release 0.2.0 has processed the push.
	Timestamp int64 `json:"timestamp,omitempty"`
}

// isOlderThan reports whether the push with timestamp and sequence takes precedence over o.
func (o origin) isOlderThan(timestamp int64, sequence uint32) bool {
	if o.Timestamp == 0 || timestamp == 0 || o.Timestamp == timestamp {
		return o.Sequence < sequence
	}
	return o.Timestamp < timestamp
}

// arrival is the files of one push.
type arrival struct {
	origin
	// Paths need not be UTF-8.
	Paths [][]byte `json:"paths"`
	// NeedsBinary is set until the hook has taken a binary from a push that must bring one.
	NeedsBinary bool `json:"needs_binary,omitempty"`
	// IsInitial is set for a push from the enrollment or a replay, which may be older than the installed release.
	IsInitial bool `json:"is_initial,omitempty"`
	// HookStartCount counts the interrupted attempts of the hook, and is maxHookStarts after a complete one.
	HookStartCount int `json:"hook_start_count,omitempty"`
}

func (s *savedState) hasProcessed(id manifest.FileID) bool {
	return slices.Contains(s.Processed, id.String())
}

// encodePath returns path as ASCII, which JSON keeps unchanged, with a final slash.
func encodePath(path string) string { return (&url.URL{Path: path + "/"}).EscapedPath() }

// isSuperseded reports whether a push after source has written path, a path below it, or a file in
// the place of one of its directories.
func (s *savedState) isSuperseded(path string, source origin) bool {
	if source.Sequence >= s.FilesSequence && source.Timestamp >= s.FilesTimestamp {
		return false
	}
	path = encodePath(path)
	for other, otherSequence := range s.SequenceByPath {
		if source.isOlderThan(s.TimestampByPath[other], otherSequence) && (strings.HasPrefix(path, other) || strings.HasPrefix(other, path)) {
			return true
		}
	}
	return false
}

// markProcessed records a push. It ends the warning about an earlier failure, unless the push was queued
// behind that one.
func (s *savedState) markProcessed(id manifest.FileID) {
	s.Processed = append(s.Processed, id.String())
	delete(s.WaitTimers, waitForOrder+id.String())
	delete(s.WaitTimers, waitForSpace+id.String())
	if id.Sequence > s.NewestSequenceAtFailure {
		s.FailedSequence, s.Failure = 0, ""
	}
}

// markFailed records that the node has refused a processed push, or has rolled it back.
func (s *savedState) markFailed(source origin, failure string) {
	failure = failure[:min(len(failure), custody.MaxPushFailureBytes)]
	s.FailureByPush[source.Push] = failure
	s.FailedSequence, s.Failure = source.Sequence, failure
	s.NewestSequenceAtFailure = 0
}

// addPushIDs completes a state of release 0.2.0, which has only the sequence numbers of a failure and a trial.
func (s *savedState) addPushIDs() {
	for _, push := range slices.Backward(s.Processed) {
		id, _ := manifest.ParseFileID(push)
		if s.Trial != nil && s.Trial.Push == "" && s.Trial.Sequence == id.Sequence {
			s.Trial.Push = push
		}
		if s.FailureByPush == nil && s.FailedSequence == id.Sequence {
			s.FailureByPush = map[string]string{push: s.Failure}
		}
	}
}

// listResults returns the results of the newest processed pushes. hasHook tells whether the node has an inbox hook.
func (s *savedState) listResults(hasHook bool) *custody.PushResults {
	var results []custody.PushResult
	// The sequence numbers of a former fleet would displace the current ones from a full list.
	omittedCount := min(s.FormerFleetCount, max(len(s.Processed)+1-custody.MaxPushResultCount, 0))
	for _, push := range s.Processed[omittedCount:] {
		result := custody.PushResult{Failure: s.FailureByPush[push]}
		result.Push, _ = manifest.ParseFileID(push)
		isPending := func(files arrival) bool {
			return files.Push == push && len(files.Paths) > 0 && (hasHook || files.NeedsBinary)
		}
		switch {
		case s.Install != nil && s.Install.Push == push:
			continue
		case result.Failure != "":
			result.State = custody.PushFailed
		case s.Trial != nil && s.Trial.Push == push:
			result.State = custody.PushOnTrial
		case slices.ContainsFunc(s.PendingHooks, isPending):
			result.State = custody.PushHookPending
		}
		results = append(results, result)
	}
	slices.SortFunc(results, func(a, b custody.PushResult) int { return custody.ComparePushIDs(a.Push, b.Push) })
	return &custody.PushResults{
		Results:         results[max(len(results)-custody.MaxPushResultCount, 0):],
		NewestTimestamp: max(s.FilesTimestamp, s.ConfigTimestamp),
	}
}

func (s *savedState) getOutcome() custody.PushOutcome {
	outcome := custody.PushOutcome{
		FilesSequence: s.FilesSequence, ConfigSequence: s.ConfigSequence,
		FailedSequence: s.FailedSequence, Failure: s.Failure,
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
	directory  string // the node's
	path       string
	// isShared is set for the state of a base group.
	isShared bool
	// loadErr is set if the file cannot be read. The node then applies no push, because any could be a replay.
	loadErr error

	launcher Launcher // nil if the node cannot run a pushed binary
	// runsTrialBinary is set if this process runs the binary on trial. Only the caller of BeginStart and then
	// RunTrial access it.
	runsTrialBinary bool

	updateMutex sync.Mutex
	current     atomic.Pointer[savedState]
}

// LoadState reads the state in a node directory, which the caller has locked.
func LoadState(fileSystem vfs.FS, directory string) *StateFile {
	return loadState(fileSystem, directory, filepath.Join(directory, StateFileName))
}

func loadState(fileSystem vfs.FS, directory, path string) *StateFile {
	f := &StateFile{fileSystem: fileSystem, directory: directory, path: path}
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
	state.addPushIDs()
	f.current.Store(state)
	return f
}

// bindFleet forgets the history and the sequence numbers of any other fleet. The next update saves that.
func (f *StateFile) bindFleet(fingerprint string) {
	f.updateMutex.Lock()
	defer f.updateMutex.Unlock()
	state := *f.get()
	if state.Fleet != "" && state.Fleet != fingerprint {
		state.History, state.SequenceByPath, state.TimestampByPath, state.OriginByKey = nil, nil, nil, nil
		state.FallbackSettings, state.WaitTimers, state.FormerFleetCount = nil, nil, len(state.Processed)
		state.FilesSequence, state.FilesTimestamp, state.ConfigSequence, state.ConfigTimestamp = 0, 0, 0, 0
		state.FailedSequence, state.Failure, state.NewestSequenceAtFailure = 0, "", 0
	}
	state.Fleet = fingerprint
	f.current.Store(&state)
}

// CheckFormat returns an error if another version of courier has written the state in a format of its own.
func (f *StateFile) CheckFormat() error {
	if errors.Is(f.loadErr, recordlog.ErrFormat) {
		return f.loadErr
	}
	return nil
}

func (f *StateFile) getPath() string { return f.path }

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
	state.TimestampByPath = maps.Collect(maps.All(state.TimestampByPath))
	state.FailureByPush = maps.Collect(maps.All(state.FailureByPush))
	state.OriginByKey = maps.Collect(maps.All(state.OriginByKey))
	state.WaitTimers = maps.Collect(maps.All(state.WaitTimers))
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
