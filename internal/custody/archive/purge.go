package archive

import (
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/identity"
)

// PurgeRevoked removes from ledger the records that revoked keys signed and the hints of replaced relays, and
// reports whether there were any. The records of a node's replacement stay.
func PurgeRevoked(ledger *custody.Ledger, keyring *identity.Keyring) (isChanged bool) {
	var nodes []fleet.NodeID
	for _, record := range ledger.Facts() {
		switch body := record.Body.(type) {
		case *custody.Revocation:
			nodes = append(nodes, body.Node)
		case *custody.Certificate:
			if len(keyring.ListCertificates(body.Node)) > 1 {
				nodes = append(nodes, body.Node)
			}
		}
	}
	isRevoked := func(record *custody.Record) bool {
		return IsKeyWithdrawn(VerifyRecord(record, keyring))
	}
	for _, node := range nodes {
		isChanged = ledger.PurgeAuthor(node, isRevoked) || isChanged
	}
	return isChanged
}
