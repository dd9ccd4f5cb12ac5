package base

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
)

// A restored base confirms a file by asking for its ID. A station that has lost its store may have accepted the
// same version again, under an ID of which the base has only the ack. A confirmation query finds that ID.

// confirmationPrefix starts the pattern in the base's copy of a confirmation query. No path contains it.
const confirmationPrefix = "\x00"

func (r selectorRequest) isConfirmation() bool {
	return strings.HasPrefix(r.Pattern, confirmationPrefix)
}

// refreshConfirmationQueries publishes the confirmation queries that have changed, and withdraws the obsolete ones.
func (s *Service) refreshConfirmationQueries() {
	if !s.Node.WasRestored() {
		return
	}
	s.requestMutex.Lock()
	defer s.requestMutex.Unlock()
	digestsByStation, err := s.deliveries.ListConfirmationDigests()
	if err == nil {
		unrecorded := s.deliveries.ListUnrecorded()
		for _, station := range s.Node.ListSettled().ListStations() {
			err = errors.Join(err, s.publishConfirmationQuery(station, strings.Join(digestsByStation[station], ""), unrecorded.SelectStation(station)))
		}
	}
	if err != nil {
		s.Logger.Warn("cannot ask the stations to confirm versions", "error", err)
	}
}

// publishConfirmationQuery asks station to resend each of unrecorded that is a newest version and has one of
// contents. The caller holds requestMutex.
func (s *Service) publishConfirmationQuery(station fleet.NodeID, contents string, unrecorded custody.IDSet) error {
	open, err := s.listSelectors()
	if err != nil {
		return err
	}
	query := selectorRequest{action: api.RequestResend, station: station}
	isPrevious := func(other selectorRequest) bool { return other.isConfirmation() && other.station == station }
	certificate, isKnown := s.Node.Keyring.GetCertificate(station)
	if contents == "" || unrecorded.IsEmpty() || !isKnown {
		if !slices.ContainsFunc(open, isPrevious) {
			return nil
		}
		return s.publishSelectors(slices.DeleteFunc(open, isPrevious), []selectorRequest{query})
	}
	digest := sha256.Sum256(custody.AppendIDSet(slices.Concat(certificate.PublicKey, []byte(contents)), unrecorded))
	query.Pattern = confirmationPrefix + hex.EncodeToString(digest[:])
	if slices.ContainsFunc(open, query.isEqualTo) {
		return nil
	}
	key, err := certificate.GetSealingKey()
	if err != nil {
		return err
	}
	query.sealed.Files = unrecorded
	if query.sealed.SealedToStation, err = (catalogue.Selector{Contents: contents}).Seal(key); err != nil {
		return err
	}
	if query.sealed.SealedToBase, err = query.Seal(s.Identity.BasePublicKey); err != nil {
		return err
	}
	return s.publishSelectors(append(slices.DeleteFunc(open, isPrevious), query), []selectorRequest{query})
}
