package identity_test

import (
	"errors"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/identity"
	"courier/internal/identity/identitytest"
)

var message = []byte("test message")

func expectError(t *testing.T, operation string, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Errorf("%s: error = %v, expected %v", operation, actual, expected)
	}
}

func newKeyring(t *testing.T, nodes ...*identity.Identity) *identity.Keyring {
	t.Helper()
	keyring := identity.NewKeyring(nodes[0])
	for _, node := range nodes {
		_, err := keyring.AddCertificate(node.DER)
		expectError(t, "add "+node.Name, err, nil)
	}
	return keyring
}

func TestVerifyRefusesForgedSignatures(t *testing.T) {
	authority := identitytest.NewFleet(t)
	base, relay := authority.EnrollNode("base", fleet.RoleBase), authority.EnrollNode("truck", fleet.RoleRelay)
	foreignBase := identitytest.NewFleet(t).EnrollNode("base", fleet.RoleBase)
	keyring := newKeyring(t, base, relay)
	_, err := keyring.AddCertificate(foreignBase.DER)
	expectError(t, "add a foreign certificate", err, identity.ErrOtherFleet)
	for name, test := range map[string]struct {
		author        fleet.NodeID
		signer        manifest.Signer
		expectedRole  fleet.Role
		expectedError error
	}{
		"base":               {base.ID, base, fleet.RoleBase, nil},
		"fleet key":          {fleet.Authority, authority, fleet.RoleAuthority, nil},
		"relay as base":      {base.ID, relay, 0, identity.ErrInvalidSignature},
		"relay as fleet key": {fleet.Authority, relay, 0, identity.ErrInvalidSignature},
		"foreign base":       {base.ID, foreignBase, 0, identity.ErrInvalidSignature},
		"unknown author":     {99, relay, 0, identity.ErrUnknownNode},
	} {
		role, err := keyring.Verify(test.author, message, test.signer.Sign(message))
		expectError(t, name, err, test.expectedError)
		if role != test.expectedRole {
			t.Errorf("%s: role = %s, expected %s", name, role, test.expectedRole)
		}
	}
	err = keyring.VerifyFile(manifest.FileID{Station: relay.ID}, message, relay.Sign(message))
	expectError(t, "file signed by a relay", err, identity.ErrInvalidSignature)
}

func TestReplacedStationIsRefusedButItsFilesStayValid(t *testing.T) {
	authority := identitytest.NewFleet(t)
	old, current := authority.EnrollNode("ridge", fleet.RoleStation), authority.EnrollNode("ridge", fleet.RoleStation)
	for _, keyring := range []*identity.Keyring{newKeyring(t, old, current), newKeyring(t, current, old)} {
		expectError(t, "old key", keyring.CheckPeer(&old.Certificate), identity.ErrSuperseded)
		expectError(t, "current key", keyring.CheckPeer(&current.Certificate), nil)
		expectError(t, "old file", keyring.VerifyFile(manifest.FileID{Station: old.ID}, message, old.Sign(message)), nil)
	}
}

func TestRevokedStationKeepsFilesWithinCutOff(t *testing.T) {
	authority := identitytest.NewFleet(t)
	stolen, current := authority.EnrollNode("ridge", fleet.RoleStation), authority.EnrollNode("ridge", fleet.RoleStation)
	keyring := newKeyring(t, stolen, current)
	revokeAfter := func(sequence uint32) {
		cutOff := []manifest.FileID{{Station: stolen.ID, Epoch: 5, Sequence: sequence}}
		expectError(t, "revoke", keyring.AddRevocation(identity.Revocation{Node: stolen.ID, Generation: 1, LastValidFiles: cutOff}.Encode()), nil)
	}
	verifyFile := func(signer *identity.Identity, epoch fleet.Epoch, sequence uint32) error {
		return keyring.VerifyFile(manifest.FileID{Station: signer.ID, Epoch: epoch, Sequence: sequence}, message, signer.Sign(message))
	}
	revokeAfter(10)
	expectError(t, "last valid file", verifyFile(stolen, 5, 10), nil)
	expectError(t, "next file", verifyFile(stolen, 5, 11), identity.ErrRevoked)
	expectError(t, "other epoch", verifyFile(stolen, 4, 0), identity.ErrRevoked)
	expectError(t, "file of the replacement", verifyFile(current, 4, 0), nil)
	_, err := keyring.Verify(stolen.ID, message, stolen.Sign(message))
	expectError(t, "record", err, identity.ErrRevoked)
	revokeAfter(11)
	expectError(t, "file within the corrected cut-off", verifyFile(stolen, 5, 11), nil)
	revokeAfter(manifest.SequenceBlockSize + 1)
	expectError(t, "file of a higher block", verifyFile(stolen, 5, manifest.SequenceBlockSize), nil)
	expectError(t, "unused ID of a lower block", verifyFile(stolen, 5, 12), identity.ErrRevoked)
}
