// Package archive adds to [custody] what a real node needs and a simulated one does not: it checks
// the signatures of records and keeps them on disk.
package archive

import (
	"errors"
	"fmt"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/identity"
)

// NewCertificateRecord returns the record that announces a certificate to the fleet.
func NewCertificateRecord(certificate *identity.Certificate) *custody.Record {
	return custody.NewFact(fleet.Authority, &custody.Certificate{Node: certificate.ID, DER: certificate.DER}, nil)
}

// VerifyRecord returns an error unless record is signed by an author who may state it. It adds a
// valid certificate or revocation to keyring, so that it applies to the records that follow.
func VerifyRecord(record *custody.Record, keyring *identity.Keyring) error {
	return VerifyRecords([]*custody.Record{record}, keyring)[0]
}

// VerifyRecords returns the result of [VerifyRecord] for each of records. It checks the facts in order, and then the hints together.
func VerifyRecords(records []*custody.Record, keyring *identity.Keyring) []error {
	var (
		errs        = make([]error, len(records))
		hints       []identity.SignedHint
		hintIndexes []int
	)
	for index, record := range records {
		if record.IsFact() {
			errs[index] = verifyFact(record, keyring)
		} else {
			message, signature := record.SplitSignature()
			hints, hintIndexes = append(hints, identity.SignedHint{Author: record.Author, Message: message, Signature: signature}), append(hintIndexes, index)
		}
	}
	for position, verdict := range keyring.VerifyHints(hints...) {
		index := hintIndexes[position]
		errs[index] = checkAuthorization(records[index], verdict.Role, verdict.Err)
	}
	return errs
}

func verifyFact(record *custody.Record, keyring *identity.Keyring) error {
	if body, ok := record.Body.(*custody.Certificate); ok {
		certificate, err := keyring.AddCertificate(body.DER)
		if err == nil && (certificate.ID != body.Node || record.Author != fleet.Authority) {
			return fmt.Errorf("certificate of %s is in a record by %s about %s", certificate.ID, record.Author, body.Node)
		}
		return err
	}
	message, signature := record.SplitSignature()
	role, err := keyring.Verify(record.Author, message, signature)
	if err := checkAuthorization(record, role, err); err != nil {
		return err
	}
	if body, ok := record.Body.(*custody.Revocation); ok {
		return keyring.AddRevocation(body.Statement)
	}
	return nil
}

// checkAuthorization follows the check of the signature of record, which has returned role and signatureErr.
func checkAuthorization(record *custody.Record, role fleet.Role, signatureErr error) error {
	if signatureErr != nil {
		return fmt.Errorf("verify a record of kind %d: %w", record.Body.Kind(), signatureErr)
	}
	if !record.Body.IsAuthorized(record.Author, role) {
		return fmt.Errorf("%s %s may not issue this record of kind %d", role, record.Author, record.Body.Kind())
	}
	return nil
}

// IsKeyWithdrawn reports whether err of [VerifyRecord] means a genuine signature of a key that is no longer valid.
func IsKeyWithdrawn(err error) bool {
	return errors.Is(err, identity.ErrRevoked) || errors.Is(err, identity.ErrSuperseded)
}
