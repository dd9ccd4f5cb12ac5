package archive

import (
	"errors"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/identity"
)

// PurgeRevoked removes from ledger the records that revoked keys signed, and reports whether there
// were any. The records of a node's replacement stay.
func PurgeRevoked(ledger *custody.Ledger, keyring *identity.Keyring) (isChanged bool) {
	var nodes []fleet.NodeID
	for _, record := range ledger.Facts() {
		if revocation, ok := record.Body.(*custody.Revocation); ok {
			nodes = append(nodes, revocation.Node)
		}
	}
	isRevoked := func(record *custody.Record) bool {
		return errors.Is(VerifyRecord(record, keyring), identity.ErrRevoked)
	}
	for _, node := range nodes {
		isChanged = ledger.PurgeAuthor(node, isRevoked) || isChanged
	}
	return isChanged
}
