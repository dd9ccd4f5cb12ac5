package station

import (
	"context"
	"slices"
	"time"

	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/scheduler/bundling"
	"courier/internal/station/store"
)

const (
	// closeTimeout limits how long a contact waits for the last bundles. The rest close during it.
	closeTimeout = 300 * time.Millisecond
	// closePollInterval separates the checks of the bundling rule while members wait during a contact.
	closePollInterval = 50 * time.Millisecond
	// operationCloseBundles names the errors of closeBundles in the node's status.
	operationCloseBundles = "close bundles"
)

// updateBundling gives the store the present conditions, and describes the open contacts. A station that has not
// heard of its base counts on the order of upgrades. If the base then turns out to be older, the members travel alone.
func (s *Service) updateBundling(ctx context.Context) (contact bundling.Contact) {
	conditions := store.Bundling{IsOnTrial: s.IsOnTrial != nil && s.IsOnTrial()}
	var isConnected bool
	s.Node.WithState(func(state *node.State) {
		conditions.Policy = s.limitBundlingPolicy(state).FitToBacklog(state.Scheduler.FileBytes(), state.Scheduler.FileCount())
		conditions.IsBaseIncapable = isBaseWithoutBundles(state)
		conditions.HasUrgentLink, isConnected = state.Scheduler.HasUrgentLink(), state.Scheduler.HasContacts()
		contact = bundling.Contact{IsOpen: state.Scheduler.CountContacts() > 0, IgnoredPriorities: state.Scheduler.ListIgnoredPriorities()}
	})
	if s.Config.BacklogOrder == config.BacklogNewest { // The oldest members would otherwise take all the offers.
		conditions.MaxOfferedCount = 0
	}
	if !s.hasFirstKey() {
		conditions.Rejected, conditions.MayLackRevocation = s.listRejectedMembers(ctx), s.mayLackRevocation(isConnected)
	}
	s.store.SetBundling(conditions)
	return contact
}

// limitBundlingPolicy returns the policy for the station's relays and recent contacts.
func (s *Service) limitBundlingPolicy(state *node.State) bundling.Policy {
	policy := bundling.NewPolicy()
	if s.BundlingPolicy != nil {
		policy = *s.BundlingPolicy
	}
	state.Scheduler.SetTime(state.Now())
	for id, profile := range state.Ledger.Profiles() {
		isServing := len(profile.Stations) == 0 || slices.Contains(profile.Stations, s.Identity.ID)
		if profile.Role == fleet.RoleRelay && isServing && !state.Scheduler.IsMissing(id) {
			policy = policy.LimitToRelay(profile.Usage.QuotaBytes)
		} else if profile.Role == fleet.RoleBase {
			policy = policy.LimitToBase(profile.Usage.QuotaBytes)
		}
	}
	return policy.LimitToContacts(state.Scheduler.Visits())
}

// hasAwaitedMembers reports whether members wait for a bundle, other than those that no open contact would carry.
func (s *Service) hasAwaitedMembers() bool {
	if !s.store.HasWaitingMembers() {
		return false
	}
	var ignored []manifest.Priority
	s.Node.WithState(func(state *node.State) { ignored = state.Scheduler.ListIgnoredPriorities() })
	return s.store.HasWaitingMembers(ignored...)
}

// closeBundles applies the bundling rule, and reports whether members still wait during a contact.
func (s *Service) closeBundles(ctx context.Context, isContactStarting bool) (isAwaited bool) {
	contact := s.updateBundling(context.WithoutCancel(ctx))
	contact.IsStarting = isContactStarting
	hadWaiting := s.store.HasWaitingMembers(contact.IgnoredPriorities...)
	err := s.store.CloseBundles(ctx, contact)
	s.Node.ReportResult(operationCloseBundles, err)
	hasWaiting := s.store.HasWaitingMembers(contact.IgnoredPriorities...)
	if hadWaiting && !hasWaiting { // A contact may now be done.
		s.Node.WithState(func(state *node.State) { state.NotifyChange() })
	}
	return err == nil && contact.IsOpen && hasWaiting
}

// runBundling closes each bundle when it is due, until ctx ends.
func (s *Service) runBundling(ctx context.Context) {
	for ctx.Err() == nil {
		pause, added := time.Second, s.store.WatchMembers()
		if s.closeBundles(ctx, false) {
			pause, added = closePollInterval, nil
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		case <-added:
			time.Sleep(closePollInterval) // so that a burst of commits is checked once
		}
	}
}

// prepareBundles lets a contact start with every member in a bundle.
func (s *Service) prepareBundles(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, closeTimeout)
	defer cancel()
	s.closeBundles(ctx, true)
}
