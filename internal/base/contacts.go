package base

import (
	"context"
	"maps"
	"math"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
)

// contactLogInterval is the least time between two updates of the contact log.
const contactLogInterval = time.Second

// logContacts keeps the contact log up to date with the ledger until ctx ends. Its last update follows
// that end, so that the next start has nothing to write.
func (s *Service) logContacts(ctx context.Context) {
	for hasFailed, isLast := false, false; !isLast; {
		isLast = ctx.Err() != nil
		pause := time.After(contactLogInterval)
		changed, err := s.updateContactLog()
		if err != nil && !hasFailed {
			s.Logger.Warn("cannot update the contact log", "error", err)
		}
		hasFailed = err != nil
		select {
		case <-ctx.Done():
		case <-pause:
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// updateContactLog logs the visits in the ledger. changed is closed when there may be more.
func (s *Service) updateContactLog() (changed <-chan struct{}, err error) {
	var profiles map[fleet.NodeID]*custody.Profile
	var now fleet.Time
	s.Node.WithState(func(state *node.State) {
		profiles, now, changed = maps.Collect(state.Ledger.Profiles()), state.Now(), state.Changed()
	})
	return changed, s.contactLog.AddProfiles(profiles, now)
}

// ListLoggedContacts implements [api.ContactLogEndpoint]. It omits a contact until the base has the
// certificates of both nodes.
func (s *Service) ListLoggedContacts(_ context.Context, period api.Period, emit func(api.LoggedContact) error) error {
	_, updateErr := s.updateContactLog()
	until := fleet.Time(math.MaxInt64)
	if !period.Until.IsZero() {
		until = fleet.ConvertTime(period.Until)
	}
	contacts, err := s.contactLog.ListContacts(fleet.ConvertTime(period.Since), until)
	if err != nil {
		return err
	}
	for _, contact := range contacts {
		logged := api.LoggedContact{
			StartedAt: contact.Start.UTC(), DurationSeconds: contact.DurationSeconds, LinkBytes: contact.LinkBytes,
			MbitPerSecond: contact.BytesPerSecond * 8 / 1e6, RateSource: contact.RateSource,
		}
		for i, id := range contact.Nodes {
			if certificate, ok := s.Node.Keyring.GetCertificate(id); ok {
				logged.Nodes[i] = api.ContactEnd{Name: certificate.Name, Role: certificate.Role.String(), Kind: certificate.Kind}
			}
		}
		if logged.Nodes[0].Name == "" || logged.Nodes[1].Name == "" {
			continue
		}
		if err := emit(logged); err != nil {
			return err
		}
	}
	return updateErr
}
