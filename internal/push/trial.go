package push

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/push/bundle"
	"courier/internal/storage/vfs"
)

const (
	// maxTrialStarts is how often a node may die before it serves with pushed settings.
	maxTrialStarts = 3
	// A node restarts with pushed settings once no contact has been transferring for restartIdleDelay, and after
	// maxRestartDelay in any case.
	restartIdleDelay = 3 * time.Second
	maxRestartDelay  = 30 * time.Minute
	// minContactTimeout is the least time within which new network settings must bring a contact.
	minContactTimeout = 24 * time.Hour
	// trialSaveInterval is how much of that time a power loss can make a node without a clock repeat.
	trialSaveInterval  = 5 * time.Minute
	trialCheckInterval = 250 * time.Millisecond
)

// ErrRestart asks the caller of a node to start it again, because its settings have changed.
var ErrRestart = errors.New("the settings have changed")

// configTrial is a push of settings that is not in courier.toml yet. That file keeps the last good
// settings until the new ones have proved to work, so returning to them needs no write.
type configTrial struct {
	Sequence uint32 `json:"sequence"`
	Patch    []byte `json:"patch"`
	// StartCount counts the starts since the node last served with these settings.
	StartCount int `json:"start_count,omitempty"`
	// RemainingTime is how much longer the node waits for a contact. It is 0 if the settings need none.
	RemainingTime time.Duration `json:"remaining_ns,omitempty"`
	// Deadline ends that wait at a node that is mostly switched off but has a clock.
	Deadline fleet.Time `json:"deadline,omitempty"`
}

func (f *StateFile) getConfigPath() string { return filepath.Join(f.directory, config.FileName) }

// patchConfig returns the settings in courier.toml, and those with patch applied.
func (f *StateFile) patchConfig(patch []byte) (current, patched config.Config, err error) {
	content, err := vfs.ReadFile(f.fileSystem, f.getConfigPath())
	if err != nil {
		return current, patched, err
	}
	if current, err = config.Parse(f.getConfigPath(), content); err != nil {
		return current, patched, err
	}
	if patched, err = current.ApplyPatch("pushed settings", patch); err != nil {
		return current, patched, newConfigRefusal(err)
	}
	return current, patched, nil
}

func newConfigRefusal(err error) refusal {
	if invalid, ok := errors.AsType[*config.KeyError](err); ok {
		return refusal{fmt.Sprintf("the setting %s does not work on this node", invalid.Key), err}
	}
	return refusal{"this version of courier does not understand the settings", err}
}

// stageConfig checks pushed settings, and records them for the next start.
func (s *Service) stageConfig(id manifest.FileID, opened *bundle.Opened) error {
	trial := &configTrial{Sequence: id.Sequence}
	err := opened.ReadFiles(s.ReadPieces, func(_ bundle.Entry, content io.Reader) (err error) {
		trial.Patch, err = io.ReadAll(io.LimitReader(content, config.MaxPatchBytes+1))
		return err
	})
	if err != nil {
		return err
	}
	if appliedSequence := s.state.get().ConfigSequence; appliedSequence > id.Sequence {
		return refusal{"newer settings are in effect", fmt.Errorf("push %d is applied", appliedSequence)}
	}
	current, patched, err := s.state.patchConfig(trial.Patch)
	if err != nil {
		return err
	}
	if err := patched.CheckPaths(s.core.Directory, s.core.Identity.Role); err != nil {
		return newConfigRefusal(err)
	}
	if !patched.HasSameNetwork(current) {
		s.core.Node.WithState(func(state *node.State) {
			trial.RemainingTime = computeContactTimeout(state.Scheduler.Visits())
			trial.Deadline = state.Now() + fleet.Time(trial.RemainingTime/time.Second)
		})
	}
	return s.state.update(func(state *savedState) {
		state.markProcessed(id, "")
		state.Trial = trial
	})
}

// computeContactTimeout returns twice the longest gap between visits, within one day and 30 days.
func computeContactTimeout(visits []custody.Visit) time.Duration {
	const maxGapSeconds = 15 * 24 * 3600
	timeout := minContactTimeout
	for i := 1; i < len(visits); i++ {
		timeout = max(timeout, 2*time.Duration(min(max(visits[i].Start-visits[i-1].End(), 0), maxGapSeconds))*time.Second)
	}
	return timeout
}

// BeginStart is called before a node starts. If pushed settings are on trial, it returns them.
func (f *StateFile) BeginStart() (settings config.Config, isTrial bool) {
	trial := f.get().Trial
	if trial == nil {
		return settings, false
	}
	_, settings, err := f.patchConfig(trial.Patch)
	if err != nil || trial.StartCount >= maxTrialStarts {
		_ = f.ReportFailedStart() // After an error, RunTrial restarts the node, which tries again.
		return settings, false
	}
	return settings, f.updateTrial(func(trial *configTrial) { trial.StartCount++ }) == nil
}

// ReportFailedStart ends the trial of settings with which the node cannot start.
func (f *StateFile) ReportFailedStart() error {
	return f.abandonTrial("the node could not start with the settings")
}

func (f *StateFile) abandonTrial(reason string) error {
	return f.update(func(state *savedState) {
		state.FailedSequence, state.Failure = state.Trial.Sequence, reason+", and returned to its previous ones"
		state.Trial = nil
	})
}

func (f *StateFile) updateTrial(change func(*configTrial)) error {
	return f.update(func(state *savedState) {
		trial := *state.Trial
		change(&trial)
		state.Trial = &trial
	})
}

// AcceptTrial writes the settings that are on trial, if any, to courier.toml.
func (f *StateFile) AcceptTrial() error {
	trial := f.get().Trial
	if trial == nil {
		return nil
	}
	_, settings, err := f.patchConfig(trial.Patch)
	if err != nil {
		return err
	}
	document, err := config.Format(settings)
	if err != nil {
		return err
	}
	if err := vfs.WriteFileAtomic(f.fileSystem, f.getConfigPath(), []byte(document), 0o644); err != nil {
		return err
	}
	return f.update(func(state *savedState) { state.ConfigSequence, state.Trial = trial.Sequence, nil })
}

// ContactLister returns a node's open contacts, and the traffic of all contacts since it started.
type ContactLister func() ([]api.Contact, api.Traffic)

// RunTrial supervises pushed settings at a node that has started. isTrial is the result of
// [StateFile.BeginStart]. It returns [ErrRestart] when the node needs other settings, or nil when ctx ends.
func (s *Service) RunTrial(ctx context.Context, isTrial bool, listContacts ContactLister) error {
	savedUptime, stagedAt, busyAt := s.core.Clock.Uptime(), time.Now(), time.Now()
	if !isTrial && s.state.get().Trial != nil { // BeginStart could not save, and would fail again at once
		select {
		case <-ctx.Done():
		case <-time.After(maxRestartDelay):
		}
	}
	for ticks := time.Tick(trialCheckInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		contacts, totals := listContacts()
		if slices.ContainsFunc(contacts, func(c api.Contact) bool { return !c.Done }) {
			busyAt = time.Now()
		}
		switch trial := s.state.get().Trial; {
		case trial == nil:
			stagedAt, busyAt = time.Now(), time.Now()
		case !isTrial:
			if time.Since(busyAt) >= restartIdleDelay || time.Since(stagedAt) >= maxRestartDelay {
				return ErrRestart
			}
		case trial.RemainingTime == 0 || totals.ReceivedControlBytes > 0:
			err := s.state.AcceptTrial()
			s.reportResult(codeConfigUnsaved, err)
			s.core.Node.WithState(s.PublishReport)
			isTrial = err != nil
		case s.chargeTrial(trial, &savedUptime):
			return ErrRestart
		}
	}
}

// chargeTrial counts the time since savedUptime against a trial that awaits a contact, and reports
// whether it has abandoned the trial.
func (s *Service) chargeTrial(trial *configTrial, savedUptime *time.Duration) (isAbandoned bool) {
	var now fleet.Time
	s.core.Node.WithState(func(state *node.State) { now = state.Now() })
	var err error
	switch elapsed := s.core.Clock.Uptime() - *savedUptime; {
	case elapsed >= trial.RemainingTime || now >= trial.Deadline:
		err = s.state.abandonTrial("the network settings brought no contact")
		isAbandoned = err == nil
	case elapsed >= trialSaveInterval || trial.StartCount > 0:
		*savedUptime += elapsed
		err = s.state.updateTrial(func(trial *configTrial) {
			trial.RemainingTime -= elapsed
			trial.StartCount = 0
		})
	}
	s.reportResult(codeConfigUnsaved, err)
	return isAbandoned
}
