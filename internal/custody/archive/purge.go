package archive

import (
	"courier/internal/custody"
	"courier/internal/identity"
)

// PurgeRevoked removes from ledger the records that revoked keys signed and the hints of replaced relays, and
// reports whether there were any. The records of a node's replacement stay.
func PurgeRevoked(ledger *custody.Ledger, keyring *identity.Keyring) (isChanged bool) {
	isRevoked := func(record *custody.Record) bool {
		return IsKeyWithdrawn(VerifyRecord(record, keyring))
	}
	for _, node := range keyring.ListNodesWithWithdrawnKeys() {
		isChanged = ledger.PurgeAuthor(node, isRevoked) || isChanged
	}
	return isChanged
}
