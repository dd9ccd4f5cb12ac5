package push

import (
	"context"
	"errors"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
)

const (
	// maxTrialStarts is how often in succession a node may die during a trial before it is stable.
	maxTrialStarts = 6
	// A node is stable once it has kept running for this long after its start, or after the contact that its
	// trial requires.
	settingsStableTime = 2 * time.Second
	binaryStableTime   = 30 * time.Second
	// A node restarts for a trial once no contact has been transferring for restartIdleDelay, and after
	// maxRestartDelay in any case.
	restartIdleDelay = 3 * time.Second
	maxRestartDelay  = 30 * time.Minute
	// The limits of the time for which a trial waits for a contact.
	minContactTimeout = 24 * time.Hour
	maxContactTimeout = 30 * minContactTimeout
	// trialSaveInterval is how much of that time a power loss can make a node without a clock repeat.
	trialSaveInterval  = 5 * time.Minute
	stateRetryInterval = 10 * time.Second
	trialCheckInterval = 250 * time.Millisecond
)

// The values of trial.Failure, which [trial.describeFailure] completes.
const (
	failureNoStart   = "the node could not start"
	failureUnstable  = "the node kept stopping"
	failureNoContact = "the node had no contact"
	failureDryRun    = "the node failed the dry run"
)

// ErrRestart asks the caller of a node to start it again, because a trial begins or has failed.
var ErrRestart = errors.New("the settings or the binary have changed")

// trial is pushed settings or a pushed binary that the node has not accepted yet. courier.toml and the
// accepted binary stay unchanged until it does.
type trial struct {
	origin
	// Patch has the settings, unless IsBinary is set.
	Patch    []byte `json:"patch,omitempty"`
	IsBinary bool   `json:"is_binary,omitempty"`
	// Keys are those of savedState.OriginByKey that Patch sets.
	Keys []string `json:"keys,omitempty"`
	// StartCount counts the starts since the node was last stable.
	StartCount int `json:"start_count,omitempty"`
	// RemainingTime is how much longer the node waits for a contact. It is 0 if the settings need none, or
	// if the binary has passed.
	RemainingTime time.Duration `json:"remaining_ns,omitempty"`
	// Deadline, unless 0, ends that wait at a node that is mostly switched off but has a clock.
	Deadline fleet.Time `json:"deadline,omitempty"`
	// IsDeadlineRenewed is set once Deadline has been moved, because the clock had skipped far beyond it.
	IsDeadlineRenewed bool `json:"is_deadline_renewed,omitempty"`
	// Failure is set by a binary that has failed its own trial.
	Failure string `json:"failure,omitempty"`
}

// getFailure returns why the node must not start with t again, or "".
func (t *trial) getFailure() string {
	if t.Failure == "" && t.StartCount >= maxTrialStarts {
		return failureUnstable
	}
	return t.Failure
}

func (t *trial) describeFailure(failure string) string {
	if t.IsBinary {
		return failure + binaryFailureSuffix
	}
	return failure + " with the settings, and returned to its previous ones"
}

func (t *trial) getStableTime() time.Duration {
	if t.IsBinary {
		return binaryStableTime
	}
	return settingsStableTime
}

// canRenewDeadline reports whether now suggests a step of the clock or a blackout, in which no contact was possible.
func (t *trial) canRenewDeadline(now fleet.Time) bool {
	return t.Deadline != 0 && !t.IsDeadlineRenewed && now-t.Deadline > fleet.Time(minContactTimeout/time.Second)
}

// requireContact makes t fail unless the node has a contact during it.
func (s *Service) requireContact(t *trial) {
	s.core.Node.WithState(func(state *node.State) {
		const minSeconds, maxSeconds = fleet.Time(minContactTimeout / time.Second), fleet.Time(maxContactTimeout / time.Second)
		timeoutSeconds := custody.ComputeSilenceTimeout(state.Scheduler.Visits(), minSeconds, maxSeconds)
		t.RemainingTime, t.Deadline = time.Duration(timeoutSeconds)*time.Second, state.Now()+timeoutSeconds
	})
}

// BeginStart is called before a node starts, and reports whether that start is a trial. It rolls a failed
// trial back. It replaces settings with those on trial, and the process with the binary that the node needs.
func (f *StateFile) BeginStart(ctx context.Context, settings *config.Config) (isTrial bool, err error) {
	current := f.get().Trial
	if current == nil || current.IsBinary {
		return f.selectBinary(ctx)
	}
	// After a failed save the node serves with courier.toml, and RunTrial restarts it later.
	_, patched, err := f.patchConfig(current.Patch)
	switch {
	case err != nil:
		_ = f.rollBackTrial(failureNoStart)
	case current.getFailure() != "":
		_ = f.rollBackTrial(current.getFailure())
	case f.countStart() == nil:
		*settings = patched
		return true, nil
	}
	return false, nil
}

// HasTrial reports whether pushed settings or a pushed binary await their result.
func (f *StateFile) HasTrial() bool { return f.get().Trial != nil }

// HasBinaryTrial is [StateFile.HasTrial] for a binary.
func (f *StateFile) HasBinaryTrial() bool {
	current := f.get().Trial
	return current != nil && current.IsBinary
}

func (f *StateFile) countStart() error { return f.updateTrial(func(t *trial) { t.StartCount++ }) }

// ReportFailedStart fails the trial with which the node cannot start.
func (f *StateFile) ReportFailedStart() error { return f.failTrial(failureNoStart) }

// failTrial rolls settings back. For a binary it leaves that to the previous one, in [StateFile.rollBackBinary].
func (f *StateFile) failTrial(failure string) error {
	if !f.get().Trial.IsBinary {
		return f.rollBackTrial(failure)
	}
	return f.updateTrial(func(t *trial) { t.Failure = failure })
}

func (f *StateFile) rollBackTrial(failure string) error {
	return f.update(func(state *savedState) {
		state.markFailed(state.Trial.origin, state.Trial.describeFailure(failure))
		state.Trial = nil
	})
}

func (f *StateFile) updateTrial(change func(*trial)) error {
	return f.update(func(state *savedState) {
		state.Trial = new(*state.Trial)
		change(state.Trial)
	})
}

// AcceptSettings writes the settings that are on trial, if any, to courier.toml.
func (f *StateFile) AcceptSettings() error {
	current := f.get().Trial
	if current == nil || current.IsBinary {
		return nil
	}
	if err := f.saveConfig(current.Patch); err != nil {
		return err
	}
	return f.update(func(state *savedState) {
		state.markSettingsApplied(current)
		state.Trial = nil
	})
}

// FinishStart is called once the node has opened its store, and before it applies any push. isTrial is the
// result of [StateFile.BeginStart].
func (s *Service) FinishStart(isTrial bool) {
	if !isTrial {
		s.reportResult(codeConfigUnsaved, s.state.rollBackBinary())
		s.hasSkippedTrial = s.state.HasTrial()
	}
}

// ContactLister returns a node's open contacts, and the traffic of all contacts since it started.
type ContactLister func() ([]api.Contact, api.Traffic)

// RunTrial supervises the trials of a node that has started. isTrial is the result of
// [StateFile.BeginStart]. It returns [ErrRestart] when a trial begins or fails, or nil when ctx ends.
func (s *Service) RunTrial(ctx context.Context, isTrial bool, listContacts ContactLister) error {
	if isTrial {
		if err := s.judgeTrial(ctx, listContacts); err != nil {
			return err
		}
	}
	// A trial is skipped if the state cannot be saved. A restart is useless until it can.
	for isUnwritable := s.hasSkippedTrial; isUnwritable && sleep(ctx, stateRetryInterval); {
		isUnwritable = s.state.update(func(*savedState) {}) != nil
	}
	stagedAt, busyAt := time.Now(), time.Now()
	for sleep(ctx, trialCheckInterval) {
		if s.state.get().Trial == nil {
			stagedAt, busyAt = time.Now(), time.Now()
		} else if contacts, _ := listContacts(); slices.ContainsFunc(contacts, func(c api.Contact) bool { return !c.Done }) {
			busyAt = time.Now()
		}
		if time.Since(busyAt) >= restartIdleDelay || time.Since(stagedAt) >= maxRestartDelay {
			return ErrRestart
		}
	}
	return nil
}

// judgeTrial returns [ErrRestart] if the running trial fails, and nil once it is accepted or ctx ends.
func (s *Service) judgeTrial(ctx context.Context, listContacts ContactLister) error {
	savedUptime, startedAt := s.core.Clock.Uptime(), time.Now()
	lackedContactAt := startedAt
	for sleep(ctx, trialCheckInterval) {
		current := s.state.get().Trial
		switch _, totals := listContacts(); {
		case current.RemainingTime > 0 && totals.ReceivedControlBytes == 0:
			lackedContactAt = time.Now()
			hasFailed, err := s.chargeTrial(current, &savedUptime, time.Since(startedAt) >= current.getStableTime())
			s.reportResult(codeConfigUnsaved, err)
			if hasFailed && err == nil {
				return ErrRestart
			}
		case current.Deadline != 0 && s.state.updateTrial(func(t *trial) { t.Deadline = 0 }) == nil: // The contact has met it.
		case time.Since(lackedContactAt) >= current.getStableTime():
			accept := s.state.AcceptSettings
			if current.IsBinary {
				accept = s.state.acceptBinary
			}
			err := accept()
			s.reportResult(codeConfigUnsaved, err)
			if err == nil {
				s.core.Node.WithState(s.PublishReport)
				return nil
			}
		}
	}
	return nil
}

// chargeTrial counts the time since savedUptime against a trial that awaits a contact.
func (s *Service) chargeTrial(current *trial, savedUptime *time.Duration, isStable bool) (hasFailed bool, err error) {
	var now fleet.Time
	s.core.Node.WithState(func(state *node.State) { now = state.Now() })
	switch elapsed := s.core.Clock.Uptime() - *savedUptime; {
	case elapsed < current.RemainingTime && current.canRenewDeadline(now):
		return false, s.state.updateTrial(func(t *trial) {
			t.Deadline, t.IsDeadlineRenewed = now+fleet.Time(t.RemainingTime/time.Second), true
		})
	case elapsed >= current.RemainingTime || current.Deadline != 0 && now >= current.Deadline:
		return true, s.state.failTrial(failureNoContact)
	case elapsed >= trialSaveInterval || isStable && current.StartCount > 0:
		*savedUptime += elapsed
		return false, s.state.updateTrial(func(t *trial) {
			t.RemainingTime -= elapsed
			t.StartCount = 0
		})
	}
	return false, nil
}

// sleep waits for delay, and reports false if ctx ends first.
func sleep(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}
